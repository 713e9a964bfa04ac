package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.Salvage;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.store.Progress;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a journal takes a shard, by a placement that the node need not have been fed.
 *
 * @param logs the shard's own, and its ancestors'
 */
record HeldLog(ShardPlacement placement, List<ShardLog> logs) {
  /**
   * @param proved entries that were accepted by then need not be read
   * @param fits whether a later payload may be kept
   */
  Salvage.Copy after(Progress flushed, long proved, Predicate<byte[]> fits) {
    Progress timed = flushed;
    long held = flushed.position();
    while (entryAt(held + 1) instanceof ShardLog.Logged entry) {
      Cut cut = cutAfter(timed);
      if ((cut == null || cut.time() > proved) && !isReadableAnd(fits, entry)) {
        break;
      }
      held++;
      if (cut != null && cut.to() == held) {
        timed = new Progress(held, cut.time());
      }
    }
    return new Salvage.Copy(placement.shard(), timed.position(), timed.time(), held);
  }

  private static boolean isReadableAnd(Predicate<byte[]> fits, ShardLog.Logged entry) {
    try {
      return fits.test(entry.payload());
    } catch (UnreadableEntryException e) {
      return false;
    }
  }

  private ShardLog.@Nullable Logged entryAt(long position) {
    int epoch = ShardLog.epochAt(position, placement.epochs());
    return logs.stream()
        .map(log -> log.entry(position, epoch))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Cut cutAfter(Progress reached) {
    for (ShardLog log : logs) {
      if (log.cutAfter(reached.position()) instanceof Cut cut
          && cut.time() > reached.time()
          && placement.epochs().stream().noneMatch(epoch -> epoch.undoes(cut))) {
        return cut;
      }
    }
    return null;
  }
}
