package dev.furrow.features.legacy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.features.Read;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * Which values are in doubt for what an earlier release stored. Each rule counts from its upgrade.
 *
 * @param unstampedBefore the rows of nulls that were accepted before this may be deletions
 * @param earlyBuildBefore the same, in a cluster that ran an early build of release 0.3.0
 * @param unplacedBefore the rows that were accepted before this have no provenance
 * @param doubtsOrder whether a value that depends on the unknown order of a deletion is marked
 * @param knownAt the instant whose rules these are
 */
public record UpgradeRules(
    long unstampedBefore,
    long earlyBuildBefore,
    long unplacedBefore,
    boolean doubtsOrder,
    long knownAt) {
  /** For this long a topic's reader may still go by the former definition. */
  private static final long READERS_LAG = Times.MINUTE;

  public static UpgradeRules of(ClusterRecord cluster, long knownAt) {
    return new UpgradeRules(
        beganAt(Level.V0_3, cluster, knownAt),
        cluster.stampedFrom() != Times.NEVER && knownAt >= cluster.stampedFrom()
            ? cluster.stampedFrom()
            : Times.BEGINNING,
        beganAt(Level.V0_4, cluster, knownAt),
        cluster.follows(Level.V0_4, knownAt),
        knownAt);
  }

  private static long beganAt(Level level, ClusterRecord cluster, long knownAt) {
    return cluster.follows(level, knownAt) ? cluster.levels().beganAt(level) : Times.BEGINNING;
  }

  /** Whether an old deletion or move may change what a reader has just found in a view. */
  public boolean doubts(
      @Nullable Slice found, int tableId, Read read, StoreReader reader, Sight sight) {
    if (read.catalog().table(tableId).isMirrorAt(sight.acceptedBy())) {
      return false;
    }
    if (found != null && wasDatedBack(found, tableId, read, reader, sight)) {
      return true;
    }
    if (unstampedBefore == Times.BEGINNING
        && earlyBuildBefore == Times.BEGINNING
        && unplacedBefore == Times.BEGINNING) {
      return false;
    }
    Table table = read.catalog().table(tableId);
    // Over HTTP a deletion is a row of nulls in every release.
    boolean mayHideReturn =
        found != null
            && unplacedBefore != Times.BEGINNING
            && table.hadTopicBy(unplacedBefore)
            && reader.mayHideReturn(
                found, unplacedBefore, read.store(), tableId, read.entity(), sight);
    return mayHideReturn
        || mayBeDeleted(unstampedBefore, found, table, read, reader, sight)
        || mayBeDeleted(earlyBuildBefore, found, table, read, reader, sight);
  }

  /** Only since level 5, and its view's word on keys, does a change retract such a row itself. */
  private boolean wasDatedBack(
      Slice found, int tableId, Read read, StoreReader reader, Sight sight) {
    Table table = read.catalog().table(tableId);
    long declaredAt =
        table.stream() == null ? Times.NEVER : table.stream().keyedByRowSince(knownAt);
    ClusterRecord cluster = read.catalog().cluster();
    if (declaredAt == Times.NEVER || !cluster.follows(Level.V0_5, knownAt)) {
      return false;
    }
    long since = Math.max(declaredAt, cluster.levels().beganAt(Level.V0_5));
    return since > table.createdAt()
        && found.acceptedAt(found.from()) < since + READERS_LAG
        && reader.wasDatedBack(found, read.store(), tableId, read.entity(), sight);
  }

  /** Whether the value would differ, had a row of nulls from before that time been a deletion. */
  private boolean mayBeDeleted(
      long before, @Nullable Slice found, Table table, Read read, StoreReader reader, Sight sight) {
    if (before == Times.BEGINNING || !table.hadTopicBy(before)) {
      return false;
    }
    int id = table.id();
    boolean isKeyed = table.keyedPartitionsAt(read.catalog().findPartitions(id), before) > 0;
    // Its key was not stored, and may have been the entity in any view.
    return reader.isInDoubt(
            found, before, isKeyed, read.store(), id, read.entity(), read.time(), sight)
        || (doubtsOrder
            && !isKeyed
            && reader.isInDoubt(
                found, before, true, read.store(), id, read.entity(), read.time(), sight));
  }

  /**
   * The instant whose marks stand for the rejects that an instant had. Those from before release
   * 0.4.0 were marked only after the upgrade.
   */
  public static long rejectsMarkedBy(Catalog catalog, long asOf, long knownAt) {
    if (asOf == knownAt
        || catalog.cluster().follows(Level.V0_4, asOf)
        || !catalog.cluster().follows(Level.V0_5, knownAt)) {
      return asOf;
    }
    return catalog.gaps().stream()
        .filter(gap -> gap.cause() == Gap.Cause.UPGRADE)
        .mapToLong(gap -> Math.min(gap.closedAt(), knownAt))
        .reduce(asOf, Math::max);
  }

  /** Before release 0.7.0, a reject was held against a window as if that ended at the time read. */
  public static Needed timesOfRejects(Needed.Reach reach, long time) {
    if (!(reach.window() instanceof Window window)) {
      return Needed.of(reach, time, Times.NEVER);
    }
    long end = window.isOfWholeMonths() ? window.nextLeap(time) - 1 : time;
    return new Needed(window.start(end), time, time);
  }

  /** See {@link StoreReader#newestDoubled}. A new snapshot also asks of earlier instants. */
  public static long newestDoubled(
      int tableId, long from, long to, Read read, StoreReader reader, Sight sight, long knownAt) {
    long upgradedAt = read.catalog().upgradeOf(tableId);
    return knownAt >= upgradedAt
            && (sight.acceptedBy() >= upgradedAt
                || read.catalog().cluster().follows(Level.V0_5, knownAt))
            && from <= upgradedAt + Times.of(read.catalog().table(tableId).greatestMaxFuture())
            && !read.catalog().table(tableId).isPlainAt(sight.acceptedBy())
            && !read.catalog().table(tableId).isMirrorAt(sight.acceptedBy())
        ? reader.newestDoubled(
            read.store(),
            tableId,
            read.entity(),
            from,
            to,
            upgradedAt,
            read.catalog().cluster().follows(Level.V0_5, sight.acceptedBy()),
            sight)
        : Times.BEGINNING;
  }
}
