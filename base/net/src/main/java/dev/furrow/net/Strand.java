package dev.furrow.net;

import dev.furrow.net.Crew.Member;
import io.netty.channel.AbstractEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.Callable;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What one connection has in place of an event loop. It belongs to one of its {@link Crew}'s loops
 * while that reads it or has tasks for it, and otherwise to none, so that the next to find work for
 * it can do that work.
 *
 * <p>Invariant: the holder changes only when no hold is left. Each task that waits is a hold, and
 * only the holder ends one. So tasks run one at a time and in order, and a thread that finds itself
 * {@linkplain #inEventLoop in the loop} stays so until it lets go.
 *
 * <p>A loop that gives a free strand a task becomes its holder. What it then writes to the channel
 * may overtake that task, so writes whose order matters must be made on the strand.
 */
@SuppressWarnings("deprecation") // Netty's interfaces demand some methods that it has deprecated.
public final class Strand extends AbstractEventLoop implements IoEventLoop {
  private final Crew crew;

  /** The holder's place in the high half, and the number of holds in the low. */
  private final AtomicLong state = new AtomicLong();

  Strand(Crew crew) {
    super(crew.group());
    this.crew = crew;
  }

  private static int holdsIn(long state) {
    return (int) state;
  }

  private Member holderIn(long state) {
    return crew.memberAt((int) (state >>> Integer.SIZE));
  }

  private static long firstHoldBy(Member member) {
    return (long) member.place() << Integer.SIZE | 1;
  }

  /** Fails if another loop has it. */
  boolean tryHold(Member here) {
    while (true) {
      long seen = state.get();
      boolean isFree = holdsIn(seen) == 0;
      if (!isFree && !holderIn(seen).equals(here)) {
        return false;
      }
      if (state.compareAndSet(seen, isFree ? firstHoldBy(here) : seen + 1)) {
        return true;
      }
    }
  }

  /** Adds a hold, and returns the holder. That is the given loop if there was none. */
  Member holdFor(Member ifFree) {
    while (true) {
      long seen = state.get();
      long next = holdsIn(seen) == 0 ? firstHoldBy(ifFree) : seen + 1;
      if (state.compareAndSet(seen, next)) {
        return holderIn(next);
      }
    }
  }

  /**
   * Runs the task now if this is one of the crew's loops and no other has the strand, else soon.
   */
  public void dispatch(Runnable task) {
    Member near = crew.nearest();
    if (near.loop().inEventLoop() && tryHold(near)) {
      runAndRelease(task);
    } else {
      execute(task);
    }
  }

  /** Call it on the holder, which may touch nothing of the connection's afterwards. */
  void release() {
    long before = state.getAndDecrement();
    assert holdsIn(before) > 0;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    long seen = state.get();
    return holdsIn(seen) > 0 && holderIn(seen).loop().inEventLoop(thread);
  }

  @Override
  public void execute(Runnable task) {
    Member holder = holdFor(crew.nearest());
    try {
      holder.loop().execute(() -> runAndRelease(task));
    } catch (RejectedExecutionException ended) {
      state.decrementAndGet();
      throw ended;
    }
  }

  private void runAndRelease(Runnable task) {
    try {
      task.run();
    } finally {
      release();
    }
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return schedule(Executors.callable(task), delay, unit);
  }

  /** A timer is no hold. It rings on the loop where it was set, which passes it on if need be. */
  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    return new Alarm<>(task, delay, unit);
  }

  @SuppressWarnings("ComparableType") // As in any Delayed.
  private final class Alarm<V> extends DefaultPromise<V> implements ScheduledFuture<V> {
    private final Callable<V> task;
    private final ScheduledFuture<?> timer;

    Alarm(Callable<V> task, long delay, TimeUnit unit) {
      super(Strand.this);
      this.task = task;
      timer = crew.nearest().loop().schedule(() -> dispatch(this::runUnlessCancelled), delay, unit);
    }

    /** The holder may have cancelled it while it was on its way there. */
    private void runUnlessCancelled() {
      if (setUncancellable()) {
        try {
          setSuccess(task.call());
        } catch (Throwable failure) {
          setFailure(failure);
        }
      }
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      timer.cancel(false);
      return super.cancel(false);
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return timer.getDelay(unit);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(getDelay(TimeUnit.NANOSECONDS), other.getDelay(TimeUnit.NANOSECONDS));
    }
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    assert inEventLoop();
    if (!(crew.sockets() instanceof SharedSockets shared)) {
      return holderIn(state.get()).loop().register(handle);
    }
    try {
      return newSucceededFuture(shared.add(this, (EpollIoHandle) handle));
    } catch (RejectedExecutionException ended) {
      return newFailedFuture(ended);
    }
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return crew.loopAt(0).isCompatible(type);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> type) {
    return crew.loopAt(0).isIoType(type);
  }

  @Override
  public boolean isShuttingDown() {
    return parent().isShuttingDown();
  }

  @Override
  public boolean isShutdown() {
    return parent().isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return parent().isTerminated();
  }

  @Override
  public Future<?> terminationFuture() {
    return parent().terminationFuture();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return parent().awaitTermination(timeout, unit);
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException("a strand ends with its crew");
  }

  @Override
  public void shutdown() {
    throw new UnsupportedOperationException("a strand ends with its crew");
  }
}
