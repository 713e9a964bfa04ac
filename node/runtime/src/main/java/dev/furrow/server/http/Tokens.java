package dev.furrow.server.http;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.Token;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LagCause;
import dev.furrow.core.Times;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What this node can say of a token, given how well it keeps up with the registry. */
public final class Tokens {
  private static final String SCHEME = "Bearer ";

  /** How long a node that is cut off still shows administrators its own view. */
  private static final Duration TRUSTED_FOR = Duration.ofMinutes(5);

  /** A change is acknowledged once every live node has it, or else after this long. */
  private static final Duration CHANGES_SPREAD_WITHIN = Duration.ofMillis(250);

  private static final long USUAL_CLOCK_ERROR = 2 * Times.SECOND;

  /** A refusal by the local catalog, for which the token or its rights may only be too new. */
  static final class Unknown extends FurrowException {
    private static final long serialVersionUID = 1;

    private final transient Predicate<Catalog> holdsBy;

    private Unknown(ErrorCode code, String message, Predicate<Catalog> holdsBy) {
      super(code, message);
      this.holdsBy = holdsBy;
    }
  }

  /** A JWT that is new to this node. It is a refusal only where the request can't wait. */
  static final class Unverified extends FurrowException {
    private static final long serialVersionUID = 1;

    /** Completes when it is worth asking again, or fails with the refusal. */
    final transient CompletableFuture<Void> verification;

    private Unverified(CompletableFuture<Void> verification) {
      super(ErrorCode.UNAVAILABLE, "the JWT has to be verified anew; send the request again");
      this.verification = verification;
    }
  }

  private record Edition(Catalog catalog, long number) {}

  private final Timeline timeline;
  private final LongSupplier wallClock;
  private final AtomicLong editions = new AtomicLong();
  private volatile Edition newest = new Edition(Catalog.EMPTY, 0);
  private volatile @Nullable Issuer issuer;

  public Tokens(Timeline timeline, LongSupplier wallClock) {
    this.timeline = timeline;
    this.wallClock = wallClock;
  }

  /** Of the token in an {@code Authorization} header. */
  static String hashOf(@Nullable String header) {
    return Token.hashOf(secretIn(header));
  }

