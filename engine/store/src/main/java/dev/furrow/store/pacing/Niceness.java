package dev.furrow.store.pacing;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Lets the kernel put streams and scoring first. Linux keeps a nice value for each thread, and
 * ignores Java's thread priorities. A thread takes the value of whichever starts it and can't lower
 * that, so a pool that must not yield starts its threads in advance.
 */
public final class Niceness {
  static final boolean IS_PER_THREAD = System.getProperty("os.name").equals("Linux");

  /** Against one busy thread, a thread this much nicer gets a tenth of the CPU. */
  static final int YIELDING = 10;

  static final int NICEST = 19;

  /** The starts of the names of the JVM's compilers' threads. */
  static final String QUICK_COMPILER = "C1 Compiler";

  static final String OPTIMIZING_COMPILER = "C2 Compiler";

  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  private static final class Calls {
    static final MethodHandle GET = of("getpriority", JAVA_INT, JAVA_INT);
    static final MethodHandle SET = of("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    private static MethodHandle of(String name, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
  }

  private Niceness() {}

  static void lowerThisThread() {
    if (IS_PER_THREAD) {
      // Not from this thread's own value, which may be that of another that yields.
      lower(THIS_THREAD, ofProcess() + YIELDING);
    }
  }

  /**
   * Has a child process yield as a bulk thread does. One that such a thread starts already does.
   */
  public static void lowerChild(long processId) {
    if (IS_PER_THREAD) {
      int yielding = ofProcess() + YIELDING;
      lowerAll(Long.toString(processId), _ -> yielding);
    }
  }

  /** The value of the process's first thread, which only waits for its end. */
  static int ofProcess() {
    return of((int) ProcessHandle.current().pid());
  }

  /** Makes each thread at least as nice as its name asks for. */
  static void lowerAll(ToIntFunction<String> byName) {
    lowerAll("self", byName);
  }

  private static void lowerAll(String process, ToIntFunction<String> byName) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", process, "task"))) {
      threads.forEach(
          thread ->
              lower(
                  Integer.parseInt(thread.getFileName().toString()),
                  byName.applyAsInt(nameOf(thread))));
    } catch (IOException | UncheckedIOException e) {
      warn(e);
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"), ISO_8859_1);
    } catch (IOException _) {
      return ""; // It has ended.
    }
  }

  private static void lower(int thread, int niceness) {
    try {
      if (of(thread) < niceness) {
        var _ = (int) Calls.SET.invokeExact(PRIO_PROCESS, thread, niceness);
      }
    } catch (Throwable e) {
      warn(e);
    }
  }

  private static int of(int thread) {
    try {
      return (int) Calls.GET.invokeExact(PRIO_PROCESS, thread);
    } catch (Throwable e) {
      warn(e);
      return NICEST;
    }
  }

  private static void warn(Throwable cause) {
    LoggerFactory.getLogger(Niceness.class).warn("Other work will compete with scoring", cause);
  }
}
