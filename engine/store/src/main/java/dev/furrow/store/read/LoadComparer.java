package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Stamp;
import dev.furrow.store.LoadComparison;
import dev.furrow.store.LoadComparison.Example;
import dev.furrow.store.LoadComparison.FieldDifference;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Rows;
import dev.furrow.store.memory.MemTable;
import dev.furrow.store.table.Visibility;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Tallies, entity by entity, how a staged load differs from what is visible. */
final class LoadComparer {
  private static final int EXAMPLES_PER_FIELD = 3;

  private final LoadState load;
  private final TimeRange streamedTimes;
  private final EntityWalk walk;
  private final Versions versions;
  private final Visibility visibility;
  private final BiFunction<EntityKey, TimeRange, NulledKeys> nulledKeys;
  private final FieldTally[] fields;
  private final LongSet hiddenPatches = new LongAVLTreeSet();

  /** The last staged version at each rank, for an identity that the load has more than once. */
  private final Map<Long, List<@Nullable Object>> contentByRank = new TreeMap<>();

  private long stagedIdentities;
  private long corrections;
  private long added;
  private long changed;
  private long removed;
  private long unchanged;
  private long duplicates;
  private long conflictingDuplicates;
  private long patchedRows;
  private long streamedCompared;
  private long streamedChanged;
  private long streamedRemoved;
  private long addedWhereStreamed;

  private static final class FieldTally {
    final List<Example> examples = new ArrayList<>();
    long changed;
    long streamedChanged;
    long newestErased = Times.BEGINNING;
  }

  LoadComparer(
      LoadState load,
      TimeRange streamedTimes,
      EntityWalk walk,
      Versions versions,
      Visibility visibility,
      BiFunction<EntityKey, TimeRange, NulledKeys> nulledKeys) {
    this.nulledKeys = nulledKeys;
    this.load = load;
    this.streamedTimes = streamedTimes;
    this.walk = walk;
    this.versions = versions;
    this.visibility = visibility;
    fields = new FieldTally[versions.width() - Columns.FIRST_FIELD];
    Arrays.setAll(fields, _ -> new FieldTally());
  }

  /** A night's load is often one memory table with nothing before it, and then needs no walk. */
  boolean countWhole(List<Part> parts, TimeRange range) {
    if (parts.size() == 1
        && parts.getFirst() instanceof MemTable only
        && only.holds(load.id())
        && only.hasOneValueEach()
        && areNew(only.minTime(), only.maxTime(), range.from(), range.to())) {
      stagedIdentities = only.rows();
      added = only.rows();
      return true;
    }
    return false;
  }

  void compareEntity() {
    if (countIfAllNew(walk.blocks())) {
      return;
    }
    for (versions.begin(); versions.nextIdentity(); ) {
      contentByRank.clear();
      int staged = stagedVersion();
      while (versions.hasMorePieces() && versions.nextPiece(versions.winner(), staged)) {
        staged = stagedVersion();
      }
      stagedIdentities += staged != Versions.NONE ? 1 : 0;
      if (staged != Versions.NONE || load.ownsRange()) {
        compare(versions.winner(), staged);
      }
    }
  }

  /** In a backfill most entities have nothing to be compared with, which the headers show. */
  private boolean countIfAllNew(BlockSet blocks) {
    int rows = 0;
    for (int i = 0; i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      if (!isNew(block, blocks) || (i > 0 && block.maxTime >= blocks.get(i - 1).minTime)) {
        return false;
      }
      rows += block.rows;
    }
    stagedIdentities += rows;
    added += rows;
    return true;
  }

  private boolean isNew(BlockView block, BlockSet blocks) {
    return block.loadId == load.id()
        && !block.has(BlockHeader.REPEATS | BlockHeader.RETRACTIONS)
        && areNew(block.minTime, block.maxTime, blocks.from(), blocks.to());
  }

  /** Whether times from the least to the greatest are in a range, and the stream has none such. */
  private boolean areNew(long least, long greatest, long from, long to) {
    return least >= from
        && !load.isUnseenAt(visibility.acceptedBy())
        && greatest < to
        && (greatest < streamedTimes.from() || least >= streamedTimes.to());
  }

  /** The piece's staged version that wins. An earlier piece's winner is the first of them. */
  private int stagedVersion() {
    int staged = Versions.NONE;
    for (int row = versions.from(); row < versions.to(); row++) {
      if (versions.loadId(row) == load.id()) {
        if (staged != Versions.NONE) {
          tallyRepeat(staged, row);
        }
        staged = staged == Versions.NONE || rank(row) >= rank(staged) ? row : staged;
      }
    }
    return staged;
  }

  private void tallyRepeat(int staged, int row) {
    if (contentByRank.isEmpty()) {
      contentByRank.put(rank(staged), contentOf(staged));
    }
    List<@Nullable Object> content = contentOf(row);
    List<@Nullable Object> replaced = contentByRank.put(rank(row), content);
    if (replaced == null) {
      corrections++;
    } else {
      duplicates++;
      conflictingDuplicates +=
          replaced.equals(content) || differInErasedKeys(replaced, content) ? 0 : 1;
    }
  }

