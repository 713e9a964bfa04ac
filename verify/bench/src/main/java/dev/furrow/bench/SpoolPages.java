package dev.furrow.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.furrow.core.DataPlace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The pages that a node has locked for its spool of decisions. Its cgroup counts them apart from
 * the page cache, but not apart from the other pages that wait to be written.
 */
final class SpoolPages {
  private static final MethodHandle SYSCALL =
      Libc.function(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private static final long CACHESTAT = 451;
  private static final int READ_ONLY = 0;
  private static final long PAGE_BYTES = 4096;

  // struct cachestat, in longs.
  private static final int COUNTS = 5;
  private static final int DIRTY = 1;
  private static final int WRITEBACK = 2;

  private final Cgroup group;
  private @Nullable Path folder;

  SpoolPages(Cgroup group) {
    this.group = group;
  }

  /** How many of so many locked bytes wait to be written. All, where Linux is too old to tell. */
  long unwritten(long lockedBytes) throws IOException {
    if (lockedBytes > 0 && folder == null) {
      folder = findFolder();
    }
    if (folder == null) {
      return lockedBytes;
    }
    long bytes = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        bytes += unwrittenIn(file, lockedBytes);
      }
    }
    return Math.min(bytes, lockedBytes);
  }

  private @Nullable Path findFolder() throws IOException {
    String name = DataPlace.DECISION_SPOOL.in(Path.of("/")) + "/";
    for (String pid : Files.readAllLines(group.file("cgroup.procs"))) {
      for (String mapping : Files.readAllLines(Path.of("/proc", pid, "maps"))) {
        if (mapping.contains(name)) {
          return Path.of(mapping.substring(mapping.indexOf('/'))).getParent();
        }
      }
    }
    return null;
  }

  private static long unwrittenIn(Path file, long ifUnknown) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
      if (descriptor < 0) {
        return 0; // It has just been replaced.
      }
      MemorySegment wholeFile = arena.allocate(JAVA_LONG, 2);
      MemorySegment counts = arena.allocate(JAVA_LONG, COUNTS);
      long failure =
          (long) SYSCALL.invokeExact(CACHESTAT, (long) descriptor, wholeFile, counts, 0L);
      Libc.CLOSE.invokeExact(descriptor);
      long pages = counts.getAtIndex(JAVA_LONG, DIRTY) + counts.getAtIndex(JAVA_LONG, WRITEBACK);
      return failure == 0 ? pages * PAGE_BYTES : ifUnknown;
    } catch (Throwable e) {
      throw new IOException("can't ask about " + file, e);
    }
  }
}
