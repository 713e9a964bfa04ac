package dev.furrow.store.pacing;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Lets the kernel put streams and scoring first. Linux keeps a nice value for each thread, and
 * ignores Java's thread priorities. A thread takes the value of whichever starts it and can't lower
 * that, so a pool that must not yield starts its threads in advance.
 */
public final class Niceness {
  /** Against one busy thread, a thread this nice gets a tenth of the CPU. */
  private static final int YIELDING = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  private Niceness() {}

  static void lowerThisThread() {
    if (isLinux()) {
      lower(THIS_THREAD);
    }
  }

  /**
   * For the optimizing compiler, which nothing can pace, and which takes as much of a full core as
   * a topic's reader does. A cold node with full cores then stays slow for longer.
   */
  public static void lowerCompilers() {
    if (isLinux()) {
      try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
        threads
            .filter(Niceness::optimizes)
            .forEach(thread -> lower(Integer.parseInt(thread.getFileName().toString())));
      } catch (IOException e) {
        warn(e);
      }
    }
  }

  private static boolean optimizes(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException _) {
      return false; // It has ended.
    }
  }

  private static boolean isLinux() {
    return System.getProperty("os.name").equals("Linux");
  }

  private static void lower(int thread) {
    Linker linker = Linker.nativeLinker();
    try {
      // Not from this thread's own value, which may be that of another that yields.
      int ofMainThread =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("getpriority"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT))
                  .invoke(PRIO_PROCESS, (int) ProcessHandle.current().pid());
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
          .invoke(PRIO_PROCESS, thread, ofMainThread + YIELDING);
    } catch (Throwable e) {
      warn(e);
    }
  }

  private static void warn(Throwable cause) {
    LoggerFactory.getLogger(Niceness.class).warn("Other work will compete with scoring", cause);
  }
}