  /** Whether they were sent alike, and only one of them has lost its erased keys. */
  private boolean differInErasedKeys(List<@Nullable Object> one, List<@Nullable Object> other) {
    long time = versions.time();
    NulledKeys nulled =
        nulledKeys.apply(EntityWalk.toEntity(walk.key()), new TimeRange(time, time + 1));
    for (int i = 0; i < one.size(); i++) {
      Object first = one.get(i);
      Object second = other.get(i);
      // The first item is no field, and is never null.
      if (!Objects.equals(first, second)
          && !((first == null || second == null)
              && nulled.mayHaveTaken(i - 1, time, first == null ? second : first))) {
        return false;
      }
    }
    return true;
  }

  private long rank(int row) {
    return Visibility.rank(load, versions.rows(), row);
  }

  private void compare(int before, int after) {
    boolean streamed = false;
    if (before != Versions.NONE) {
      LoadState origin = visibility.load(versions.loadId(before));
      streamed = origin == null;
      if (origin != null && !origin.ownsRange() && load.ownsRange()) {
        patchedRows++;
        hiddenPatches.add(origin.id());
      }
    }
    if (load.isUnseenAt(visibility.acceptedBy())) {
      compareWithMirror(before, after);
    } else if (!exists(before)) {
      added += exists(after) ? 1 : 0;
      boolean missed = before == Versions.NONE && streamedTimes.contains(versions.time());
      addedWhereStreamed += missed && exists(after) ? 1 : 0;
    } else if (!exists(after)) {
      removed++;
      streamedRemoved += streamed ? 1 : 0;
    } else {
      streamedCompared += streamed ? 1 : 0;
      if (tallyFields(before, after, streamed)) {
        changed++;
        streamedChanged += streamed ? 1 : 0;
      } else {
        unchanged++;
      }
    }
  }

  /** The feed's word stands, so the load changes nothing, and only shows where they differ. */
  private void compareWithMirror(int before, int after) {
    unchanged += exists(after) ? 1 : 0;
    if (exists(before) && exists(after)) {
      streamedCompared++;
      streamedChanged += tallyFields(before, after, true) ? 1 : 0;
    } else {
      streamedRemoved += exists(before) ? 1 : 0;
      addedWhereStreamed += exists(after) ? 1 : 0;
    }
  }

  private boolean exists(int row) {
    return row != Versions.NONE && !versions.rows().isRetraction(row) && !isDeletion(row);
  }

  /** No load has such nulls, and none takes their effect away. */
  private boolean isDeletion(int row) {
    Rows rows = versions.rows();
    long cell = rows.cell(Columns.AVAILABLE, row);
    return versions.loadId(row) == LoadState.STREAMED
        && (Provenance.isDeletion(cell) || Stamp.isDeletion(cell));
  }

  private List<@Nullable Object> contentOf(int row) {
    List<@Nullable Object> content = new ArrayList<>();
    content.add(versions.rows().isRetraction(row));
    for (int column = Columns.FIRST_FIELD; column < versions.rows().width(); column++) {
      content.add(versions.value(column, row));
    }
    return content;
  }

  /** Returns whether any field differs. */
  private boolean tallyFields(int before, int after, boolean streamed) {
    Rows rows = versions.rows();
    boolean differs = false;
    for (int field = 0; field < fields.length; field++) {
      int column = Columns.FIRST_FIELD + field;
      if (!rows.sameCell(column, before, after)) {
        differs = true;
        FieldTally tally = fields[field];
        tally.streamedChanged += streamed ? 1 : 0;
        if (!rows.isPresent(column, after)) {
          tally.newestErased = Math.max(tally.newestErased, versions.acceptedAt(before));
        }
        if (++tally.changed <= EXAMPLES_PER_FIELD) {
          tally.examples.add(example(column, before, after));
        }
      }
    }
    return differs;
  }

  private Example example(int column, int before, int after) {
    return new Example(
        EntityWalk.toEntity(walk.key()).text(),
        versions.time(),
        versions.id(),
        versions.value(column, before),
        versions.value(column, after));
  }

  LoadComparison result() {
    List<FieldDifference> differences = new ArrayList<>();
    for (int field = 0; field < fields.length; field++) {
      FieldTally tally = fields[field];
      if (tally.changed > 0) {
        differences.add(
            new FieldDifference(
                field,
                tally.changed,
                tally.streamedChanged,
                tally.newestErased,
                List.copyOf(tally.examples)));
      }
    }
    return new LoadComparison(
        stagedIdentities,
        corrections,
        added,
        changed,
        removed,
        unchanged,
        duplicates,
        conflictingDuplicates,
        patchedRows,
        List.copyOf(hiddenPatches),
        streamedCompared,
        streamedChanged,
        streamedRemoved,
        addedWhereStreamed,
        List.copyOf(differences));
  }
}
