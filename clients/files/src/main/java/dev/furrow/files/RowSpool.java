package dev.furrow.files;

import org.jspecify.annotations.Nullable;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.memory.BufferAllocator;
import dev.furrow.core.Futures;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Puts the rows of a regrouped stretch back in their labels' order, by way of a file that has no
 * name. Each batch that it gives has one chunk of each piece that it took.
 */
final class RowSpool implements Closeable {
  private record Chunk(long offset, int bytes) {}

  private final FileChannel file;
  private final int rows;
  private final int batchRows;
  private final List<List<Chunk>> batches;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int takenRows;
  private int startedBatches;

/** The next batch, which another thread makes while the last is written. */
private @Nullable CompletableFuture<ArrowRecordBatch> next;

  RowSpool(Path folder, int rows, int batchRows) throws IOException {
    file =
        FileChannel.open(Files.createTempFile(folder, ".", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
    this.rows = rows;
    this.batchRows = batchRows;
    batches =
        Stream.<List<Chunk>>generate(ArrayList::new).limit(Math.ceilDiv(rows, batchRows)).toList();
  }

  /** Takes the rows of some labels, which ascend. */
  void take(VectorSchemaRoot piece, int[] labels) throws IOException {
    int[] starts = FlatRows.startsOf(piece);
    ByteBuffer bytes = room(starts[labels.length]);
    FlatRows.write(piece, labels, starts, bytes);
    long offset = file.position();
    for (int from = 0, to = 0; from < labels.length; from = to) {
      int batch = labels[from] / batchRows;
      while (to < labels.length && labels[to] / batchRows == batch) {
        to++;
      }
      batches.get(batch).add(new Chunk(offset + starts[from], starts[to] - starts[from]));
    }
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
    takenRows += labels.length;
  }

  /** Whether it has taken all its rows, and not yet given them all. */
  boolean canGive() { return takenRows == rows && isOpen(); }

/** The next rows, which the caller closes. After the last it closes itself. */
ArrowRecordBatch give(Schema schema, BufferAllocator memory) throws IOException {
 CompletableFuture<ArrowRecordBatch> due = next != null ? next : start(schema, memory);
 next = null;
 ArrowRecordBatch batch = Futures.await(due);
 if (startedBatches < batches.size()) { next = start(schema, memory); } else { close(); }
 return batch;
}

private CompletableFuture<ArrowRecordBatch> start(Schema schema, BufferAllocator memory) {
 int number = startedBatches++;
 return CompletableFuture.supplyAsync(() -> {
  try (VectorSchemaRoot batch = VectorSchemaRoot.create(schema, memory)) { read(number, batch); return new VectorUnloader(batch).getRecordBatch(); }
  catch (IOException e) { throw new UncheckedIOException(e); } });
}

private void read(int number, VectorSchemaRoot batch) throws IOException { List<Chunk> chunks = batches.get(number);
    ByteBuffer bytes =
        room(Math.toIntExact(chunks.stream().mapToLong(Chunk::bytes).sum())).limit(0);
    for (Chunk chunk : chunks) {
      bytes.limit(bytes.limit() + chunk.bytes());
      while (bytes.hasRemaining()) {
        if (file.read(bytes, chunk.offset() + chunk.bytes() - bytes.remaining()) < 0) {
          throw new EOFException("the scratch file was cut short");
        }
      }
    }
    int first = number * batchRows;
    FlatRows.read(bytes, first, Math.min(batchRows, rows - first), batch);
    
  }

  boolean isOpen() {
    return file.isOpen();
  }

  private ByteBuffer room(int bytes) {
    if (buffer.capacity() < bytes) {
      buffer =
          ByteBuffer.allocateDirect(Math.max(bytes, bytes + bytes / 8))
              .order(ByteOrder.nativeOrder());
    }
    return buffer.clear().limit(bytes);
  }

  @Override
  public void close() throws IOException { if (next != null) { next.thenAccept(ArrowRecordBatch::close).exceptionally(_ -> null).join(); next = null; } file.close(); }
}
