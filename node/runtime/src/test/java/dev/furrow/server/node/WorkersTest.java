package dev.furrow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Ticket;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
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
  void oneTeamsReadsDoNotComputeOnMoreThreadsThanThereAreCores() throws InterruptedException {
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
      assertThat(begun.await(3, TimeUnit.SECONDS)).as("more threads than cores").isFalse();
      over.set(true);
      assertThat(begun.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      over.set(true);
    }
  }
}
