package dev.furrow.store.bytes;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A file that is read through the page cache. It is unmapped only once its readers have left. The
 * JVM would stop a reader by interrupting it, and the flag, left set, would close the next channel
 * that its thread used (JDK-8364167).
 */
final class Mapping implements Contents {
  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final int CACHE_LINE = 64;
  private static final int CLOSED = Integer.MIN_VALUE;
  private static final int UNOPENED = -2;

  /** How many are reading, plus {@link #CLOSED} once no more may start. */
  private final AtomicInteger readers = new AtomicInteger();

  private final Arena arena = Arena.ofShared();
  private final MemorySegment bytes;
  private final Residency residency;
  private volatile int descriptor = UNOPENED;

  Mapping(FileChannel channel) throws IOException {
    bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    residency = new Residency(bytes);
  }

  @Override
  public long word(long offset) {
    enter();
    try {
      long word = bytes.get(WORD, offset);
      MappingFaults.check();
      return word;
    } finally {
      leave();
    }
  }

  void words(long offset, long[] target) {
    enter();
    try {
      MemorySegment.copy(bytes, WORD, offset, target, 0, target.length);
      MappingFaults.check();
    } finally {
      leave();
    }
  }

  @Override
  public void copy(long offset, byte[] target, int start, int length) {
    enter();
    try {
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, target, start, length);
      MappingFaults.check();
    } finally {
      leave();
    }
  }

  /** See {@link LocalFile#touchAll}. Any of them may be null. */
  static long touchAll(@Nullable Mapping[] mappings, long[] offsets, int count, int lines) {
    for (int i = 0; i < count; i++) {
      if (mappings[i] instanceof Mapping mapping && !mapping.tryEnter()) {
        mappings[i] = null;
      }
    }
    // An atomic update waits for all loads before it, so there is none among these.
    long sum = 0;
    try {
      for (int i = 0; i < count; i++) {
        sum += mappings[i] instanceof Mapping mapping ? mapping.touch(offsets[i], lines) : 0;
      }
      MappingFaults.check();
    } catch (InternalError _) {
      // The read itself will meet the damage.
    } finally {
      for (int i = 0; i < count; i++) {
        if (mappings[i] instanceof Mapping mapping) {
          mapping.leave();
        }
      }
    }
    return sum;
  }

  private long touch(long offset, int lines) {
    long last = Math.min(offset | (ByteSource.PAGE_BYTES - 1), bytes.byteSize() - 1);
    long sum = 0;
    for (long line = 0; line < lines; line++) {
      sum += bytes.get(ValueLayout.JAVA_BYTE, Math.min(offset + line * CACHE_LINE, last));
    }
    return sum;
  }

  @Override
  public boolean isResident(long offset, int length) {
    return residency.isTrusted(offset, length) || isResident(offset, length, false);
  }

  boolean isSurelyResident(long offset, int length) {
    return isResident(offset, length, true);
  }

  private boolean isResident(long offset, int length, boolean surely) {
    enter();
    try {
      return surely
          ? residency.isSurelyResident(offset, length)
          : residency.isResident(offset, length);
    } finally {
      leave();
    }
  }

  boolean tryEnter() {
    return readers.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
  }

  private void enter() {
    if (!tryEnter()) {
      throw new IllegalStateException("The mapping is closed");
    }
  }

  void leave() {
    if (readers.decrementAndGet() == CLOSED) {
      // This may be an event loop, and freeing a deleted file waits for the disk.
      var _ = CompletableFuture.runAsync(this::unmap);
    }
  }

  void readAhead(long offset, long length) {
    residency.readAhead(offset, length);
  }

  /**
   * For a reader that has entered, or -1. The mapping keeps the file's name and inode in memory, so
   * this does not wait for the disk.
   */
  int directDescriptor(Path path) {
    if (descriptor == UNOPENED) {
      synchronized (this) {
        descriptor = descriptor == UNOPENED ? Libc.openDirect(path) : descriptor;
      }
    }
    return descriptor;
  }

  @Override
  public void close() {
    if (readers.getAndUpdate(count -> count | CLOSED) == 0) {
      unmap();
    }
  }

  private void unmap() {
    if (descriptor >= 0) {
      Libc.Call.CLOSE.make(descriptor, 0);
    }
    arena.close();
  }
}
