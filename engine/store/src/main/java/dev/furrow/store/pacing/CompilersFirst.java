package dev.furrow.store.pacing;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Puts the JVM's compilers before all other threads while a node starts. Otherwise each gets a
 * tenth of a core among twenty busy threads, whose code stays slow for that much longer.
 *
 * <p>Raising a thread's priority takes privileges. So all others become nicer, and afterwards the
 * compilers do too, which makes them equals again.
 */
public final class CompilersFirst {
  /** It leaves room for the threads that yield. */
  private static final int MOST_STEPS = Niceness.NICEST - Niceness.YIELDING;

  private static final Duration LONGEST = Duration.ofMinutes(2);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  private static volatile boolean holds;

  private CompilersFirst() {}

  /** Call it before the process starts threads of its own. It stays nicer than its neighbours. */
  public static void until(BooleanSupplier isWarm) {
    if (!Niceness.IS_PER_THREAD) {
      return;
    }
    holds = true;
    int first = Niceness.ofProcess();
    int last = Math.min(first + MOST_STEPS, MOST_STEPS);
    int between = (first + last) / 2;
    // The quick compiler gains the most for its time.
    Niceness.lowerAll(
        name ->
            name.startsWith(Niceness.QUICK_COMPILER)
                ? first
                : name.startsWith(Niceness.OPTIMIZING_COMPILER) ? between : last);
    Thread.ofPlatform().name("compilers-first").daemon().start(() -> end(isWarm, last));
  }

  static boolean holds() {
    return holds;
  }

  private static void end(BooleanSupplier isWarm, int niceness) {
    long deadline = System.nanoTime() + LONGEST.toNanos();
    while (!isWarm.getAsBoolean() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
    // A compiler may start another during the first pass.
    Niceness.lowerAll(_ -> niceness);
    Niceness.lowerAll(_ -> niceness);
    holds = false;
  }
}
