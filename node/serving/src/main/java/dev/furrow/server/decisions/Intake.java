package dev.furrow.server.decisions;

import dev.furrow.core.Bytes;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.SingleRows;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.ShardBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where a thread puts its entries, of whatever shard. They lie end to end, since a batch's columns
 * would be out of the processor's caches for each, and threads that share one pass its cache lines
 * back and forth.
 */
final class Intake {
  /** Rows count as unstored once they fill a bundle, or are taken. */
  private static final int BUNDLE_BYTES = 128 << 10;

  /**
   * @param rows for each its shard, and then its {@linkplain SingleRows bytes}. Their length was
   *     added to the count of unstored bytes.
   * @param stored by shard, to complete once its rows of these are stored
   */
  record Bundle(byte[] rows, Map<Integer, CompletableFuture<Void>> stored) {}

  private final ShardBudget unstored;
  private final boolean[] areTexts;
  private final Row row;
  private final Spool.@Nullable Pen pen;
  private List<Bundle> bundles = new ArrayList<>();
  private Bytes.Writer rows = new Bytes.Writer();
  private Map<Integer, CompletableFuture<Void>> stored = new HashMap<>();

  Intake(TableSchema table, ShardBudget unstored, Spool.@Nullable Pen pen) {
    this.pen = pen;
    areTexts = SingleRows.areTexts(table);
    row = new Row(areTexts.length);
    this.unstored = unstored;
  }

  /** If it throws, the entry is in neither the spool nor a bundle. */
  @SuppressWarnings("ByteBufferBackingArray") // A writer allocates its own.
  synchronized CompletableFuture<Void> add(Logged entry, int shard, boolean spools) {
    entry.writeTo(row);
    int start = rows.size();
    try {
      SingleRows.write(row, areTexts, rows.varint(shard));
      if (spools && pen != null) {
        pen.write(rows.reserve(0).array(), start, rows.size() - start);
      }
    } catch (RuntimeException refusal) {
      rows.reserve(0).position(start);
      throw refusal;
    }
    CompletableFuture<Void> done = stored.computeIfAbsent(shard, _ -> new CompletableFuture<>());
    if (rows.size() > BUNDLE_BYTES) {
      bundle();
      rows = new Bytes.Writer();
    }
    return done;
  }

  synchronized List<Bundle> takeAll() {
    bundle();
    List<Bundle> taken = bundles;
    bundles = new ArrayList<>();
    return taken;
  }

  private void bundle() {
    if (rows.size() > 0) {
      unstored.addUnsorted(rows.size());
      bundles.add(new Bundle(rows.toArray(), stored));
      rows.clear();
      stored = new HashMap<>();
    }
  }
}
