package dev.furrow.faults.history;

import dev.furrow.core.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history.
 *
 * @param start microseconds on the recorder's monotonic clock, just before the call
 * @param end the same, just after its answer
 * @param node the only node that was asked; null if the Java client chose, retried and hedged
 */
public record Op<F extends Fact>(
    long start,
    long end,
    @Nullable String node,
    @Nullable ErrorCode error,
    @Nullable String message,
    F fact) {
  public boolean succeeded() {
    return error == null;
  }

  public <G extends Fact> Op<G> with(G other) {
    return new Op<>(start, end, node, error, message, other);
  }

  public boolean overlaps(Op<?> other) {
    return start <= other.end && other.start <= end;
  }

  /** Enough to find the line in the history's file. */
  public String label() {
    return "%s with start %d (%s)"
        .formatted(fact.getClass().getSimpleName(), start, node == null ? "client" : node);
  }
}
