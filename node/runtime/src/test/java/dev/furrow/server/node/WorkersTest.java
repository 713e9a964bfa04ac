package dev.furrow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Ticket;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WorkersTest {
  /** Where nodes share their cores, each step of a heartbeat waits behind all of those threads. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void oneTeamsReadsDoNotComputeOnMoreThreadsThanThereAreCores() throws Exception {
    assertNoMoreBeginWithin(Duration.ofSeconds(3));
  }

  /** In a JVM that is told of two cores, so as not to take the whole machine for that long. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void norDoTheyAfterAMinute() throws Exception {
    Process jvm =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                WorkersTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);

    assertThat(jvm.waitFor()).as(output).isZero();
  }

  static void main() throws InterruptedException {
    assertNoMoreBeginWithin(Duration.ofMinutes(1));
  }

  private static void assertNoMoreBeginWithin(Duration watch) throws InterruptedException {
    // The pools grow no further.
    int cores = Math.min(64, Runtime.getRuntime().availableProcessors());
    Ticket ticket = Ticket.forChange(new Accounts(new SimpleMeterRegistry()).ofTeam("busy"));
    CountDownLatch begun = new CountDownLatch(cores + 1);
    AtomicBoolean over = new AtomicBoolean();
    Runnable read =
        () -> {
          begun.countDown();
          while (!over.get()) {
            Thread.onSpinWait();
          }
        };
    try (Workers workers = new Workers()) {
      for (int i = 0; i <= cores; i++) {
        workers.interactive().execute(ticket, read);
      }

      await().until(() -> begun.getCount() <= 1);
      assertThat(begun.await(watch.toSeconds(), TimeUnit.SECONDS))
          .as("more threads than cores")
          .isFalse();
      over.set(true);
      assertThat(begun.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      over.set(true);
    }
  }
}
