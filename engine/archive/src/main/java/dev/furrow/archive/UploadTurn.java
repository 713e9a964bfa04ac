package dev.furrow.archive;

import java.time.Duration;

/**
 * Keeps two nodes from uploading one file at once. Its holder may have died, so a turn is waited
 * for only as long as an upload may take. Two holders cost a second object, and nothing else.
 */
record UploadTurn(ObjectStore objects, String key) implements AutoCloseable {
  private static final Duration LEAST_WAIT = Duration.ofSeconds(10);
  private static final long SLOW_BYTES_PER_SECOND = 4 << 20;
  private static final Duration PAUSE = Duration.ofMillis(200);

  static UploadTurn take(ObjectStore objects, String key, long bytes) {
    long end = System.nanoTime() + LEAST_WAIT.plusSeconds(bytes / SLOW_BYTES_PER_SECOND).toNanos();
    try {
      while (!objects.putIfAbsent(key, new byte[0]) && System.nanoTime() - end < 0) {
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ArchiveException("the wait for another node's upload was interrupted", e);
    }
    return new UploadTurn(objects, key);
  }

  @Override
  public void close() {
    objects.delete(key);
  }
}
