package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** One loop's requests that wait for the disk. It starts the rivals of those that are overdue. */
final class DiskWaits {
  static final long PATIENCE_NANOS = Duration.ofMillis(5).toNanos();

  /** Where every copy is slow, races only add to the load. So one in so many may be in vain. */
  static final int WAITS_PER_RACE = 100;

  static final int RACES_SAVED = 8;

  /** One request's wait, which takes a place among its team's until it ends or a rival answers. */
  final class Wait {
    private final Ticket ticket;
    private final long dueAt;
    private boolean isOver;

    private Wait(Ticket ticket, long dueAt) {
      this.ticket = ticket;
      this.dueAt = dueAt;
    }

    void end(long now) {
      if (now - dueAt < 0 && ticket.rival() instanceof Rival rival) {
        rival.notNeeded();
      }
      leave();
    }

    private void leave() {
      if (!isOver) {
        isOver = true;
        queue.end(ticket);
      }
    }
  }

  @FunctionalInterface
  interface Loop {
    /** Runs the task on the loop, and then whatever has become ready in the queue. */
    void after(long nanos, Runnable task);
  }

  private final FairQueue queue;
  private final LongSupplier nanoTime;
  private final Loop loop;

  /** Oldest first. A review is due whenever there is any. */
  private final Deque<Wait> watched = new ArrayDeque<>();

  private int credit = RACES_SAVED * WAITS_PER_RACE;
  private boolean isWatching;

  DiskWaits(FairQueue queue, LongSupplier nanoTime, Loop loop) {
    this.nanoTime = nanoTime;
    this.queue = queue;
    this.loop = loop;
  }

  Wait begin(Ticket ticket) {
    queue.begin(ticket);
    Wait wait = new Wait(ticket, nanoTime.getAsLong() + PATIENCE_NANOS);
    if (ticket.rival() != null) {
      earn(1);
      watched.add(wait);
      reviewAt(wait.dueAt);
    }
    return wait;
  }

  private void reviewAt(long time) {
    if (!isWatching) {
      isWatching = true;
      loop.after(time - nanoTime.getAsLong(), () -> review(time));
    }
  }

  private void review(long plannedAt) {
    isWatching = false;
    earn(WAITS_PER_RACE / 10); // A disk that hangs lets no new wait begin.
    // After a pause of the loop's own, reads that are done have yet to be collected.
    if (nanoTime.getAsLong() - plannedAt < PATIENCE_NANOS) {
      raceOverdue();
    }
    if (watched.peek() instanceof Wait oldest) {
      long now = nanoTime.getAsLong();
      reviewAt(now + Math.max(oldest.dueAt - now, PATIENCE_NANOS / 5));
    }
  }

  private void raceOverdue() {
    long now = nanoTime.getAsLong();
    while (watched.peek() instanceof Wait oldest
        && (oldest.isOver || (now - oldest.dueAt >= 0 && credit >= WAITS_PER_RACE))) {
      watched.remove();
      if (!oldest.isOver && oldest.ticket.rival() instanceof Rival rival) {
        credit -= WAITS_PER_RACE;
        var _ =
            rival
                .start()
                .thenAccept(
                    wasFirst -> {
                      if (wasFirst) {
                        loop.after(0, () -> overtaken(oldest));
                      }
                    });
      }
    }
  }

  private void overtaken(Wait wait) {
    wait.leave();
    earn(2 * WAITS_PER_RACE);
    raceOverdue();
  }

  private void earn(int waits) {
    credit = Math.min(RACES_SAVED * WAITS_PER_RACE, credit + waits);
  }
}
