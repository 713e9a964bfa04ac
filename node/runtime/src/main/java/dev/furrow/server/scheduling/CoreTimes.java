package dev.furrow.server.scheduling;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long a thread has run, and has queued for a core, in nanoseconds. */
record CoreTimes(long ran, long waited) {
  private static final Path OF_THREAD = Path.of("/proc/thread-self/schedstat");

  /** Only Linux tells. Elsewhere no thread seems to wait. */
  static CoreTimes ofThisThread() {
    try {
      String[] nanos = Files.readString(OF_THREAD).split(" ", 3);
      return new CoreTimes(Long.parseLong(nanos[0]), Long.parseLong(nanos[1]));
    } catch (IOException _) {
      return new CoreTimes(0, 0);
    }
  }
}
