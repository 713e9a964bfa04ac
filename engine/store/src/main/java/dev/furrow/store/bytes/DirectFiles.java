package dev.furrow.store.bytes;

import static dev.furrow.store.bytes.ByteSource.PAGE_BYTES;

import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Long reads and writes of whole pages, past the page cache. A read opens its file, which leaves
 * nothing to close. They return the bytes moved, or 0 if anything is amiss: the caller then goes
 * through the page cache, and hears of any real fault there.
 */
public final class DirectFiles {
  /**
   * What nodes send each other of a file at once. From half a MiB on, the collector would give each
   * copy of it regions of its own, and soon start to mark the whole heap.
   */
  public static final int CHUNK_BYTES = 128 << 10;

  static final int MAX_BYTES = 1 << 20;

  /** Given a heap buffer, JDK 25 would make an aligned one for each call, and never free it. */
  private static final Queue<ByteBuffer> BUFFERS = new ConcurrentLinkedQueue<>();

  private DirectFiles() {}

  /** Whether the node has a cache of its own, and files that have outgrown its memory. */
  public static boolean areWanted() {
    long cacheBytes = Long.getLong("furrow.cacheBytes", 0);
    return cacheBytes > 0 && ExtentCache.isNeeded(cacheBytes);
  }

  /** Up to so many bytes of a file that is being sent elsewhere, at the pace of background work. */
  public static byte[] readChunk(Path path, long offset, int most) throws IOException {
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      byte[] chunk = new byte[Math.clamp(in.length() - offset, 0, most)];
      if (chunk.length < most || !areWanted() || read(path, offset, chunk, 0, most) < most) {
        in.seek(offset);
        in.readFully(chunk);
      }
      Background.paceDisk(chunk.length);
      return chunk;
    }
  }

  static int read(Path path, long offset, byte[] target, int at, int length) {
    ByteBuffer pages = borrow(length);
    try (FileChannel file = open(path, StandardOpenOption.READ)) {
      file.read(pages, offset);
      pages.get(0, target, at, pages.position());
      return pages.position();
    } catch (IOException | UnsupportedOperationException _) {
      return 0;
    } finally {
      BUFFERS.add(pages);
    }
  }

  /** Null if its file system has no direct writes. */
  static @Nullable FileChannel openToWrite(Path path) {
    try {
      return open(path, StandardOpenOption.WRITE);
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
  }

  static int write(FileChannel file, long offset, byte[] source, int length) {
    ByteBuffer pages = borrow(length);
    try {
      return file.write(pages.put(0, source, 0, pages.limit()), offset);
    } catch (IOException _) {
      return 0;
    } finally {
      BUFFERS.add(pages);
    }
  }

  /** The option is exported, but naming it draws a warning that nothing can suppress. */
  private static FileChannel open(Path path, OpenOption access) throws IOException {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return FileChannel.open(path, access, (OpenOption) options.getField("DIRECT").get(null));
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException(e);
    }
  }

  private static ByteBuffer borrow(int length) {
    return Objects.requireNonNullElseGet(
            BUFFERS.poll(),
            () -> ByteBuffer.allocateDirect(MAX_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES))
        .clear()
        .limit(Math.min(length, MAX_BYTES));
  }
}
