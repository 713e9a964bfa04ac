package dev.furrow.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the time that an event loop spends on anything but waiting for events. */
final class TimedIo implements IoHandler {
  private final IoHandler handler;
  private final Runnable onItsThread;
  private final AtomicLong busyNanos = new AtomicLong();
  private long tasksBeganAt;

  TimedIo(IoHandler handler, Runnable onItsThread) {
    this.onItsThread = onItsThread;
    this.handler = handler;
  }

  /** Since the last call. */
  long takeBusyNanos() {
    return busyNanos.getAndSet(0);
  }

  @Override
  public int run(IoHandlerContext context) {
    Round round = new Round(context, System.nanoTime() - tasksBeganAt);
    int events = handler.run(round);
    busyNanos.addAndGet(round.nanos);
    tasksBeganAt = System.nanoTime();
    return events;
  }

  @Override
  public void initialize() {
    handler.initialize();
    onItsThread.run();
    tasksBeganAt = System.nanoTime();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return handler.register(handle);
  }

  @Override
  public void wakeup() {
    handler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return handler.isCompatible(type);
  }

  @Override
  public void prepareToDestroy() {
    handler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    handler.destroy();
  }

  private static final class Round implements IoHandlerContext {
    private final IoHandlerContext loop;
    long nanos;

    Round(IoHandlerContext loop, long taskNanos) {
      this.loop = loop;
      nanos = taskNanos;
    }

    @Override
    public boolean canBlock() {
      return loop.canBlock();
    }

    @Override
    public long delayNanos(long now) {
      return loop.delayNanos(now);
    }

    @Override
    public long deadlineNanos() {
      return loop.deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long activeNanos) {
      nanos += activeNanos;
    }
  }
}
