package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DiskWaitsTest {
  private record Timer(long time, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::time));
  private final List<CompletableFuture<Boolean>> races = new ArrayList<>();
  private final FairQueue queue = new FairQueue(24, null);
  private long now;
  private int timely;
  private final DiskWaits waits =
      new DiskWaits(queue, () -> now, (nanos, task) -> timers.add(new Timer(now + nanos, task)));
  private final Ticket ticket =
      Ticket.forChange(new Accounts(new SimpleMeterRegistry()).ofTeam("cards"))
          .forAttemptAgainst(
              new Rival() {
                @Override
                public void notNeeded() {
                  timely++;
                }

                @Override
                public CompletableFuture<Boolean> start() {
                  races.add(new CompletableFuture<>());
                  return races.getLast();
                }
              });

  @Test
  void onlyAnOverdueReadIsRaced() {
    waits.begin(ticket).end(now);
    DiskWaits.Wait slow = waits.begin(ticket);

    pass(DiskWaits.PATIENCE_NANOS - 1);
    assertThat(races).isEmpty();
    pass(1);
    slow.end(now);

    assertThat(races).hasSize(1);
    assertThat(timely).isOne();
    assertThat(timers).isEmpty();
  }

  @Test
  void aPauseOfTheLoopIsNotTakenForASlowDisk() {
    DiskWaits.Wait wait = waits.begin(ticket);
    now += 10 * DiskWaits.PATIENCE_NANOS;

    pass(0);
    wait.end(now);
    pass(DiskWaits.PATIENCE_NANOS);

    assertThat(races).isEmpty();
  }

  @Test
  void fewAreRacedUntilRacesAreWonAndThoseFreeTheirPlaces() {
    for (int i = 0; i < 24; i++) {
      waits.begin(ticket);
    }
    queue.add(ticket, () -> {}, now);

    pass(DiskWaits.PATIENCE_NANOS);
    assertThat(races).hasSize(DiskWaits.RACES_SAVED);
    assertThat(queue.poll(now)).isNull();
    for (int i = 0; i < races.size(); i++) {
      races.get(i).complete(true);
      pass(0);
    }

    assertThat(races).hasSize(24);
    assertThat(queue.poll(now)).isNotNull();
  }

  private void pass(long nanos) {
    long end = now + nanos;
    while (timers.peek() instanceof Timer next && next.time <= end) {
      now = Math.max(now, next.time);
      timers.remove().task.run();
    }
    now = end;
  }
}
