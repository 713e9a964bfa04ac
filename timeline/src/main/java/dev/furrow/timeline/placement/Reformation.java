package dev.furrow.timeline.placement;

import static java.util.Comparator.comparing;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.registry.PlacementStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a new majority for a shard that has lost its own, if some copy holds everything. Learners
 * copy from that one first, and the members stay as they are until then: should the dead return
 * meanwhile, writes resume at once.
 */
final class Reformation {
  private final ShardPlacement placement;
  private final Roster roster;
  private final Copies copies;
  private final Primaries primaries;

  /** The live copies, in any role, that hold everything up to the last cut. */
  private final Map<String, Long> whole = new TreeMap<>();

  Reformation(
      ShardPlacement placement, long cut, Roster roster, Copies copies, Primaries primaries) {
    this.placement = placement;
    this.roster = roster;
    this.copies = copies;
    this.primaries = primaries;
    for (String node : placement.hosts()) {
      ShardReport report = roster.report(node, placement.shard());
      // A copy that has missed an epoch may be counting entries which that epoch cut off.
      if (report != null
          && report.epoch() == placement.epochNumber()
          && report.heldThrough() >= cut) {
        whole.put(node, report.heldThrough());
      }
    }
  }

  static boolean isNeeded(ShardPlacement placement, Roster roster) {
    return !placement.members().isEmpty()
        && placement.members().stream().filter(node -> !roster.isDead(node)).count()
            < placement.majority();
  }

  /** The new epoch, once enough copies are whole to be a majority in it. */
  @Nullable PlacementStep reform() {
    if (whole.size() < placement.majority()) {
      return null;
    }
    List<String> members =
        placement.hosts().stream()
            .filter(node -> whole.containsKey(node) || placement.members().contains(node))
            .sorted(
                comparing((String node) -> !whole.containsKey(node))
                    .thenComparing(roster::isDead)
                    .thenComparingInt(node -> copies.sharing(node, List.copyOf(whole.keySet())))
                    .thenComparing(copies::isLeaving))
            .limit(placement.members().size())
            .toList();
    String primary =
        primaries.best(placement.shard(), members.stream().filter(whole::containsKey).toList());
    if (primary == null) {
      return null;
    }
    primaries.handOver(placement.primary(), primary);
    return new PlacementStep.Reform(
        placement.shard(),
        placement.epochNumber(),
        primary,
        roster.processId(primary),
        members,
        whole);
  }

  /** One more learner, if too few are on their way. None is dropped: it may hold the last copy. */
  @Nullable PlacementStep recruit() {
    long hopeful = placement.hosts().stream().filter(this::isOrWillBeWhole).count();
    String recruit =
        whole.isEmpty() || hopeful >= placement.majority() ? null : copies.recruitAtOnce(placement);
    if (recruit == null) {
      return null;
    }
    List<String> learners = new ArrayList<>(placement.learners());
    learners.add(recruit);
    return new PlacementStep.SetLearners(placement.shard(), placement.epochNumber(), learners);
  }

  private boolean isOrWillBeWhole(String node) {
    return whole.containsKey(node)
        || (roster.isLive(node) && !placement.retiring().contains(node) && !copies.isLeaving(node));
  }
}
