package dev.furrow.server.node;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.ShardMap;
import dev.furrow.timeline.Timeline;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Does repeatable work by one shard map, and again by the next if a split got in its way. */
public final class Rerouting {
  private Rerouting() {}

  public static <T> T call(Timeline timeline, Function<ShardMap, T> work) {
    while (true) {
      ShardMap map = timeline.shardMap();
      try {
        return work.apply(map);
      } catch (FurrowException failure) {
        if (!isOutdated(map, timeline, failure)) {
          throw failure;
        }
      }
    }
  }

  /** A repeat starts on a thread of its own. */
  public static <T> CompletableFuture<T> start(
      Timeline timeline, Function<ShardMap, CompletableFuture<T>> work) {
    ShardMap map = timeline.shardMap();
    return Futures.attempt(() -> work.apply(map))
        .exceptionallyCompose(
            failure ->
                isOutdated(map, timeline, FurrowException.of(failure))
                    ? CompletableFuture.completedFuture(work)
                        .thenComposeAsync(same -> start(timeline, same), Thread::startVirtualThread)
                    : Futures.refusal(FurrowException.of(failure)));
  }

  private static boolean isOutdated(ShardMap map, Timeline timeline, FurrowException failure) {
    return failure.code() == ErrorCode.UNAVAILABLE && !map.equals(timeline.shardMap());
  }
}
