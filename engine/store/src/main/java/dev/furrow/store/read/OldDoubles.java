package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Loads;
import dev.furrow.store.Sight;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.RowId;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.Table;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the events that a change feed may have redated before release 0.4.0, which left them at
 * their old times too. Nothing of that time says which sources were change feeds. So each counts as
 * one, except while all that it has been streamed since the upgrade is one or more plain events.
 */
public final class OldDoubles {
  private record Place(long time, long acceptedAt) {}

  private final EventFinder stream;
  private final EventFinder events;

  public OldDoubles(boolean residentOnly) {
    stream = new EventFinder(residentOnly);
    events = new EventFinder(residentOnly);
  }

  public static boolean mayBeChangeFeed(Table table, long asOf) {
    return hadNote(table, Companion.CHANGES, asOf) || !hadNote(table, Companion.PLAIN, asOf);
  }

  private static boolean hadNote(Table table, Companion kind, long asOf) {
    for (Part part : table.companion(kind).parts()) {
      if (part.minAccepted() <= asOf) {
        return true;
      }
    }
    return false;
  }

  /** The last time in a range that such an event has had, or {@link Times#BEGINNING}. */
  public long newest(
      Table table,
      EntityKey entity,
      TimeRange range,
      long upgradedAt,
      Sight sight,
      Runnable onLongWork) {
    Sight unhidden = Sight.at(sight.acceptedBy(), Loads.NONE);
    int winners = stream.findWinners(table, entity, Times.BEGINNING, Times.NEVER, unhidden);
    if (winners == 0) {
      return Times.BEGINNING;
    }
    List<BlockSlice> streamed = IntStream.range(0, winners).mapToObj(stream::winners).toList();
    List<BlockSlice> visible =
        IntStream.range(0, events.find(table, entity, Times.BEGINNING, Times.NEVER, sight))
            .mapToObj(i -> (BlockSlice) events.slice(i))
            .toList();
    LongSet repeated =
        hashesAtTwoTimes(Stream.concat(streamed.stream(), visible.stream()).toList(), onLongWork);
    if (repeated.isEmpty()) {
      return Times.BEGINNING;
    }
    Map<RowId, List<Place>> sent = places(streamed, repeated, onLongWork);
    return places(visible, repeated, onLongWork).entrySet().stream()
        .flatMap(
            id -> inDoubt(id.getValue(), sent.getOrDefault(id.getKey(), List.of()), upgradedAt))
        .mapToLong(Place::time)
        .filter(range::contains)
        .max()
        .orElse(Times.BEGINNING);
  }

  /**
   * All of an id's places, if the old stream had it, and it shows twice or was sent for another
   * time since it showed. Which one is right is unknown, since a replay is accepted out of order.
   *
   * @param sent its newest streamed version at each time, retracted or hidden as it may be
   */
  private static Stream<Place> inDoubt(List<Place> shown, List<Place> sent, long upgradedAt) {
    Place first = shown.getFirst();
    boolean isInDoubt =
        sent.stream()
            .filter(old -> old.acceptedAt() < upgradedAt)
            .anyMatch(
                old ->
                    shown.size() > 1
                        || (old.time() != first.time() && old.acceptedAt() >= first.acceptedAt()));
    return isInDoubt ? Stream.concat(shown.stream(), sent.stream()) : Stream.empty();
  }

  /** Spares nearly every row an object for its id. */
  private static LongSet hashesAtTwoTimes(List<BlockSlice> slices, Runnable onLongWork) {
    Long2LongOpenHashMap times = new Long2LongOpenHashMap();
    times.defaultReturnValue(Times.NEVER);
    LongSet repeated = new LongOpenHashSet();
    visit(
        slices,
        onLongWork,
        (slice, row) -> {
          long hash = slice.block().columns().idHash(row);
          long time = slice.block().time(row);
          long other = times.put(hash, time);
          if (other != Times.NEVER && other != time) {
            repeated.add(hash);
          }
        });
    return repeated;
  }

  private static Map<RowId, List<Place>> places(
      List<BlockSlice> slices, LongSet hashes, Runnable onLongWork) {
    Map<RowId, List<Place>> found = new HashMap<>();
    visit(
        slices,
        onLongWork,
        (slice, row) -> {
          if (hashes.contains(slice.block().columns().idHash(row))) {
            found
                .computeIfAbsent(RowId.of(slice.block().columns(), row), _ -> new ArrayList<>())
                .add(new Place(slice.block().time(row), slice.acceptedAt(row)));
          }
        });
    return found;
  }

  private static void visit(
      List<BlockSlice> slices, Runnable onLongWork, ObjIntConsumer<BlockSlice> visitor) {
    long passed = 0;
    for (BlockSlice slice : slices) {
      passed += slice.to() - slice.from();
      if (passed >= ArrivalFinder.MANY) {
        onLongWork.run();
      }
      for (int row = slice.from(); row < slice.to(); row++) {
        if (slice.isLive(row)) {
          visitor.accept(slice, row);
        }
      }
    }
  }

  /** See {@link EventFinder#release}. */
  public long release() {
    return stream.release() + events.release();
  }
}
