package dev.furrow.replication.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Keeps callers' code out of the protocol's turns, and wakes a thread once for a turn's answers.
 */
final class Answers {
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("shard-answers").daemon().factory());
  private final List<Runnable> gathered = new ArrayList<>();

  /** A future to complete in a turn. The caller's follows it after the next {@link #flush}. */
  <T> CompletableFuture<T> passingOnTo(CompletableFuture<T> caller) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    var _ =
        answer.whenComplete(
            (value, failure) ->
                gathered.add(
                    failure == null
                        ? () -> caller.complete(value)
                        : () -> caller.completeExceptionally(failure)));
    return answer;
  }

  void flush() {
    if (!gathered.isEmpty()) {
      List<Runnable> all = List.copyOf(gathered);
      gathered.clear();
      thread.execute(() -> all.forEach(Runnable::run));
    }
  }

  void shutdown() {
    thread.shutdown();
  }
}
