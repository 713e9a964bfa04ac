package dev.furrow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Ticket;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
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

  /** A read that sleeps rightly gives up its core, and the JVM's own locks can put one to sleep. */
  private static void assertNoMoreBeginWithin(Duration watch) throws InterruptedException {
    for (int trial = 1; !isWatchedWithoutASleep(watch); trial++) {
      assertThat(trial).as("more threads than cores, in every trial").isLessThan(2);
    }
  }

  private static boolean isWatchedWithoutASleep(Duration watch) throws InterruptedException {
    // The pools grow no further.
    int cores = Math.min(64, Runtime.getRuntime().availableProcessors());
    Ticket ticket = Ticket.forChange(new Accounts(new SimpleMeterRegistry()).ofTeam("busy"));
    Semaphore begun = new Semaphore(0);
    AtomicBoolean over = new AtomicBoolean();
    Queue<Path> threads = new ConcurrentLinkedQueue<>();
    Runnable read =
        () -> {
          threads.add(assertDoesNotThrow(() -> Path.of("/proc/thread-self/status").toRealPath()));
          begun.release();
          while (!over.get()) {
            Thread.onSpinWait();
          }
        };
    try (Workers workers = new Workers()) {
      for (int i = 0; i < cores; i++) {
        workers.interactive().execute(ticket, read);
      }
      assertThat(begun.tryAcquire(cores, 1, TimeUnit.MINUTES)).isTrue();
      List<Path> computing = List.copyOf(threads);
      List<String> sleeps = sleepsOf(computing);
      workers.interactive().execute(ticket, read);

      if (begun.tryAcquire(watch.toSeconds(), TimeUnit.SECONDS)) {
        assertThat(sleepsOf(computing)).as("more threads than cores").isNotEqualTo(sleeps);
        return false;
      }
      over.set(true);
      assertThat(begun.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      return true;
    } finally {
      over.set(true);
    }
  }

  private static List<String> sleepsOf(List<Path> threads) {
    return threads.stream()
        .flatMap(status -> assertDoesNotThrow(() -> Files.readAllLines(status)).stream())
        .filter(line -> line.startsWith("voluntary_ctxt_switches"))
        .toList();
  }
}
