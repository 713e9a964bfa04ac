package dev.furrow.server.training;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowBuffer;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.FBSerializables;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Lays out an Arrow IPC stream of one batch. Arrow's library writes the metadata, and the values go
 * straight to their places: by way of its vectors, each is copied four times.
 */
public final class ArrowLayout {
  private final int rows;
  private final List<ArrowFieldNode> nodes = new ArrayList<>();
  private final List<ArrowBuffer> buffers = new ArrayList<>();
  private long bodyLength;

  public ArrowLayout(int rows) {
    this.rows = rows;
  }

  /**
   * Places the next column.
   *
   * @param lengths of its validity and its values, or for a text its offsets and its bytes
   */
  public void addColumn(int nulls, long... lengths) {
    nodes.add(new ArrowFieldNode(rows, nulls));
    for (long length : lengths) {
      buffers.add(new ArrowBuffer(bodyLength, length));
      bodyLength += Math.ceilDiv(length, Long.BYTES) * Long.BYTES;
    }
  }

  /**
   * Makes the stream, once all columns have their places.
   *
   * @param fill gets the whole stream, and the place of each buffer in it
   */
  public byte[] stream(Schema schema, BiConsumer<byte[], Iterator<ByteBuffer>> fill) {
    byte[] head = head(schema);
    ByteBuffer stream = ByteBuffer.allocate(Math.toIntExact(head.length + bodyLength + Long.BYTES));
    ByteBuffer body = stream.put(head).slice();
    fill.accept(
        stream.array(),
        buffers.stream()
            .map(buffer -> body.slice((int) buffer.getOffset(), (int) buffer.getSize()))
            .map(place -> place.order(ByteOrder.LITTLE_ENDIAN))
            .iterator());
    // The stream ends with a message of no length.
    return stream
        .putInt(stream.capacity() - Long.BYTES, MessageSerializer.IPC_CONTINUATION_TOKEN)
        .array();
  }

  /** The schema, and the batch up to its body. */
  private byte[] head(Schema schema) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    RecordBatch.startNodesVector(builder, nodes.size());
    int nodesAt = FBSerializables.writeAllStructsToVector(builder, nodes);
    RecordBatch.startBuffersVector(builder, buffers.size());
    int buffersAt = FBSerializables.writeAllStructsToVector(builder, buffers);
    int batchAt = RecordBatch.createRecordBatch(builder, rows, nodesAt, buffersAt, 0, 0);
    ByteBuffer message =
        MessageSerializer.serializeMessage(
            builder, MessageHeader.RecordBatch, batchAt, bodyLength, IpcOption.DEFAULT);
    ByteArrayOutputStream head = new ByteArrayOutputStream();
    try (WriteChannel out = new WriteChannel(Channels.newChannel(head))) {
      MessageSerializer.serialize(out, schema);
      MessageSerializer.writeMessageBuffer(out, message.remaining(), message, IpcOption.DEFAULT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return head.toByteArray();
  }
}
