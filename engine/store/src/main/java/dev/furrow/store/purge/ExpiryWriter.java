package dev.furrow.store.purge;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Cutoff;
import dev.furrow.store.Note;
import dev.furrow.store.RowVersion;
import dev.furrow.store.Segment;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.compaction.Compactor;
import dev.furrow.store.manifest.Segments;
import dev.furrow.store.read.Expired;
import dev.furrow.store.read.Scans;
import dev.furrow.store.read.ValueFinder;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.RunWriter;
import dev.furrow.store.segment.SegmentInfo.Bounds;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.Table;
import dev.furrow.store.table.Tables;
import dev.furrow.store.table.Visibility;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a {@link Cutoff} takes of each entity, and commits that as the table's {@link
 * Companion#EXPIRED}. Only then may those rows be removed.
 */
final class ExpiryWriter {
  /** Each costs a pass over the entity's old rows. Before them, the note says nothing. */
  private static final int MOST_TAKEOVERS = 32;

  /** What one read of a view rests on. */
  private record Finding(long time, long acceptedAt, List<Note> deletions, Sight sight) {}

  private final Table table;
  private final Cutoff cutoff;
  private final Sight now;
  private final Health health;
  private final Visibility visibility;
  private final List<LoadState> reverted;
  private final ValueFinder values = new ValueFinder(false);

  /** The store must have flushed all that {@code now} sees. */
  ExpiryWriter(Table table, Cutoff cutoff, Sight now, Health health) {
    this.table = table;
    this.cutoff = cutoff;
    this.now = now;
    this.health = health;
    visibility = new Visibility().reset(table, now);
    reverted =
        now.loads().of(table.id()).stream()
            .filter(load -> load.revertedAt() <= now.acceptedBy())
            .toList();
  }

  void commit(Tables tables, Segments segments, Compactor compactor) {
    try (Table.Pinned old = table.pin(health, part -> part.minTime() < cutoff.before())) {
      if (old.parts().isEmpty()) {
        return;
      }
      Table expired = tables.getOrCreate(Companion.EXPIRED.idFor(table.id()));
      List<Run> former = Stream.of(expired.parts()).map(Run.class::cast).toList();
      List<Part> all = Stream.concat(old.parts().stream(), former.stream()).toList();
      var outline =
          new RunWriter.Outline(Expired.WIDTH, 0, new Bounds(now.acceptedBy(), now.acceptedBy()));
      if (!compactor.unlessMerged(
          expired,
          former,
          () -> segments.renew(expired, former, outline, out -> write(all, out)))) {
        throw FurrowException.unavailable("the shard is still being trimmed after a split");
      }
    }
  }

  private void write(List<Part> parts, RunWriter out) throws IOException {
    EntityWalk walk =
        new EntityWalk(parts, table.dictionaries(), TimeRange.ALL).within(table.hashes());
    walk.skipBodies();
    Rows row = new Rows();
    List<BlockView> blocks = new ArrayList<>();
    while (walk.next()) {
      health.check();
      EntityKey entity = EntityWalk.toEntity(walk.key());
      Expired former = null;
      blocks.clear();
      for (int i = 0; i < walk.blocks().size(); i++) {
        BlockView block = walk.blocks().get(i);
        if (block.segment() instanceof Segment file && file.tableId() != table.id()) {
          former = Expired.of(block, table, entity, now);
        } else if (block.minTime < cutoff.before()
            && acceptedAt(block) != Times.NEVER
            && !isErased(block, entity)) {
          blocks.add(block);
        }
      }
      Expired next =
          cutoff.keepsLatest() ? ofView(entity, blocks, former) : ofSource(entity, blocks, former);
      if (next != null) {
        out.addEntity(walk.hash(), walk.key(), next.into(row));
      }
    }
  }

  /** Whether all its old rows are. A note of those would keep the key for ever. */
  private boolean isErased(BlockView block, EntityKey entity) {
    long erasedAt = table.erased().erasedAt(entity, now.acceptedBy());
    return erasedAt != Times.BEGINNING
        && ErasedRows.covers(
            erasedAt,
            Math.min(block.maxTime, cutoff.before() - 1),
            lastAccepted(block, cutoff.before()));
  }

