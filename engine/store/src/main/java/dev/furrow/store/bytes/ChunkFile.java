package dev.furrow.store.bytes;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Chunks of archived files in one file of a fixed size. A chunk that was read since the hand last
 * passed it stays for another turn. Readers take no lock: they copy, and then see whether the slot
 * is still their chunk's.
 */
final class ChunkFile implements AutoCloseable {
  static final int CHUNK_BYTES = 64 << 10;

  record Chunk(String sha256, long number) {}

  private static final class Slot {
    final Chunk chunk;
    final long start;
    volatile boolean isEvicted;
    boolean wasRead;

    Slot(Chunk chunk, long start) {
      this.chunk = chunk;
      this.start = start;
    }
  }

  private final Map<Chunk, Slot> index = new ConcurrentHashMap<>();
  private final @Nullable Slot[] slots;
  private final RandomAccessFile file;
  private final MemorySegment mapped;
  private int hand;

  /** Starts empty, since nothing in the file is ever synced. */
  ChunkFile(Path path, long bytes) throws IOException {
    slots = new Slot[Math.clamp(bytes / CHUNK_BYTES, 1, Integer.MAX_VALUE)];
    Files.deleteIfExists(path);
    file = new RandomAccessFile(path.toFile(), "rw");
    file.setLength((long) slots.length * CHUNK_BYTES);
    try (FileChannel channel = FileChannel.open(path)) {
      mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, file.length(), Arena.ofAuto());
    }
  }

  boolean has(Chunk chunk) {
    return index.containsKey(chunk);
  }

  /** Returns false, with anything in the target, if the chunk is not here. */
  boolean copy(Chunk chunk, int offset, byte[] target, int start, int length) {
    if (!(index.get(chunk) instanceof Slot slot)) {
      return false;
    }
    slot.wasRead = true;
    try {
      MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, slot.start + offset, target, start, length);
      MappingFaults.check();
    } catch (InternalError _) {
      evict(slot);
    }
    VarHandle.acquireFence();
    return !slot.isEvicted;
  }

  synchronized void put(Chunk chunk, byte[] bytes) throws IOException {
    while (slots[hand] instanceof Slot old && old.wasRead && !old.isEvicted) {
      old.wasRead = false;
      hand = (hand + 1) % slots.length;
    }
    if (slots[hand] instanceof Slot old) {
      evict(old);
    }
    Slot slot = new Slot(chunk, (long) hand * CHUNK_BYTES);
    file.seek(slot.start);
    file.write(bytes);
    slots[hand] = slot;
    index.put(chunk, slot);
    hand = (hand + 1) % slots.length;
  }

  synchronized void forget(String sha256) {
    index.values().stream().filter(slot -> slot.chunk.sha256.equals(sha256)).forEach(this::evict);
  }

  private void evict(Slot slot) {
    slot.isEvicted = true;
    index.remove(slot.chunk, slot);
  }

  long usedBytes() {
    return (long) index.size() * CHUNK_BYTES;
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
