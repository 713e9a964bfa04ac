package dev.furrow.features.fold;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.core.Times;

/**
 * The event times that an aggregate covers. Every window ends at, and includes, the time read.
 *
 * @param length in microseconds, or {@link Times#NEVER} for all time since the origin
 * @param hop 0 for none
 */
public record Window(long length, long hop, long origin) {
  public static final Window ALL_TIME = new Window(Times.NEVER, 0, Times.BEGINNING);

  public static Window of(Aggregate aggregate, long origin) {
    return new Window(
        aggregate.window() == null ? Times.NEVER : Times.of(aggregate.window()),
        aggregate.hop() == null ? 0 : Times.of(aggregate.hop()),
        origin);
  }

  static Window sliding(long length) {
    return new Window(length, 0, Times.BEGINNING);
  }

  /** The most time that it can span, or {@link Times#NEVER} if that has no limit. */
  public long reach() {
    return length == Times.NEVER ? length : length + hop;
  }

  /** The first instant in the window that ends at {@code time}. */
  public long start(long time) {
    return length == Times.NEVER ? origin : Aggregate.firstInstant(time, length, hop);
  }
}