  /** The last time for any of its rows. */
  private long acceptedAt(BlockView block) {
    if (block.loadId == LoadState.STREAMED) {
      return Math.min(block.maxAccepted, now.acceptedBy());
    }
    return visibility.load(block.loadId) instanceof LoadState load
            && load.publishedAt() <= now.acceptedBy()
        ? load.publishedAt()
        : Times.NEVER;
  }

  /** The former, with the blocks' rows from before a time. Null if neither has any. */
  private @Nullable Expired extend(@Nullable Expired former, List<BlockView> blocks, long before) {
    long from = former == null ? Times.NEVER : former.from();
    long settledAt = former == null ? Times.BEGINNING : former.settledAt();
    long firstAt = former == null ? Times.NEVER : former.firstAt();
    for (BlockView block : blocks) {
      if (block.minTime < before) {
        firstAt = Math.min(firstAt, firstAccepted(block, before));
        from = Math.min(from, block.minTime);
        settledAt = Math.max(settledAt, lastAccepted(block, before));
      }
    }
    return from == Times.NEVER ? null : new Expired(from, before, settledAt, Times.NEVER, firstAt);
  }

  private long firstAccepted(BlockView block, long before) {
    long first = acceptedAt(block);
    if (block.loadId == LoadState.STREAMED) {
      for (int row = block.firstRowFrom(before) - 1; row >= 0; row--) {
        first = Math.min(first, block.columns().cell(Columns.ACCEPTED, row));
      }
    }
    return first;
  }

  private long lastAccepted(BlockView block, long before) {
    if (block.loadId != LoadState.STREAMED || block.maxTime < before) {
      return acceptedAt(block);
    }
    long last = Times.BEGINNING;
    for (int row = block.firstRowFrom(before) - 1; row >= 0; row--) {
      last = Math.max(last, block.columns().cell(Columns.ACCEPTED, row));
    }
    return Math.min(last, now.acceptedBy());
  }

  private @Nullable Expired ofSource(
      EntityKey entity, List<BlockView> blocks, @Nullable Expired former) {
    long before = Math.max(cutoff.before(), former == null ? Times.BEGINNING : former.before());
    if (blocks.isEmpty() || !(extend(former, blocks, before) instanceof Expired all)) {
      return former;
    }
    // A revert may be why none is visible.
    return judged(entity, all, now.acceptedBy(), former);
  }

  /** With the word on how long one of its rows had been visible at an instant. */
  private Expired judged(EntityKey entity, Expired rows, long settledAt, @Nullable Expired former) {
    long knownAt = Times.NEVER;
    // A correction or a reload takes over from the row before it.
    for (int turn = 0; turn < MOST_TAKEOVERS && knownAt > rows.firstAt(); turn++) {
      long asOf = Math.min(settledAt, knownAt - 1);
      Sight sight = Sight.at(asOf, now.loads());
      long since =
          former != null && former.seenBy(sight, table, cutoff.keepsLatest()) == Expired.Seen.YES
              ? Math.max(
                  former.knownSince(cutoff.keepsLatest()), lastRevertOver(former.from(), asOf))
              : visibleSince(entity, rows, sight);
      if (since > asOf) {
        break;
      }
      knownAt = since;
    }
    return new Expired(rows.from(), rows.before(), settledAt, knownAt, rows.firstAt());
  }

  /** Of those rows that are visible, since when the earliest has been; or {@link Times#NEVER}. */
  private long visibleSince(EntityKey entity, Expired rows, Sight sight) {
    AtomicLong since = new AtomicLong(Times.NEVER);
    new Scans(table, health)
        .history(
            entity,
            new TimeRange(Times.BEGINNING, rows.before()),
            sight,
            row -> {
              if (row.standing() == RowVersion.Standing.CURRENT && !row.retraction()) {
                long reverted = lastRevertOver(row.eventTime(), sight.acceptedBy());
                since.accumulateAndGet(Math.max(row.acceptedAt(), reverted), Math::min);
              }
              return since.get() > rows.firstAt();
            });
    return since.get();
  }

  private long lastRevertOver(long eventTime, long asOf) {
    return reverted.stream()
        .filter(load -> load.range().contains(eventTime) && load.revertedAt() <= asOf)
        .mapToLong(LoadState::revertedAt)
        .reduce(Times.BEGINNING, Math::max);
  }

