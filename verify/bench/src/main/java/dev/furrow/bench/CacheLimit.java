package dev.furrow.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds one process's page cache to a size, with a memory cgroup (version 1) inside this process's.
 *
 * <p>A fixed limit would also count the JVM's own memory, which varies by more than a small slice
 * may cache. So whenever the cache is too large, the limit is lowered by the excess and lifted
 * again. The kernel then drops the pages that it would drop on a full machine, and as there,
 * another thread than the node's pays for it. Pages that wait to be written are not counted, nor is
 * the spool of decisions, whose size does not depend on the data.
 */
final class CacheLimit implements AutoCloseable {
  /**
   * For a node that will be limited. ONNX Runtime unpacks its code into the temporary folder, and
   * only a folder in memory keeps that out of the cache, like the program's other files.
   */
  static final String CODE_APART = "-Djava.io.tmpdir=/dev/shm";

  private static final long PERIOD_NANOS = 2_000_000;

  /** The cache grows between two looks. */
  private static final double AIM = 0.85;

  /** With less to drop, a node could run out of memory while the limit is down. */
  private static final long LEAST_BYTES = 4 << 20;

  private final Cgroup group;
  private final SpoolPages spool;
  private final long bytes;
  private final Thread trimmer;
  private volatile long reserved;
  private volatile boolean closed;

  private CacheLimit(Cgroup group, long bytes) {
    this.group = group;
    this.spool = new SpoolPages(group);
    this.bytes = bytes;
    this.trimmer = Thread.ofPlatform().daemon().name("cache-limit").start(this::keepTrimming);
  }

  static boolean isPossible() {
    return Cgroup.isPossible("memory");
  }

  /** Empty where no such cgroup can be made. Pages that are cached already stay outside it. */
  static Optional<CacheLimit> on(long pid, long bytes) {
    try {
      Cgroup group = Cgroup.around(pid, "memory");
      // If the trimmer loses its core while the limit is down, a node that grows must only wait.
      Files.writeString(group.file("memory.oom_control"), "1");
      return Optional.of(new CacheLimit(group, bytes));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Takes what the process caches by itself out of the allowance. */
  void leaveRoomFor(long ownCacheBytes) {
    reserved = ownCacheBytes;
  }

  private void keepTrimming() {
    while (!closed) {
      try {
        trim();
      } catch (IOException _) {
        // The kernel could not drop so much at once. The run's audit shows if that lasts.
      }
      LockSupport.parkNanos(PERIOD_NANOS);
    }
  }

  private void trim() throws IOException {
    Map<String, String> stat =
        Files.readAllLines(group.file("memory.stat")).stream()
            .map(line -> line.split(" ", 2))
            .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
    long unwritten = sum(stat, "dirty", "writeback") - spool.unwritten(sum(stat, "unevictable"));
    long clean = sum(stat, "active_file", "inactive_file") - Math.max(0, unwritten);
    long excess = clean - Math.max(LEAST_BYTES, (long) ((bytes - reserved) * AIM));
    if (excess > 0) {
      long usage = Long.parseLong(Files.readString(group.file("memory.usage_in_bytes")).strip());
      Path limit = group.file("memory.limit_in_bytes");
      try {
        Files.writeString(limit, Long.toString(usage - excess));
      } finally {
        Files.writeString(limit, "-1");
      }
    }
  }

  private static long sum(Map<String, String> stat, String... names) {
    return Stream.of(names).mapToLong(name -> Long.parseLong(stat.getOrDefault(name, "0"))).sum();
  }

  @Override
  public void close() {
    closed = true;
    try {
      trimmer.join();
      group.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
