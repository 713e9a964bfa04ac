package dev.furrow.client;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** An event loop and the state that only it touches. A call stays on one loop from start to end. */
final class Loop {
  private static final int MAX_CALLS = 8_192;
  private static final int BUSY_CALLS = 128;
  private static final long TASK_MILLIS = 1;

  /**
   * Each kind of call has connections of its own, so that a rollback waits behind no score or row.
   */
  private record Lane(Endpoint node, boolean forLookups, boolean forRows) {}

  final EventLoop thread;
  private final Function<Endpoint, Pool> newPool;
  private final Map<Lane, Pool> pools = new HashMap<>();
  private final Set<Call> calls = new HashSet<>();
  private final Semaphore roomForLookups = new Semaphore(MAX_CALLS);
  private final Semaphore roomForOthers = new Semaphore(MAX_CALLS);
  private boolean closed;

  /** Netty lets queued tasks run for a second before it looks at its sockets; these look sooner. */
  static EventLoopGroup newThreads(int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory("furrow-client", true), NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... unused) {
        return new SingleThreadIoEventLoop(
            this, executor, io, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), TASK_MILLIS);
      }
    };
  }

  Loop(EventLoop thread, Function<Endpoint, Pool> newPool) {
    this.thread = thread;
    this.newPool = newPool;
  }

  /** From any thread. Refusing here, before the loop hears of it, keeps overload cheap. */
  void submit(Call call) {
    if (!roomFor(call).tryAcquire()) {
      call.result.completeExceptionally(
          new FurrowException(ErrorCode.OVERLOADED, "this client has too many calls under way"));
      return;
    }
    try {
      thread.execute(() -> begin(call));
    } catch (RejectedExecutionException e) {
      roomFor(call).release();
      call.result.completeExceptionally(FurrowException.unavailable(Call.CLOSED));
    }
  }

  private Semaphore roomFor(Call call) {
    return call.isLookup() ? roomForLookups : roomForOthers;
  }

  /** From any thread. */
  boolean isBusy() {
    return MAX_CALLS - roomForLookups.availablePermits() > BUSY_CALLS;
  }

  private void begin(Call call) {
    if (closed) {
      call.cancel();
      return;
    }
    calls.add(call);
    call.start();
  }

  void ended(Call call) {
    calls.remove(call);
    roomFor(call).release();
  }

  Pool pool(Endpoint node, Request request) {
    Lane lane = new Lane(node, request.isLookup(), request.writesRows());
    return pools.computeIfAbsent(lane, key -> newPool.apply(key.node()));
  }

  Future<?> after(long nanos, Runnable task) {
    return thread.schedule(task, nanos, TimeUnit.NANOSECONDS);
  }

  void close() {
    closed = true;
    List.copyOf(calls).forEach(Call::cancel);
  }
}
