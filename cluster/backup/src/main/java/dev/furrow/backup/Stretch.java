package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.core.Bytes;
import java.io.InputStream;
import java.util.List;
import java.util.stream.LongStream;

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

  /** Reads one object in a single pass. Its stretches must be in their order. */
  static void verify(List<Stretch> ofOneObject, ObjectStore objects) {
    String key = ofOneObject.getFirst().object;
    ObjectStore.Reading<Boolean> isIntact =
        in -> {
          long at = 0;
          for (Stretch stretch : ofOneObject) {
            at += in.readNBytes(Math.toIntExact(stretch.offset - at)).length;
            byte[] bytes = in.readNBytes(stretch.length);
            if (!stretch.matches(bytes)) {
              return false;
            }
            at += bytes.length;
          }
          return true;
        };
    if (!Boolean.TRUE.equals(objects.read(key, 0, ofOneObject.getLast().end(), isIntact))) {
      throw new LostObjectException(key);
    }
  }

  long end() {
    return offset + length;
  }

  private boolean matches(byte[] bytes) {
    return bytes.length == length && Bytes.checksum(bytes) == checksum;
  }
}
