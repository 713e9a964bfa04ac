package dev.furrow.replication.wal;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.furrow.core.Bursts;
import dev.furrow.replication.protocol.Journal;
import dev.furrow.replication.wal.LogRecord.CutHeader;
import dev.furrow.replication.wal.LogRecord.EntryHeader;
import dev.furrow.replication.wal.LogRecord.Header;
import dev.furrow.replication.wal.LogRecord.Payload;
import dev.furrow.replication.wal.LogRecord.Unwritten;
import dev.furrow.replication.wal.LogRecord.UnwrittenCut;
import dev.furrow.replication.wal.LogRecord.UnwrittenEntry;
import dev.furrow.store.bytes.DirectInput;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of the write-ahead log. Only the process that created it appends to it. */
final class LogFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
  private static final int MAGIC = 0x4657414C; // "FWAL"
  private static final int VERSION = 1;
  private static final int PREAMBLE_BYTES = 12;

  /** The JDK keeps a native buffer per thread, as large as the thread's largest read. */
  private static final int READ_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel channel;
  private long syncedBytes;
  private long writtenBytes;
  private int records;
  private long lastSequence;

  private LogFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  static LogFile create(Path path) throws IOException {
    return new LogFile(path, FileChannel.open(path, CREATE_NEW, READ, WRITE));
  }

  /** Hands over every intact record, numbered from after {@code lastSequence}. */
  static LogFile recover(Path path, long lastSequence, Journal.Recovery recovery, Disk disk)
      throws IOException {
    LogFile file = new LogFile(path, FileChannel.open(path, READ, WRITE));
    file.lastSequence = lastSequence;
    file.syncedBytes = file.channel.size();
    try (InputStream in = new DirectInput(path)) {
      // A killed process leaves writes that can be read, and yet would not survive a power cut.
      disk.sync(file.channel);
      long intact = file.hasPreamble(in) ? file.replay(in, recovery) : 0;
      if (intact < file.syncedBytes) {
        LOG.warn("{} is torn or damaged from byte {} of {}", path, intact, file.syncedBytes);
      }
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return file;
  }

  private boolean hasPreamble(InputStream in) throws IOException {
    ByteBuffer found = ByteBuffer.wrap(in.readNBytes(PREAMBLE_BYTES));
    if (found.remaining() < PREAMBLE_BYTES) {
      return false;
    }
    int version = found.getInt(Integer.BYTES);
    if (version != VERSION && found.equals(preamble(version))) {
      throw new IOException(
          path + " has format version " + version + ", and this release reads " + VERSION);
    }
    // If the preamble is merely damaged, the records' own checksums decide.
    return true;
  }

  private static ByteBuffer preamble(int version) {
    return ByteBuffer.allocate(PREAMBLE_BYTES)
        .putInt(MAGIC)
        .putInt(version)
        .putInt(~version)
        .flip();
  }

  /** Returns where the intact records end. */
  private long replay(InputStream in, Journal.Recovery recovery) throws IOException {
    long offset = PREAMBLE_BYTES;
    byte[] bytes = new byte[LogRecord.HEADER_BYTES];
    byte[] content = new byte[0];
    while (in.readNBytes(bytes, 0, bytes.length) == bytes.length) {
      long payloadAt = offset + bytes.length;
      switch (LogRecord.read(bytes)) {
        case CutHeader header -> {
          recovery.recover(header.cut(), ++lastSequence);
          offset = payloadAt;
        }
        case EntryHeader header when payloadAt + header.size() <= syncedBytes -> {
          // A payload's checksum is verified when it is used, and here, before it is vouched for.
          content = content.length < header.size() ? new byte[header.size()] : content;
          int length = in.readNBytes(content, 0, header.size());
          if (LogRecord.checksum(ByteBuffer.wrap(content, 0, length)) == header.checksum()) {
            Payload payload = new Payload(++lastSequence, header.size(), null);
            payload.writtenAt(this, payloadAt, header.checksum());
            recovery.recover(header.shard(), header.epoch(), header.position(), payload);
          } else {
            LOG.warn("{} has a damaged record at byte {}", path, offset);
          }
          offset = payloadAt + header.size();
        }
        case null, default -> {
          return offset;
        }
      }
      records++;
    }
    return offset;
  }

  /** Writes and syncs. After a failure, only {@link #dropUnsynced} and reading remain. */
  void append(List<Unwritten> batch, ByteBuffer buffer, Disk disk) throws IOException {
    buffer.clear();
    if (writtenBytes == 0) {
      buffer.put(preamble(VERSION));
    }
    for (Unwritten record : batch) {
      switch (record) {
        case UnwrittenCut cut -> put(new CutHeader(cut.cut()), buffer, disk);
        case UnwrittenEntry entry -> put(entry, buffer, disk);
      }
    }
    drain(buffer, disk);
    disk.sync(channel);
    if (syncedBytes == 0) {
      Disk.syncFolder(path.resolveSibling("."));
    }
    syncedBytes = writtenBytes;
    records += batch.size();
    lastSequence = batch.getLast().sequence();
  }

  private void put(UnwrittenEntry record, ByteBuffer buffer, Disk disk) throws IOException {
    byte[] bytes = record.entry().payload();
    int checksum = LogRecord.checksum(ByteBuffer.wrap(bytes));
    int epoch = record.entry().epoch();
    long position = record.entry().position();
    put(new EntryHeader(record.shard(), epoch, position, bytes.length, checksum), buffer, disk);
    record.payload().writtenAt(this, writtenBytes + buffer.position(), checksum);
    for (int done = 0; done < bytes.length; ) {
      if (!buffer.hasRemaining()) {
        drain(buffer, disk);
        Bursts.giveWay();
      }
      int part = Math.min(bytes.length - done, buffer.remaining());
      buffer.put(bytes, done, part);
      done += part;
    }
  }

  private void put(Header header, ByteBuffer buffer, Disk disk) throws IOException {
    if (buffer.remaining() < LogRecord.HEADER_BYTES) {
      drain(buffer, disk);
    }
    LogRecord.write(header, buffer);
  }

  private void drain(ByteBuffer buffer, Disk disk) throws IOException {
    for (buffer.flip(); buffer.hasRemaining(); ) {
      writtenBytes += disk.write(channel, buffer, writtenBytes);
    }
    buffer.clear();
  }

  /**
   * After a failed sync the kernel may show bytes that it will never write; nobody must see them.
   */
  void dropUnsynced() throws IOException {
    channel.truncate(syncedBytes);
  }

  byte[] read(long offset, int size, int checksum) throws IOException {
    byte[] bytes = new byte[size];
    for (int done = 0; done < size; ) {
      ByteBuffer part = ByteBuffer.wrap(bytes, done, Math.min(READ_BYTES, size - done));
      int read = channel.read(part, offset + done);
      if (read < 0) {
        throw new EOFException(path + " ends before byte " + (offset + size));
      }
      done += read;
    }
    if (LogRecord.checksum(ByteBuffer.wrap(bytes)) != checksum) {
      throw new IOException(path + " has a damaged record at byte " + offset);
    }
    return bytes;
  }

  long bytes() {
    return syncedBytes;
  }

  int records() {
    return records;
  }

  long lastSequence() {
    return lastSequence;
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
