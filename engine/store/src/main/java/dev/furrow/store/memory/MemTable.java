package dev.furrow.store.memory;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Postmark;
import dev.furrow.core.rows.ProvenanceColumn;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.Texts;
import dev.furrow.store.Block;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.ColumnSurvey;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Rows;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table and one load that are in no run yet, outside the heap. One thread appends
 * while any number read. That of a user's streamed rows is a {@link Tail}, which outlives saves.
 *
 * <p>An entity's rows are a list of {@link Chunks}, which a read copies and sorts. When the list is
 * full it is packed into a {@link SealedBlock}, and another begins.
 */
public final class MemTable implements Part {
  /** A read of a stored view wants one row, and would copy them all. */
  private static final int VIEW_ROWS = 56;

  /** A read compares a busy entity's newest rows with its sealed ones, so they are kept few. */
  private static final int BATCH_ROWS = 256;

  /** How long a read may take from listing a table's parts to looking into this one. */
  private static final long GRACE_SECONDS = 1;

  /** What even a table of one row keeps on the heap, mostly in buffers. */
  private static final long FIXED_BYTES = 12 << 10;

  static final int[] SURVEYED = {
    Columns.TIME, Columns.ACCEPTED, Columns.KIND, Columns.ID, Columns.AVAILABLE
  };

  private final long[] loadIds;
  private final int width;
  private final boolean readOften;
  private final Dictionaries dictionaries;
  private final Slabs slabs = new Slabs();
  private final MemEntities entities = new MemEntities(slabs);
  final Chunks chunks;
  private final SealedBlocks sealed;
  private final @Nullable Tail tail;
  private @Nullable UnsavedRows unsaved;

  private volatile long minTime = Long.MAX_VALUE;
  private volatile long maxTime = Long.MIN_VALUE;
  private volatile long minAccepted = Long.MAX_VALUE;
  private volatile long maxAccepted = Long.MIN_VALUE;

  /** Whether it is a tail of events. A stored view's rows have no ids, and are never settled. */
  private volatile boolean settles;

  // The rows in an entity's first full list, and in each later one.
  private int firstRows;
  private int laterRows;

  /** Each row that was accepted later has the origin of its entity's newest. */
  private long formerOriginsThrough = Long.MIN_VALUE;

  private long rowCount;
  private boolean hasRetractions;

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long prefetched;

  /**
   * @param streamed the table's streamed parts, if requests read its rows as they arrive; or null
   */
  public MemTable(
      long loadId,
      int width,
      Dictionaries dictionaries,
      @Nullable Supplier<List<Part>> streamed,
      boolean isTail) {
    this.loadIds = new long[] {loadId};
    this.width = width;
    this.readOften = streamed != null;
    this.dictionaries = dictionaries;
    firstRows = rowsUpTo(readOften ? VIEW_ROWS : BATCH_ROWS);
    laterRows = firstRows;
    chunks = new Chunks(slabs, width, dictionaries, isTail);
    sealed = new SealedBlocks(this, loadId, width, streamed);
    tail = isTail ? new Tail(horizonOf(Objects.requireNonNull(streamed).get())) : null;
  }

  private static long horizonOf(List<Part> earlier) {
    return earlier.stream().mapToLong(Part::maxTime).max().orElse(Long.MIN_VALUE);
  }

  private int rowsUpTo(int most) {
    return Rows.fitting(Sealer.CELL_BYTES, width, Long.BYTES, most);
  }

  /** Stores a text, and returns the reference to put in a row. */
  public long addText(byte[] bytes, int offset, int length) {
    long reference = chunks.addText(bytes, offset, length);
    if (tail != null) {
      unsaved().addText(reference);
    }
    return reference;
  }

  /** Gives each row to its entity, and returns whether a spill would look some of them up. */
  public boolean append(RowRun run) {
    store(run);
    // Without the second bound, one event dated far ahead would make every later row late.
    boolean hasLateRows =
        tail != null
            && unsaved().add(run, settles ? Math.min(tail.horizon, minAccepted) : Long.MIN_VALUE);
    run.release();
    return hasLateRows;
  }

  private UnsavedRows unsaved() {
    if (unsaved == null) {
      unsaved = new UnsavedRows(this, entities, chunks);
    }
    return unsaved;
  }

  void store(RowRun run) {
    chunks.pack(run);
    storePacked(run);
  }

