package dev.furrow.replication.node;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * From level 6 on, the payload of a log entry that holds several writes. They share a position and
 * a cut, and nothing else: the store judges each by itself, in order.
 */
final class PackedEntry {
  /** No encoded write begins with this. */
  private static final byte MARK = 64;

  private PackedEntry() {}

  /** A lone write stays as it is. */
  static byte[] of(List<byte[]> writes) {
    if (writes.size() == 1) {
      return writes.getFirst();
    }
    int size = 1;
    for (byte[] write : writes) {
      size += Integer.BYTES + write.length;
    }
    ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN).put(MARK);
    writes.forEach(write -> out.putInt(write.length).put(write));
    return out.array();
  }

  /** The encoded writes of any entry, packed or not, where they lie. */
  static List<ByteBuffer> writesOf(byte[] payload) {
    if (payload.length == 0 || payload[0] != MARK) {
      return List.of(ByteBuffer.wrap(payload));
    }
    Bytes.Reader in = new Bytes.Reader(payload).expectVersion(MARK, "a packed entry");
    List<ByteBuffer> writes = new ArrayList<>();
    while (in.remaining() > 0) {
      int length = in.int32();
      ByteBuffer rest = in.require(length);
      writes.add(rest.slice(rest.position(), length));
      rest.position(rest.position() + length);
    }
    if (writes.size() < 2) {
      throw FurrowException.badInput("a packed entry holds fewer than two writes");
    }
    return writes;
  }
}
