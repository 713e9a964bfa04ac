package dev.furrow.store.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class YieldingPoolTest {
  @TempDir Path folder;
  private Starvation starvation;

  @BeforeEach
  void openAccount() throws IOException {
    account(0, 0);
    starvation = new Starvation(folder.resolve("schedstat"));
  }

  @Test
  void aJobBehindAStarvedThreadStillRuns() throws IOException {
    CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
    CompletableFuture<Boolean> getsCpu = new CompletableFuture<>();
    try (ExecutorService pool = new YieldingPool("merge", 1, starvation)) {
      var _ = pool.submit(() -> hasBegun.complete(true) && getsCpu.join());
      try {
        hasBegun.join();
        account(10, 990);
        assertThat(pool.submit(() -> Thread.currentThread().getName()))
            .succeedsWithin(Duration.ofMinutes(1))
            .isEqualTo("relief-merge");
      } finally {
        getsCpu.complete(true);
      }
    }
  }

  @Test
  void threadsStarveOnlyWhileTheyGetLessThanATenthOfWhatTheyAskFor() throws IOException {
    starvation.addThisThread();
    account(0, 5);
    assertThat(starvation.isStarved()).as("after one slow wake").isFalse();
    account(200, 800);
    assertThat(starvation.isStarved()).isFalse();
    account(210, 1_790);
    assertThat(starvation.isStarved()).isTrue();
    assertThat(starvation.isStarved()).as("while they wait for another job").isTrue();
    account(1_210, 1_800);
    assertThat(starvation.isStarved()).isFalse();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aThreadThatAYieldingOneStartsYieldsNoMoreThanThat() throws Exception {
    assertThat(yielding(() -> yielding(YieldingPoolTest::niceValue)))
        .isEqualTo(yielding(YieldingPoolTest::niceValue))
        .isGreaterThanOrEqualTo(10);
  }

  private static int yielding(Callable<Integer> job) throws Exception {
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Niceness.yieldingThreads("test"))) {
      return thread.submit(job).get();
    }
  }

  private static int niceValue() throws IOException {
    return Integer.parseInt(Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[18]);
  }

  private void account(long ranMillis, long queuedMillis) throws IOException {
    String text = ranMillis * 1_000_000 + " " + queuedMillis * 1_000_000 + " 1\n";
    Files.move(
        Files.writeString(folder.resolve("draft"), text),
        folder.resolve("schedstat"),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
