package dev.furrow.store.write;

import dev.furrow.core.Bytes;
import dev.furrow.core.Times;
import dev.furrow.core.rows.WriteId;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The ids of a store's last writes. Its answers follow from the log alone, so all copies give the
 * same, whenever they saved.
 */
final class RecentWrites {
  static final long KEPT_FOR = 10 * Times.MINUTE;
  static final int LEAST_KEPT = 8_192;

  private final Ids firstAttempts = new Ids();

  /** Apart, so that no traffic pushes one out before the attempt that it overtook has arrived. */
  private final Ids retries = new Ids();

  RecentWrites(byte @Nullable [] saved) {
    if (saved != null) {
      Bytes.Reader in = new Bytes.Reader(saved);
      firstAttempts.readFrom(in);
      retries.readFrom(in);
    }
  }

  /** {@link Times#NEVER} if no attempt is known to be stored. */
  long acceptanceOf(WriteId id, long now) {
    return Math.min(firstAttempts.find(id.value(), now), retries.find(id.value(), now));
  }

  boolean mayHaveForgotten(WriteId id, long now) {
    long crowdedOut = Math.max(firstAttempts.crowdedOutThrough, retries.crowdedOutThrough);
    return Math.max(crowdedOut, now - KEPT_FOR) > id.retrySince();
  }

  void add(WriteId id, long now) {
    (id.isRetry() ? retries : firstAttempts).add(id.value(), now);
  }

  /** Null if nothing matters after that time. */
  byte @Nullable [] save(long now) {
    firstAttempts.expire(now);
    retries.expire(now);
    if (firstAttempts.used + retries.used == 0) {
      return null;
    }
    return retries.writeTo(firstAttempts.writeTo(new Bytes.Writer())).toArray();
  }

  /** In order of acceptance, each as its time and two halves. */
  private static final class Ids {
    private static final int CELLS = 3;
    private static final int DROPPED_AT_ONCE = CELLS * 1_024;
    private static final int MOST = CELLS * LEAST_KEPT + DROPPED_AT_ONCE;

    private long[] cells = {};
    private int used;
    private long crowdedOutThrough = Times.BEGINNING;

    long find(UUID id, long now) {
      long high = id.getMostSignificantBits();
      long low = id.getLeastSignificantBits();
      for (int at = 0; at < used; at += CELLS) {
        if (cells[at + 1] == high && cells[at + 2] == low && cells[at] > now - KEPT_FOR) {
          return cells[at];
        }
      }
      return Times.NEVER;
    }

    void add(UUID id, long now) {
      expire(now);
      if (used == MOST) {
        crowdedOutThrough = cells[DROPPED_AT_ONCE - CELLS];
        drop(DROPPED_AT_ONCE);
      } else if (used == cells.length) {
        cells = Arrays.copyOf(cells, Math.min(2 * used + CELLS, MOST));
      }
      cells[used++] = now;
      cells[used++] = id.getMostSignificantBits();
      cells[used++] = id.getLeastSignificantBits();
    }

    void expire(long now) {
      int old = 0;
      while (old < used && cells[old] <= now - KEPT_FOR) {
        old += CELLS;
      }
      if (old > 0) {
        drop(old);
      }
    }

    private void drop(int count) {
      used -= count;
      System.arraycopy(cells, count, cells, 0, used);
    }

    Bytes.Writer writeTo(Bytes.Writer out) {
      out.int64(crowdedOutThrough).varint(used);
      Arrays.stream(cells, 0, used).forEach(out::int64);
      return out;
    }

    void readFrom(Bytes.Reader in) {
      crowdedOutThrough = in.int64();
      used = in.count();
      cells = LongStream.generate(in::int64).limit(used).toArray();
    }
  }
}
