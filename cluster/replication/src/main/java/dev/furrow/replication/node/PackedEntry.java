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

  /** The encoded writes of any entry, packed or not. */
  static List<byte[]> writesOf(byte[] payload) {
    if (payload.length == 0 || payload[0] != MARK) {
      return List.of(payload);
    }
    Bytes.Reader in = new Bytes.Reader(payload).expectVersion(MARK, "a packed entry");
    List<byte[]> writes = new ArrayList<>();
    while (in.remaining() > 0) {
      writes.add(in.raw(in.int32()));
    }
    if (writes.size() < 2) {
      throw FurrowException.badInput("a packed entry holds fewer than two writes");
    }
    return writes;
  }
}
