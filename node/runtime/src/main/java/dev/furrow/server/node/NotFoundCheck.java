package dev.furrow.server.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A node that is behind has not heard of new things or rights, so it can't deny them. */
public final class NotFoundCheck {
  private static final Duration PROOF_WAIT = Duration.ofSeconds(2);
  private static final Set<ErrorCode> DENIALS =
      EnumSet.of(ErrorCode.NOT_FOUND, ErrorCode.FORBIDDEN);

  private final Timeline timeline;

  public NotFoundCheck(Timeline timeline) {
    this.timeline = timeline;
  }

  /**
   * Lets a call fail as NOT_FOUND or FORBIDDEN only on a catalog that had everything committed
   * before the call. Otherwise it is made again on one that has, or fails as UNAVAILABLE.
   */
  public <T> CompletableFuture<T> confirmed(Supplier<CompletableFuture<T>> call) {
    return confirmed(Actor.CLUSTER, call);
  }

  /** The same for a caller whose own rights may have come from an older catalog. */
  public <T> CompletableFuture<T> confirmed(Actor caller, Supplier<CompletableFuture<T>> call) {
    Catalog before = timeline.catalog();
    CompletableFuture<T> first = Futures.attempt(call);
    if (first.state() == Future.State.SUCCESS) {
      return first;
    }
    return first.exceptionallyCompose(
        failure ->
            !DENIALS.contains(FurrowException.of(failure).code())
                ? first
                : caughtUp(FurrowException.of(failure))
                    .thenRun(() -> requireSameRights(caller))
                    .thenComposeAsync(_ -> timeline.catalog().equals(before) ? first : call.get()));
  }

  private void requireSameRights(Actor caller) {
    if (caller.identity() instanceof Identity identity
        && !SignOn.actorOf(identity, timeline.catalog(), timeline.time()).equals(caller)) {
      throw FurrowException.unavailable(
          "this node had yet to hear of the JWT's present rights; try again");
    }
  }

  private CompletableFuture<Long> caughtUp(FurrowException denial) {
    return timeline
        .barrier()
        .orTimeout(PROOF_WAIT.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(
            _ -> {
              throw FurrowException.unavailable(
                  "this node can't reach the registry; try another. As far as it knows, "
                      + denial.getMessage());
            });
  }
}
