package dev.furrow.server.scheduling;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Whether other programs take this node's cores: its loops starve, though the process uses little.
 * A timer would not show that, since Linux wakes a sleeping thread promptly on a crowded core.
 */
public final class Crowding {
  /**
   * A process that uses more is busy, and its requests would make others so. The kernel's work for
   * its sockets and disk can take a quarter of a machine besides.
   */
  private static final double LITTLE = 0.4;

  /** Linux counts a process's time in steps of 10 ms. */
  private static final long SPAN_NANOS = Duration.ofMillis(150).toNanos();

  private static final Duration CROWDED = Duration.ofSeconds(1);

  private final Governor governor;
  private final LongSupplier usedNanosOfEachCore;
  private long spanBeganAt;
  private long usedAtBegin;
  private boolean usesLittle;

  Crowding(Governor governor, LongSupplier usedNanosOfEachCore, long now) {
    this.governor = governor;
    this.usedNanosOfEachCore = usedNanosOfEachCore;
    spanBeganAt = now;
    usedAtBegin = usedNanosOfEachCore.getAsLong();
  }

  public static Crowding ofProcess() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int cores = Runtime.getRuntime().availableProcessors();
    return new Crowding(
        Governor.OF_PROCESS, () -> system.getProcessCpuTime() / cores, System.nanoTime());
  }

  /** A gauge of the node's waits, which is zero unless it is crowded. One thread reads it. */
  public Duration reading(long now) {
    if (now - spanBeganAt >= SPAN_NANOS) {
      long used = usedNanosOfEachCore.getAsLong();
      usesLittle = used - usedAtBegin < LITTLE * (now - spanBeganAt);
      usedAtBegin = used;
      spanBeganAt = now;
    }
    return usesLittle && governor.areLoopsStarved(now) ? CROWDED : Duration.ZERO;
  }
}
