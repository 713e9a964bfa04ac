package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedJobsTest {
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private final SharedJobs<String, String> jobs = new SharedJobs<>(queue::add);

  @Test
  void callersWhoGiveUpAndAskAgainLeaveOneJobForEachKey() {
    Stream.generate(() -> jobs.run("a", () -> "of a")).limit(50).forEach(job -> job.cancel(false));
    CompletableFuture<String> last = jobs.run("a", () -> "of a");
    CompletableFuture<String> other = jobs.run("b", () -> "of b");

    assertThat(queue).hasSize(2);
    queue.forEach(Runnable::run);
    assertThat(last).isCompletedWithValue("of a");
    assertThat(other).isCompletedWithValue("of b");
  }

  @Test
  void aJobThatHasBegunIsNotSharedNorIsItsFailure() {
    List<CompletableFuture<String>> meanwhile = new ArrayList<>();
    CompletableFuture<String> first =
        jobs.run(
            "a",
            () -> {
              meanwhile.add(jobs.run("a", () -> "later"));
              throw new IllegalStateException("the disk is full");
            });

    queue.remove().run();
    assertThat(first).isCompletedExceptionally();
    assertThat(meanwhile.getFirst()).isNotDone();
    queue.remove().run();
    assertThat(meanwhile.getFirst()).isCompletedWithValue("later");
  }
}
