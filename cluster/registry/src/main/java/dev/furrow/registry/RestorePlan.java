package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ChangeFormat;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.Splits;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commands that give a new registry a backup's catalog. That may be too large for one entry, so
 * it goes in parts, and any leader can tell from its own catalog which is next.
 */
public final class RestorePlan {
  private static final int PART_BYTES = 1 << 20;
  private static final int PART_CHANGES = 4_096;

  private final List<Change> changes;
  private final Command.RestoreCluster last;

  /** Takes the catalog, each shard's position and any {@link Result.Answers} as of {@code time}. */
  public RestorePlan(
      Command.CreateCluster create,
      Catalog backup,
      long time,
      List<Long> positions,
      byte @Nullable [] answers,
      @Nullable String nothingLost) {
    changes = backup.asChanges().stream().flatMap(RestorePlan::withoutOldNodes).toList();
    last =
        new Command.RestoreCluster(
            create, backup.cluster(), time, positions, /* thorough= */ true, answers, nothingLost);
  }

  private static Stream<Change> withoutOldNodes(Change change) {
    return switch (change) {
      case Change.PutCluster _, Change.PutNode _, Change.PutPlacement _, Change.PutArchive _ ->
          Stream.of();
      case Change.PutPartitions(Partitions old) ->
          Stream.of(new Change.PutPartitions(old.keeping(_ -> false)));
      case Change.PutSplits(Splits(int done, _, _, _)) ->
          Stream.of(Splits.settled(done)).filter(_ -> done > 0).map(Change.PutSplits::new);
      default -> Stream.of(change);
    };
  }

  /** Takes the new registry's catalog, and the time of its newest entry. */
  public Command next(Catalog soFar, long now) {
    int done = soFar.asChanges().size();
    if (done >= changes.size()) {
      return last;
    }
    List<Change> past = CarriedTimes.by(Math.max(now, last.time() + 1), changes);
    if (now <= last.time() && !past.equals(changes)) {
      // Clocks that are surely wrong must shorten no erasure. This part adds nothing.
      return new Command.RestorePart(done, ChangeFormat.encode(List.of()));
    }
    for (int count = Math.min(PART_CHANGES, changes.size() - done); ; count /= 2) {
      byte[] part = ChangeFormat.encode(past.subList(done, done + count));
      if (part.length <= PART_BYTES || count == 1) {
        return new Command.RestorePart(done, part);
      }
    }
  }
}
