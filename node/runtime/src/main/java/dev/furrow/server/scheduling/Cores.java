package dev.furrow.server.scheduling;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets only so many threads compute at once, and any number wait for a disk.
 *
 * <p>A thread that waits for a mapped page can't say so. So the first that lacks a core asks Linux
 * which holders are asleep, and takes the core of one. That one ends its task without.
 */
final class Cores {
  private static final long FIRST_LOOK_NANOS = Duration.ofNanos(50_000).toNanos();
  private static final long SLOWEST_LOOK_NANOS = Duration.ofMillis(5).toNanos();
  private static final long SECOND_LOOK_NANOS = Duration.ofMillis(1).toNanos();
  private static final Path THIS_THREAD = Path.of("/proc/thread-self/stat");
  private static final ThreadLocal<Holder> OF_THREAD = ThreadLocal.withInitial(Holder::new);

  private static final class Holder {
    private final Path status = ownStatus();

    /** Where no system tells, there is no limit. */
    boolean isAsleep() {
      try {
        String state = Files.readString(status);
        if (state.contains(") S ")) {
          // A collection puts every thread to sleep. A wait for a disk shows as D.
          LockSupport.parkNanos(SECOND_LOOK_NANOS);
          state = Files.readString(status);
        }
        return !state.contains(") R ");
      } catch (IOException _) {
        return true;
      }
    }

    private static Path ownStatus() {
      try {
        return THIS_THREAD.toRealPath();
      } catch (IOException _) {
        return THIS_THREAD;
      }
    }
  }

  private final Semaphore free;
  private final Set<Holder> holders = ConcurrentHashMap.newKeySet();
  private final Lock firstInLine = new ReentrantLock(/* fair= */ true);

  Cores(int count) {
    free = new Semaphore(count);
  }

  void run(Runnable task) {
    Holder self = OF_THREAD.get();
    try {
      take();
      holders.add(self);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt(); // The task must still run, to tell whoever waits for it.
    }
    try {
      task.run();
    } finally {
      if (holders.remove(self)) {
        free.release();
      }
    }
  }

  private void take() throws InterruptedException {
    firstInLine.lock();
    try {
      long wait = 0;
      while (!free.tryAcquire(wait, TimeUnit.NANOSECONDS) && !takesASleepers()) {
        wait = Math.clamp(2 * wait, FIRST_LOOK_NANOS, SLOWEST_LOOK_NANOS);
      }
    } finally {
      firstInLine.unlock();
    }
  }

  private boolean takesASleepers() {
    for (Holder holder : List.copyOf(holders)) {
      if (holder.isAsleep() && holders.remove(holder)) {
        return true;
      }
    }
    return false;
  }
}
