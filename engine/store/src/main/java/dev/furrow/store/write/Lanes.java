package dev.furrow.store.write;

import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.store.LanePosition;
import dev.furrow.store.ShardStore;
import dev.furrow.store.manifest.StreamState;
import dev.furrow.store.manifest.StreamState.SavedLane;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.util.Arrays;
import java.util.List;

/** The offsets and watermarks of one table's stream. One thread changes them, and any may read. */
public final class Lanes {
  private static final EntityKey ALL_LANES = EntityKey.of("all");

  private final StoreTable history;
  private final WatermarkSteps least;
  private volatile Lane[] lanes = {};
  private volatile int laneCount;

  private static final class Lane {
    final WatermarkSteps watermark;
    volatile LanePosition position;

    Lane(StoreTable history, int number, SavedLane saved) {
      watermark = new WatermarkSteps(history, EntityKey.of(number), saved.watermark());
      position = new LanePosition(saved.nextOffset(), saved.lineage(), saved.print());
    }
  }

  Lanes(StreamState saved, Tables tables) {
    history = tables.getOrCreate(~saved.tableId());
    least = new WatermarkSteps(history, ALL_LANES, saved.least());
    laneCount = saved.laneCount();
    Lane[] restored = new Lane[saved.lanes().size()];
    Arrays.setAll(restored, number -> new Lane(history, number, saved.lanes().get(number)));
    lanes = restored;
  }

  StreamState save() {
    List<SavedLane> saved =
        Arrays.stream(lanes)
            .map(
                lane ->
                    new SavedLane(
                        lane.position.nextOffset(),
                        lane.position.lineage(),
                        lane.watermark.current(),
                        lane.position.print()))
            .toList();
    return new StreamState(~history.id(), laneCount, least.current(), saved);
  }

  /** Whether every mark starts where its lane stands. */
  boolean accepts(List<LaneMark> marks) {
    for (LaneMark mark : marks) {
      if (!mark.follows(position(mark.lane()).nextOffset())) {
        return false;
      }
    }
    return true;
  }

  void apply(List<LaneMark> marks, long acceptedAt, Appender appender) {
    long floor = least.value();
    for (LaneMark mark : marks) {
      if (mark.isFloor()) {
        floor = mark.laneCount() == laneCount ? Math.max(floor, reachOf(mark)) : floor;
        continue;
      }
      floor = mark.laneCount() == laneCount ? floor : ShardStore.NO_WATERMARK;
      Lane lane = ensure(Math.max(mark.laneCount(), mark.lane() + 1))[mark.lane()];
      laneCount = mark.laneCount();
      LanePosition next = new LanePosition(mark.toOffset(), mark.lineage(), mark.print());
      // A silent topic's marks are many, and the collector would have to trace a new object for
      // each.
      if (mark.hasOffsets() && !next.equals(lane.position)) {
        lane.position = next;
      }
      if (mark.watermark() > lane.watermark.value()) {
        lane.watermark.set(mark.watermark(), acceptedAt, appender);
      }
    }
    Lane[] all = lanes;
    long min = all.length == 0 ? ShardStore.NO_WATERMARK : all[0].watermark.value();
    for (int number = 1; number < laneCount; number++) {
      min = Math.min(min, all[number].watermark.value());
    }
    least.set(Math.max(min, floor), acceptedAt, appender);
  }

  private long reachOf(LaneMark floor) {
    Lane[] known = lanes;
    return floor
        .lanesBesideFloor()
        .mapToLong(own -> known[own].watermark.value())
        .reduce(floor.watermark(), Math::min);
  }

  private Lane[] ensure(int count) {
    Lane[] known = lanes;
    if (known.length < count) {
      Lane[] grown = Arrays.copyOf(known, count);
      for (int number = known.length; number < count; number++) {
        grown[number] = new Lane(history, number, SavedLane.UNSET);
      }
      lanes = grown;
    }
    return lanes;
  }

  public LanePosition position(int lane) {
    Lane[] known = lanes;
    return lane < known.length ? known[lane].position : LanePosition.NONE;
  }

  /** The table's, as the last write left it. */
  long watermark() {
    return least.value();
  }

  long watermark(long at, boolean onlyKept) {
    return least.at(at, onlyKept);
  }

  long watermark(int lane, long at, boolean onlyKept) {
    Lane[] known = lanes;
    return lane < known.length ? known[lane].watermark.at(at, onlyKept) : ShardStore.NO_WATERMARK;
  }

  public int laneCount() {
    return laneCount;
  }
}
