package dev.furrow.store.memory;

import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Predecessors;
import dev.furrow.store.block.RowLayout;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a tail has taken between two saves. Rows are copied here as they come, while they are in the
 * processor's cache, and already in the form of {@link SpilledBatch}es. Texts are only listed.
 *
 * <p>The writer fills it, and then hands it to the one thread that spills and releases it.
 */
public final class UnsavedRows {
  private final MemTable table;
  private final MemEntities entities;
  private final Chunks chunks;

  /** Each batch follows a word with the number of texts so far, above its length. */
  private final Slabs slabs = new Slabs();

  private final IntArrayList batches = new IntArrayList();
  private final IntArrayList texts = new IntArrayList();
  private final Buffer header = new Buffer();

  // For each late row: its entity and its hash, the head that it gave that, and where its copy is.
  private final IntArrayList lateEntities = new IntArrayList();
  private final LongArrayList lateHashes = new LongArrayList();
  private final LongArrayList lateHeads = new LongArrayList();
  private final LongArrayList lateCopies = new LongArrayList();

  private int lastLayout = -1;
  private long rowCount;

  UnsavedRows(MemTable table, MemEntities entities, Chunks chunks) {
    this.table = table;
    this.entities = entities;
    this.chunks = chunks;
  }

  public MemTable table() {
    return table;
  }

  void addText(long reference) {
    texts.add((int) ~reference);
  }

  /** Takes a run that has just been appended, and returns whether any of its rows is late. */
  boolean add(RowRun run, long lateUpTo) {
    RowLayout layout = chunks.newest();
    header.truncate(0);
    SpilledBatch.beginRows(
        run, table.width(), layout.number() == lastLayout ? null : layout, header);
    lastLayout = layout.number();
    Buffer rows = chunks.packed;
    batches.add(slabs.allocate(Long.BYTES + header.size() + rows.size()));
    long start = slabs.locate(batches.topInt());
    long firstRow = start + Long.BYTES + header.size();
    NativeMemory.setWord(
        start, (long) texts.size() << Integer.SIZE | (header.size() + rows.size()));
    NativeMemory.write(start + Long.BYTES, header.bytes(), 0, header.size());
    NativeMemory.write(firstRow, rows.bytes(), 0, rows.size());
    rowCount += run.size();

    int before = lateEntities.size();
    long most = Predecessors.FREE_LOOK_UPS + rowCount / Predecessors.ROWS_PER_LOOK_UP;
    for (int row = 0; row < run.size(); row++) {
      if (run.cell(Columns.TIME, row) <= lateUpTo && lateEntities.size() < most) {
        lateEntities.add(run.entities[row]);
        lateHashes.add(run.hashes[row]);
        lateHeads.add(run.heads[row]);
        lateCopies.add(firstRow + (long) row * layout.rowBytes());
      }
    }
    return lateEntities.size() > before;
  }

  long bytes() {
    long ints = batches.size() + texts.size() + 7L * lateEntities.size();
    return slabs.bytes() + Integer.BYTES * ints;
  }

  /**
   * Gives the late rows their {@linkplain Tail marks}, in the tail and in their copies.
   *
   * @param earlier all the streamed parts from before the tail, from the newest to the oldest
   */
  public void markLate(List<Part> earlier, Runnable check) {
    Predecessors predecessors = new Predecessors(false);
    PackedRows packed = new PackedRows();
    Rows row = new Rows();
    // In the order of the files, so that look-ups share the pages of an index.
    int[] order = IntStream.range(0, lateEntities.size()).toArray();
    IntArrays.quickSort(
        order, (a, b) -> Long.compareUnsigned(lateHashes.getLong(a), lateHashes.getLong(b)));
    for (int i : order) {
      check.run();
      chunks.gatherLast(lateHeads.getLong(i), packed);
      row.reset(table.width(), table.dictionaries());
      row.append(packed);
      predecessors.reset(row);
      predecessors.ask(0);
      predecessors.begin();
      predecessors.lookUp(entities.keyOf(lateEntities.getInt(i)), earlier);
      int mark = predecessors.of(0).mark();
      NativeMemory.setBits(chunks.lastRowOf(lateHeads.getLong(i)), mark);
      NativeMemory.setBits(lateCopies.getLong(i), mark);
    }
  }

  public Batches batches() {
    return new Batches();
  }

  /** Gives the batches in order, each batch of rows after those of its texts. */
  public final class Batches {
    private int nextBatch;
    private int nextText;

    private Batches() {}

    public boolean hasNext() {
      return nextBatch < batches.size();
    }

    public void appendNext(Buffer out) {
      long start = slabs.locate(batches.getInt(nextBatch));
      long word = NativeMemory.word(start);
      int textCount = (int) (word >>> Integer.SIZE);
      if (nextText == textCount) {
        int at = out.claim((int) word);
        NativeMemory.read(start + Long.BYTES, out.bytes(), at, (int) word);
        nextBatch++;
        return;
      }
      SpilledBatch.beginTexts(table.width(), out);
      for (int end = out.size() + BlockHeader.MAX_TEXT_BYTES;
          nextText < textCount && out.size() < end;
          nextText++) {
        long reference = ~(long) texts.getInt(nextText);
        SpilledBatch.beginText(reference, chunks.textLength(reference), out);
        chunks.appendText(reference, out);
      }
    }
  }

  public void release() {
    slabs.release();
  }
}
