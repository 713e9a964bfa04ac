package dev.furrow.server.ingest;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps writers from waiting at a node that is cut off. At first the node can't tell that from an
 * election, which a write should outlast.
 */
public final class RegistryContact {
  /** Writes resume within this long of a leader's failure. */
  private static final Duration LONGEST_ELECTION = Duration.ofSeconds(3);

  private static final long POLL = 50 * Times.MILLISECOND;

  private RegistryContact() {}

  /** Waits out what may be an election. Nothing is sent meanwhile, so a refusal leaves no doubt. */
  public static void require(Timeline timeline) {
    if (CatalogFreshness.isCurrent(timeline)) {
      return;
    }
    Duration left = LONGEST_ELECTION.minusNanos(timeline.proofAgeNanos(timeline.time()));
    if (left.isPositive()) {
      CompletableFuture<Long> proof = timeline.barrier();
      Propagation.awaitAtMost(left, List.of(proof));
      if (proof.state() == CompletableFuture.State.SUCCESS) {
        return;
      }
    }
    throw FurrowException.unavailable(
        "this node is not in touch with the registry, and nothing was stored; try another");
  }

  /** Waits for the writes to end, but past {@code time} only while the node hears the registry. */
  static void await(
      Timeline timeline, Collection<? extends CompletableFuture<?>> writes, long time) {
    while (!writes.stream().allMatch(CompletableFuture::isDone)) {
      if (timeline.now() > time && !CatalogFreshness.isCurrent(timeline)) {
        throw new FurrowException(
            ErrorCode.OUTCOME_UNKNOWN,
            "this node lost touch with the registry during the write; send it to another, and each row counts once");
      }
      long micros = Math.clamp(time - timeline.now(), POLL, Times.SECOND);
      Propagation.awaitAtMost(Duration.of(micros, ChronoUnit.MICROS), writes);
    }
  }
}
