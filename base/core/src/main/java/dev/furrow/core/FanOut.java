package dev.furrow.core;

import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The one way to share a command's work among threads. It returns only if every part has succeeded.
 * The first failure of any kind interrupts the other parts, and is thrown once they have ended.
 */
public final class FanOut {
  private FanOut() {}

  public static <T> void forEach(String name, int atOnce, List<T> items, Consumer<T> work) {
    map(
        name,
        atOnce,
        items,
        item -> {
          work.accept(item);
          return true;
        });
  }

  /** The results are in the items' order. */
  public static <T, R> List<R> map(String name, int atOnce, List<T> items, Function<T, R> work) {
    ExecutorService threads = Executors.newFixedThreadPool(atOnce, task -> new Thread(task, name));
    try {
      CompletionService<R> ended = new ExecutorCompletionService<>(threads);
      List<Future<R>> parts =
          items.stream().map(item -> ended.submit(() -> work.apply(item))).toList();
      for (int i = 0; i < parts.size(); i++) {
        ended.take().get();
      }
      return parts.stream().map(Futures::await).toList();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : FurrowException.of(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new FurrowException(ErrorCode.OUTCOME_UNKNOWN, "interrupted while waiting");
    } finally {
      end(threads);
    }
  }

  private static void end(ExecutorService threads) {
    threads.shutdownNow();
    try {
      threads.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
