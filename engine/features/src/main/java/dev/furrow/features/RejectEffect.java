package dev.furrow.features;

import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.features.legacy.UpgradeRules;
import dev.furrow.store.Block;
import dev.furrow.store.Loads;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Says which of an entity's values could be other, had its rejected records been stored. */
final class RejectEffect {
  /** Many features ask the same, and in a flood every entity is judged. */
  private record Question(int tableId, int field, Needed times, Extent extent) {}

  private final StoreReader reader;
  private final ShardStore store;
  private final EntityKey entity;
  private final long time;

  /** See {@link UpgradeRules#rejectsMarkedBy}. */
  private final Sight ofMarks;

  private final Map<Question, Boolean> answers = new HashMap<>();

  RejectEffect(StoreReader reader, ShardStore store, EntityKey entity, long time, Sight ofMarks) {
    this.ofMarks = ofMarks;
    this.reader = reader;
    this.store = store;
    this.entity = entity;
    this.time = time;
  }

  /** Spares an entity that has no mark from being judged value by value. */
  static boolean isPossible(
      StoreReader reader, ShardStore store, EntityKey entity, long reach, Sight sight) {
    return reader.anyRejectMark(store, entity, reach, sight, _ -> true);
  }

  /**
   * @param extent what the need's table holds
   * @param sight which chooses those rows
   */
  boolean touches(Availability.Need need, Needed times, Extent extent, Sight sight) {
    return answers.computeIfAbsent(
        new Question(need.tableId(), need.field(), times, extent),
        question ->
            need.window() == null
                ? any(question, sight, _ -> true)
                    && any(question, sight, mayReplaceNewestRow(need, times.first(), extent, sight))
                : any(
                    question,
                    sight,
                    mark ->
                        reaches(mark, times.first(), times.end(), extent.hidden())
                            && !reader.isMadeUp(store, mark, sight)));
  }

  private boolean any(Question question, Sight sight, Predicate<RejectMark> matters) {
    long erasedAt = store.erased(question.tableId()).erasedAt(entity, sight.acceptedBy());
    return reader.anyRejectMark(
        store,
        entity,
        question.times().first(),
        ofMarks,
        mark ->
            mark.tableId() == question.tableId()
                && !question.extent().hasReplacedFeedOf(mark.acceptedAt())
                && !ErasedRows.covers(erasedAt, mark.latest(), mark.acceptedAt())
                && Math.min(mark.writtenAt(), mark.acceptedAt()) <= sight.acceptedBy()
                && matters.test(mark));
  }

  private Predicate<RejectMark> mayReplaceNewestRow(
      Availability.Need need, long reach, Extent extent, Sight sight) {
    Slice found = reader.latest(store, need.tableId(), entity, time, sight);
    if (found == null) {
      boolean isDeleted = reader.hasMetDeletion();
      return mark ->
          reaches(mark, reach, Coverage.NONE)
              && (isDeleted || !reader.isMadeUp(store, mark, sight));
    }
    Block block = found.block();
    int row = found.from();
    long first = Math.max(reach, block.time(row));
    // Before release 0.3.0, a deletion was stored as any row of nulls.
    int fields = extent.table().schema().fields().size();
    boolean mayBeDeleted = IntStream.range(0, fields).allMatch(field -> block.isNull(field, row));
    // A row of any time may bring a deleted entity back.
    if (reader.hasMetDeletion()) {
      return mark ->
          reaches(mark, reach, Coverage.NONE) && !isReturnMadeUp(mark, found, mayBeDeleted, sight);
    }
    long deletedAt = mayBeDeleted ? found.acceptedAt(row) : Times.NEVER;
    // No earlier load hides what follows a deletion.
    Coverage hidden =
        block.loadId() == LoadState.STREAMED || reader.hasHadDeletion()
            ? Coverage.NONE
            : extent.hidden();
    return mark ->
        (mark.acceptedAt() >= deletedAt
                ? reaches(mark, reach, Coverage.NONE)
                : reaches(mark, first, mark.isDeletion() ? Coverage.NONE : hidden))
            && !reader.isMadeUp(store, mark, sight);
  }

  /**
   * A deletion may have taken a batch's version of the row, and another may not have brought the
   * entity back. So only the one that is served counts, or the topic's once the entity is back.
   */
  private boolean isReturnMadeUp(RejectMark mark, Slice served, boolean isGone, Sight sight) {
    if (mayHaveLostToLoad(mark, served, sight)) {
      return false;
    }
    Sight streamed = Sight.at(sight.acceptedBy(), Loads.NONE);
    if (mark.row() == null || served.block().time(served.from()) != mark.row().time()) {
      return !isGone && reader.isMadeUpByTopic(store, mark, streamed);
    }
    return served.block().loadId() != LoadState.STREAMED || reader.isMadeUp(store, mark, streamed);
  }

  /** Had the reject brought the entity back, a load that came next could outrank the served row. */
  private static boolean mayHaveLostToLoad(RejectMark mark, Slice served, Sight sight) {
    long time = served.block().time(served.from());
    long writtenAt = Math.min(mark.writtenAt(), mark.acceptedAt());
    long acceptedAt = served.acceptedAt(served.from());
    return served.block().loadId() == LoadState.STREAMED
        && sight.loads().of(mark.tableId()).stream()
            .filter(load -> load.ownsRange() && load.visibleAt(sight.acceptedBy()))
            .filter(load -> load.range().to() > time)
            .anyMatch(load -> load.publishedAt() >= writtenAt && load.publishedAt() <= acceptedAt);
  }

  /** For a stored view, which counts rows up to the time read. */
  private boolean reaches(RejectMark mark, long first, Coverage hidden) {
    return reaches(mark, first, time, hidden);
  }

  /** Whether its row may lie from {@code first} through {@code end}, and not be hidden there. */
  private static boolean reaches(RejectMark mark, long first, long end, Coverage hidden) {
    return !hidden.covers(Math.max(first, mark.earliest()), Math.min(end, mark.latest()));
  }
}
