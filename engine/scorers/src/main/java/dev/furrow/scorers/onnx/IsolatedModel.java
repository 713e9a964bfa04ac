package dev.furrow.scorers.onnx;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.scorers.OwnProcess;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A model that runs in a {@link ModelProcess}, a row at a time. The next row after a crash starts
 * another. A node keeps only so many, and stops the one that was used least lately to make room.
 */
final class IsolatedModel implements OwnProcess, AutoCloseable {
  /** A third of what a score may take. */
  static final Duration SLOW_ROW = Duration.ofMillis(5);

  /** For the processes' limits together. Two may run whatever their size. */
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

  /** Those that have a place among the node's processes. */
  private static final List<IsolatedModel> RUNNING = new ArrayList<>();

  private final OnnxSession.Signature signature;

  /** In a file without a name, which costs no heap and goes when the node does. */
  private final RandomAccessFile graph;

  private final int length;
  private final long slowRowNanos;
  private final ReentrantLock lock = new ReentrantLock(true);
  private volatile long usedAt = System.nanoTime();
  private final AtomicLong slowNanos = new AtomicLong();
  private volatile @Nullable ModelProcess process;
  private boolean wasSlow;
  private boolean closed;

  IsolatedModel(OnnxSession.Signature signature, byte[] file, Duration slowRow) {
    slowRowNanos = slowRow.toNanos();
    this.signature = signature;
    length = file.length;
    try {
      Path copy = Files.createTempFile("furrow-model", ".onnx");
      try {
        graph = new RandomAccessFile(Files.write(copy, file).toFile(), "r");
      } finally {
        Files.delete(copy);
      }
    } catch (IOException e) {
      throw FurrowException.unavailable("this node could not keep a copy of the model: " + e);
    }
  }

  /** Takes over a process that holds the model already, unless that would stop another. */
  boolean adopt(ModelProcess loaded) {
    synchronized (RUNNING) {
      if (!hasRoom()) {
        return false;
      }
      process = loaded;
      return RUNNING.add(this);
    }
  }

  double score(double[] row) {
    lock.lock();
    try {
      if (closed) {
        throw FurrowException.unavailable("the model was unloaded; try again");
      }
      usedAt = System.nanoTime();
      return timed(process instanceof ModelProcess own && own.isAlive() ? own : restart(), row);
    } finally {
      lock.unlock();
    }
  }

  /** Asking for a process's time costs more than a usual row, so it follows only a slow one. */
  private double timed(ModelProcess running, double[] row) {
    long usedBefore = wasSlow ? running.cpuNanos() : 0;
    long began = System.nanoTime();
    try {
      return running.score(row);
    } finally {
      boolean isSlow = System.nanoTime() - began > slowRowNanos;
      if (wasSlow && isSlow) {
        slowNanos.addAndGet(Math.max(0, running.cpuNanos() - usedBefore));
      }
      wasSlow = isSlow;
    }
  }

  @Override
  public OptionalLong id() {
    return process instanceof ModelProcess own ? OptionalLong.of(own.id()) : OptionalLong.empty();
  }

  @Override
  public long takeSlowNanos() {
    return slowNanos.getAndSet(0);
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      stop();
      graph.close();
    } catch (IOException e) {
      throw FurrowException.of(e);
    } finally {
      lock.unlock();
    }
  }

  private ModelProcess restart() {
    stop();
    takeAPlace();
    try {
      ModelProcess started = ModelProcess.start(length);
      process = started;
      graph.seek(0);
      started.load(signature, new FileInputStream(graph.getFD()), length);
      return started;
    } catch (IOException | FurrowException e) {
      stop();
      throw FurrowException.unavailable("the model did not load again: " + e.getMessage());
    }
  }

  private void takeAPlace() {
    synchronized (RUNNING) {
      Map<IsolatedModel, Long> lastUses = new HashMap<>();
      RUNNING.forEach(model -> lastUses.put(model, model.usedAt));
      for (var use : lastUses.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
        if (!hasRoom()) {
          use.getKey().stopIfIdle();
        }
      }
      if (!hasRoom()) {
        throw new FurrowException(
            ErrorCode.OVERLOADED, "every process for models is busy; try again shortly");
      }
      RUNNING.add(this);
    }
  }

  private boolean hasRoom() {
    long taken = RUNNING.stream().mapToLong(model -> ModelProcess.memoryLimit(model.length)).sum();
    return RUNNING.size() < 2 || taken + ModelProcess.memoryLimit(length) <= MAX_BYTES;
  }

  private void stopIfIdle() {
    if (lock.tryLock()) {
      try {
        stop();
      } finally {
        lock.unlock();
      }
    }
  }

  private void stop() {
    if (process instanceof ModelProcess own) {
      own.close();
      process = null;
    }
    synchronized (RUNNING) {
      RUNNING.remove(this);
    }
  }
}
