package dev.furrow.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/**
 * Since Linux 6.12, a thread with a shorter time slice than the one that runs may take its core on
 * waking. That needs no privilege, and gives the thread no more than its share.
 */
final class TimeSlice {
  static final Duration SHORT = Duration.ofNanos(400_000);

  /** Of {@code sched_setattr}. The next is {@code sched_getattr}. Older C libraries lack both. */
  private static final Map<String, Long> CALL_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

  // struct sched_attr, from linux/sched/types.h.
  private static final long BYTES = 48;
  private static final long POLICY = 4;
  private static final long FLAGS = 8;
  private static final long RUNTIME = 24;
  private static final int ORDINARY_POLICY = 0;
  private static final long NOT_INHERITED = 1;

  private static final MethodHandle SYSCALL =
      EpollSet.function(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private TimeSlice() {}

  /** For this thread. An older kernel ignores it, and a sandbox may refuse it, to no harm. */
  static void shorten() {
    if (!(CALL_NUMBERS.get(System.getProperty("os.arch")) instanceof Long set)) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(BYTES, Long.BYTES);
      if (call(set + 1, attributes, BYTES) == 0
          && attributes.get(JAVA_INT, POLICY) == ORDINARY_POLICY) {
        attributes.set(JAVA_LONG, FLAGS, NOT_INHERITED);
        attributes.set(JAVA_LONG, RUNTIME, SHORT.toNanos());
        var _ = call(set, attributes, 0);
      }
    }
  }

  private static long call(long number, MemorySegment attributes, long third) {
    try {
      return (long) SYSCALL.invokeExact(number, 0L, attributes, third, 0L);
    } catch (Throwable e) {
      throw new LinkageError("syscall", e);
    }
  }
}
