package dev.furrow.server.admin;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.CopyStatus.State;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard that takes no writes, or keeps them on fewer copies than it should.
 *
 * @param lacking the members that are down, behind, or too slow to be waited for
 */
record ShardProblem(int shard, Kind kind, String reason, List<String> lacking) {
  enum Kind {
    UNWRITABLE,
    UNDER_REPLICATED
  }

  /**
   * The problems of all shards.
   *
   * @param reports what nodes say of their copies; a live one that is absent is presumed sound
   */
  static List<ShardProblem> find(
      Catalog catalog, Set<String> live, Map<String, List<CopyStatus>> reports) {
    return catalog.placements().stream()
        .map(
            placement ->
                of(
                    placement,
                    catalog.cluster().copies(),
                    catalog.lacksRoom(placement, DiskRoom.LOW),
                    live,
                    node ->
                        reports.getOrDefault(node, List.of()).stream()
                            .filter(copy -> copy.shard() == placement.shard())
                            .findAny()
                            .orElse(null)))
        .filter(Objects::nonNull)
        .toList();
  }

  static List<ShardProblem> withoutRegistry(Catalog catalog) {
    return catalog.placements().stream()
        .map(ShardPlacement::shard)
        .map(
            shard ->
                new ShardProblem(shard, Kind.UNWRITABLE, "the registry has no leader", List.of()))
        .toList();
  }

  private static @Nullable ShardProblem of(
      ShardPlacement placement,
      int copies,
      boolean full,
      Set<String> live,
      Function<String, @Nullable CopyStatus> copyOn) {
    String primary = placement.primary();
    CopyStatus lead = primary == null ? null : copyOn.apply(primary);
    List<String> lacking =
        placement.members().stream()
            .filter(
                member ->
                    !live.contains(member)
                        || (copyOn.apply(member) instanceof CopyStatus copy
                            && copy.state() != State.CURRENT)
                        || (lead != null && lead.late().contains(member)))
            .sorted()
            .toList();
    // Primaries that fail are replaced, and a new one has not failed yet.
    boolean cutOff =
        placement.hosts().stream()
            .anyMatch(node -> copyOn.apply(node) instanceof CopyStatus copy && copy.cutOff());
    String stop =
        full ? "most of its disks are full" : whyUnwritable(placement, live, lead, cutOff);
    if (stop != null) {
      return new ShardProblem(placement.shard(), Kind.UNWRITABLE, stop, lacking);
    }
    int sound = placement.members().size() - lacking.size();
    String reason = "%d of %d copies keep up".formatted(sound, copies);
    return sound < copies
        ? new ShardProblem(placement.shard(), Kind.UNDER_REPLICATED, reason, lacking)
        : null;
  }

  private static @Nullable String whyUnwritable(
      ShardPlacement placement, Set<String> live, @Nullable CopyStatus lead, boolean cutOff) {
    String primary = placement.primary();
    if (primary == null) {
      return "it is not placed yet";
    } else if (lead != null && lead.state() == State.STRANDED) {
      return "no copy within reach has all its writes; start any node that is down, or if all"
          + " are up, see their logs";
    } else if (placement.members().stream().filter(live::contains).count() < placement.majority()) {
      return placement.learners().stream().anyMatch(live::contains)
          ? "most of its copies are down; a new one is being built"
          : "most of its copies are down";
    } else if (!live.contains(primary)) {
      return "its primary is down";
    } else if (cutOff) {
      return "no majority of its copies confirms writes";
    }
    return lead == null || lead.state() == State.CURRENT ? null : "its primary is not current";
  }
}
