package dev.furrow.replication.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.furrow.net.EventLoops;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;

/**
 * Runs the protocol's tasks one at a time and in order, in short turns that never wait.
 *
 * <p>Waking a thread costs more than most tasks do, so a thread that brings one takes the turn
 * itself if nobody else has it. A thread of its own takes what is left over, and keeps time.
 */
final class Turns implements Executor {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);
  private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(200);
  private static final int TASKS_PER_TURN = 128;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean taken = new AtomicBoolean(true);
  private final Thread own = Thread.ofPlatform().name("shards").daemon().unstarted(this::run);
  private final Runnable tick;
  private final Runnable endOfTurn;
  private final LongUnaryOperator alarm;
  private volatile long wakesAt = System.nanoTime();
  private volatile boolean stopped;
  private long tickAt = System.nanoTime();

  /**
   * The tick rides on other turns, of which the timeline brings ten or more a second.
   *
   * @param alarm takes when the next turn would come at the latest, and may bring that forward
   */
  Turns(Runnable tick, Runnable endOfTurn, LongUnaryOperator alarm) {
    this.alarm = alarm;
    this.tick = tick;
    this.endOfTurn = endOfTurn;
  }

  /** Tasks wait until then. */
  void start() {
    taken.set(false);
    own.start();
  }

  /** A {@code nanoTime} at which there will be a turn. */
  long wakesAt() {
    return wakesAt;
  }

  boolean isStopped() {
    return stopped;
  }

  /**
   * May run the task, and others that wait, before it returns. Messages that arrive together share
   * a turn, and so the frames that it sends.
   */
  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      tasks.add(task);
      EventLoops.afterArrivals(this::runWaiting);
    }
  }

  private void runWaiting() {
    if (!tasks.isEmpty() && tryTurn() && !tasks.isEmpty()) {
      LockSupport.unpark(own);
    }
  }

  /**
   * Never runs the task on the caller's thread, so a burst of them shares a turn and its frames.
   */
  void handOver(Runnable task) {
    if (!stopped) {
      tasks.add(task);
      LockSupport.unpark(own);
    }
  }

  private void run() {
    while (!stopped) {
      wakesAt = alarm.applyAsLong(System.nanoTime() + LONGEST_REST_NANOS);
      // Whoever has the turn now may have gone by the last alarm, and must hand another over.
      tasks.add(() -> {});
      if (!tryTurn() || tasks.isEmpty()) {
        LockSupport.parkNanos(wakesAt - System.nanoTime());
      }
    }
  }

  /** Whoever gets a turn must look for new tasks after it, since their owners have left. */
  private boolean tryTurn() {
    if (!taken.compareAndSet(false, true)) {
      return false;
    }
    try {
      takeTurn();
    } catch (RuntimeException | Error bug) {
      // State that a bug has touched must confirm nothing more.
      stopped = true;
      Thread current = Thread.currentThread();
      current.getUncaughtExceptionHandler().uncaughtException(current, bug);
    } finally {
      taken.set(false);
    }
    return true;
  }

  private void takeTurn() {
    Runnable task;
    for (int done = 0; !stopped && done < TASKS_PER_TURN && (task = tasks.poll()) != null; done++) {
      task.run();
    }
    if (stopped) {
      return;
    }
    if (System.nanoTime() - tickAt >= 0) {
      tickAt = System.nanoTime() + TICK_NANOS;
      tick.run();
    }
    endOfTurn.run();
  }

  /** Returns once the last task has run. */
  void stop(Runnable last) throws InterruptedException {
    handOver(
        () -> {
          last.run();
          stopped = true;
          LockSupport.unpark(own);
        });
    own.join();
  }
}
