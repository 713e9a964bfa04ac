package dev.furrow.store.bytes;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Objects;

/** Reads a whole file once, in long pieces and past the page cache where that is possible. */
public final class DirectInput extends InputStream {
  private final Path path;
  private final RandomAccessFile file;
  private final byte[] piece = new byte[DirectFiles.MAX_BYTES];
  private long nextPieceAt;
  private int position;
  private int end;

  public DirectInput(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "r");
  }

  @Override
  public int read() throws IOException {
    return hasMore() ? piece[position++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int at, int length) throws IOException {
    Objects.checkFromIndexSize(at, length, target.length);
    if (length == 0) {
      return 0;
    }
    if (!hasMore()) {
      return -1;
    }
    int taken = Math.min(length, end - position);
    System.arraycopy(piece, position, target, at, taken);
    position += taken;
    return taken;
  }

  private boolean hasMore() throws IOException {
    if (position == end) {
      position = 0;
      end = DirectFiles.read(path, nextPieceAt, piece, 0, piece.length);
      if (end == 0) {
        file.seek(nextPieceAt);
        end = Math.max(0, file.read(piece));
      }
      nextPieceAt += end;
    }
    return position < end;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
