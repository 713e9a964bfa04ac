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
    if (bytes == null || bytes.length != length || Bytes.checksum(bytes) != checksum) {
      throw new LostObjectException(object);
    }
    Bytes.Reader in = new Bytes.Reader(bytes);
    return LongStream.rangeClosed(after + 1, through)
        .mapToObj(position -> new Entry(position, in.int64(), in.sized()))
        .toList();
  }
}
