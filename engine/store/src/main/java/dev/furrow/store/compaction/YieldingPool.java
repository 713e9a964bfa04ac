package dev.furrow.store.compaction;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Threads that {@linkplain Niceness yield}, for work that must still end. Among many busy threads
 * they get a hundredth of a core. While they {@linkplain Starvation starve}, one thread that does
 * not yield takes jobs too.
 */
public final class YieldingPool extends ThreadPoolExecutor {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration MEMORY = Duration.ofSeconds(5);

  private final Starvation starvation;
  private final Lock atWork = new ReentrantLock();

  /** Call it on a thread that does not yield. */
  public static ExecutorService of(String name, int threads) {
    return new YieldingPool(name, threads, new Starvation(Path.of("/proc/thread-self/schedstat")));
  }

  YieldingPool(String name, int threads, Starvation starvation) {
    super(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        watched(name, starvation));
    this.starvation = starvation;
    Thread.ofPlatform().name("relief-" + name).daemon().start(this::relieve);
  }

  private static ThreadFactory watched(String name, Starvation starvation) {
    ThreadFactory threads = Niceness.yieldingThreads(name);
    return worker ->
        threads.newThread(
            () -> {
              starvation.addThisThread();
              worker.run();
            });
  }

  private void relieve() {
    long busyAtNanos = System.nanoTime();
    while (!isShutdown()) {
      try {
        if (getActiveCount() > 0 || !getQueue().isEmpty()) {
          busyAtNanos = System.nanoTime();
        }
        if (System.nanoTime() - busyAtNanos > MEMORY.toNanos()) {
          starvation.forget();
          Thread.sleep(PAUSE);
        } else if (!starvation.isStarved()) {
          Thread.sleep(PAUSE);
        } else if (getQueue().poll(PAUSE.toNanos(), TimeUnit.NANOSECONDS) instanceof Runnable job) {
          runJob(job);
        }
      } catch (InterruptedException _) {
        // A job has left the flag set. Only a shutdown ends this thread.
      }
    }
  }

  private void runJob(Runnable job) {
    atWork.lock();
    try {
      job.run();
    } catch (RuntimeException | Error e) {
      Thread self = Thread.currentThread();
      self.getUncaughtExceptionHandler().uncaughtException(self, e);
    } finally {
      atWork.unlock();
    }
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    if (!super.awaitTermination(timeout, unit) || !atWork.tryLock(timeout, unit)) {
      return false;
    }
    atWork.unlock();
    return true;
  }
}
