package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Cut;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The node's write-ahead log, as replicas see it. Records get increasing sequence numbers, and
 * become durable in that order some time after they are appended.
 *
 * <p>Each record is a fact that stays true, so a journal is a set: order, repeats and leftovers
 * from old epochs are harmless, and nothing is ever truncated.
 */
public interface Journal {
  Slot append(int shard, Entry entry);

  /** Returns the record's sequence number. */
  long append(Cut cut);

  /** Every record up to this sequence number survives a power cut. */
  long syncedThrough();

  /** Whether so much waits for the disk that no more entries should be taken on. */
  boolean isCongested();

  /** Whether the disk keeps up well enough for catching up to go flat out. */
  boolean hasSlack();

  /** Whether the disk refuses writes or has hung. */
  boolean isFailing();

  /** The newest record that the journal would like to be rid of, or 0. */
  long excessThrough();

  /** Whether a purge waits for some of the excess to go. */
  default boolean isExcessAwaited() {
    return false;
  }

  /**
   * Drops records up to at most this sequence number, and returns those that went.
   *
   * @param needed in ascending order; these stay, and so do any that share a file with them
   */
  List<Stretch> trim(long sequence, long[] needed);

  /** The records with sequence numbers in (after, through]. */
  record Stretch(long after, long through) {
    public boolean contains(long sequence) {
      return after < sequence && sequence <= through;
    }

    public boolean containsAny(long[] ascending) {
      int found = Arrays.binarySearch(ascending, after + 1);
      int next = found < 0 ? -found - 1 : found;
      return next < ascending.length && contains(ascending[next]);
    }
  }

  /** Where an entry's payload is kept. May be read from any thread. */
  interface Slot {
    long sequence();

    int size();

    /** Fails if the record was damaged or trimmed. */
    byte[] read() throws IOException;

    /** A hint that it has been applied, and will probably not be read again. */
    default void retire() {}
  }

  /** Receives what a journal held when the node started. All of it is synced. */
  interface Recovery {
    void recover(int shard, int epoch, long position, Slot slot);

    void recover(Cut cut, long sequence);
  }
}
