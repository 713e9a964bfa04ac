package dev.furrow.features.fold;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.store.Slice;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private record Row(long time, long place) {}

  private final GroupKeys keys = new GroupKeys();
  private Map<Object, Row> latest = new HashMap<>();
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
    latest = new HashMap<>();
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
    Row known = latest.get(key);
    if (known == null
        || time > known.time
        || (time == known.time && fold.orderOfTied(place, known.place) > 0)) {
      latest.put(key, new Row(time, place));
    }
    if (known == null) {
      count(key);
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
      int count = 0;
      for (Row row : latest.values()) {
        places[count++] = row.place;
      }
      Arrays.sort(places);
      LongArrays.reverse(places);
    }
    addPlaces(second, places, places.length);
    kept.forEach(second::add);
  }

  @Override
  void forEachNamedRow(LongConsumer named) {
    if (!isDropped()) {
      latest.values().forEach(row -> named.accept(row.place));
    }
  }

  @Override
  boolean save(Buffer tail) {
    tail.varint(latest.size());
    long before = 0;
    for (Object key : latest.keySet().stream().sorted(GroupKeys.ORDER).toList()) {
      Row row = requireNonNull(latest.get(key));
      if (key instanceof String text) {
        Page.saveText(text, tail);
      } else {
        tail.varint(Buffer.zigzag((Long) key));
      }
      tail.varint(Buffer.zigzag(row.time - before));
      tail.varint(fold.savedPlace(row.place));
      before = row.time;
    }
    return true;
  }

  @Override
  void merge(Buffer.Cursor saved) {
    var _ = merge(saved, Map.of());
  }

  @Override
  boolean mergeWithout(Partial lost, Buffer.Cursor saved) {
    return merge(saved, ((LatestPerValue) lost).latest);
  }

  /** If a page's row is lost, so are all of its time, and one that is as new must stand in. */
  private boolean merge(Buffer.Cursor saved, Map<Object, Row> lost) {
    long time = 0;
    for (int left = saved.count(); left > 0; left--) {
      Object key = hasTexts ? Page.readText(saved) : (Object) Buffer.unzigzag(saved.varint());
      time += Buffer.unzigzag(saved.varint());
      long place = fold.pages().firstPlace() + saved.varint();
      if (!(lost.get(key) instanceof Row gone && gone.time == time)) {
        offer(key, time, place);
      } else if (!(latest.get(key) instanceof Row standIn && standIn.time >= time)) {
        return false;
      }
    }
    return true;
  }

  @Override
  long bytes() {
    return bytes;
  }
}
