package dev.furrow.server.kafka.changes;

import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A heartbeat that a mirror's proof has reached. It is a transaction of its own, so the changes
 * before it in the log leave the table as its database had it.
 *
 * @param through the connector has sent all that was committed by this time
 * @param place the heartbeat's in the log
 */
public record ProvenCommit(long through, ChangeStamp place) {
  /** As a promise, which comes true once a partition is read to where it ended afterwards. */
  public long[] toPromise() {
    return LongStream.concat(LongStream.of(through), Arrays.stream(place.cells())).toArray();
  }

  /** Null for a promise that was made before any heartbeat. */
  public static @Nullable ProvenCommit of(long @Nullable [] promise) {
    return promise == null || promise.length == 1
        ? null
        : new ProvenCommit(promise[0], ChangeStamp.of(cell -> promise[cell + 1]));
  }

  /** Whether the change came before it. */
  public boolean includes(ChangeStamp change) {
    if (!change.isLogged()) {
      return change.sentAt() < place.sentAt() + Times.MILLISECOND; // Its time may be rounded down.
    }
    // Positions start anew after a restore, and a clock that goes back so far is a break.
    return change.precedes(place) || change.sentAt() + Prover.SMALL_STEP < place.sentAt();
  }
}
