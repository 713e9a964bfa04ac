package dev.furrow.store;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Accounts for a node's flushes, merges and checkpoints. A job counts once it has ended. */
public final class Upkeep {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final String THREAD_IO = "/proc/thread-self/io";
  private static final String WRITTEN = "wchar: ";
  private static final int FIRST_LINES_BYTES = 64;

  private final AtomicInteger unfinished = new AtomicInteger();
  private final LongAdder cpuNanos = new LongAdder();
  private final LongAdder writtenBytes = new LongAdder();
  private final LongAdder streamCpuNanos = new LongAdder();
  private final LongAdder streamWrittenBytes = new LongAdder();
  private final LongAdder settledRows = new LongAdder();

  /** Runs a job on this thread, which must be a platform thread. */
  public <T> T run(Supplier<T> job) {
    unfinished.incrementAndGet();
    long cpu = threadCpuNanos();
    long written = threadWrittenBytes();
    try {
      return job.get();
    } finally {
      cpuNanos.add(threadCpuNanos() - cpu);
      writtenBytes.add(Math.max(0, threadWrittenBytes() - written));
      unfinished.decrementAndGet();
    }
  }

  /** Some work within a job. */
  public interface Step<T> {
    T run() throws IOException;
  }

  /** Runs the part of a job that rewrites a user's streamed rows, and also counts it as that. */
  public <T> T ofStreams(Step<T> step) throws IOException {
    long cpu = threadCpuNanos();
    long written = threadWrittenBytes();
    try {
      return step.run();
    } finally {
      streamCpuNanos.add(threadCpuNanos() - cpu);
      streamWrittenBytes.add(Math.max(0, threadWrittenBytes() - written));
    }
  }

  /** Everything given to the result is upkeep, and is unfinished while it waits for a thread. */
  public Executor counting(Executor threads) {
    return job -> {
      unfinished.incrementAndGet();
      try {
        threads.execute(() -> runQueued(job));
      } catch (RuntimeException e) {
        unfinished.decrementAndGet();
        throw e;
      }
    };
  }

  private void runQueued(Runnable job) {
    run(
        () -> {
          unfinished.decrementAndGet();
          job.run();
          return true;
        });
  }

  public int unfinishedJobs() {
    return unfinished.get();
  }

  public double cpuSeconds() {
    return cpuNanos.sum() / 1e9;
  }

  /** Zero except on Linux. */
  public long writtenBytes() {
    return writtenBytes.sum();
  }

  public double streamCpuSeconds() {
    return streamCpuNanos.sum() / 1e9;
  }

  public long streamWrittenBytes() {
    return streamWrittenBytes.sum();
  }

  public void countSettled(long rows) {
    settledRows.add(rows);
  }

  /** The echoes, superseded rows and corrections written, once for each run that they were in. */
  public long settledRows() {
    return settledRows.sum();
  }

  private static long threadCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  private static long threadWrittenBytes() {
    try (InputStream in = new FileInputStream(THREAD_IO)) {
      String start = new String(in.readNBytes(FIRST_LINES_BYTES), StandardCharsets.US_ASCII);
      int at = start.indexOf(WRITTEN) + WRITTEN.length();
      return Long.parseLong(start, at, start.indexOf('\n', at), 10);
    } catch (IOException e) {
      return 0;
    }
  }
}
