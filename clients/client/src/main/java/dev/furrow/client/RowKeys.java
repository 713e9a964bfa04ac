package dev.furrow.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Tells which rows of one target a body may hold. It serves one call at a time. */
final class RowKeys {
  private final boolean hasIds;
  private final Supplier<CompletableFuture<TableSchema>> askSchema;
  private volatile @Nullable TableSchema schema;

  RowKeys(boolean hasIds, Supplier<CompletableFuture<TableSchema>> askSchema) {
    this.hasIds = hasIds;
    this.askSchema = askSchema;
  }

  /**
   * Hashes of each row's entity with its event time, and with its id, by which a change feed may
   * give it another time. Fails if the rows can't be read here.
   */
  CompletableFuture<long[]> of(Body body) {
    if (body.contentType().startsWith(RowBatch.MEDIA_TYPE)) {
      return completedFuture(keysOf(RowBatch.decode(body.bytes())));
    }
    TableSchema known = schema;
    schema = null; // It may be out of date if it does not fit these rows.
    return (known == null ? askSchema.get() : completedFuture(known))
        .thenApplyAsync(
            table -> {
              long[] keys = keysOf(new JsonRows(new RowReader(table)).readAll(body.bytes()));
              schema = table;
              return keys;
            });
  }

  private long[] keysOf(RowBatch rows) {
    LongStream.Builder keys = LongStream.builder();
    for (int row = 0; row < rows.size(); row++) {
      keys.add(rows.entityHash(row) + rows.eventTime(row));
      if (hasIds) {
        keys.add(
            rows.entityHash(row)
                + (rows.hasTextId(row) ? rows.idText(row).hashCode() : rows.numericId(row)));
      }
    }
    return keys.build().toArray();
  }
}
