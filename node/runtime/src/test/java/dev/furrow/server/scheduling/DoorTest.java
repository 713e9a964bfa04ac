package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One loop and its callers, in simulated time. */
class DoorTest {
  private static final long MS = 1_000_000;
  private static final long SOCKET = MS / 100;
  private static final long WORK = MS / 10 - SOCKET;
  private static final int CAPACITY = 10_000;
  private static final int FEW = 150;
  private static final int MANY = 1_000_000;

  private final Account team = new Accounts(new SimpleMeterRegistry()).ofTeam("cards");
  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<Long> unsent = new ArrayDeque<>();
  private boolean everyLoopWorks = true;
  private final FairQueue queue = FairQueue.withDoors(2, () -> everyLoopWorks);

  /** Ahead of the real clock, by which a ticket expires. */
  private long now = System.nanoTime() + Duration.ofDays(1).toNanos();

  private long nextAt = now;
  private long work = WORK;
  private Duration timeout = Ticket.FOREVER;
  private int idleConnections = MANY;
  private int answered;
  private int late;
  private int refused;

  @ParameterizedTest
  @CsvSource({"1.5, 0.9", "3, 0.75"})
  void aSurgeIsAnsweredPromptlyFromItsStart(double times, double share) {
    run(0.5, 3_000);

    run(times, 10_000);
    assertThat(answered).isGreaterThan((int) (10 * CAPACITY * share));
    assertThat(late).isLessThan(answered / 100);

    run(0.5, 200);
    run(0.5, 3_000);
    assertThat(refused + late).isZero();
  }

  @Test
  void callersWithFewConnectionsAreRidOfTheirOwnQueue() {
    idleConnections = FEW;
    run(1.5, 2_000);

    run(1.5, 10_000);

    assertThat(answered).isGreaterThan(9 * CAPACITY);
    assertThat(late).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {FEW, MANY})
  void aPauseOrASlowSpellIsWaitedOut(int connections) {
    idleConnections = connections;
    run(0.7, 3_000);

    now += 250 * MS;
    run(0.7, 3_000);
    assertThat(refused).isZero();

    work = 3 * WORK;
    run(0.7, 400);
    assertThat(refused).isZero();
    work = WORK;
    run(0.7, 3_000);
    assertThat(refused).isZero();
  }

  @Test
  void aSurgeIsWaitedOutWhileMoreLoopsCanBeWoken() {
    everyLoopWorks = false;

    run(2, 400);

    assertThat(refused).isZero();
  }

  @Test
  void aCallerThatSaysItCanWaitHasAShortSurgeAnsweredWhole() {
    timeout = Duration.ofSeconds(1);

    run(2, 400);

    assertThat(refused).isZero();
  }

  @Test
  void callersThatAlwaysAskAgainAtOnceAreSoonLeftToWait() {
    idleConnections = FEW;
    run(20, 3_000);

    run(20, 3_000);

    assertThat(refused).isZero();
  }

  /** Counts afresh what comes of so many times the capacity. */
  private void run(double times, long millis) {
    answered = late = refused = 0;
    for (long end = now + millis * MS; now < end; ) {
      for (; nextAt <= now; nextAt += (long) (random.nextExponential() * 1e9 / times / CAPACITY)) {
        unsent.add(nextAt);
      }
      for (int sent = Math.min(idleConnections, unsent.size()); sent > 0; sent--) {
        send(unsent.remove());
      }
      now = queue.isEmpty() && unsent.isEmpty() ? Math.max(now, nextAt) : now;
      for (long began = now; now - began < MS && queue.poll(now) instanceof FairQueue.Job job; ) {
        job.task().run();
      }
    }
  }

  private void send(long due) {
    idleConnections--;
    now += SOCKET;
    Ticket ticket = Ticket.forRead(team, now + timeout.toNanos());
    Runnable task =
        () -> {
          idleConnections++;
          if (ticket.whyEnded() == null) {
            now += work;
            answered++;
            late += now - due > 50 * MS ? 1 : 0;
          } else {
            refused++;
          }
        };
    if (queue.refuses(ticket, now)) {
      task.run();
    } else {
      queue.add(ticket, task, now);
    }
  }
}
