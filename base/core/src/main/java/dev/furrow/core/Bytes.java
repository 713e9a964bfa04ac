package dev.furrow.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The primitives of every binary format: little-endian numbers, varints and sized bytes. */
public final class Bytes {
  private static final int LARGEST_SPARE = 512 << 10;

  /** Few threads write at once, and a virtual one would never use its own twice. */
  private static final Queue<Writer> SPARES = new ArrayBlockingQueue<>(4);

  private Bytes() {}

  /**
   * What a writer is given. It is put together in memory that is used over and over, and so is in
   * the processor's cache. The writer must not be kept.
   */
  public static byte[] written(int likelySize, Consumer<Writer> writing) {
    Writer spare = likelySize <= LARGEST_SPARE ? SPARES.poll() : null;
    Writer out = spare == null ? new Writer(likelySize) : spare;
    out.reserve(likelySize);
    writing.accept(out);
    byte[] bytes = out.toArray();
    if (out.buffer.capacity() <= LARGEST_SPARE) {
      out.clear();
      SPARES.offer(out);
    }
    return bytes;
  }

  /** CRC-32C. */
  public static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** How many bytes {@link Writer#varint} takes. */
  public static int varintBytes(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  /** Appends to a growing array. */
  public static final class Writer {
    private ByteBuffer buffer;

    public Writer() {
      this(64);
    }

    public Writer(int capacity) {
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** The buffer, with room for {@code length} more bytes at its position. */
    public ByteBuffer reserve(int length) {
      if (buffer.remaining() < length) {
        int capacity = Math.max(Math.addExact(buffer.position(), length), 2 * buffer.capacity());
        buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
      }
      return buffer;
    }

    public Writer int8(int value) {
      reserve(1).put((byte) value);
      return this;
    }

    public Writer int32(int value) {
      reserve(Integer.BYTES).putInt(value);
      return this;
    }

    public Writer int64(long value) {
      reserve(Long.BYTES).putLong(value);
      return this;
    }

    /** One byte per seven bits, so ten for a negative number. */
    public Writer varint(long value) {
      ByteBuffer out = reserve(10);
      long rest = value;
      for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
        out.put((byte) (rest | 0x80));
      }
      out.put((byte) rest);
      return this;
    }

    public Writer raw(byte[] bytes, int offset, int length) {
      reserve(length).put(bytes, offset, length);
      return this;
    }

    public Writer sized(byte[] bytes) {
      return varint(bytes.length).raw(bytes, 0, bytes.length);
    }

    public Writer string(String text) {
      return sized(text.getBytes(UTF_8));
    }

    public int size() {
      return buffer.position();
    }

    public void clear() {
      buffer.clear();
    }

    public byte[] toArray() {
      return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** The same for a writer that is done with. One that is just full gives its own array. */
    public byte[] finish() {
      return buffer.hasRemaining() ? toArray() : buffer.array();
    }
  }

  /** Reads what a {@link Writer} wrote, and refuses input that ends early. */
  public static final class Reader {
    private final ByteBuffer buffer;

    public Reader(byte[] bytes) {
      this(ByteBuffer.wrap(bytes));
    }

    public Reader(ByteBuffer buffer) {
      this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
    }

    /** The buffer, known to hold {@code length} more bytes at its position. */
    public ByteBuffer require(long length) {
      if (length < 0 || length > buffer.remaining()) {
        throw FurrowException.badInput("the binary data ends early");
      }
      return buffer;
    }

    /** Reads a format's version byte. */
    public Reader expectVersion(int version, String format) {
      int found = int8();
      if (found != version) {
        throw FurrowException.badInput(
            format + " has format version " + found + ", and this release reads " + version);
      }
      return this;
    }

    /** From 0 to 255. */
    public int int8() {
      return Byte.toUnsignedInt(require(1).get());
    }

    public int int32() {
      return require(Integer.BYTES).getInt();
    }

    public long int64() {
      return require(Long.BYTES).getLong();
    }

    public long varint() {
      long value = 0;
      for (int shift = 0; shift < Long.SIZE; shift += 7) {
        int next = int8();
        value |= (long) (next & 0x7F) << shift;
        if (next < 0x80) {
          return value;
        }
      }
      throw FurrowException.badInput("the binary data holds a number of over 64 bits");
    }

    /** A varint that counts or numbers something. */
    public int count() {
      long value = varint();
      if (value < 0 || value > Integer.MAX_VALUE) {
        throw FurrowException.badInput("the binary data holds a count of " + value);
      }
      return (int) value;
    }

    public byte[] raw(int length) {
      require(length);
      byte[] bytes = new byte[length];
      buffer.get(bytes);
      return bytes;
    }

    public byte[] sized() {
      return raw(count());
    }

    public String string() {
      return new String(sized(), UTF_8);
    }

    public int remaining() {
      return buffer.remaining();
    }
  }
}
