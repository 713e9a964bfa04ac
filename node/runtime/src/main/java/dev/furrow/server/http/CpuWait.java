package dev.furrow.server.http;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Whether the calling thread has lately had to queue for a core. Only Linux tells. */
final class CpuWait {
  private static final Path TIMES = Path.of("/proc/thread-self/schedstat");
  private static final long REVIEW_NANOS = Duration.ofMillis(250).toNanos();
  private static final ThreadLocal<CpuWait> OF_THREAD = ThreadLocal.withInitial(CpuWait::new);

  private long reviewedAt = System.nanoTime() - REVIEW_NANOS;
  private long ran;
  private long waited;
  private boolean isLong;
  private boolean isStarved;

  private CpuWait() {}

  /** Whether it waited for over half as long as it ran. */
  static boolean isLong() {
    return lately().isLong;
  }

  /** Whether it waited for over four times as long as it ran. */
  static boolean isStarved() {
    return lately().isStarved;
  }

  private static CpuWait lately() {
    CpuWait own = OF_THREAD.get();
    if (System.nanoTime() - own.reviewedAt >= REVIEW_NANOS) {
      own.review();
    }
    return own;
  }

  private void review() {
    reviewedAt = System.nanoTime();
    try {
      String[] nanos = Files.readString(TIMES).split(" ", 3);
      long ranNow = Long.parseLong(nanos[0]);
      long waitedNow = Long.parseLong(nanos[1]);
      isLong = 2 * (waitedNow - waited) > ranNow - ran;
      isStarved = waitedNow - waited > 4 * (ranNow - ran);
      ran = ranNow;
      waited = waitedNow;
    } catch (IOException _) {
      isLong = isStarved = false;
    }
  }
}
