package dev.furrow.server.scheduling;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps a team's slow requests few once they have to wait. Each holds one of its caller's
 * connections, which that caller's quick requests need.
 */
public final class SlowRequests {
  static final int FEW = 16;

  /** Of the time that a caller says it waits. */
  private static final int PART_OF_TIMEOUT = 10;

  private final LongSupplier nanoTime;

  /** When each began, oldest first. */
  private final Map<Account, Deque<Long>> underWay = new HashMap<>();

  public SlowRequests(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Starts work, or refuses it as OVERLOADED. */
  public <T> CompletableFuture<T> admit(Ticket ticket, Supplier<CompletableFuture<T>> work) {
    long now = nanoTime.getAsLong();
    if (!enter(ticket, now)) {
      return Futures.refusal(
          new FurrowException(
              ErrorCode.OVERLOADED,
              "team %s has too many slow requests waiting; try again shortly"
                  .formatted(ticket.team().name())));
    }
    return Futures.attempt(work).whenComplete((_, _) -> leave(ticket, now));
  }

  private synchronized boolean enter(Ticket ticket, long now) {
    Deque<Long> line = lineOf(ticket);
    long timeout = ticket.statedTimeoutAt(now);
    if (timeout > 0 && line.size() >= FEW && now - line.getFirst() > timeout / PART_OF_TIMEOUT) {
      return false;
    }
    return line.add(now);
  }

  private synchronized void leave(Ticket ticket, long beganAt) {
    lineOf(ticket).removeFirstOccurrence(beganAt);
  }

  private Deque<Long> lineOf(Ticket ticket) {
    return underWay.computeIfAbsent(ticket.team(), _ -> new ArrayDeque<>());
  }
}
