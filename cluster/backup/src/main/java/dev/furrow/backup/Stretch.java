package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.core.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a log object has a shard's entries in (after, through]. Each is its acceptance time, and
 * its payload after the length.
 */
record Stretch(
    int shard,
    long after,
    long through,
    long firstTime,
    long lastTime,
    String object,
    long offset,
    int length,
    int checksum) {
  private static final int BUFFER_BYTES = 64 << 10;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Entry(long position, long acceptedAt, byte[] payload) {}

  static void append(long acceptedAt, byte[] payload, Bytes.Writer out) {
    out.int64(acceptedAt).sized(payload);
  }

  List<Entry> read(ObjectStore objects) {
    byte[] bytes = objects.read(object, offset, length, InputStream::readAllBytes);
    if (bytes == null || !matches(bytes)) {
      throw new LostObjectException(object);
    }
    Bytes.Reader in = new Bytes.Reader(bytes);
    return LongStream.rangeClosed(after + 1, through)
        .mapToObj(position -> new Entry(position, in.int64(), in.sized()))
        .toList();
  }

  /** Streams one object in a single pass. Its stretches must be in their order. */
  static void verify(List<Stretch> ofOneObject, ObjectStore objects) {
    String key = ofOneObject.getFirst().object;
    ObjectStore.Reading<Boolean> isIntact =
        in -> {
          byte[] buffer = new byte[BUFFER_BYTES];
          long at = 0;
          for (Stretch stretch : ofOneObject) {
            if (checksumOfNext(stretch.offset - at, in, buffer) == null
                || !Objects.equals(checksumOfNext(stretch.length, in, buffer), stretch.checksum)) {
              return false;
            }
            at = stretch.end();
          }
          return true;
        };
    // A folder would bring all of a range into memory.
    if (!Boolean.TRUE.equals(objects.read(key, 0, ObjectStore.TO_THE_END, isIntact))) {
      throw new LostObjectException(key);
    }
  }

  /** Null if the stream ends first. */
  private static @Nullable Integer checksumOfNext(long bytes, InputStream in, byte[] buffer)
      throws IOException {
    CRC32C crc = new CRC32C();
    for (long left = bytes; left > 0; ) {
      int read = in.read(buffer, 0, (int) Math.min(left, buffer.length));
      if (read < 0) {
        return null;
      }
      crc.update(buffer, 0, read);
      left -= read;
    }
    return (int) crc.getValue();
  }

  long end() {
    return offset + length;
  }

  private boolean matches(byte[] bytes) {
    return bytes.length == length && Bytes.checksum(bytes) == checksum;
  }
}
