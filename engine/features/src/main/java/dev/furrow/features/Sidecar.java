package dev.furrow.features;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.features.fold.CheckpointLayout;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.Segment;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.bytes.LocalFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints of one segment, in a file beside it. In order, the file holds:
 *
 * <ol>
 *   <li>a header: its length, the format's version and the layout, and a checksum;
 *   <li>checkpoints: the 32-bit offset of each page and of their end, and then the pages, each
 *       empty or followed by a checksum;
 *   <li>an entry for each large block: 0, or the offset and span of the checkpoint that it starts;
 *   <li>the offset of the first entry, which shows that the file is complete.
 * </ol>
 *
 * <p>A checksum also covers which segment, blocks and page it is for, and is verified on every
 * read. So the file needs no sync: whatever is wrong with it costs only time.
 */
final class Sidecar implements AutoCloseable {
  static final String FILE_NAME = Segment.ARCHIVED_SIDECAR;
  static final int VERSION = 2;
  static final long NONE = 0;
  static final int MAX_PAGE_BYTES = 2 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Sidecar.class);
  private static final int SPAN_BITS = 16;
  private static final long MIXER = 0x9E37_79B9_7F4A_7C15L;

  private final Segment segment;
  private final long segmentUid;
  private final CheckpointLayout layout;
  private final @Nullable ByteSource file;
  private final long entriesStart;
  private volatile boolean damaged;
  private volatile boolean closed;

  private Sidecar(Segment segment, CheckpointLayout layout, @Nullable ByteSource file) {
    this.segment = segment;
    this.segmentUid = segment.uid();
    this.layout = layout;
    this.file = file;
    entriesStart = file == null ? 0 : entriesStart(segment, file);
  }

  private static long entriesStart(Segment segment, ByteSource file) {
    return file.size() - Long.BYTES * (segment.largeBlockCount() + 1L);
  }

  /** Stands for the file of a segment in which no block pays for a checkpoint. */
  static Sidecar empty(Segment segment, CheckpointLayout layout) {
    return new Sidecar(segment, layout, null);
  }

  /** Null if there is no such file that can be used. */
  static @Nullable Sidecar open(Segment segment, Path path) {
    try {
      // A health of its own, since its damage must not condemn the store.
      ByteSource file = LocalFile.mapped(path, new Health());
      try {
        return open(segment, file);
      } catch (RuntimeException e) {
        file.close();
        throw e;
      }
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException | FurrowException | InternalError e) {
      LOG.warn("Ignoring {}: {}", path, e.getMessage());
      return null;
    }
  }

  /** Throws if the file is damaged, or can't be read. */
  static Sidecar open(Segment segment, ByteSource file) {
    return new Sidecar(segment, readLayout(segment, file), file);
  }

  private static CheckpointLayout readLayout(Segment segment, ByteSource file) {
    if (file.word(file.size() - Long.BYTES) != entriesStart(segment, file)) {
      throw file.damaged("it is incomplete");
    }
    Buffer copy = new Buffer();
    int length = (int) file.word(0);
    // An empty header's checksum is just the part that names the segment.
    int crc = (int) file.word((long) Integer.BYTES + length) ^ checksum(segment.uid(), new byte[0]);
    file.copyVerified(Integer.BYTES, length, crc, copy, false);
    byte[] header = Arrays.copyOf(copy.bytes(), length);
    return CheckpointLayout.decode(
        new Bytes.Reader(header).expectVersion(VERSION, "the file").sized());
  }

  static int checksum(long segmentUid, byte[] header) {
    return checksum(segmentUid, -1, NONE, 0, header, 0, header.length);
  }

  static int checksum(
      long segmentUid, int ordinal, long entry, int page, byte[] bytes, int at, int size) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, at, size);
    long owner = (segmentUid + entry) * MIXER + ((long) ordinal << Integer.SIZE) + page;
    return (int) crc.getValue() ^ Long.hashCode(owner * MIXER);
  }

  static long entry(long offset, int span) {
    return offset << SPAN_BITS | span;
  }

  static int span(long entry) {
    return (int) entry & ((1 << SPAN_BITS) - 1);
  }

  CheckpointLayout layout() {
    return layout;
  }

  /** As far as is known. */
  boolean isUsable() {
    return !damaged && !closed;
  }

  /** The entry of the checkpoint that a block starts, or {@link #NONE}. */
  long entryOf(int ordinal, boolean residentOnly) {
    if (file == null || damaged || closed) {
      return NONE;
    }
    try {
      long at = entriesStart + (long) Long.BYTES * ordinal;
      file.require(at, Long.BYTES, residentOnly);
      long entry = file.word(at);
      if (entry == NONE || span(entry) > 0) {
        return entry;
      }
      condemn("an entry spans no block");
    } catch (FurrowException | InternalError e) {
      failed(e);
    }
    return NONE;
  }

  /** Where a page of a checkpoint starts, as far as that can be told without the disk. */
  long likelyStart(long entry, int page) {
    long offset = entry >>> SPAN_BITS;
    long at = offset + (long) page * Integer.BYTES;
    try {
      return offset + (request(at, Long.BYTES) ? (int) file().word(at) : 0);
    } catch (FurrowException | InternalError e) {
      failed(e);
      return offset;
    }
  }

  /** Gets some bytes on their way, from disk or else into the processor's cache. */
  long touch(long offset, long length) {
    try {
      return length > 0 ? file().touchPages(offset, (int) length) : 0;
    } catch (FurrowException | InternalError e) {
      failed(e);
      return 0;
    }
  }

  /** False for a range that is not in memory, or that a damaged offset puts outside the file. */
  private boolean request(long offset, long length) {
    return length > 0 && file().contains(offset, length) && file().request(offset, (int) length);
  }

  /** Appends a page of a block's checkpoint, unless there is no such page or it is damaged. */
  boolean copyPage(int ordinal, long entry, int page, Buffer target, boolean residentOnly) {
    long offset = entry >>> SPAN_BITS;
    try {
      long boundsAt = offset + (long) page * Integer.BYTES;
      file().require(boundsAt, Long.BYTES, residentOnly);
      long bounds = file().word(boundsAt);
      long size = (bounds >> Integer.SIZE) - (int) bounds - Integer.BYTES;
      if (size == -Integer.BYTES) {
        return false;
      }
      int length = Math.clamp(size, 0, MAX_PAGE_BYTES);
      int at = file().append(offset + (int) bounds, length + Integer.BYTES, target, residentOnly);
      target.truncate(at + length);
      if (checksum(segmentUid, ordinal, entry, page, target.bytes(), at, length)
          == (int) Buffer.longAt(target.bytes(), at + length)) {
        return true;
      }
      condemn("a page has a bad checksum");
    } catch (FurrowException | InternalError e) {
      failed(e);
    }
    return false;
  }

  /** For a reader that has an entry, which only a file can give. */
  private ByteSource file() {
    return Objects.requireNonNull(file);
  }

  /** Compiled code reports a fault in a mapping late, so the file's own handler may miss it. */
  private void failed(Throwable cause) {
    // A file that was shut to make room can't be opened again once a merge has deleted it.
    boolean mayBeGone = closed || segment.isRetired();
    if ((cause instanceof CorruptStoreException || cause instanceof InternalError) && !mayBeGone) {
      condemn(String.valueOf(cause.getMessage()));
    }
  }

  /** Readers that still have it do without checkpoints. */
  @Override
  public void close() {
    closed = true;
    if (file != null) {
      file.close();
    }
  }

  /** Stops all use of the file, until it is built again. */
  void condemn(String reason) {
    if (!damaged) {
      damaged = true;
      LOG.warn(
          "The checkpoints of segment {} are damaged: {}", Long.toHexString(segmentUid), reason);
    }
  }

  boolean isDamaged() {
    return damaged;
  }
}
