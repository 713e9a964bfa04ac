package dev.furrow.store.segment;

import dev.furrow.core.EntityKey;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Removal;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.MirrorNotes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rows that a rule removes, and copies files without them. It belongs to one thread. */
public final class Sieve {
  /** The others follow from a block's rows. */
  private static final int INHERITED_FLAGS =
      ~(BlockHeader.REPEATS | BlockHeader.RETRACTIONS | BlockHeader.AVAILABILITY);

  private static final int FEW_LOSERS = 1_000;

  private final Removal.Rule rule;
  private final long acceptedBy;
  private final Dictionaries dictionaries;
  private final Health health;
  private final Rows rows = new Rows();
  private final Rows kept = new Rows();
  private final Set<Long> losers = new HashSet<>();
  private final Candidate candidate = new Candidate();

  /** No row that was accepted after {@code acceptedBy} goes. */
  public Sieve(Removal.Rule rule, long acceptedBy, Dictionaries dictionaries, Health health) {
    this.rule = rule;
    this.acceptedBy = acceptedBy;
    this.dictionaries = dictionaries;
    this.health = health;
  }

  public boolean catchesAll(SegmentFile file) {
    return file.maxAccepted() <= acceptedBy
        && rule.takesAll(file.maxTime(), file.maxAccepted(), file.loadIds());
  }

  public boolean catchesAny(SegmentFile file) {
    if (catchesAll(file)) {
      return true;
    }
    HashRange own = new HashRange(file.info().hashes().min(), file.info().hashes().max());
    return file.minAccepted() <= acceptedBy
        && file.minTime() < rule.before()
        && rule.hashes().stream()
            .anyMatch(hashes -> own.overlaps(hashes) && catchesAny(file, hashes));
  }

  private boolean catchesAny(SegmentFile file, HashRange hashes) {
    EntityWalk walk = new EntityWalk(List.of(file), dictionaries, TimeRange.ALL).within(hashes);
    walk.skipTowards(hashes.first());
    walk.skipBodies();
    while (walk.next()) {
      health.check();
      if (catchesAny(EntityWalk.toEntity(walk.key()), walk.blocks())) {
        return true;
      }
    }
    return false;
  }

  public boolean catchesAny(EntityKey entity, BlockSet blocks) {
    Predicate<Removal.Row> goes = rule.of(entity);
    NulledKeys nulled = rule.nulledKeys(entity);
    for (int i = 0; i < blocks.size(); i++) {
      if (sift(blocks.get(i), goes, nulled)) {
        return true;
      }
    }
    return false;
  }

  /** Writes what stays of a file, and says whether anything does. */
  public boolean copy(SegmentFile file, RunWriter writer) throws IOException {
    losers.clear();
    if (catchesAll(file)) {
      return false;
    }
    boolean hasRows = false;
    for (EntityWalk walk = new EntityWalk(List.of(file), dictionaries, TimeRange.ALL);
        walk.next(); ) {
      health.check();
      hasRows |= copyEntity(walk, writer);
    }
    return hasRows;
  }

  /**
   * The hashes of the entities that lost rows in the last {@link #copy}, or null if they were many.
   */
  public @Nullable Set<Long> losers() {
    return losers.size() > FEW_LOSERS ? null : losers;
  }

  /** A block that loses no row keeps its bytes. */
  private boolean copyEntity(EntityWalk walk, RunWriter writer) throws IOException {
    EntityKey entity = EntityWalk.toEntity(walk.key());
    Predicate<Removal.Row> goes = rule.of(entity);
    NulledKeys nulled = rule.nulledKeys(entity);
    boolean hasBegun = false;
    for (int i = walk.blocks().size() - 1; i >= 0; i--) {
      BlockView block = walk.blocks().get(i);
      boolean isWhole = !sift(block, goes, nulled);
      if (!isWhole && losers.size() <= FEW_LOSERS) {
        losers.add(walk.hash());
      }
      if (!hasBegun && (isWhole || kept.size() > 0)) {
        writer.beginEntity(walk.hash());
        hasBegun = true;
      }
      if (isWhole) {
        writer.copyBlock(block);
      } else if (kept.size() > 0) {
        writer.addBlock(kept, 0, kept.size(), block.loadId, block.flags & INHERITED_FLAGS);
      }
    }
    if (hasBegun) {
      writer.endEntity(walk.key());
    }
    return hasBegun;
  }

  /** Whether a block loses a row, or a key. If so, {@link #kept} has what stays. */
  private boolean sift(BlockView block, @Nullable Predicate<Removal.Row> goes, NulledKeys nulled) {
    if (block.minTime >= rule.before()
        || (goes == null
            && !nulled.anyWithin(block.minTime, block.maxTime)
            && !needsMending(block))) {
      return false;
    }
    block.unpackTo(rows);
    kept.reset(rows.width(), dictionaries);
    candidate.loadId = block.loadId;
    boolean losesKey = false;
    for (int row = 0; row < rows.size(); row++) {
      candidate.row = row;
      if ((goes == null || candidate.acceptedAt() > acceptedBy || !goes.test(candidate))
          && !nulled.takesRow(rows, row)) {
        losesKey |= nulled.applyTo(rows, row);
        losesKey |=
            block.loadId == LoadState.STREAMED
                && nulled.takesLinksAt(rows.cell(Columns.TIME, row))
                && MirrorNotes.unlink(rows, row);
        losesKey |= candidate.acceptedAt() <= acceptedBy && mend(row);
        kept.append(rows, row);
      }
    }
    return losesKey || kept.size() < rows.size();
  }

  private boolean needsMending(BlockView block) {
    for (int field : rule.mendedFields()) {
      for (int row = 0; row < block.rows; row++) {
        if (!block.isNull(field, row)
            && rule.mend(block.text(field, row), block.time(row)) != null) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean mend(int row) {
    boolean hasChanged = false;
    for (int field : rule.mendedFields()) {
      if (candidate.value(field) instanceof String text
          && rule.mend(text, candidate.eventTime()) instanceof String mended) {
        rows.setText(Columns.FIRST_FIELD + field, row, mended);
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  private final class Candidate implements Removal.Row {
    int row;
    long loadId;

    @Override
    public long eventTime() {
      return rows.cell(Columns.TIME, row);
    }

    @Override
    public long acceptedAt() {
      return rows.cell(Columns.ACCEPTED, row);
    }

    @Override
    public long loadId() {
      return loadId;
    }

    @Override
    public Object id() {
      return rows.hasNumericId(row)
          ? (Object) rows.cell(Columns.ID, row)
          : new String(rows.spellId(row), StandardCharsets.UTF_8);
    }

    @Override
    public @Nullable Object value(int field) {
      int column = Columns.FIRST_FIELD + field;
      return column < rows.width() ? rows.value(column, row) : null;
    }
  }
}
