package dev.furrow.server.scheduling;

/** Whether something has happened within a span of time. */
final class Lately {
  private final long spanNanos;
  private boolean ever;
  private long at;

  Lately(long spanNanos) {
    this.spanNanos = spanNanos;
  }

  void happened(long now) {
    ever = true;
    at = now;
  }

  boolean holdsAt(long now) {
    return ever && now - at < spanNanos;
  }
}
