package dev.furrow.store.bytes;

import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.pacing.Background;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * One thread's way through a file, in long reads past the page cache. Where memory is short, pages
 * that were read ahead are gone before they are used, and push out others on their way. Whatever it
 * does not hold comes from the file as usual.
 */
public final class DirectScan implements ByteSource {
  private static final int MAX_HELD_BYTES = 2 << 20;

  private final ByteSource file;
  private final int stepBytes;
  private byte[] held = {};
  private long start;
  private long end;
  private boolean isRefused;

  /**
   * @param stepBytes the least that it reads at once
   */
  public DirectScan(ByteSource file, int stepBytes) {
    this.file = file;
    this.stepBytes = stepBytes;
  }

  /** Moves on to some bytes, unless they are too many to hold. Those before them are let go. */
  public void hold(long from, long to) {
    if (!holds(from, to - from)
        && !isRefused
        && contains(from, to - from)
        && to - from < MAX_HELD_BYTES) {
      slideTo(from & -PAGE_BYTES);
      long wanted = Math.min(Math.max(to, end + stepBytes), size());
      readOn((int) (wanted - end + PAGE_BYTES - 1) & -PAGE_BYTES);
    }
  }

  private void slideTo(long newStart) {
    if (holds(newStart, 1)) {
      System.arraycopy(held, (int) (newStart - start), held, 0, (int) (end - newStart));
    } else {
      end = newStart;
    }
    start = newStart;
  }

  private void readOn(int length) {
    int used = (int) (end - start);
    if (used + length > held.length) {
      held = Arrays.copyOf(held, used + length + 2 * PAGE_BYTES);
    }
    for (long to = end + length; !isRefused && end < Math.min(to, size()); ) {
      int read = DirectFiles.read(path(), end, held, (int) (end - start), (int) (to - end));
      end += read;
      Background.paceDisk(read);
      isRefused =
          read == 0; // The file has been merged away, or its file system has no direct reads.
    }
  }

  private boolean holds(long offset, long length) {
    return offset >= start && offset + length <= end;
  }

  @Override
  public long word(long offset) {
    return holds(offset, Long.BYTES)
        ? Buffer.longAt(held, (int) (offset - start))
        : file.word(offset);
  }

  @Override
  public void copy(long offset, byte[] target, int at, int length) {
    if (holds(offset, length)) {
      System.arraycopy(held, (int) (offset - start), target, at, length);
    } else {
      file.readAhead(offset, length);
      file.copy(offset, target, at, length);
    }
  }

  @Override
  public boolean isResident(long offset, int length) {
    return holds(offset, length) || file.isResident(offset, length);
  }

  @Override
  public void readAhead(long offset, long length) {
    file.readAhead(offset, length);
  }

  @Override
  public Path path() {
    return file.path();
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public CorruptStoreException damaged(String problem) {
    return file.damaged(problem);
  }

  @Override
  public void holdOpen() {
    file.holdOpen();
  }

  /** The file is not its to close. */
  @Override
  public void close() {}
}
