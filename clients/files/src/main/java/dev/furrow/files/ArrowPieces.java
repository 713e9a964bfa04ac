package dev.furrow.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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

/**
 * Reads many Arrow IPC streams, of one batch each and all of one schema, as one, in their labels'
 * order.
 */
final class ArrowPieces extends ArrowReader {
  private final Supplier<byte @Nullable []> pieces;
  private final Consumer<VectorSchemaRoot> observer;
  private final LabelOrder order;
  private final Path scratchFolder;
  private final Schema schema;
  private @Nullable RowSpool spool;
  private byte @Nullable [] first;
  private final AtomicLong rows = new AtomicLong();
  private volatile @Nullable RuntimeException failure;

  /**
   * Waits for the first piece.
   *
   * @param pieces gives at least one, then null
   */
  ArrowPieces(
      BufferAllocator memory,
      Supplier<byte @Nullable []> pieces,
      Consumer<VectorSchemaRoot> observer,
      LabelOrder order,
      Path scratchFolder)
      throws IOException {
    super(memory);
    this.order = order;
    this.scratchFolder = scratchFolder;
    this.pieces = pieces;
    this.observer = observer;
    first = pieces.get();
    try (ArrowStreamReader piece = new ArrowStreamReader(new ByteArrayInputStream(first), memory)) {
      schema = piece.getVectorSchemaRoot().getSchema();
    }
  }

  /** How many rows were read. Throws what ended the pieces early, which can't cross native code. */
  long finish() {
    if (failure != null) {
      throw failure;
    }
    return rows.get();
  }

  @Override
  public boolean loadNextBatch() {
    try {
      return loadNext();
    } catch (IOException e) {
      failure = new UncheckedIOException(e);
    } catch (RuntimeException e) {
      failure = e;
    }
    return false;
  }

  private boolean loadNext() throws IOException {
    prepareLoadNextBatch();
    while (true) {
      if (spool != null && spool.canGive()) {
        loadRecordBatch(spool.give(schema, allocator));
        return true;
      }
      byte[] next = first != null ? first : pieces.get();
      first = null;
      if (next == null || load(next)) {
        return next != null;
      }
    }
  }

  /** Returns false if the piece's rows have to wait for others. */
  private boolean load(byte[] stream) throws IOException {
    try (ArrowStreamReader reader =
        new ArrowStreamReader(new ByteArrayInputStream(stream), allocator)) {
      reader.loadNextBatch();
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      observer.accept(batch);
      rows.addAndGet(batch.getRowCount());
      LabelOrder.Piece piece = order.next();
      if (piece == null || !piece.isRegrouped()) {
        loadRecordBatch(new VectorUnloader(batch).getRecordBatch());
        return true;
      }
      if (spool == null || !spool.isOpen()) {
        spool = new RowSpool(scratchFolder, piece.stretch(), piece.labels().length);
      }
      spool.take(batch, piece.labels());
      return false;
    }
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
  protected void closeReadSource() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
