package dev.furrow.server.http;

import org.jspecify.annotations.Nullable;

/**
 * Says when one connection's requests may start, so that they take effect in order (RFC 9112,
 * 9.3.2): those that only read run together, and a change runs alone.
 */
final class RequestOrder {
  private @Nullable Exchange firstWaiting;
  private @Nullable Exchange lastWaiting;
  private int running;
  private boolean changing;

  void add(Exchange request) {
    if (lastWaiting == null) {
      firstWaiting = request;
    } else {
      lastWaiting.nextToStart = request;
    }
    lastWaiting = request;
  }

  /** The request to start now, if any may. */
  @Nullable Exchange takeNext() {
    Exchange next = firstWaiting;
    if (next == null || (running > 0 && (changing || next.route().changes))) {
      return null;
    }
    remove(next);
    running++;
    changing = next.route().changes;
    return next;
  }

  /** One of the requests that were started has ended. */
  void ended() {
    running--;
    changing = false;
  }

  boolean hasWaiting() {
    return firstWaiting != null;
  }

  /** Those that wait will never start, and give up their room. */
  void dropWaiting() {
    while (firstWaiting instanceof Exchange dropped) {
      remove(dropped);
      dropped.releaseAll();
    }
  }

  private void remove(Exchange first) {
    firstWaiting = first.nextToStart;
    first.nextToStart = null;
    lastWaiting = firstWaiting == null ? null : lastWaiting;
  }
}
