package dev.furrow.server.scheduling;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds a carrier for each second in which no new virtual thread gets a turn.
 *
 * <p>One that loads a class keeps its carrier while it waits. If all carriers wait so, for a lock
 * that another virtual thread holds or is next in line for, the node would hang for good (see
 * JDK-8369019). Nothing here may load a class or log once it has started.
 */
final class SpareCarriers {
  private static final long LOOK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MOST = 32;
  private static final int MOST_NUDGES = 1 << 14;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final int usual = scheduler.getParallelism();
  private volatile boolean hadATurn = true;

  @SuppressWarnings("UnnecessaryLambda") // Linked at the start, while classes can still be loaded.
  private final Runnable probe = () -> hadATurn = true;

  private int spares;

  private SpareCarriers() {}

  static void start() {
    Thread.ofPlatform().name("spare-carriers").daemon().start(new SpareCarriers()::watch);
  }

  private void watch() {
    while (true) {
      if (hadATurn) {
        hadATurn = false;
        spares = 0;
        offerWork(1);
      } else if (spares < MOST) {
        spares++;
        offerWork(MOST_NUDGES);
      }
      LockSupport.parkNanos(LOOK_NANOS);
    }
  }

  /** The scheduler starts a carrier only for a task that finds its queue empty, or fills it. */
  private void offerWork(int mostTasks) {
    int carriers = scheduler.getPoolSize();
    scheduler.setParallelism(usual + spares);
    int left = mostTasks;
    do {
      Thread.startVirtualThread(probe);
    } while (scheduler.getPoolSize() <= carriers && !hadATurn && --left > 0);
  }
}
