package dev.furrow.store.archiving;

import dev.furrow.core.LoadState;
import dev.furrow.core.TestSwitches;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.Rounds;
import dev.furrow.store.Sight;
import dev.furrow.store.compaction.StreamPolicy;
import dev.furrow.store.segment.CarriedRows;
import dev.furrow.store.segment.Run;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Says, for one table at one instant, which runs belong on the node's disk. */
final class Residence {
  /** By then sixteen nightly loads have merged, and the manifest lists one run for them. */
  private static final long LOADS_MERGE_WITHIN = 17 * 4 * Rounds.LENGTH;

  final LocalNeed need;
  final Sight sight;
  private final StoreTable table;
  private final LoadIndex loads;
  private final Visibility now;
  private final Visibility earlier;

  Residence(StoreTable table, LocalNeed need, Sight sight) {
    this.table = table;
    // A load of a source that has been a change feed looks up all its entities' events.
    this.need =
        table.has(Companion.CHANGES) || table.has(Companion.OUTDATED) ? LocalNeed.EVERYTHING : need;
    this.sight = sight;
    loads = table.loads(sight.loads());
    now = new Visibility().reset(loads, sight);
    earlier = new Visibility().reset(loads, need.seenAt(), need.seenAt());
  }

  /** Patches stay, since applying a streamed row of any age counts whether one hides it. */
  boolean needs(Run run) {
    return hasPatch(run)
        || (run.maxTime() >= need.from() && (need.seenAt() == Times.BEGINNING || isSeen(run)));
  }

  /** No load hides a streamed deletion or a patch of one, so reads look under loads too. */
  private boolean isSeen(Run run) {
    return run.isStreamed()
        || now.maySee(run)
        || (!table.hasOnlyLoads() && hasPatch(run))
        || (need.seenAt() != Times.BEGINNING
            && (earlier.maySee(run) || now.hasNewsSince(run, need.seenAt())));
  }

  private boolean hasPatch(Run run) {
    return loads.hasPatchAmong(run.info().loadIds());
  }

  /** The archived runs that are needed. */
  List<Run> returning() {
    return table.archivedRuns().stream().filter(this::needs).toList();
  }

  /**
   * Whether a lasting run is not needed, and has merged as far as it will.
   *
   * @param fileBytes the size of a full segment
   */
  boolean mayLeave(Run run, Rounds rounds, long fileBytes) {
    if (needs(run) || run.info().hasOldFormat() || now.hasNewsSince(run, need.settledBy())) {
      return false;
    } else if (TableSchema.isLog(table.id())) {
      return true;
    } else if (run.info().bytes() <= TestSwitches.OF_PROCESS.fileLimit(fileBytes / 512)) {
      return false;
    } else if (run.isStreamed()) {
      return rounds.endOf(run.maxAccepted(), StreamPolicy.ARCHIVED_TIER) <= need.settledBy();
    }
    return run.info().bytes() > TestSwitches.OF_PROCESS.fileLimit(fileBytes / 8)
        || !now.maySee(run)
        || run.minAccepted() + LOADS_MERGE_WITHIN <= need.settledBy();
  }

  /** What the carried rows must cover, once some more runs have left. */
  List<Run> toCover(List<Run> leaving) {
    return need.carry() == LocalNeed.Carry.NOTHING
        ? List.of()
        : Stream.concat(leaving.stream(), table.archivedRuns().stream())
            .filter(this::isSeen)
            .toList();
  }

  /** Whether reads of the present may reach further back than the carried rows do. */
  boolean hasOutdatedCarry() {
    return hasOutdatedCarry(this::mayUncover);
  }

  /** The same but for patches, which uncover a few entities' rows at most, so nothing waits. */
  boolean lacksCarry() {
    return hasOutdatedCarry(load -> load.ownsRange() && mayUncover(load));
  }

  private boolean hasOutdatedCarry(Predicate<LoadState> uncovers) {
    CarriedRows carried = table.carried();
    List<Run> covered = toCover(List.of());
    return !covered.isEmpty()
        && (covered.stream().anyMatch(run -> !carried.covers(run))
            || (need.carry() == LocalNeed.Carry.LATEST_ROW && need.readAt() < carried.readAt())
            || Stream.of(loads.changedAfter(carried.madeAt())).anyMatch(uncovers));
  }

  /** A patch seldom retracts a latest row, and they may come by the hundred. */
  private boolean mayUncover(LoadState load) {
    CarriedRows carried = table.carried();
    return load.visibleAt(carried.madeAt()) != load.visibleAt(sight.acceptedBy())
        && (load.ownsRange()
            ? load.range().from() <= carried.readAt() || load.visibleAt(carried.madeAt())
            : carried.madeAt() + Rounds.LENGTH < sight.acceptedBy());
  }
}
