package dev.furrow.server.kafka;

/**
 * Shares a third of the heap equally among a node's readers, since after an outage all of them are
 * behind at once.
 */
final class ReaderRoom {
  static final int LARGEST_POLL = 16 << 20;
  private static final long BYTES = Runtime.getRuntime().maxMemory() / 3;
  private static final int LEAST = 128 << 10;

  private static volatile long share = BYTES;

  private ReaderRoom() {}

  static void shareAmong(int readers) {
    share = BYTES / Math.max(1, readers);
  }

  /** From each broker. One fetch is being read while the next arrives. */
  static int fetchBytes(int brokers) {
    return Math.clamp(share / 8 / Math.max(1, brokers), LEAST, 8 << 20);
  }

  /** What one poll may unpack. */
  static int pollBytes() {
    return Math.clamp(share / 4, LEAST, LARGEST_POLL);
  }

  /** The unconfirmed rows for one of so many shards. */
  static long pipelineBytes(int shards) {
    long wanted = Math.max(256 << 10, (32 << 20) / shards);
    return Math.clamp(share / 2 / shards, 32 << 10, wanted);
  }
}
