package dev.furrow.server.scheduling;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of one kind of work. A team that has some of it gets more only while it leaves
 * a third as much free, so there is room for the next team however many are greedy.
 */
public final class Room {
  private static final int HELD_FOR_EACH_FREE = 3;
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Executor AT_NEXT_POLL =
      CompletableFuture.delayedExecutor(POLL.toNanos(), TimeUnit.NANOSECONDS);

  private final long limit;
  private final String refusal;
  private final AtomicLong taken = new AtomicLong();

  /**
   * @param crowd what there are too many of when it is full
   */
  public Room(long limit, String crowd) {
    this.limit = limit;
    this.refusal = "too many " + crowd + "; try again shortly";
  }

  public long limit() {
    return limit;
  }

  public boolean isEmpty() {
    return taken.get() == 0;
  }

  /** An empty share. */
  public Share shareFor(Account team) {
    return new Share(team.heldIn(this));
  }

  /** A share of so many bytes, for the team that this thread works for. Throws OVERLOADED. */
  public Share take(long bytes, Duration patience) {
    Share share = shareFor(Ticket.current().team());
    long deadline = System.nanoTime() + patience.toNanos();
    while (!share.tryGrowTo(bytes)) {
      Ticket.current().check();
      if (System.nanoTime() - deadline > 0) {
        throw new FurrowException(ErrorCode.OVERLOADED, refusal);
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw FurrowException.unavailable("the node is shutting down; try another");
      }
    }
    return share;
  }

  /** The same for a thread that must not wait. */
  public CompletableFuture<Share> takeWhenFree(Ticket ticket, long bytes, Duration patience) {
    CompletableFuture<Share> granted = new CompletableFuture<>();
    poll(ticket, bytes, System.nanoTime() + patience.toNanos(), granted);
    return granted;
  }

  private void poll(Ticket ticket, long bytes, long deadline, CompletableFuture<Share> granted) {
    Share share = shareFor(ticket.team());
    if (ticket.whyEnded() instanceof FurrowException ended) {
      granted.completeExceptionally(ended);
    } else if (share.tryGrowTo(bytes)) {
      granted.complete(share);
    } else if (System.nanoTime() - deadline > 0) {
      granted.completeExceptionally(new FurrowException(ErrorCode.OVERLOADED, refusal));
    } else {
      AT_NEXT_POLL.execute(() -> poll(ticket, bytes, deadline, granted));
    }
  }

  /** One request's part. */
  public final class Share implements AutoCloseable {
    private final AtomicLong ofTeam;
    private long held;
    private boolean closed;

    private Share(AtomicLong ofTeam) {
      this.ofTeam = ofTeam;
    }

    public synchronized long bytes() {
      return held;
    }

    /**
     * Never waits. If it throws OVERLOADED the share is closed, so that of several that grow side
     * by side, one gets there.
     */
    public synchronized void growTo(long bytes) {
      if (!tryGrowTo(bytes)) {
        close();
        throw new FurrowException(ErrorCode.OVERLOADED, refusal);
      }
    }

    private synchronized boolean tryGrowTo(long bytes) {
      long more = bytes - held;
      if (closed || more <= 0) {
        return !closed;
      }
      long total = taken.addAndGet(more);
      long own = ofTeam.addAndGet(more);
      // A request within the stated limits must get through a quiet node, however small its heap.
      boolean fits =
          own == bytes
              ? total <= limit || total - bytes < limit / 8
              : own <= HELD_FOR_EACH_FREE * (limit - total);
      if (fits) {
        held = bytes;
      } else {
        giveBack(more);
      }
      return fits;
    }

    @Override
    public synchronized void close() {
      giveBack(held);
      held = 0;
      closed = true;
    }

    private void giveBack(long bytes) {
      taken.addAndGet(-bytes);
      ofTeam.addAndGet(-bytes);
    }
  }
}
