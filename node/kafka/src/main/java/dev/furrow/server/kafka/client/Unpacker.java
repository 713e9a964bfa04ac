package dev.furrow.server.kafka.client;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.CRC_OFFSET;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORDS_COUNT_OFFSET;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import dev.furrow.core.Bursts;
import dev.furrow.server.kafka.formats.RecordDecoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Turns a compressed batch into plain ones of bounded size, whose records the consumer reads where
 * they lie. Each piece has the batch's own header, and so its offsets, times and transaction. A
 * record that is far over the limit is skipped, and comes out with a blank value that is just over
 * it.
 */
@SuppressWarnings("ByteBufferBackingArray") // Its own buffers, which start at 0.
public final class Unpacker implements AutoCloseable {
  /** With its key and headers. */
  private static final int LARGEST_UNPACKED = 2 * RecordDecoder.LARGEST_RECORD;

  private static final int PIECE_BYTES = 64 << 10;
  private static final int LONGEST_VARINT = 5;
  private static final int ATTRIBUTES_OFFSET = CRC_OFFSET + Integer.BYTES;
  private static final int COMPRESSION_BITS = 7;

  private final BufferSupplier buffers = BufferSupplier.create();
  private final byte[] header = new byte[RECORD_BATCH_OVERHEAD];

  /** What has been unpacked and is in no piece yet. It starts at a record. */
  private final ByteBuffer window = ByteBuffer.allocate(PIECE_BYTES);

  private @Nullable InputStream packed;
  private int recordsLeft;

  /** Drops what is left of the batch before. */
  void begin(DefaultRecordBatch batch) {
    close();
    batch.ensureValid();
    ((ByteBuffer) Innards.get(batch, "buffer")).get(0, header);
    window.limit(0);
    recordsLeft = batch.countOrNull();
    packed = batch.recordInputStream(buffers);
  }

  boolean hasMore() {
    return recordsLeft > 0;
  }

  /** A batch without records has one piece too, which carries its offsets. A failure lasts. */
  RecordBatch nextPiece() {
    Bursts.giveWay();
    try {
      if (packed == null) {
        throw new IOException("it is damaged");
      }
      return read(packed);
    } catch (IOException | RuntimeException e) {
      close();
      throw new KafkaException("a batch can't be unpacked", e);
    }
  }

  private RecordBatch read(InputStream in) throws IOException {
    int kept = window.compact().position();
    window.limit(kept + in.readNBytes(window.array(), kept, PIECE_BYTES - kept)).position(0);
    int count = 0;
    while (count < recordsLeft && skipWholeRecord()) {
      count++;
    }
    if (count > 0 || !hasMore()) {
      return piece(window.slice(0, window.position()), count);
    }
    int size = ByteUtils.readVarint(window);
    InputStream start = new ByteArrayInputStream(window.array(), 0, window.limit());
    window.limit(0);
    return piece(readLongRecord(new SequenceInputStream(start, in), size), 1);
  }

  private boolean skipWholeRecord() throws IOException {
    int start = window.position();
    // No record is shorter than this.
    if (window.remaining() < LONGEST_VARINT) {
      return false;
    }
    int size = ByteUtils.readVarint(window);
    if (size < 0) {
      throw new IOException("a record has a negative size");
    }
    boolean isWhole = size <= window.remaining();
    window.position(isWhole ? window.position() + size : start);
    return isWhole;
  }

  private static ByteBuffer readLongRecord(InputStream in, int size) throws IOException {
    if (size > LARGEST_UNPACKED) {
      return blank(DefaultRecord.readPartiallyFrom(in, 0, 0, 0, null, size));
    }
    byte[] record = new byte[ByteUtils.sizeOfVarint(size) + size];
    new DataInputStream(in).readFully(record);
    return ByteBuffer.wrap(record);
  }

  /** Takes a record whose offset and time count from its batch's. */
  private static ByteBuffer blank(Record skipped) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(RecordDecoder.LARGEST_RECORD + 64);
    DefaultRecord.writeTo(
        new DataOutputStream(bytes),
        (int) skipped.offset(),
        skipped.timestamp(),
        ByteBuffer.allocate(0),
        ByteBuffer.allocate(RecordDecoder.LARGEST_RECORD + 1),
        Record.EMPTY_HEADERS);
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  private RecordBatch piece(ByteBuffer records, int count) {
    recordsLeft -= count;
    ByteBuffer piece = ByteBuffer.allocate(header.length + records.remaining());
    piece.put(header).put(records).flip();
    piece.putInt(Records.SIZE_OFFSET, piece.limit() - Records.LOG_OVERHEAD);
    piece.putShort(
        ATTRIBUTES_OFFSET, (short) (piece.getShort(ATTRIBUTES_OFFSET) & ~COMPRESSION_BITS));
    piece.putInt(RECORDS_COUNT_OFFSET, count);
    CRC32C checksum = new CRC32C();
    checksum.update(piece.array(), ATTRIBUTES_OFFSET, piece.limit() - ATTRIBUTES_OFFSET);
    piece.putInt(CRC_OFFSET, (int) checksum.getValue());
    return MemoryRecords.readableRecords(piece).batches().iterator().next();
  }

  /** Some codecs hold native memory. */
  @Override
  public void close() {
    Utils.closeQuietly(packed, "a batch");
    packed = null;
  }
}
