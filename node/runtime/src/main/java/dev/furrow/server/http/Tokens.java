package dev.furrow.server.http;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Token;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What this node can say of a token, given how well it keeps up with the registry. */
public final class Tokens {
  private static final String SCHEME = "Bearer ";

  /** A node that is cut off can't learn of revoked tokens, so in time it trusts none. */
  private static final Duration TRUSTED_FOR = Duration.ofMinutes(5);

  /** A change is acknowledged once every live node has it, or else after this long. */
  private static final Duration CHANGES_SPREAD_WITHIN = Duration.ofMillis(250);

  /** The refusal of a token that the local catalog lacks, which may only be too new for it. */
  static final class Unknown extends FurrowException {
    private static final long serialVersionUID = 1;

    private final String hash;

    private Unknown(String hash) {
      super(ErrorCode.UNAUTHENTICATED, "the token is unknown or revoked, or has expired");
      this.hash = hash;
    }
  }

  private final Timeline timeline;

  public Tokens(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Of the token in an {@code Authorization} header. */
  static String hashOf(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new FurrowException(
          ErrorCode.UNAUTHENTICATED, "send a token, as in 'Authorization: Bearer TOKEN'");
    }
    return Token.hashOf(header.substring(SCHEME.length()).strip());
  }

  /** Whether a request on a public route has a token that any other route would take. */
  public boolean vouchFor(Request request) {
    try {
      actorOf(hashOf(request.header("authorization")));
      return true;
    } catch (FurrowException _) {
      return false;
    }
  }

  Actor actorOf(String hash) {
    if (proofAgeNanos() > TRUSTED_FOR.toNanos()) {
      throw FurrowException.unavailable("this node is not in touch with the registry; try another");
    }
    Catalog catalog = timeline.catalog();
    if (!(catalog.authenticate(hash, timeline.time()) instanceof Actor actor)) {
      throw new Unknown(hash);
    }
    if (catalog.isSuspended(hash)) {
      throw actor.forbidden(
          "may have been revoked after the backup that this cluster was restored from, so it is refused until `furrow confirm-restore`; use the administrator's token that came with the restore, or one created since");
    }
    return actor;
  }

  /** Completes with that refusal if no such token has been handed out, and else with a 503. */
  CompletableFuture<FurrowException> confirm(Unknown refusal) {
    return hasEveryToken()
        .thenApply(
            isSure ->
                isSure && timeline.catalog().authenticate(refusal.hash, timeline.time()) == null
                    ? refusal
                    : FurrowException.unavailable(
                        "this node did not know the token, but was behind the registry; try another"));
  }

  /** Anyone can cause this, so it asks the registry only between two proofs of a healthy node. */
  private CompletableFuture<Boolean> hasEveryToken() {
    boolean isSure = proofAgeNanos() < CHANGES_SPREAD_WITHIN.toNanos();
    if (isSure || !CatalogFreshness.isCurrent(timeline)) {
      return CompletableFuture.completedFuture(isSure);
    }
    return timeline
        .barrier()
        .orTimeout(CatalogFreshness.CURRENT.toNanos(), TimeUnit.NANOSECONDS)
        .handle((_, failure) -> failure == null);
  }

  private long proofAgeNanos() {
    return timeline.proofAgeNanos(timeline.time());
  }
}
