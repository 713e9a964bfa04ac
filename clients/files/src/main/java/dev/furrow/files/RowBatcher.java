package dev.furrow.files;

import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import java.util.function.Consumer;

/** Collects rows into batches of a bounded size, and hands each on as it fills. */
public final class RowBatcher {
  private final TableSchema schema;
  private final long maxBytes;
  private final Consumer<RowBatch> receiver;
  private RowBatch.Builder batch;

  public RowBatcher(TableSchema schema, long maxBytes, Consumer<RowBatch> receiver) {
    this(schema, 0, maxBytes, receiver);
  }

  /**
   * @param expectedBytes about the size of the first batch
   */
  public RowBatcher(
      TableSchema schema, long expectedBytes, long maxBytes, Consumer<RowBatch> receiver) {
    this.schema = schema;
    this.maxBytes = maxBytes;
    this.receiver = receiver;
    long rowBytes = (long) Long.BYTES * (schema.fields().size() + RowBatch.KEY_COLUMNS);
    batch = new RowBatch.Builder(schema.types(), (int) (expectedBytes / rowBytes));
  }

  public void add(Row row) {
    batch.add(row);
    if (batch.bytes() >= maxBytes) {
      flush();
    }
  }

  /** Hands on what is left, if anything is. */
  public void flush() {
    if (batch.size() > 0) {
      RowBatch full = batch.build();
      batch = new RowBatch.Builder(schema.types(), full.size());
      receiver.accept(full);
    }
  }
}
