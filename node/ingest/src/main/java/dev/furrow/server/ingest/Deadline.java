package dev.furrow.server.ingest;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.server.http.Request;
import dev.furrow.timeline.Timeline;
import java.time.Duration;

/**
 * The last acceptance time at which a request's rows may be stored. It travels with them to every
 * copy, so no pause on the way can make a write that its sender gave up on undo a later one.
 *
 * @param chosen whether the caller set it
 */
public record Deadline(long time, boolean chosen) {
  public static final Deadline NONE = new Deadline(Times.NEVER, false);

  private static final String HEADER = "Furrow-Deadline";

  /** The caller's own, or else {@code usual} from now, unless the request may be much older. */
  public static Deadline of(Request request, Timeline timeline, Duration usual) {
    String given = request.header(HEADER);
    if (given == null) {
      Deadline deadline = new Deadline(timeline.now() + Times.of(usual), false);
      // Asked second, so that no freeze can come between the answer and the deadline.
      if (request.mayPredateAThaw().getAsBoolean()) {
        throw FurrowException.unavailable(
            "this node was frozen while the write may have waited, and nothing was stored; send it again");
      }
      return deadline;
    }
    Deadline deadline = new Deadline(parse(HEADER, given), true);
    if (timeline.time() >= deadline.time) {
      throw deadline.missed(timeline.time());
    }
    return deadline;
  }

  static long parse(String header, String text) {
    try {
      return Times.parse(text);
    } catch (FurrowException e) {
      throw FurrowException.badInput(header + ": " + e.getMessage());
    }
  }

  FurrowException missed(long at) {
    return chosen
        ? new FurrowException(
            ErrorCode.EXPIRED,
            "the write's deadline, %s, had passed by the cluster's time, %s; send it again with a later one"
                .formatted(Times.format(time), Times.format(at)))
        : FurrowException.unavailable("the write took too long to reach its shard; send it again");
  }
}
