package dev.furrow.server.kafka.client;

import java.util.concurrent.Semaphore;

/**
 * Shares a third of the heap among a node's readers. Most goes to all equally, since after an
 * outage all are behind at once. Usually few are, so the rest is lent to those. Each reader asks on
 * its own thread.
 */
public final class ReaderRoom {
  static final int LARGEST_POLL = 16 << 20;
  static final int SPARES = 2;
  private static final long EQUAL_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final long SPARE_BYTES = Runtime.getRuntime().maxMemory() / 12 / SPARES;
  private static final int LEAST = 128 << 10;
  private static final int MOST_HELD = 64 << 20;

  private static final Semaphore FREE_SPARES = new Semaphore(SPARES);
  private static final ThreadLocal<Boolean> HAS_SPARE = ThreadLocal.withInitial(() -> false);

  private static volatile long equalShare = EQUAL_BYTES;

  private ReaderRoom() {}

  public static void shareAmong(int readers) {
    equalShare = EQUAL_BYTES / Math.max(1, readers);
  }

  /** Takes a spare if one is free, or gives it back. */
  public static void wantSpare(boolean wants) {
    if (wants && !HAS_SPARE.get()) {
      HAS_SPARE.set(FREE_SPARES.tryAcquire());
    } else if (!wants && HAS_SPARE.get()) {
      HAS_SPARE.set(false);
      FREE_SPARES.release();
    }
  }

  private static long share() {
    return equalShare + (HAS_SPARE.get() ? SPARE_BYTES : 0);
  }

  /** From each broker. One fetch is being read while the next arrives. */
  static int fetchBytes(int brokers) {
    return Math.clamp(share() / 8 / Math.max(1, brokers), LEAST, 8 << 20);
  }

  /** What one poll may unpack. */
  static int pollBytes() {
    return Math.clamp(share() / 4, LEAST, LARGEST_POLL);
  }

  /** The unconfirmed rows for one of so many shards. */
  public static long pipelineBytes(int shards) {
    return pipelineOf(share(), shards);
  }

  public static long pipelineBytesWithoutSpare(int shards) {
    return pipelineOf(equalShare, shards);
  }

  /** The changes that a mirror's reader may keep until their transactions are whole. */
  public static long heldBytes() {
    return Math.min(share() / 2, MOST_HELD);
  }

  public static long heldBytesWithoutSpare() {
    return Math.min(equalShare / 2, MOST_HELD);
  }

  private static long pipelineOf(long share, int shards) {
    long wanted = Math.max(256 << 10, (32 << 20) / shards);
    return Math.clamp(share / 2 / shards, 32 << 10, wanted);
  }
}
