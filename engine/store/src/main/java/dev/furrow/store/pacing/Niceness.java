package dev.furrow.store.pacing;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import org.slf4j.LoggerFactory;

/**
 * Lets the kernel put scoring first. Linux keeps a nice value for each thread, and ignores Java's
 * thread priorities. A thread takes the value of whichever starts it and can't lower that, so a
 * pool that must not yield starts its threads in advance.
 */
final class Niceness {
  /** Against one busy thread, a thread this nice gets a tenth of the CPU. */
  private static final int YIELDING = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  private Niceness() {}

  static void lowerThisThread() {
    if (System.getProperty("os.name").equals("Linux")) {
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
            .invoke(PRIO_PROCESS, THIS_THREAD, ofMainThread + YIELDING);
      } catch (Throwable e) {
        LoggerFactory.getLogger(Niceness.class).warn("Batch work will compete with scoring", e);
      }
    }
  }
}
