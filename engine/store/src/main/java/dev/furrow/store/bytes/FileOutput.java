package dev.furrow.store.bytes;

import dev.furrow.core.FileDigests;
import dev.furrow.store.FileSet;
import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a new file from start to end, through a buffer that callers fill directly. */
public final class FileOutput implements AutoCloseable {
  /** Whole multiples let the page cache take large folios, which cost a quarter less in all. */
  private static final int DRAIN_BYTES = 256 * 1024;

  /** Syncing as it goes keeps a big file from stalling the log's syncs behind one huge one. */
  private static final long SYNC_BYTES = 16L << 20;

  /** The JDK hashes many blocks at once only after thousands of calls, however long each is. */
  private static final int HASHED_BYTES = 8 * 1024;

  private static final int SMALL_BYTES = 32 * 1024;

  /** Looking at the clock for each small record would add a tenth to its cost. */
  private static final int PACED_BYTES = 4 * 1024;

  private final Path path;
  private final FileChannel channel;
  private final Buffer buffer = new Buffer();
  private final CRC32C checksum = new CRC32C();
  private @Nullable MessageDigest sha256;

  /** Whether it writes past the page cache, where it would only push out what is wanted. */
  private boolean isDirect = DirectFiles.areWanted();

  private @Nullable FileChannel direct;

  private long written;
  private long synced;
  private long pacesAt = PACED_BYTES;

  public FileOutput(Path path) throws IOException {
    this(path, StandardOpenOption.CREATE_NEW);
  }

  private FileOutput(Path path, StandardOpenOption creation) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, creation, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** An {@link #identified} one that goes on after whatever the file has, if it exists. */
  public static FileOutput resumed(Path path) throws IOException {
    FileOutput out = new FileOutput(path, StandardOpenOption.CREATE);
    try {
      out.sha256 = FileDigests.newSha256();
      for (long size = out.channel.size(); out.written < size; ) {
        byte[] chunk = DirectFiles.readChunk(path, out.written, DRAIN_BYTES);
        out.buffer.append(chunk, 0, chunk.length);
        out.pass(chunk.length);
      }
      return out;
    } catch (IOException | RuntimeException e) {
      out.close();
      throw e;
    }
  }

  /** One that also knows its {@link #sha256}. */
  public static FileOutput identified(Path path) throws IOException {
    FileOutput out = new FileOutput(path);
    out.sha256 = FileDigests.newSha256();
    return out;
  }

  /** One for a file that is not going to be read, which is cheaper to write past the page cache. */
  public static FileOutput uncached(Path path) throws IOException {
    FileOutput out = new FileOutput(path);
    out.isDirect = true;
    return out;
  }

  public Buffer buffer() {
    return buffer;
  }

  public long position() {
    return written + buffer.size();
  }

  /** Of everything up to the last {@link #sync}. */
  public long checksum() {
    return checksum.getValue();
  }

  /** Of everything so far, in hexadecimal. */
  public String sha256() {
    try {
      MessageDigest soFar = (MessageDigest) Objects.requireNonNull(sha256).clone();
      soFar.update(buffer.bytes(), 0, buffer.size());
      return HexFormat.of().formatHex(soFar.digest());
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the JDK's SHA-256 can be cloned", e);
    }
  }

  /** Describes a finished file to a peer, by its checksum unless it is {@link #identified}. */
  public FileSet.File describe() {
    return sha256 == null
        ? FileSet.File.derived(checksum(), position())
        : new FileSet.File(sha256(), position());
  }

  /** Appends bytes, and writes them if enough have gathered. */
  public void write(byte[] bytes, int offset, int length) throws IOException {
    buffer.append(bytes, offset, length);
    drainIfFull();
  }

  public void alignTo(int boundary) {
    while (position() % boundary != 0) {
      buffer.fixed(0, 1);
    }
  }

  public void drainIfFull() throws IOException {
    if (position() >= pacesAt) {
      pacesAt = position() + PACED_BYTES;
      Background.pace();
    }
    if (buffer.size() >= DRAIN_BYTES) {
      drainPieces();
    } else if (buffer.size() > SMALL_BYTES && buffer.bytes().length < DRAIN_BYTES) {
      // Doubling up to there would clear and copy three times as much.
      buffer.truncate(buffer.claim(DRAIN_BYTES));
    }
  }

  private void drainPieces() throws IOException {
    while (isDirect && buffer.size() >= DRAIN_BYTES) {
      direct = direct == null ? DirectFiles.openToWrite(path) : direct;
      int length =
          direct == null
              ? 0
              : DirectFiles.write(direct, written, buffer.bytes(), buffer.size() & -DRAIN_BYTES);
      isDirect = length > 0;
      pass(length);
    }
    if (!isDirect && buffer.size() >= DRAIN_BYTES) {
      drain(buffer.size() & -DRAIN_BYTES);
      if (written - synced >= SYNC_BYTES) {
        force();
      }
    }
  }

  /** Writes all that is left, for a file that need not outlast a power cut. */
  public void finish() throws IOException {
    drain(buffer.size());
  }

  public void sync() throws IOException {
    finish();
    force();
  }

  private void force() throws IOException {
    channel.force(false);
    synced = written;
  }

  private void drain(int length) throws IOException {
    for (ByteBuffer rest = ByteBuffer.wrap(buffer.bytes(), 0, length); rest.hasRemaining(); ) {
      channel.write(rest, written + rest.position());
    }
    pass(length);
  }

  /** Sums up and drops the start of the buffer, which has been written. */
  private void pass(int length) {
    checksum.update(buffer.bytes(), 0, length);
    for (int at = 0; sha256 != null && at < length; at += HASHED_BYTES) {
      sha256.update(buffer.bytes(), at, Math.min(HASHED_BYTES, length - at));
    }
    System.arraycopy(buffer.bytes(), length, buffer.bytes(), 0, buffer.size() - length);
    buffer.truncate(buffer.size() - length);
    written += length;
    // Small files, such as a manifest's, may be written under a lock.
    if (length >= DRAIN_BYTES) {
      Background.paceDisk(length);
    }
  }

  @Override
  public void close() throws IOException {
    try (FileChannel _ = direct) {
      channel.close();
    }
  }
}
