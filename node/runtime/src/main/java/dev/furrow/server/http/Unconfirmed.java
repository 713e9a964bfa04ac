package dev.furrow.server.http;

import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Actor;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The outcomes of long work, such as a gate's run, that ended after their attempts had expired. A
 * caller that still wants the change sends it again, and the work is then not repeated. So no
 * attempt needs a deadline that is too far off to wait out.
 */
public final class Unconfirmed<T> {
  private static final Duration KEPT_FOR = Duration.ofMinutes(2);
  private static final int MOST = 64;

  private record Call(Actor actor, String key, String uri, String bodyDigest) {}

  public interface Work<T, E extends Exception> {
    T run() throws E;
  }

  private final Map<Call, T> kept = new ConcurrentHashMap<>();

  /** Makes the change from what an expired attempt of the request found, or else from new work. */
  public <R, E extends Exception> R settle(Request request, Work<T, E> work, Function<T, R> change)
      throws E {
    if (!(request.idempotencyKey() instanceof String key)) {
      return change.apply(work.run());
    }
    Call call = new Call(request.actor(), key, request.uri(), Sha256.hex(request.body()));
    T earlier = kept.remove(call);
    T found = earlier == null ? work.run() : earlier;
    try {
      return change.apply(found);
    } catch (FurrowException e) {
      if (e.code() == ErrorCode.EXPIRED && kept.size() < MOST) {
        kept.put(call, found);
        CompletableFuture.delayedExecutor(KEPT_FOR.toSeconds(), TimeUnit.SECONDS)
            .execute(() -> kept.remove(call, found));
      }
      throw e;
    }
  }
}
