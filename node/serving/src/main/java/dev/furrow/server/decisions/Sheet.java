package dev.furrow.server.decisions;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.furrow.store.bytes.Pages;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** A mapped {@link SpoolFile}, from one wiping to the next. Threads claim pages of it. */
final class Sheet {
  static final int BYTES = 2 << 20;
  static final int FULL = -1;

  private static final Path ZEROS = Path.of("/dev/zero");

  final SpoolFile file;
  final int salt;

  private final Arena arena;
  private final ByteBuffer bytes;
  private final AtomicInteger claimed = new AtomicInteger();
  private volatile boolean isSealed;

  private Sheet(SpoolFile file, Arena arena, ByteBuffer bytes) {
    this.file = file;
    salt = file.salt();
    this.arena = arena;
    this.bytes = bytes;
  }

  @SuppressWarnings("MustBeClosedChecker") // Its deletion closes the arena.
  static Sheet createIn(Path folder) throws IOException {
    SpoolFile file = SpoolFile.newIn(folder);
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(file.path(), CREATE_NEW, READ, WRITE)) {
      var mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, arena);
      Sheet sheet = new Sheet(file, arena, mapped.asByteBuffer()).wiped();
      // A node that is short of memory would write these pages out, and a loop read them back.
      Pages.lock(mapped);
      return sheet;
    } catch (IOException e) {
      arena.close();
      file.delete();
      throw e;
    }
  }

  /**
   * The same file, empty and with every page writable. The kernel does the writing: a fault in Java
   * code would hold up every thread's next safepoint, and on a full disk be no exception.
   */
  Sheet wiped() throws IOException {
    try (FileChannel zeros = FileChannel.open(ZEROS)) {
      for (ByteBuffer left = bytes.duplicate(); left.hasRemaining(); ) {
        zeros.read(left);
      }
    }
    return new Sheet(file, arena, bytes);
  }

  /**
   * Takes the faults that a write-back has left in the pages that are claimed next. Call it on the
   * thread that wipes.
   */
  void openUp(int count) {
    int from = Math.min(claimed.get(), BYTES);
    if (!isSealed) {
      Pages.makeWritable(
          MemorySegment.ofBuffer(bytes).asSlice(from, Math.min(count, BYTES - from)));
    }
  }

  /** Where so many bytes start that are the caller's alone, or {@link #FULL}. */
  int claim(int count) {
    int start = claimed.getAndUpdate(used -> Math.min(used + count, BYTES + 1));
    return start + count <= BYTES ? start : FULL;
  }

  void put(int at, byte[] record, int length) {
    bytes.put(at, record, 0, length);
  }

  void seal() {
    isSealed = true;
  }

  boolean isSealed() {
    return isSealed;
  }

  void delete() throws IOException {
    arena.close();
    file.delete();
  }
}
