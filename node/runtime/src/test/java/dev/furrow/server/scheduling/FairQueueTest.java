package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.furrow.core.FurrowException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One thread in simulated time. */
class FairQueueTest {
  private static final long MS = 1_000_000;
  private static final long QUICK = MS / 10;

  private final Accounts accounts = new Accounts(new SimpleMeterRegistry());
  private final FairQueue queue = new FairQueue(2, Overload.onlyLasting());
  private final List<Caller> callers = new ArrayList<>();

  /** Ahead of the real clock, by which a ticket expires. */
  private long now = System.nanoTime() + Duration.ofDays(1).toNanos();

  private final class Caller {
    final Account team;
    final long cost;
    long gap;
    Duration timeout = Ticket.FOREVER;
    long nextAt = now;
    int answered;
    int refused;
    long longestWait;

    /** Sends a job that takes {@code cost} every {@code gap}. */
    Caller(String name, long cost, long gap) {
      this.team = accounts.ofTeam(name);
      this.cost = cost;
      this.gap = gap;
      callers.add(this);
    }

    void send() {
      long sentAt = now;
      Ticket ticket = Ticket.forRead(team, now + timeout.toNanos());
      Runnable work =
          () -> {
            try {
              ticket.check();
              longestWait = Math.max(longestWait, now - sentAt);
              now += cost;
              answered++;
            } catch (FurrowException _) {
              refused++;
            }
          };
      queue.add(ticket, work, now);
    }

    void forget() {
      answered = refused = 0;
      longestWait = 0;
    }
  }

  @Test
  void aBurstIsAnsweredWholeHoweverLongItTakes() {
    Caller caller = new Caller("cards", QUICK, 1_000 * MS * 1_000);
    for (int i = 1; i < 100_000; i++) {
      caller.send();
    }

    run(Duration.ofSeconds(11));

    assertThat(caller.answered).isEqualTo(100_000);
  }

  @Test
  void aStandingLineIsCutShortWithNoLossOfWorkUntilItIsGone() {
    Caller caller = new Caller("cards", QUICK, QUICK / 3);
    run(Duration.ofSeconds(2));
    caller.forget();

    run(Duration.ofSeconds(1));
    assertThat(caller.answered).isCloseTo(10_000, within(10));
    assertThat(caller.refused).isCloseTo(20_000, within(100));
    assertThat(caller.longestWait).isLessThanOrEqualTo(Overload.BEARABLE_WAIT.toNanos());

    caller.gap = 2 * QUICK;
    run(Duration.ofMillis(250));
    caller.forget();
    for (int i = 0; i < 5_000; i++) {
      caller.send();
    }
    run(Duration.ofMillis(900));
    assertThat(caller.refused).isZero();
  }

  @Test
  void aCallerThatSaysItCanWaitIsRefusedLater() {
    Caller caller = new Caller("cards", QUICK, QUICK / 2);
    caller.timeout = Duration.ofSeconds(5);

    run(Overload.MOST_PATIENCE);
    assertThat(caller.refused).isZero();
    run(Duration.ofSeconds(1));
    assertThat(caller.refused).isPositive();
  }

  @Test
  void aSmallBurstThatTricklesIntoASlowNodeIsAnsweredWhole() {
    Caller caller = new Caller("cards", 20 * MS, 10 * MS);
    run(Duration.ofMillis(10 * Overload.SMALL_BURST));
    callers.clear();

    run(Duration.ofMinutes(1));

    assertThat(caller.refused).isZero();
    assertThat(caller.answered).isCloseTo(Overload.SMALL_BURST, within(2));
  }

  @Test
  void aLongLineWhoseJobsRunOutOfTimeIsCutShortThoughFewJoinIt() {
    Caller caller = new Caller("cards", 200 * MS, 200 * MS);
    for (int i = 0; i < 2 * Overload.SMALL_BURST; i++) {
      caller.send();
    }

    run(Duration.ofSeconds(2));

    assertThat(caller.refused).isPositive();
  }

  @Test
  void aFewSlowJobsAreNeverRefused() {
    Caller caller = new Caller("cards", 1_000 * MS, 1_000 * MS);
    for (int i = 2; i < Overload.FEW_JOBS; i++) {
      caller.send();
    }

    run(Duration.ofMinutes(5));

    assertThat(caller.answered).isEqualTo(300);
    assertThat(caller.refused).isZero();
  }

  @Test
  void aTeamWithinItsShareWaitsForOneJobOfAnotherThatIsOverIt() {
    Caller greedy = new Caller("growth", MS, MS / 10);
    run(Duration.ofSeconds(5));
    Caller light = new Caller("cards", QUICK, 3 * QUICK);

    run(Duration.ofSeconds(5));

    assertThat(light.refused).isZero();
    assertThat(light.longestWait).isLessThanOrEqualTo(2 * MS);
    assertThat(greedy.refused).isGreaterThan(greedy.answered);
  }

  @Test
  void greedyTeamsGetEqualTimeWhateverTheirJobsCostAndHoweverLongOneWasIdle() {
    Caller early = new Caller("growth", MS, MS / 2);
    run(Duration.ofSeconds(10));
    early.forget();
    Caller late = new Caller("cards", QUICK, QUICK / 2);

    run(Duration.ofSeconds(2));

    assertThat(early.answered).isCloseTo(1_000, within(5));
    assertThat(late.answered).isCloseTo(10_000, within(50));
  }

  @Test
  void aTeamWithItsFillUnderWayWaitsWhileOthersGoOn() {
    Ticket full = Ticket.forChange(accounts.ofTeam("growth"));
    Ticket other = Ticket.forChange(accounts.ofTeam("cards"));
    queue.begin(full);
    queue.begin(full);
    queue.add(full, () -> {}, now);
    queue.add(other, () -> {}, now);

    assertThat(queue.poll(now).ticket()).isSameAs(other);
    assertThat(queue.poll(now)).isNull();
    queue.end(full);
    assertThat(queue.poll(now).ticket()).isSameAs(full);
  }

  private void run(Duration duration) {
    for (long end = now + duration.toNanos(); now < end; ) {
      for (Caller caller : callers) {
        for (; caller.nextAt <= now; caller.nextAt += caller.gap) {
          caller.send();
        }
      }
      long began = now;
      if (queue.poll(now) instanceof FairQueue.Job job) {
        job.task().run();
        queue.charge(job.ticket(), now - began);
      } else {
        now += QUICK;
      }
    }
  }
}
