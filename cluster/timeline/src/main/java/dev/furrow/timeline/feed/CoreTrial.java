package dev.furrow.timeline.feed;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/**
 * Finds out whether a node that was short of CPU still is. Without requests it would wait for
 * nothing, be cleared, and fail them again. So once a second it asks for all of its cores.
 */
public final class CoreTrial {
  /** Longer than the usual period of a quota. */
  private static final long SPIN_NANOS = Duration.ofMillis(150).toNanos();

  private static final long EVERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double ENOUGH = 0.4;

  /** A node may never have had so much, as on a crowded machine. Real work tries it after this. */
  private static final long LONGEST_NANOS = Duration.ofMinutes(2).toNanos();

  private static final Duration FAILED = Duration.ofSeconds(1);

  private final BooleanSupplier isSlow;
  private final DoubleSupplier trial;
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
  private volatile boolean hasFailed;
  private boolean wasSlow;
  private long slowSince;
  private long dueAt;

  /** Takes whether the cluster calls this node slow for want of CPU. */
  public CoreTrial(BooleanSupplier isSlow) {
    this(isSlow, CoreTrial::shareOfCores);
  }

  CoreTrial(BooleanSupplier isSlow, DoubleSupplier trial) {
    this.isSlow = isSlow;
    this.trial = trial;
  }

  /** A gauge for {@link Vitals}, which is zero unless the last trial failed. It never waits. */
  public Duration reading(long now) {
    boolean slow = isSlow.getAsBoolean();
    if (slow && !wasSlow) {
      slowSince = dueAt = now;
      hasFailed = false;
    }
    wasSlow = slow;
    if (!slow || now - slowSince > LONGEST_NANOS) {
      return Duration.ZERO;
    }
    if (last.isDone() && now - dueAt >= 0) {
      dueAt = now + EVERY_NANOS;
      last =
          CompletableFuture.runAsync(
              () -> hasFailed = trial.getAsDouble() < ENOUGH, CoreTrial::start);
    }
    return hasFailed ? FAILED : Duration.ZERO;
  }

  /** What the whole process gets, so that its other threads do not count against it. */
  private static double shareOfCores() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int cores = Runtime.getRuntime().availableProcessors();
    long began = System.nanoTime();
    long cpuBefore = system.getProcessCpuTime();
    IntStream.range(1, cores).forEach(_ -> start(() -> spinFrom(began)));
    spinFrom(began);
    return (double) (system.getProcessCpuTime() - cpuBefore) / (System.nanoTime() - began) / cores;
  }

  private static void spinFrom(long began) {
    while (System.nanoTime() - began < SPIN_NANOS) {
      Thread.onSpinWait();
    }
  }

  private static void start(Runnable task) {
    Thread.ofPlatform().name("core-trial").daemon().start(task);
  }
}