  private @Nullable Expired ofView(
      EntityKey entity, List<BlockView> blocks, @Nullable Expired former) {
    long least = former == null ? Times.BEGINNING : former.before();
    long first = blocks.stream().mapToLong(block -> block.minTime).min().orElse(Times.NEVER);
    if (first >= least
        && blocks.stream().allMatch(block -> block.maxTime == first)
        && (blocks.isEmpty()
            || values.findAmongKept(table, entity, first, now, health::check) != null)) {
      return former; // It is dormant, and has only its last row left.
    }
    return advance(entity, blocks, former, least) instanceof Expired next ? next : former;
  }

  /** Null unless older rows can go without changing what the view gives from the cutoff on. */
  private @Nullable Expired advance(
      EntityKey entity, List<BlockView> blocks, @Nullable Expired former, long least) {
    Finding atCutoff = find(entity, cutoff.before(), now);
    Finding newest = find(entity, Times.NEVER, now);
    if (atCutoff == null || newest == null || atCutoff.acceptedAt() < cutoff.trustedFrom()) {
      return null;
    }
    // Replays from just after the cutoff may have had an older row.
    Sight then = Sight.at(Math.min(cutoff.before(), now.acceptedBy()), now.loads());
    long kept =
        Stream.concat(
                Stream.of(atCutoff, newest), Stream.ofNullable(find(entity, cutoff.before(), then)))
            .mapToLong(Finding::time)
            .filter(time -> time != Times.BEGINNING)
            .reduce(cutoff.before(), Math::min);
    kept = newest.deletions().stream().mapToLong(Note::time).reduce(kept, Math::min);
    if (!(extend(former, blocks, Math.max(least, kept)) instanceof Expired rows)) {
      return null;
    }
    // A retraction may leave its file before its row does, and only a later row keeps scores off
    // that.
    boolean noneStands = atCutoff.time() == Times.BEGINNING && newest.deletions().isEmpty();
    if (noneStands
        && newest.time() == Times.BEGINNING
        && !rows.isReloadedFrom(rows.from(), table, now)) {
      return null;
    }
    Expired late = judged(entity, rows, lastLoadedOver(rows, blocks), former);
    // The earlier they are settled, the more reads they spare.
    Expired next =
        late.knownAt() <= rows.settledAt()
            ? new Expired(
                rows.from(), rows.before(), rows.settledAt(), late.knownAt(), rows.firstAt())
            : late;
    // A later note would forget that a revert may have brought back a row which is gone.
    if (former != null
        && former.wereWithdrawn()
        && next.wereWithdrawn()
        && former.mayBeBack(table, now)) {
      return null;
    }
    return newest.deletions().stream().allMatch(next::precedes)
            && Stream.of(atCutoff, newest)
                .allMatch(
                    read ->
                        next.spares(
                            read.time(), Times.BEGINNING, read.deletions(), table, read.sight()))
        ? next
        : null;
  }

  /** When a load or a revert may last have hidden one of the rows. */
  private long lastLoadedOver(Expired rows, List<BlockView> blocks) {
    long last =
        blocks.stream()
            .filter(block -> block.minTime < rows.before())
            .mapToLong(block -> block.time(block.firstRowFrom(rows.before()) - 1))
            .reduce(rows.from(), Math::max);
    return now.loads().of(table.id()).stream()
        .filter(load -> load.range().overlaps(new TimeRange(rows.from(), last + 1)))
        .filter(
            load ->
                load.ownsRange() || blocks.stream().anyMatch(block -> block.loadId == load.id()))
        .flatMapToLong(load -> LongStream.of(load.publishedAt(), load.revertedAt()))
        .filter(time -> time <= now.acceptedBy())
        .reduce(rows.settledAt(), Math::max);
  }

  /** Null if it is gone, or a deletion of an earlier release has a say. */
  private @Nullable Finding find(EntityKey entity, long eventTime, Sight sight) {
    Slice row = values.findAmongKept(table, entity, eventTime, sight, health::check);
    if (values.hasMissedExpired(row, table, entity, sight)
        || (values.hasHadDeletion() && values.deletions().isEmpty())) {
      return null;
    }
    return row == null
        ? new Finding(Times.BEGINNING, Times.BEGINNING, values.deletions(), sight)
        : new Finding(
            row.block().time(row.from()), row.acceptedAt(row.from()), values.deletions(), sight);
  }
}
