package dev.furrow.server.serving;

import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.timeline.Timeline;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallKeepingTest {
  @TempDir Path folder;

  @Test
  void anUnforeseenFailureDoesNotEndTheSaving() {
    RecentCalls calls = new RecentCalls();
    var request =
        new ScoreRequest(EntityKey.of(1), "champion", null, null, false, Times.NEVER, false);

    try (var _ = new CallKeeping(folder, calls, failingOnce())) {
      calls.note(new Question("risk", "web", request, null), 0);

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.exists(folder.resolve("recent-calls")));
    }
  }

  /** No fault of a real node is known to throw there. */
  private static Timeline failingOnce() {
    AtomicBoolean failed = new AtomicBoolean();
    return (Timeline)
        Proxy.newProxyInstance(
            Timeline.class.getClassLoader(),
            new Class<?>[] {Timeline.class},
            (_, method, _) -> {
              if (method.getName().equals("catalog")) {
                return Catalog.EMPTY;
              }
              if (!method.getName().equals("time")) {
                return null;
              }
              if (!failed.getAndSet(true)) {
                throw new IllegalStateException("unforeseen");
              }
              return 0L;
            });
  }
}
