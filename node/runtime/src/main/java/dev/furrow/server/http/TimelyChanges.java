package dev.furrow.server.http;

import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.access.Actor;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.registry.Validity;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a caller's change out of the registry once the caller may have given it up, since it could
 * then undo what they did next. The leader enforces its {@link Validity}, so no pause on the way
 * gets past it.
 */
public final class TimelyChanges {
  private static final String DEADLINE = "Furrow-Deadline";
  private static final String SENT_AT = "Furrow-Sent-At";

  /** As long as {@link Timeline#submit} tries. */
  private static final Duration TO_REACH_THE_LEADER = Duration.ofSeconds(10);

  private TimelyChanges() {}

  /** Waits for the result, and throws a refusal. */
  public static Result submit(
      Timeline timeline, Request request, @Nullable String key, Command command) {
    return submitAs(request.actor(), timeline, request, key, command, timeIn(request, SENT_AT));
  }

  /** The same for what completes a change that the request has made, and so can't be overtaken. */
  public static Result submitSequel(
      Actor actor, Timeline timeline, Request request, Command command) {
    return submitAs(actor, timeline, request, null, command, Times.NEVER);
  }

  private static Result submitAs(
      Actor actor,
      Timeline timeline,
      Request request,
      @Nullable String key,
      Command command,
      long sentAt) {
    long callers = timeIn(request, DEADLINE);
    long giveUpAt = System.nanoTime() + TO_REACH_THE_LEADER.toNanos();
    while (true) {
      long now = timeline.now();
      long left = (giveUpAt - System.nanoTime()) / 1_000;
      if (left <= 0) {
        throw FurrowException.unavailable(
            "the change took too long to reach the registry; send it again");
      }
      boolean isSlowed = timeline.catalog().cluster().clock().ahead(now) > 0;
      long own = now + (isSlowed ? left / ClockHistory.SLOWDOWN : left);
      // Asked second, so that no freeze can come between the answer and the deadline.
      requireWanted(request);
      try {
        Validity validity = new Validity(sentAt, Math.min(callers, own));
        return Futures.await(timeline.submit(actor, key, command, validity)).result();
      } catch (FurrowException e) {
        // This node's own deadline passes early if the cluster's time has leapt.
        if (!Result.Refused.of(e).equals(Result.Refused.TOO_LATE) || callers <= own) {
          throw e;
        }
      }
    }
  }

  /** Throws if this node can tell that the caller may have given up. */
  private static void requireWanted(Request request) {
    if (request.ticket().hasCallerLeft()) {
      throw FurrowException.unavailable(
          "the connection closed before the change was made; send it again");
    }
    if (request.mayPredateAThaw().getAsBoolean()) {
      throw FurrowException.unavailable(
          "this node was frozen while the change may have waited, and did not make it; send it again");
    }
  }

  /** {@link Times#NEVER} if the request names none. */
  private static long timeIn(Request request, String header) {
    try {
      return request.header(header) instanceof String given ? Times.parse(given) : Times.NEVER;
    } catch (FurrowException e) {
      throw FurrowException.badInput(header + ": " + e.getMessage());
    }
  }
}