  /**
   * Takes the rows that {@link Chunks#packed} has. Of the run's cells it reads {@link #SURVEYED}.
   */
  void storePacked(RowRun run) {
    ColumnSurvey times = run.range(Columns.TIME);
    minTime = Math.min(minTime, times.least);
    maxTime = Math.max(maxTime, times.greatest);
    minAccepted = Math.min(minAccepted, run.cell(Columns.ACCEPTED, 0));
    maxAccepted = run.cell(Columns.ACCEPTED, run.size() - 1);
    if (tail != null && !settles && run.hasIds()) {
      settles = true;
      firstRows = rowsUpTo(Block.MAX_ROWS);
      laterRows = rowsUpTo(BATCH_ROWS);
    }
    hasRetractions |= run.hasRetractions();
    prefetch(run);
    for (int row = 0; row < run.size(); row++) {
      add(run, row);
    }
    rowCount += run.size();
  }

  /** Cache misses are most of an append's cost. In these short loops, many overlap. */
  private void prefetch(RowRun run) {
    long[] found = run.heads;
    int distinct = 0;
    for (int row = 0; row < run.size(); row++) {
      found[distinct] = run.hashes[row];
      // A file often has an entity's rows together.
      distinct += row > 0 && run.hashes[row - 1] == run.hashes[row] ? 0 : 1;
    }
    long touched = entities.touchSlots(found, distinct);
    int known = entities.toLikely(found, distinct);
    touched += entities.toHeads(found, known);
    prefetched = touched + chunks.touchNext(found, known);
  }

  private void add(RowRun run, int row) {
    long hash = run.hashes[row];
    int entity = entities.find(hash, run.keys, run.keyStarts[row], run.keyLength(row));
    long head = entity < 0 ? EntityHead.ofChain(0) : entities.head(entity);
    int origin = tail == null ? 0 : Postmark.originOf(run.cell(Columns.AVAILABLE, row));
    if (entity >= 0 && entities.origin(entity) != origin) {
      entities.changeOrigin(entity, origin);
      formerOriginsThrough = Math.max(formerOriginsThrough, chunks.lastAcceptedOf(head));
    }
    head = chunks.append(isFull(head) ? seal(entity, head) : head, row, run.textBytes[row]);
    if (entity < 0) {
      entity =
          entities.add(
              entity, head, hash, origin, run.keys, run.keyStarts[row], run.keyLength(row));
    } else {
      entities.publish(entity, head);
    }
    run.entities[row] = entity;
    run.heads[row] = head;
  }

  private boolean isFull(long head) {
    int rows = EntityHead.rows(head);
    return rows >= firstRows
        || EntityHead.isFullOfText(head)
        || (rows == laterRows && chunks.chainOf(head) != 0);
  }

  private long seal(int entity, long head) {
    int chain = chunks.gather(head, sealed.newest);
    return EntityHead.ofChain(sealed.add(chain, entities.keyOf(entity), width, dictionaries));
  }

  /**
   * For the writer: compares the partitions of some records with those that their entities' rows
   * here came from.
   *
   * @param since only the rows that were accepted from then on count
   * @param absent gets the records whose entity has no row here
   * @param foreign gets those whose entity may have a row from elsewhere
   */
  public void compareOrigins(
      RowBatch rows,
      ProvenanceColumn records,
      BitSet asked,
      long since,
      BitSet absent,
      BitSet foreign) {
    long[] found = new long[Math.min(rows.size(), RowRun.MAX_ROWS)];
    Texts keys = rows.entities();
    for (int from = 0; from < rows.size(); from += found.length) {
      int count = Math.min(found.length, rows.size() - from);
      for (int i = 0; i < count; i++) {
        found[i] = rows.entityHash(from + i);
      }
      prefetched = entities.touchSlots(found, count);
      prefetched += entities.toHeads(found, entities.toLikely(found, count));
      for (int row = from; row < from + count; row++) {
        if (!asked.get(row)) {
          continue;
        }
        int entity =
            entities.find(rows.entityHash(row), keys.bytes(), keys.offset(row), keys.length(row));
        if (entity < 0) {
          absent.set(row);
        } else if (entities.origin(entity) != Postmark.originOfPartition(records.partition(row))
            || (since <= formerOriginsThrough && entities.hadOtherOrigin(entity))) {
          foreign.set(row);
        }
      }
    }
  }

  /** For the writer: hands over a tail's rows since the last call, if there are any. */
  public @Nullable UnsavedRows takeUnsaved() {
    UnsavedRows rows = unsaved;
    unsaved = null;
    return rows;
  }

  /** Reads, only to bring it into the processor's cache, where {@link #find} starts. */
  public long touch(long hash) {
    return entities.touchSlot(hash);
  }

  @Override
  public void find(EntityKey key, BlockSet blocks) {
    findSince(key, Times.BEGINNING, blocks);
  }

