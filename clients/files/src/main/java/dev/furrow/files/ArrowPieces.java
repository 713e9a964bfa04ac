package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Reads many Arrow IPC streams, of one batch each and all of one schema, as one. */
final class ArrowPieces extends ArrowReader {
  private final Supplier<byte @Nullable []> pieces;
  private final Consumer<VectorSchemaRoot> observer;
  private final Schema schema;
  private byte @Nullable [] first;
  private final AtomicLong rows = new AtomicLong();
  private volatile @Nullable Throwable failure;

  /**
   * Waits for the first piece.
   *
   * @param pieces gives at least one, then null
   */
  ArrowPieces(
      BufferAllocator memory,
      Supplier<byte @Nullable []> pieces,
      Consumer<VectorSchemaRoot> observer)
      throws IOException {
    super(memory);
    this.pieces = pieces;
    this.observer = observer;
    first = pieces.get();
    try (ArrowStreamReader piece = new ArrowStreamReader(new ByteArrayInputStream(first), memory)) {
      schema = piece.getVectorSchemaRoot().getSchema();
    }
  }

  /** How many rows were read. Throws what ended the pieces early, which can't cross native code. */
  long finish() {
    if (failure instanceof Throwable cause) {
      throw cause instanceof RuntimeException known ? known : FurrowException.of(cause);
    }
    return rows.get();
  }

  @Override
  public boolean loadNextBatch() {
    try {
      return loadNextPiece();
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
      return false;
    }
  }

  private boolean loadNextPiece() throws IOException {
    byte[] next = first != null ? first : pieces.get();
    first = null;
    if (next == null) {
      return false;
    }
    prepareLoadNextBatch();
    try (ArrowStreamReader piece =
        new ArrowStreamReader(new ByteArrayInputStream(next), allocator)) {
      piece.loadNextBatch();
      VectorSchemaRoot batch = piece.getVectorSchemaRoot();
      observer.accept(batch);
      rows.addAndGet(batch.getRowCount());
      loadRecordBatch(new VectorUnloader(batch).getRecordBatch());
    }
    return true;
  }

  @Override
  protected Schema readSchema() {
    return schema;
  }

  @Override
  public long bytesRead() {
    return 0;
  }

  @Override
  protected void closeReadSource() {}
}
