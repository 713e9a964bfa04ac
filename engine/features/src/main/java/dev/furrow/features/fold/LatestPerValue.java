package dev.furrow.features.fold;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.store.Slice;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * For each value of a field, the newest row that has it. They are saved in the order of their keys,
 * after their number, each as its key, its time and its {@linkplain Fold#place place}.
 */
final class LatestPerValue extends Choice {
  /** What one read may hold, over all its fields and windows. */
  private static final int MAX_GROUPS = 200_000;

  /** A read with more waits for one of the few threads that may use much memory. */
  private static final int USUAL_GROUPS = 8_192;

  private static final int MAX_IN_CHECKPOINT = 1_024;

  private final GroupKeys keys = new GroupKeys();

  /** Each key's index in {@link #newest}, which has its row's time and then its place. */
  private GroupMap latest = new GroupMap();

  private LongArrayList newest = new LongArrayList();
  private boolean hasTexts;
  private long bytes;
  private int groups;

  /** In descending order, once a second fold has asked. */
  private long @Nullable [] places;

  /** A live fold's rows, which stand in for {@link #latest}. */
  private List<? extends Slice> kept = List.of();

  LatestPerValue(Fold fold) {
    super(fold);
  }

  @Override
  void reset(Measure measure, int window) {
    hasTexts = measure.column().type().equals(FieldType.STRING);
    if (latest.size() > 0) {
      latest = new GroupMap();
      newest = new LongArrayList();
    }
    places = null;
    kept = List.of();
    bytes = 0;
    groups = 0;
  }

  @Override
  void add(BatchFolder batch, PackedSlots steps, int run, int step, Selection rows) {
    keys.forEachNewest(
        batch,
        steps,
        run,
        batch.passing(steps, step, rows),
        (key, place) -> offer(key, fold.sliceAt(place).block().time(Fold.rowAt(place)), place));
  }

  private void offer(Object key, long time, long place) {
    if (isDropped()) {
      return;
    }
    long known = latest.get(key);
    if (known == GroupMap.ABSENT) {
      latest.put(key, newest.size());
      newest.add(time);
      newest.add(place);
      count(key);
    } else if (time > timeAt(known)
        || (time == timeAt(known) && fold.orderOfTied(place, placeAt(known)) > 0)) {
      newest.set((int) known, time);
      newest.set((int) known + 1, place);
    }
  }

  private void count(Object key) {
    bytes += GroupKeys.bytesOf(key);
    int weight = GroupKeys.weightOf(key);
    if (fold.partials().areOnlySaved()) {
      groups += weight;
      if (groups > (fold.dropsLargeSets() ? NewestRows.MAX_SUMMARISED : MAX_IN_CHECKPOINT)) {
        drop();
      }
      return;
    }
    if (latest.size() > MAX_IN_CHECKPOINT && fold.partials().stopsAtManyGroups()) {
      throw new ManyGroups();
    }
    if (hold(weight) > USUAL_GROUPS) {
      fold.partials().effort().expectHeavy();
    }
  }

  /** Returns all that the read now holds. A live fold must answer nothing that a replay won't. */
  private long hold(long more) {
    long held = fold.partials().addGroups(more);
    if (held > MAX_GROUPS) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "the entity has over %d values for `latest_per` in this read's windows; use a shorter window, or fewer windows"
              .formatted(MAX_GROUPS));
    }
    return held;
  }

  void keep(List<? extends Slice> rows, long theirGroups) {
    var _ = hold(theirGroups);
    kept = rows;
  }

  @Override
  void addTo(Fold second) {
    if (places == null) {
      places = new long[latest.size()];
      Arrays.setAll(places, i -> placeAt(2L * i));
      Arrays.sort(places);
      LongArrays.reverse(places);
    }
    addPlaces(second, places, places.length);
    kept.forEach(second::add);
  }

  @Override
  void forEachNamedRow(LongConsumer named) {
    if (!isDropped()) {
      for (int index = 0; index < newest.size(); index += 2) {
        named.accept(placeAt(index));
      }
    }
  }

  @Override
  boolean save(Buffer tail) {
    tail.varint(latest.size());
    long before = 0;
    List<Object> inOrder = new ArrayList<>();
    latest.forEach((key, _) -> inOrder.add(key));
    inOrder.sort(GroupKeys.ORDER);
    for (Object key : inOrder) {
      long index = latest.get(key);
      if (key instanceof String text) {
        Page.saveText(text, tail);
      } else {
        tail.varint(Buffer.zigzag((Long) key));
      }
      tail.varint(Buffer.zigzag(timeAt(index) - before));
      tail.varint(fold.savedPlace(placeAt(index)));
      before = timeAt(index);
    }
    return true;
  }

  @Override
  void merge(Buffer.Cursor saved) {
    var _ = merge(saved, null);
  }

  @Override
  boolean mergeWithout(Partial lost, Buffer.Cursor saved) {
    return merge(saved, (LatestPerValue) lost);
  }

  /** If a page's row is lost, so are all of its time, and one that is as new must stand in. */
  private boolean merge(Buffer.Cursor saved, @Nullable LatestPerValue lost) {
    long time = 0;
    for (int left = saved.count(); left > 0; left--) {
      Object key = hasTexts ? Page.readText(saved) : (Object) Buffer.unzigzag(saved.varint());
      time += Buffer.unzigzag(saved.varint());
      long place = fold.pages().firstPlace() + saved.varint();
      if (lost == null || !lost.has(key, time, time)) {
        offer(key, time, place);
      } else if (!has(key, time, Long.MAX_VALUE)) {
        return false;
      }
    }
    return true;
  }

  private boolean has(Object key, long earliestTime, long latestTime) {
    long index = latest.get(key);
    return index != GroupMap.ABSENT && timeAt(index) >= earliestTime && timeAt(index) <= latestTime;
  }

  private long timeAt(long index) {
    return newest.getLong((int) index);
  }

  private long placeAt(long index) {
    return newest.getLong((int) index + 1);
  }

  @Override
  long bytes() {
    return bytes;
  }
}
