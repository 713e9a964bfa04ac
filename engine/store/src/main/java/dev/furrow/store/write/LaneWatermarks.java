package dev.furrow.store.write;

import dev.furrow.store.ShardStore;
import dev.furrow.store.WatermarkHistory;

/**
 * The watermarks of all tables that a log has filled.
 *
 * @param onlyKept whether to leave out what is known only for a while
 */
public record LaneWatermarks(LogApplier applier, boolean onlyKept) implements WatermarkHistory {
  @Override
  public long watermark(int tableId, long at) {
    Lanes lanes = applier.lanes(tableId);
    return lanes == null ? ShardStore.NO_WATERMARK : lanes.watermark(at, onlyKept);
  }

  @Override
  public long watermark(int tableId, int lane, long at) {
    Lanes lanes = applier.lanes(tableId);
    return lanes == null ? ShardStore.NO_WATERMARK : lanes.watermark(lane, at, onlyKept);
  }
}