  private static String secretIn(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new FurrowException(
          ErrorCode.UNAUTHENTICATED, "send a token, as in 'Authorization: Bearer TOKEN'");
    }
    return header.substring(SCHEME.length()).strip();
  }

  /**
   * Whether a request on a public route has a token that any other route would take. It may wait.
   */
  public boolean vouchFor(Request request) {
    String header = request.header("authorization");
    try {
      actorOf(hashOf(header), header);
      requireInTouch();
      return true;
    } catch (Unverified jwt) {
      return jwt.verification
              .handle((_, failure) -> failure == null)
              .completeOnTimeout(false, 1, TimeUnit.SECONDS)
              .join()
          && vouchFor(request);
    } catch (FurrowException _) {
      return false;
    }
  }

  Actor actorOf(String hash, @Nullable String header) {
    if (proofAgeNanos() > TRUSTED_FOR.toNanos()) {
      throw FurrowException.unavailable("this node is not in touch with the registry; try another");
    }
    Catalog catalog = timeline.catalog();
    if (!(catalog.authenticate(hash, timeline.time()) instanceof Actor actor)) {
      return signedOn(catalog, hash, header);
    }
    requireSurelyBefore(catalog.expiryOf(hash), catalog);
    if (catalog.isSuspended(hash)) {
      throw actor.forbidden(
          "may have been revoked after the backup or disk that this cluster was restored from, so it is refused until `furrow confirm-restore`; use the administrator's token %s, or one created since"
              .formatted(
                  Objects.requireNonNullElse(
                      catalog.restores().spared(), "that came with the restore")));
    }
    return actor;
  }

  /** Stands for the present catalog and no other, without keeping it in memory. */
  @SuppressWarnings("ReferenceEquality")
  long edition() {
    Catalog catalog = timeline.catalog();
    Edition known = newest;
    if (known.catalog() != catalog) {
      known = new Edition(catalog, editions.incrementAndGet());
      newest = known;
    }
    return known.number();
  }

  /** Whether only a change of the catalog can end the token or its rights. */
  boolean neverExpires(String hash) {
    return timeline.catalog().expiryOf(hash) == Times.NEVER;
  }

  boolean isInTouch() {
    return CatalogFreshness.isInTouch(timeline);
  }

  /** A node that has lost touch can't know that a token, or its right, still stands. */
  void requireInTouch() {
    if (!isInTouch()) {
      throw FurrowException.stale(
          LagCause.COPY,
          "this node has not been in touch with the registry for 5s; try another, or see `furrow status`");
    }
  }

  private Actor signedOn(Catalog catalog, String hash, @Nullable String header) {
    if (!(catalog.signOn() instanceof SignOn signOn)) {
      throw unknown(hash, isJwt(secretIn(header)));
    }
    Issuer named = issuerAt(signOn.definition().issuer());
    if (named.verified(hash) instanceof Identity identity) {
      Actor actor = rightsOf(identity, catalog);
      requireSurelyBefore(identity.expiresAt(), catalog);
      return actor;
    }
    String secret = secretIn(header);
    throw isJwt(secret)
        ? new Unverified(named.verify(secret, hash, timeByMostClocks(catalog)))
        : unknown(hash, false);
  }

  private Actor rightsOf(Identity identity, Catalog catalog) {
    try {
      return SignOn.actorOf(identity, catalog, timeline.time());
    } catch (FurrowException refusal) {
      throw restingOn(catalog.signOn(), refusal);
    }
  }

  /** Throws unless the actor has access. A JWT's roles may have grown since this node heard. */
  void check(Access access, Actor actor, @Nullable String header) {
    try {
      access.check(actor);
    } catch (FurrowException refusal) {
      throw isJwt(secretIn(header)) ? restingOn(timeline.catalog().signOn(), refusal) : refusal;
    }
  }

  private static Unknown restingOn(@Nullable SignOn judgedBy, FurrowException refusal) {
    return new Unknown(
        refusal.code(), refusal.getMessage(), newer -> Objects.equals(newer.signOn(), judgedBy));
  }

  private Unknown unknown(String hash, boolean isJwt) {
    return new Unknown(
        ErrorCode.UNAUTHENTICATED,
        "the token is unknown or revoked, or has expired",
        newer ->
            newer.authenticate(hash, timeline.time()) == null
                && (!isJwt || newer.signOn() == null));
  }

  /** The cluster's time stands still on a node that is cut off, and does not follow a leap. */
  private void requireSurelyBefore(long expiry, Catalog catalog) {
    if (expiry == Times.NEVER) {
      return;
    }
    long time = timeline.time();
    long byThisNode = Math.max(wallClock.getAsLong(), time + proofAgeNanos() / 1_000);
    long latest = Math.max(byThisNode, timeByMostClocks(catalog));
    if (latest - USUAL_CLOCK_ERROR >= expiry) {
      throw FurrowException.unavailable(
          ("the token's time ended at %s by the clocks, which are ahead of the cluster's time;"
                  + " use a newer one, or see `furrow status`")
              .formatted(Times.format(expiry)));
    }
  }

  private long timeByMostClocks(Catalog catalog) {
    long time = timeline.time();
    return time - Math.min(0, catalog.cluster().clock().ahead(time));
  }

  /** No secret of the cluster's own has a dot. */
  private static boolean isJwt(String secret) {
    return secret.contains(".");
  }

  private Issuer issuerAt(String url) {
    return issuer instanceof Issuer known && known.url.equals(url) ? known : changeIssuer(url);
  }

  private synchronized Issuer changeIssuer(String url) {
    Issuer current = issuer;
    if (current == null || !current.url.equals(url)) {
      current = new Issuer(url, System::nanoTime);
      issuer = current;
    }
    return current;
  }

  /** Completes with that refusal if no such token has been handed out, and else with a 503. */
  CompletableFuture<FurrowException> confirm(Unknown refusal) {
    return hasEveryToken()
        .thenApply(
            isSure ->
                isSure && refusal.holdsBy.test(timeline.catalog())
                    ? refusal
                    : FurrowException.unavailable(
                        "this node did not know the token or its rights, but was behind the registry; try another"));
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
