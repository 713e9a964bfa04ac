package dev.furrow.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RepeatedTest {
  private final CompletableFuture<Throwable> handled = new CompletableFuture<>();

  @AutoClose("shutdownNow")
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task);
            thread.setUncaughtExceptionHandler((itself, e) -> handled.complete(e));
            return thread;
          });

  @Test
  void aStepThatThrowsRunsAgain() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(3);

    repeat(
        () -> {
          runs.countDown();
          throw new IllegalStateException("no such shard");
        });

    runs.await();
    assertThat(handled).isNotDone();
  }

  @Test
  void anErrorReachesTheThreadsHandler() throws Exception {
    Error error = new OutOfMemoryError();

    repeat(
        () -> {
          throw error;
        });

    assertThat(handled.get()).isSameAs(error);
  }

  private void repeat(Runnable step) {
    var unused = Repeated.on(executor, "test", Duration.ofMillis(1), step);
  }
}
