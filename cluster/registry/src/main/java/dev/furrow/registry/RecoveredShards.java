package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.Salvage;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.TimeRange;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where each shard goes on from after a recovery: as far as the last disk has it. */
record RecoveredShards(
    Deliberation deliberation, CutLedger ledger, TimeRange lost, Salvage salvage) {
  /**
   * Copies may hold other entries and cuts from the lost time. These epochs have them drop those.
   */
  void startEpochs(ClusterRecord cluster) {
    Map<Integer, Salvage.Copy> copies = new HashMap<>();
    salvage.copies().forEach(copy -> copies.put(copy.shard(), copy));
    for (ShardPlacement shard : deliberation.catalog.placements()) {
      if (shard.currentEpoch() instanceof Epoch last) {
        Salvage.Copy copy = copies.get(shard.shard());
        long timed = copy == null ? ledger.position(shard.shard()) : adoptCuts(copy);
        Cut late = copy == null ? null : cutTheRest(copy, timed);
        int number = Math.toIntExact(cluster.numberAfter(last.epoch()));
        long start = late == null ? timed : late.to();
        Epoch next = new Epoch(number, last.primary(), Epoch.NO_PROCESS, start, lost, late);
        deliberation.change(new Change.PutPlacement(shard.with(next)));
      }
    }
    if (salvage.catalog() != null) {
      for (int parent = 0; parent < deliberation.catalog.splits().done(); parent++) {
        long end = deliberation.catalog.placement(parent).closingPosition();
        if (end != ledger.position(parent)) {
          deliberation.step(new CutLedger.Restart(parent, end));
        }
      }
    }
  }

  /** The copy's cuts were all committed. The log's stand only where they can follow those. */
  private long adoptCuts(Salvage.Copy copy) {
    long logged = ledger.position(copy.shard());
    // Instants before the lost time were answered with those entries.
    boolean lacksProved =
        ledger.retained(copy.shard()).stream()
                .filter(cut -> lost.contains(cut.time()))
                .mapToLong(Cut::from)
                .reduce(logged, Math::min)
            > copy.timed();
    if ((salvage.catalog() == null || lacksProved)
        && logged > copy.timed()
        && ledger.retained(copy.shard()).stream()
            .noneMatch(cut -> cut.to() > copy.timed() && cut.time() <= copy.time())) {
      return logged;
    }
    deliberation.step(new CutLedger.Restart(copy.shard(), copy.timed()));
    return copy.timed();
  }

  /** The lost members may have cut and acknowledged these entries. */
  private @Nullable Cut cutTheRest(Salvage.Copy copy, long timed) {
    if (copy.held() <= timed || !lost.contains(salvage.cutAt())) {
      return null;
    }
    deliberation.step(new CutLedger.Backdate(copy.shard(), copy.held(), salvage.cutAt()));
    return new Cut(copy.shard(), timed, copy.held(), salvage.cutAt());
  }
}
