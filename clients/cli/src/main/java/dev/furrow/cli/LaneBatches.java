package dev.furrow.cli;

import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.files.RowBatcher;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Sorts rows into the lanes of an {@link Upload}, and hands on each batch as it fills. */
final class LaneBatches {
  private static final long BATCH_BYTES = 4 << 20;

  private final RowBatcher[] lanes = new RowBatcher[Upload.LANES];

  /**
   * @param receiver gets a batch and its lane
   */
  LaneBatches(TableSchema schema, boolean willBeFull, ObjIntConsumer<RowBatch> receiver) {
    Arrays.setAll(
        lanes,
        lane ->
            new RowBatcher(
                schema,
                willBeFull ? BATCH_BYTES * 3 / 4 : 0,
                BATCH_BYTES,
                batch -> receiver.accept(batch, lane)));
  }

  void add(Row row) {
    lanes[EntityKey.shardOf(row.entityHash(), lanes.length)].add(row);
  }

  void flush() {
    Arrays.stream(lanes).forEach(RowBatcher::flush);
  }
}
