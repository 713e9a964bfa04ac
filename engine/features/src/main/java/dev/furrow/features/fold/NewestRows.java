package dev.furrow.features.fold;

import dev.furrow.store.Block;
import dev.furrow.store.bytes.Buffer;
import java.util.function.LongConsumer;

/**
 * The newest so many rows, by time and then id, each as its time and {@linkplain Fold#place place}.
 * They are saved from the newest on, after their number, as differences from the one before.
 */
public final class NewestRows extends Choice {
  /** Every model reads a summary's whole record, so one that needs more rows does without it. */
  public static final int MAX_SUMMARISED = 128;

  /** Rows in order, the newest first. */
  private static final class Rows {
    long[] times = {};
    long[] places = {};
    int size;

    void clear(int capacity) {
      if (times.length < capacity) {
        times = new long[capacity];
        places = new long[capacity];
      }
      size = 0;
    }

    void append(long time, long place) {
      times[size] = time;
      places[size++] = place;
    }
  }

  private final Rows offered = new Rows();
  private Rows kept = new Rows();
  private Rows spare = new Rows();
  private int limit;

  NewestRows(Fold fold) {
    super(fold);
  }

  @Override
  void addTo(Fold second) {
    addPlaces(second, kept.places, kept.size);
  }

  @Override
  void reset(Measure measure, int window) {
    limit = measure.limit();
    kept.clear(0);
  }

  /** A piece is sorted, so only its last rows are candidates. The later pieces are mostly newer. */
  @Override
  void add(BatchFolder folder, PackedSlots steps, int run, int step, Selection rows) {
    Selection passing = folder.passing(steps, step, rows);
    Batch batch = folder.rows();
    for (int piece = batch.pieces() - 1; piece >= 0 && !passing.isEmpty(); piece--) {
      int start = batch.startOf(piece);
      int end = batch.startOf(piece + 1);
      Block block = fold.sliceAt(batch.placeOf(piece, start)).block();
      if (block.maxTime() >= floor()) {
        offered.clear(Math.min(limit, end - start));
        int row = passing.last(start, end);
        for (; row >= 0 && offered.size < limit; row = passing.last(start, row)) {
          long place = batch.placeOf(piece, row);
          offered.append(block.time(Fold.rowAt(place)), place);
        }
        takeOffered();
      }
    }
  }

  /** Becomes the fold's slices {@code [from, to)}, of one row each, the oldest first. */
  void keepSlices(int from, int to) {
    kept.clear(to - from);
    for (int slice = to - 1; slice >= from; slice--) {
      long place = Fold.place(slice, 0);
      kept.append(fold.sliceAt(place).block().minTime(), place);
    }
  }

  /** No row before this time can be among the newest. */
  private long floor() {
    return kept.size < limit ? Long.MIN_VALUE : kept.times[limit - 1];
  }

  private void takeOffered() {
    Rows merged = spare;
    int size = Math.min(limit, kept.size + offered.size);
    merged.clear(size);
    for (int own = 0, other = 0; merged.size < size; ) {
      if (other == offered.size || (own < kept.size && isNewer(own, other))) {
        merged.append(kept.times[own], kept.places[own++]);
      } else {
        merged.append(offered.times[other], offered.places[other++]);
      }
    }
    spare = kept;
    kept = merged;
  }

  private boolean isNewer(int own, int other) {
    int order = Long.compare(kept.times[own], offered.times[other]);
    return (order != 0 ? order : fold.orderOfTied(kept.places[own], offered.places[other])) > 0;
  }

  private boolean fitsPage() {
    return kept.size <= MAX_SUMMARISED || !fold.dropsLargeSets();
  }

  @Override
  void forEachNamedRow(LongConsumer places) {
    for (int i = 0; i < kept.size && fitsPage(); i++) {
      places.accept(kept.places[i]);
    }
  }

  @Override
  boolean save(Buffer tail) {
    if (!fitsPage()) {
      return false;
    }
    tail.varint(kept.size);
    long lastPlace = 0;
    for (int i = 0; i < kept.size; i++) {
      long place = fold.savedPlace(kept.places[i]);
      tail.varint((i == 0 ? 0 : kept.times[i - 1]) - kept.times[i]);
      tail.varint(Buffer.zigzag(place - lastPlace));
      lastPlace = place;
    }
    return true;
  }

  @Override
  void merge(Buffer.Cursor saved) {
    offer(saved);
    takeOffered();
  }

  private void offer(Buffer.Cursor saved) {
    int count = saved.count();
    offered.clear(count);
    long time = 0;
    long place = fold.pages().firstPlace();
    while (offered.size < count) {
      time -= saved.varint();
      place += Buffer.unzigzag(saved.varint());
      offered.append(time, place);
    }
  }

  /**
   * If one of the page's rows is lost, so are all of its time. A full page may have left rows out,
   * so others that are as new as its oldest must then stand in.
   */
  @Override
  boolean mergeWithout(Partial lost, Buffer.Cursor saved) {
    offer(saved);
    int count = offered.size;
    long knownFrom = count < limit ? Long.MIN_VALUE : offered.times[count - 1];
    Rows gone = ((NewestRows) lost).kept;
    offered.size = 0;
    for (int i = 0, next = 0; i < count; i++) {
      while (next < gone.size && gone.times[next] > offered.times[i]) {
        next++;
      }
      if (next == gone.size || gone.times[next] != offered.times[i]) {
        offered.append(offered.times[i], offered.places[i]);
      }
    }
    takeOffered();
    return floor() >= knownFrom;
  }

  @Override
  long bytes() {
    return 2L * Long.BYTES * (kept.times.length + spare.times.length + offered.times.length);
  }
}
