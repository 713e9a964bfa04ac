package dev.furrow.store.manifest;

import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.DirectScan;
import dev.furrow.store.bytes.FileOutput;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.memory.SpilledBatch;
import dev.furrow.store.memory.UnsavedRows;
import java.io.IOException;
import java.util.function.ObjIntConsumer;

/**
 * The rows that a store's tails took between two saves. Only a restart or a scrub reads it.
 *
 * <p>It is a series of frames. A frame is its length and checksum, in four bytes each, and then a
 * table's id as a varint and a {@link SpilledBatch}. The checksum also covers the file's uid and
 * the frame's place, so that no frame passes for another.
 */
public record SpillFile(long uid, long bytes) {
  static final String SUFFIX = ".spill";

  private static final int FRAME_HEADER = Long.BYTES;
  private static final int READ_BYTES = 1 << 20;

  static String fileName(long uid) {
    return "tail-" + Long.toHexString(uid) + SUFFIX;
  }

  String fileName() {
    return fileName(uid);
  }

  static void append(
      long uid, int tableId, UnsavedRows.Batches batches, FileOutput file, Health health)
      throws IOException {
    Buffer out = file.buffer();
    while (batches.hasNext()) {
      int salt = saltOf(uid, file.position());
      int start = out.claim(FRAME_HEADER) + FRAME_HEADER;
      out.varint(tableId);
      batches.appendNext(out);
      int length = out.size() - start;
      long checksum = Buffer.checksum(out.bytes(), start, length) ^ salt;
      Buffer.setLong(out.bytes(), start - FRAME_HEADER, checksum << Integer.SIZE | length);
      file.drainIfFull();
      health.check();
    }
  }

  private static int saltOf(long uid, long offset) {
    return Long.hashCode(uid + offset);
  }

  /** Verifies each batch, and gives it to a visitor with its table's id. */
  void read(ByteSource file, Health health, ObjIntConsumer<SpilledBatch> visitor) {
    // Past the page cache, since nothing will want these bytes again.
    DirectScan scan = new DirectScan(file, READ_BYTES);
    SpilledBatch batch = new SpilledBatch();
    Buffer frame = new Buffer();
    Buffer.Cursor in = new Buffer.Cursor();
    for (long at = 0; at < bytes; at += FRAME_HEADER + frame.size()) {
      health.check();
      scan.require(at, FRAME_HEADER, false);
      scan.hold(at, at + FRAME_HEADER);
      long header = scan.word(at);
      int checksum = (int) (header >>> Integer.SIZE) ^ saltOf(uid, at);
      scan.hold(at, at + FRAME_HEADER + (int) header);
      frame.truncate(0);
      scan.copyVerified(at + FRAME_HEADER, (int) header, checksum, frame, false);
      int tableId = in.at(frame.bytes(), 0).count();
      batch.parse(frame, in.position());
      visitor.accept(batch, tableId);
    }
  }
}
