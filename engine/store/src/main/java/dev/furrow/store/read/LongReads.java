package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.Lifetime;
import dev.furrow.store.LoadComparison;
import dev.furrow.store.Note;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.RowId;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.segment.SegmentInfo;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reads of one table that may take long, and so hold its segments open. */
public final class LongReads {
  private record Place(EntityKey entity, long time) {}

  private final StoreTable table;
  private final Health health;

  public LongReads(StoreTable table, Health health) {
    this.table = table;
    this.health = health;
  }

  public void history(
      EntityKey entity, TimeRange range, Sight sight, Predicate<RowVersion> visitor) {
    history(entity, range, sight, NulledKeys.NONE, visitor);
  }

  public void history(
      EntityKey entity,
      TimeRange range,
      Sight sight,
      NulledKeys nulled,
      Predicate<RowVersion> visitor) {
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.overlaps(range.from(), range.to()))) {
      BlockSet blocks = blocksOf(entity, range, pinned);
      Versions versions = versions(blocks, pinned, sight, range).of(table, entity);
      // Where an identity comes in pieces, this one goes ahead to find which version wins.
      Versions scout = versions(blocks, pinned, sight, range).of(table, entity);
      scout.begin();
      long unscouted = 0;
      for (versions.begin(); versions.nextIdentity(); ) {
        unscouted++;
        long winner = Versions.NONE;
        if (versions.hasMorePieces()) {
          for (; unscouted > 0 && scout.nextIdentity(); unscouted--) {
            winner = scout.placeOfWinner();
          }
        } else {
          winner = versions.placeOfWinner();
        }
        if (!visitVersions(entity, versions, winner, nulled, visitor)) {
          return;
        }
      }
    }
  }

  /** See {@link ShardStore#lifetimes}. */
  public void lifetimes(
      EntityKey entity,
      TimeRange range,
      Sight sight,
      NulledKeys nulled,
      Predicate<Lifetime> visitor) {
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.overlaps(range.from(), range.to()))) {
      Versions versions =
          versions(blocksOf(entity, range, pinned), pinned, sight, range).of(table, entity);
      Lifetimes lifetimes = new Lifetimes(table.loads(sight.loads()), sight.acceptedBy());
      for (versions.begin(); versions.nextIdentity(); ) {
        do {
          for (int row = versions.from(); row < versions.to(); row++) {
            if (versions.isAccepted(row) && !nulled.takesRow(versions.rows(), row)) {
              var _ = nulled.applyTo(versions.rows(), row);
              lifetimes.add(versions.copy(entity, row, true), versions.rank(row));
            }
          }
        } while (versions.nextPiece());
        if (!lifetimes.finish().stream().allMatch(visitor)) {
          return;
        }
      }
    }
  }

  private BlockSet blocksOf(EntityKey entity, TimeRange range, StoreTable.Pinned pinned) {
    BlockSet blocks = new BlockSet();
    findBlocks(table, entity, range, pinned, blocks);
    return blocks;
  }

  static void findBlocks(
      StoreTable table,
      EntityKey entity,
      TimeRange range,
      StoreTable.Pinned pinned,
      BlockSet blocks) {
    blocks.reset(table.dictionaries(), range.from(), range.to());
    List<Run> archived = new ArrayList<>();
    for (Part part : pinned.parts()) {
      if (part instanceof Run run && run.isArchived()) {
        archived.add(run);
      } else {
        part.find(entity, blocks);
      }
    }
    table.carried().find(archived, entity, blocks);
  }

  private static boolean visitVersions(
      EntityKey entity,
      Versions versions,
      long winner,
      NulledKeys nulled,
      Predicate<RowVersion> visitor) {
    long place = 0;
    do {
      List<RowVersion> found = new ArrayList<>();
      for (int row = versions.from(); row < versions.to(); row++, place++) {
        if (versions.isAccepted(row) && !nulled.takesRow(versions.rows(), row)) {
          var _ = nulled.applyTo(versions.rows(), row);
          found.add(versions.copy(entity, row, place == winner));
        }
      }
      found.sort(Comparator.comparingLong(RowVersion::acceptedAt));
      if (!found.stream().allMatch(visitor)) {
        return false;
      }
    } while (versions.nextPiece());
    return true;
  }

  public @Nullable RowVersion latest(EntityKey entity, long eventTime, Sight sight) {
    Slice found = new ValueFinder(false).find(table, entity, eventTime, sight, health::check);
    if (found == null) {
      return null;
    }
    long time = found.block().time(found.from());
    long loadId = found.block().loadId();
    long acceptedAt = found.acceptedAt(found.from());
    AtomicReference<RowVersion> last = new AtomicReference<>();
    history(
        entity,
        new TimeRange(time, time + 1),
        sight,
        row -> {
          if (row.loadId() == loadId && row.acceptedAt() == acceptedAt) {
            last.set(row);
          }
          return true;
        });
    return last.get();
  }

  /** See {@link ShardStore#notes}. */
  public List<Note> notes(EntityKey entity, TimeRange range, long acceptedBy) {
    List<Note> all = new ArrayList<>();
    for (Companion kind : List.of(Companion.RECORDS, Companion.DELETIONS, Companion.CHANGES)) {
      all.addAll(notes(kind, entity, range, acceptedBy));
    }
    return all;
  }

  public List<Note> notes(Companion kind, EntityKey entity, TimeRange range, long acceptedBy) {
    return notes(kind, entity, range, Times.BEGINNING, acceptedBy, _ -> true);
  }

  public List<Note> notes(
      Companion kind,
      EntityKey entity,
      TimeRange range,
      long acceptedFrom,
      long acceptedBy,
      Predicate<Note> wanted) {
    try (StoreTable.Pinned pinned =
        table.companion(kind).pin(health, part -> part.overlaps(range.from(), range.to()))) {
      return pinned.parts().isEmpty()
          ? List.of()
          : new NoteFinder(false)
              .find(
                  table,
                  pinned.parts(),
                  entity,
                  range,
                  acceptedFrom,
                  acceptedBy,
                  wanted,
                  health::check);
    }
  }

  /** Visits those of some ids that some local batches have for an entity at one event time. */
  public void findInBatches(
      LongPredicate batches,
      EntityKey entity,
      long time,
      NavigableSet<RowId> ids,
      Consumer<RowId> found) {
    Predicate<Part> wanted =
        part ->
            part.overlaps(time, time + 1)
                && !part.isArchived()
                && Arrays.stream(part.loadIds()).anyMatch(batches);
    try (StoreTable.Pinned pinned = table.pin(health, wanted)) {
      BlockSet blocks = new BlockSet();
      blocks.reset(table.dictionaries(), time, time + 1);
      pinned.parts().forEach(part -> part.find(entity, blocks));
      for (int index = 0; index < blocks.size(); index++) {
        BlockView block = blocks.get(index);
        if (batches.test(block.loadId)) {
          Columns rows = block.columns();
          int from = rows.firstRowFrom(time, 0, block.rows);
          int to = rows.firstRowFrom(time + 1, from, block.rows);
          if (from < to) {
            ids.subSet(RowId.of(rows, from), true, RowId.of(rows, to - 1), true).stream()
                .filter(id -> id.isAmong(rows, from, to))
                .forEach(found);
          }
        }
      }
    }
  }

  /** Whether one of the rows' identities has a streamed version that was accepted after a time. */
  public boolean hasStreamedAny(RowBatch rows, long since, Sight sight) {
    Map<Place, Set<RowId>> ids = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      ids.computeIfAbsent(new Place(rows.entity(row), rows.eventTime(row)), _ -> new TreeSet<>())
          .add(RowId.of(rows, row));
    }
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.isStreamed() && part.maxAccepted() > since)) {
      BlockSet blocks = new BlockSet();
      for (Map.Entry<Place, Set<RowId>> each : ids.entrySet()) {
        Place place = each.getKey();
        TimeRange instant = new TimeRange(place.time(), place.time() + 1);
        blocks.reset(table.dictionaries(), instant.from(), instant.to());
        pinned.parts().stream()
            .filter(part -> part.overlaps(instant.from(), instant.to()))
            .forEach(part -> part.find(place.entity(), blocks));
        if (blocks.size() > 0
            && hasAny(
                versions(blocks, pinned, sight, instant).of(table, place.entity()),
                each.getValue(),
                since)) {
          return true;
        }
      }
      return false;
    }
  }

  private static boolean hasAny(Versions versions, Set<RowId> ids, long since) {
    for (versions.begin(); versions.nextPiece() || versions.nextIdentity(); ) {
      if (ids.contains(RowId.of(versions.rows(), versions.from()))
          && IntStream.range(versions.from(), versions.to())
              .anyMatch(row -> versions.acceptedAt(row) > since)) {
        return true;
      }
    }
    return false;
  }

  public void scan(TimeRange range, Sight sight, Predicate<RowVersion> visitor) {
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.overlaps(range.from(), range.to()))) {
      EntityWalk walk =
          new EntityWalk(pinned.parts(), table.dictionaries(), range).within(table.hashes());
      Versions versions = versions(walk.blocks(), pinned, sight, range);
      while (walk.next()) {
        EntityKey entity = EntityWalk.toEntity(walk.key());
        for (versions.of(table, entity).begin(); versions.nextIdentity(); ) {
          int winner = versions.visibleVersion();
          if (winner != Versions.NONE && !visitor.test(versions.copy(entity, winner, true))) {
            return;
          }
        }
      }
    }
  }

  /** See {@link ShardStore#keys}. */
  public List<EntityKey> keys(TimeRange range, Sight sight, long leastHash, int limit) {
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.overlaps(range.from(), range.to()))) {
      long horizon = table.cutOffBefore();
      if (range.from() < horizon) {
        return keysPastHorizon(pinned, range, sight, leastHash, limit);
      }
      EntityWalk walk = walkFrom(leastHash, pinned.parts(), range);
      Versions versions = versions(walk.blocks(), pinned, sight, range);
      return page(walk, leastHash, limit, entity -> hasVisibleRow(versions.of(table, entity)));
    }
  }

  /** See {@link ShardStore#entities}. */
  public List<EntityKey> entities(TimeRange range, long leastHash, int limit) {
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.overlaps(range.from(), range.to()))) {
      return page(walkFrom(leastHash, pinned.parts(), range), leastHash, limit, _ -> true);
    }
  }

  /** The notes are pinned after the rows, so an entity that a purge takes is in one of them. */
  private List<EntityKey> keysPastHorizon(
      StoreTable.Pinned rows, TimeRange range, Sight sight, long leastHash, int limit) {
    try (StoreTable.Pinned notes = table.companion(Companion.EXPIRED).pin(health, _ -> true)) {
      Expiry expiry = new Expiry(false);
      List<Part> parts = new ArrayList<>(rows.parts());
      parts.addAll(notes.parts());
      return page(
          walkFrom(leastHash, parts, range),
          leastHash,
          limit,
          entity -> expiry.lists(table, entity, range, sight, health::check));
    }
  }

  private EntityWalk walkFrom(long leastHash, List<Part> parts, TimeRange range) {
    EntityWalk walk = new EntityWalk(parts, table.dictionaries(), range).within(table.hashes());
    walk.skipTowards(leastHash);
    walk.skipBodies();
    return walk;
  }

  private static List<EntityKey> page(
      EntityWalk walk, long leastHash, int limit, Predicate<EntityKey> isListed) {
    List<EntityKey> keys = new ArrayList<>();
    while (walk.next() && (keys.size() < limit || walk.hash() == keys.getLast().hash())) {
      EntityKey entity = EntityWalk.toEntity(walk.key());
      if (Long.compareUnsigned(walk.hash(), leastHash) >= 0 && isListed.test(entity)) {
        keys.add(entity);
      }
    }
    return keys;
  }

  private static boolean hasVisibleRow(Versions versions) {
    for (versions.begin(); versions.nextIdentity(); ) {
      if (versions.visibleVersion() != Versions.NONE) {
        return true;
      }
    }
    return false;
  }

  public List<EntityKey> entitiesWithHash(long hash, TimeRange range) {
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.overlaps(range.from(), range.to()))) {
      Set<EntityKey> keys = new LinkedHashSet<>();
      pinned.parts().forEach(part -> part.findKeys(hash, keys));
      return List.copyOf(keys);
    }
  }

  public LoadComparison compare(
      LoadState load,
      Sight before,
      TimeRange streamed,
      BiFunction<EntityKey, TimeRange, NulledKeys> nulledKeys) {
    Visibility visibility = new Visibility().reset(table, before);
    TimeRange range = load.ownsRange() ? load.range() : stagedRange(load.id());
    Predicate<Part> wanted =
        part ->
            part.overlaps(range.from(), range.to())
                && (part.holds(load.id()) || visibility.maySee(part));
    try (StoreTable.Pinned pinned = table.pin(health, wanted)) {
      EntityWalk walk =
          new EntityWalk(pinned.parts(), table.dictionaries(), range).within(table.hashes());
      Versions versions = versions(walk.blocks(), pinned, before, range);
      LoadComparer comparer =
          new LoadComparer(load, streamed, walk, versions, visibility, nulledKeys);
      boolean isCounted =
          load.sealedAt() <= before.acceptedBy()
              && table.hashes().equals(HashRange.ALL)
              && comparer.countWhole(pinned.parts(), range);
      while (!isCounted && walk.next()) {
        if (!table.erased().isEmpty()) {
          var _ = versions.of(table, EntityWalk.toEntity(walk.key()));
        }
        comparer.compareEntity();
        health.check();
      }
      return comparer.result();
    }
  }

  private TimeRange stagedRange(long loadId) {
    long from = Long.MAX_VALUE;
    long to = Long.MIN_VALUE;
    for (Part part : table.parts()) {
      if (part.holds(loadId)) {
        from = Math.min(from, part.minTime());
        to = Math.max(to, part.maxTime() + 1);
      }
    }
    return new TimeRange(from, to);
  }

  /** A sum of one hash per version from an event time on, whatever their order and layout. */
  public long digest(long from, Sight sight) {
    try (StoreTable.Pinned pinned = table.pin(health, part -> part.maxTime() >= from)) {
      List<Part> whole = new ArrayList<>();
      List<Part> cut = new ArrayList<>();
      pinned.parts().forEach(part -> (part.minTime() < from ? cut : whole).add(part));
      TimeRange times = new TimeRange(from, Times.NEVER);
      return digest(whole, sight)
          + (cut.isEmpty()
              ? 0
              : readDigests(
                  new StoreTable.Pinned(cut), table.hashes(), List.of(HashRange.ALL), times, sight)[
                  0]);
    }
  }

  /** The same for some parts that stay open. A run that is wholly accepted is read only once. */
  public long digest(List<Part> parts, Sight sight) {
    List<Part> others = new ArrayList<>();
    long sum = 0;
    for (Part part : parts) {
      if (part instanceof Run run && isWhollyAccepted(run, sight)) {
        sum += run.rowDigest(() -> digestOf(run, sight));
      } else {
        others.add(part);
      }
    }
    return others.isEmpty() ? sum : sum + readDigest(new StoreTable.Pinned(others), sight);
  }

  private long digestOf(Run run, Sight sight) {
    long sum = 0;
    for (SegmentFile file : run.files()) {
      sum +=
          file.info().archived() instanceof SegmentInfo.Archived archived
                  && archived.rowDigestOf(table.hashes()) instanceof Long kept
              ? kept
              : readDigest(new StoreTable.Pinned(List.of(file)), sight);
    }
    return sum;
  }

  /** A part's digest for each of some ranges, which are in order and cover the table's hashes. */
  public long[] digests(Part part, List<HashRange> ranges, Sight sight) {
    return readDigests(
        new StoreTable.Pinned(List.of(part)), table.hashes(), ranges, TimeRange.ALL, sight);
  }

  /** What the entities with one hash add to a part's digest. */
  public long digest(Part part, long hash, Sight sight) {
    return readDigests(
        new StoreTable.Pinned(List.of(part)),
        new HashRange(hash, hash),
        List.of(HashRange.ALL),
        TimeRange.ALL,
        sight)[0];
  }

  /** Whether a sight has every row of a run. */
  public boolean isWhollyAccepted(Run run, Sight sight) {
    LoadIndex loads = table.loads(sight.loads());
    return run.isStreamed()
        ? run.maxAccepted() <= sight.acceptedBy()
        : Arrays.stream(run.loadIds())
            .allMatch(
                id ->
                    loads.find(id) instanceof LoadState load
                        && load.publishedAt() <= sight.acceptedBy());
  }

  private long readDigest(StoreTable.Pinned pinned, Sight sight) {
    return readDigests(pinned, table.hashes(), List.of(HashRange.ALL), TimeRange.ALL, sight)[0];
  }

  private long[] readDigests(
      StoreTable.Pinned pinned,
      HashRange hashes,
      List<HashRange> ranges,
      TimeRange times,
      Sight sight) {
    EntityWalk walk = new EntityWalk(pinned.parts(), table.dictionaries(), times).within(hashes);
    if (hashes.first() == hashes.last()) {
      walk.skipTowards(hashes.first());
    }
    Versions versions = versions(walk.blocks(), pinned, sight, times);
    long[] sums = new long[ranges.size()];
    for (int range = 0; walk.next(); ) {
      while (ranges.get(range).endsBefore(walk.hash())) {
        range++;
      }
      for (versions.begin(); versions.nextPiece() || versions.nextIdentity(); ) {
        for (int row = versions.from(); row < versions.to(); row++) {
          if (versions.isAccepted(row)) {
            long seed = mix(mix(table.id(), walk.hash()), versions.loadId(row));
            sums[range] += hashRow(seed, versions.rows(), row);
          }
        }
        health.check();
      }
    }
    return sums;
  }

  /** A UUID counts as its text, and its second column as no column, whatever the format. */
  private static long hashRow(long seed, Rows rows, int row) {
    long hash = seed;
    for (int column = 0; column < rows.width(); column++) {
      if (column != Columns.ID_LOW && rows.isPresent(column, row)) {
        int place = column < Columns.ID_LOW ? column : column - 1;
        hash = mix(hash + place, hashCell(rows, column, row));
      }
    }
    return hash;
  }

  /** Copies may code strings differently, so it is the text that counts. */
  private static long hashCell(Rows rows, int column, int row) {
    long cell = rows.cell(column, row);
    if (column == Columns.KIND && !rows.hasNumericId(row)) {
      return (cell & Columns.RETRACTION) | Columns.TEXT_ID;
    }
    if (column == Columns.ID && !rows.hasNumericId(row)) {
      byte[] id = rows.spellId(row);
      return EntityKey.hash(id, 0, id.length);
    }
    return rows.dictionaries().isString(column) ? rows.string(column, row).hashCode() : cell;
  }

  private static long mix(long hash, long value) {
    return HashCommon.murmurHash3(31 * hash + HashCommon.murmurHash3(value));
  }

  private Versions versions(
      BlockSet blocks, StoreTable.Pinned pinned, Sight sight, TimeRange range) {
    Visibility visibility = new Visibility().reset(table, sight);
    return new Versions(blocks, Part.widest(pinned.parts()), visibility, range);
  }
}