  @Override
  public void findSince(EntityKey key, long acceptedFrom, BlockSet blocks) {
    if (!retain()) {
      throw FurrowException.unavailable("a read outlasted the memory that it used; try again");
    }
    try {
      int entity = entities.find(key.hash(), key.bytes(), 0, key.bytes().length);
      if (entity >= 0
          && (acceptedFrom <= minAccepted || !addNewest(entity, acceptedFrom, blocks))) {
        addBlocks(entity, blocks);
      }
    } finally {
      release();
    }
  }

  /** Returns false if the rows since that time may go on in sealed blocks. */
  private boolean addNewest(int entity, long acceptedFrom, BlockSet blocks) {
    PackedRows rows = blocks.borrowRows();
    boolean hasAll = chunks.gatherSince(entities.head(entity), acceptedFrom, rows);
    if (hasAll) {
      offer(rows, BlockHeader.CONTINUES, blocks);
    }
    return hasAll;
  }

  void addBlocks(int entity, BlockSet blocks) {
    PackedRows rows = blocks.borrowRows();
    int number;
    Chain chain;
    do {
      number = chunks.gather(entities.head(entity), rows);
      chain = sealed.get(number);
    } while (chain == null);
    if (number == 0 && tail != null && settles) {
      tail.offer(this, rows, blocks);
    } else {
      offer(rows, BlockHeader.CONTINUES, blocks);
      chain.addBlocks(this, blocks);
    }
  }

  void offer(PackedRows rows, int flags, BlockSet blocks) {
    if (rows.size() > 0) {
      BlockView view = blocks.draft();
      rows.describe(view, loadIds[0]);
      view.flags |= flags;
      view.ofRows(this, rows);
      blocks.offer();
    }
  }

  /** Like {@link #cursor}, it is only for one who has {@linkplain #retain retained} the table. */
  @Override
  public void findKeys(long hash, Collection<EntityKey> keys) {
    entities.findKeys(hash, keys);
  }

  @Override
  public Cursor cursor() {
    return new MemTableCursor(this, entities, chunks);
  }

  @Override
  public boolean retain() {
    return slabs.retain();
  }

  @Override
  public void release() {
    slabs.release();
  }

  /** Call it once, when the table is no longer among the parts that a new read would list. */
  public void retire() {
    if (takeUnsaved() instanceof UnsavedRows rows) {
      rows.release();
    }
    CompletableFuture.delayedExecutor(GRACE_SECONDS, TimeUnit.SECONDS, Runnable::run)
        .execute(slabs::release);
  }

  public boolean isTail() {
    return tail != null;
  }

  /** For the writer only: what counts toward {@link MemoryBudget#tails}. */
  public long tailBytes() {
    return tail == null ? 0 : slabs.bytes();
  }

  /** For the writer only: what counts toward {@link MemoryBudget#others}. */
  public long otherBytes() {
    long heap = FIXED_BYTES + entities.heapBytes() + chunks.heapBytes() + sealed.bytes();
    return heap + (tail == null ? slabs.bytes() : passingBytes());
  }

  /** For the writer only: the part of that which a save frees. */
  public long passingBytes() {
    return tail == null ? otherBytes() : unsaved == null ? 0 : unsaved.bytes();
  }

  /**
   * Whether it is running out of addresses, or one entity's reads would gain from a flush. Those of
   * a busy key's events would not, since they take only what is new.
   */
  public boolean wantsFlush() {
    return slabs.isNearlyFull()
        || (readOften && !settles && sealed.longestChain() >= (isTail() ? 4096 : 256));
  }

  /**
   * Whether it has many rows, and several for each entity. A read copies a whole list, even if it
   * wants one row. For any thread but the writer this is only a hint.
   */
  public boolean hasLongLists() {
    return rowCount >= Math.max(4096, 4L * entities.count());
  }

  /** Whether each entity has one row, which retracts nothing. Its load must be sealed. */
  public boolean hasOneValueEach() {
    return rowCount == entities.count() && !hasRetractions;
  }

  Dictionaries dictionaries() {
    return dictionaries;
  }

  @Override
  public long[] loadIds() {
    return loadIds;
  }

  @Override
  public long minTime() {
    return minTime;
  }

  @Override
  public long maxTime() {
    return maxTime;
  }

  @Override
  public long minAccepted() {
    return minAccepted;
  }

  @Override
  public long maxAccepted() {
    return maxAccepted;
  }

  @Override
  public long rows() {
    return rowCount;
  }

  @Override
  public int width() {
    return width;
  }
}
