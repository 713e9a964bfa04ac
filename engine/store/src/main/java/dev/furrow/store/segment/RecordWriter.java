package dev.furrow.store.segment;

import dev.furrow.store.FileSet;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.FileOutput;
import java.io.IOException;
import java.nio.file.Path;

/** Writes a {@link RecordFile}. Entities must come in order. */
public final class RecordWriter implements AutoCloseable {
  private final FileOutput out;
  private final HashIndexWriter index;
  private int start;

  public RecordWriter(Path path, long magic) throws IOException {
    this(path, magic, FileOutput.identified(path));
  }

  public RecordWriter(Path path, long magic, FileOutput out) {
    this.out = out;
    index = new HashIndexWriter(path.resolveSibling(path.getFileName() + ".index"));
    out.buffer().fixed(magic, Long.BYTES);
  }

  /** For bytes that lie between the records. */
  FileOutput out() {
    return out;
  }

  public long position() {
    return out.position();
  }

  public FileSet.File describe() {
    return out.describe();
  }

  /** Starts a record, and returns the buffer to append the rest to. */
  public Buffer begin(long hash, Buffer key) throws IOException {
    index.add(hash, out.position());
    Buffer record = out.buffer();
    start = record.claim(RecordFile.RECORD_HEADER) + RecordFile.RECORD_HEADER;
    record.fixed(hash, Long.BYTES);
    record.varint(key.size());
    record.append(key.bytes(), 0, key.size());
    return record;
  }

  public void end() throws IOException {
    Buffer record = out.buffer();
    int length = record.size() - start;
    long checksum = Buffer.checksum(record.bytes(), start, length);
    Buffer.setLong(record.bytes(), start - RecordFile.RECORD_HEADER, checksum << 32 | length);
    out.drainIfFull();
  }

  /** Call it after the last record. */
  public HashIndex writeIndex() throws IOException {
    return index.writeTo(out);
  }

  /** Writes the bytes of a footer, which must say where the index is, and syncs the file. */
  public void finish(byte[] bytes) throws IOException {
    out.buffer().append(bytes, 0, bytes.length);
    out.buffer().fixed(bytes.length, Integer.BYTES);
    out.buffer().fixed(Buffer.checksum(bytes, 0, bytes.length), Integer.BYTES);
    out.sync();
  }

  @Override
  public void close() throws IOException {
    try (out) {
      index.close();
    }
  }
}
