package dev.furrow.server.decisions;

import dev.furrow.core.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * The format of a {@link Spool}'s files. A record is its body's length and checksum, and then the
 * body: the shard and the row. Each begins where another ends, or at a page's start, so a reader
 * gets past one that a crash tore, and past room that nobody used.
 *
 * @param path its name salts the checksums, so that no caller's text passes for a record
 */
record SpoolFile(Path path) {
  static final int PAGE_BYTES = 4096;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Entry(int shard, byte[] row) {}

  static SpoolFile newIn(Path folder) {
    return new SpoolFile(folder.resolve(UUID.randomUUID() + ".1"));
  }

  int salt() {
    return path.getFileName().toString().hashCode();
  }

  /** Makes a record's start all that the buffer has. The body goes next. */
  static Bytes.Writer begin(Bytes.Writer record) {
    record.clear();
    return record.int64(0);
  }

  /** Completes the record, and returns the array that starts with it. */
  @SuppressWarnings("ByteBufferBackingArray") // A writer allocates its own.
  static byte[] finish(Bytes.Writer record, int salt) {
    ByteBuffer bytes = record.reserve(0);
    int length = record.size() - HEADER_BYTES;
    bytes.putInt(0, length).putInt(Integer.BYTES, checksum(bytes.array(), 0, length) ^ salt);
    return bytes.array();
  }

  private static int checksum(byte[] bytes, int record, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, record + HEADER_BYTES, length);
    return (int) crc.getValue();
  }

  List<Entry> read() throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    ByteBuffer numbers = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    List<Entry> entries = new ArrayList<>();
    int salt = salt();
    for (int at = 0; at + HEADER_BYTES < bytes.length; ) {
      int length = numbers.getInt(at);
      if (length > 0
          && length <= bytes.length - at - HEADER_BYTES
          && numbers.getInt(at + Integer.BYTES) == (checksum(bytes, at, length) ^ salt)) {
        Bytes.Reader body = new Bytes.Reader(numbers.slice(at + HEADER_BYTES, length));
        entries.add(new Entry(body.count(), body.raw(body.remaining())));
        at += HEADER_BYTES + length;
      } else {
        at += PAGE_BYTES - at % PAGE_BYTES;
      }
    }
    return entries;
  }

  /** Adds them and syncs them, and returns the file's size. */
  long append(List<Entry> entries) throws IOException {
    Bytes.Writer all = new Bytes.Writer();
    Bytes.Writer record = new Bytes.Writer();
    for (Entry entry : entries) {
      begin(record).varint(entry.shard).raw(entry.row, 0, entry.row.length);
      all.raw(finish(record, salt()), 0, record.size());
    }
    boolean isNew = Files.notExists(path);
    Files.write(path, all.toArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    if (isNew) {
      sync();
    } else {
      force(path);
    }
    return Files.size(path);
  }

  /** Makes its name last too, and its folder's. */
  void sync() throws IOException {
    force(path);
    force(path.resolveSibling("."));
    force(path.resolveSibling(".."));
  }

  private static void force(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }

  void delete() throws IOException {
    Files.deleteIfExists(path);
  }
}
