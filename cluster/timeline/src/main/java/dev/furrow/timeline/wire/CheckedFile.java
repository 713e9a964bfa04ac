package dev.furrow.timeline.wire;

import dev.furrow.core.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small record on disk: a checksum, then the form that {@link Messages} gives it. */
public record CheckedFile<T>(Path path, Class<T> type) {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedFile.class);

  /** Null if the file is missing or damaged. */
  public @Nullable T read() throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(path);
    } catch (NoSuchFileException e) {
      return null;
    }
    if (bytes.length > Integer.BYTES) {
      byte[] body = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
      if (new Bytes.Reader(bytes).int32() == Bytes.checksum(body)) {
        return Messages.decode(body, type);
      }
    }
    LOG.warn("{} is damaged and counts as lost", path);
    return null;
  }

  /** Also what a write that was cut short has left. */
  public void delete() throws IOException {
    Files.deleteIfExists(unfinished());
    Files.deleteIfExists(path);
  }

  private Path unfinished() {
    return path.resolveSibling(path.getFileName() + ".next");
  }

  /** Replaces the file atomically and durably. */
  public void write(T value) throws IOException {
    byte[] body = Messages.encode(value);
    ByteBuffer bytes =
        ByteBuffer.wrap(
            new Bytes.Writer().int32(Bytes.checksum(body)).raw(body, 0, body.length).toArray());
    Path next = unfinished();
    try (FileChannel out =
        FileChannel.open(
            next,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
      out.force(true);
    }
    Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel folder = FileChannel.open(path.toAbsolutePath().getParent())) {
      folder.force(true);
    }
  }
}
