package dev.furrow.server.http;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The public keys that an issuer publishes. No method waits. Nimbus's own cache would have a caller
 * wait for the issuer, and can't say whether a key that it gave out earlier is still published.
 *
 * <ul>
 *   <li>One fetch runs at a time, and they begin at least {@link #SPACING} apart.
 *   <li>Keys count only for {@link #REFRESH} after a fetch that has ended, well or not, began.
 *   <li>Keys in use are fetched again half way through that, so that a busy node never waits.
 *   <li>Keys that have not been seen for {@link #TRUSTED_FOR} count for nothing.
 * </ul>
 */
final class IssuerKeys {
  static final Duration SPACING = Duration.ofSeconds(1);
  static final Duration REFRESH = Duration.ofMinutes(1);
  static final Duration TRUSTED_FOR = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(IssuerKeys.class);
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MOST_BYTES = 1 << 20;

  private record Published(Set<JWK> keys, long askedAt) {}

  private record Fetch(long beginsAt, CompletableFuture<Void> done) {}

  private final String issuer;
  private final LongSupplier nanoTime;
  private volatile Published published;
  private volatile Fetch latest;

  /** When the last fetch that has ended began. */
  private volatile long triedAt;

  IssuerKeys(String issuer, LongSupplier nanoTime) {
    this.issuer = issuer;
    this.nanoTime = nanoTime;
    long longAgo = nanoTime.getAsLong() - TRUSTED_FOR.toNanos();
    published = new Published(Set.of(), longAgo);
    triedAt = longAgo;
    latest = new Fetch(longAgo, CompletableFuture.allOf());
  }

  Set<JWK> trusted() {
    long now = nanoTime.getAsLong();
    boolean isDue = now - triedAt >= REFRESH.toNanos();
    Published known = published;
    if (now - known.askedAt >= TRUSTED_FOR.toNanos()) {
      return Set.of();
    }
    if (now - latest.beginsAt >= REFRESH.toNanos() / 2) {
      var _ = fetch();
    }
    return isDue ? Set.of() : known.keys;
  }

  /** Completes once the keys are as new as this {@code nanoTime}, or fails with UNAVAILABLE. */
  CompletableFuture<Void> fetchedSince(long time) {
    if (published.askedAt - time >= 0) {
      return CompletableFuture.allOf();
    }
    return fetch().thenCompose(_ -> fetchedSince(time));
  }

  private synchronized CompletableFuture<Void> fetch() {
    if (latest.done.isDone()) {
      long now = nanoTime.getAsLong();
      Duration wait = Duration.ofNanos(Math.max(0, latest.beginsAt + SPACING.toNanos() - now));
      long beginsAt = now + wait.toNanos();
      CompletableFuture<Void> done =
          downloadAfter(wait)
              .exceptionally(
                  failure -> {
                    String problem =
                        "the keys of %s can't be fetched: %s".formatted(issuer, failure);
                    LOG.warn("Single sign-on: {}", problem);
                    throw FurrowException.unavailable(problem);
                  })
              .thenAccept(keys -> published = new Published(keys, beginsAt))
              .whenComplete((_, _) -> triedAt = beginsAt);
      latest = new Fetch(beginsAt, done);
    }
    return latest.done;
  }

  private CompletableFuture<Set<JWK>> downloadAfter(Duration wait) {
    CompletableFuture<Set<JWK>> keys = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            Thread.sleep(wait);
            keys.complete(download());
          } catch (IOException | ParseException | InterruptedException | RuntimeException e) {
            keys.completeExceptionally(e);
          }
        });
    return keys.orTimeout(wait.toMillis() + TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private Set<JWK> download() throws IOException, ParseException {
    Map<String, Object> about =
        read(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
    if (!issuer.equals(about.get("issuer"))) {
      throw new IOException("it calls itself %.200s".formatted(about.get("issuer")));
    }
    if (!(about.get("jwks_uri") instanceof String url) || !SignOnDefinition.isProtected(url)) {
      throw new IOException("its jwks_uri is not an https URL");
    }
    return Set.copyOf(JWKSet.parse(read(url)).toPublicJWKSet().getKeys());
  }

  private static Map<String, Object> read(String url) throws IOException, ParseException {
    return JSONObjectUtils.parse(
        new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MOST_BYTES)
            .retrieveResource(URI.create(url).toURL())
            .getContent());
  }
}
