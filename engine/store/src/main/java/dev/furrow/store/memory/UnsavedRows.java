package dev.furrow.store.memory;

import dev.furrow.core.LoadState;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockPacker;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Predecessors;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** The rows that a tail took between two saves, in order. They stay where they are. */
public final class UnsavedRows {
  private final MemTable table;
  private final Entities entities;
  private final Chunks chunks;
  private final IntArrayList owners;
  private final LongArrayList heads;

  UnsavedRows(
      MemTable table, Entities entities, Chunks chunks, IntArrayList owners, LongArrayList heads) {
    this.table = table;
    this.entities = entities;
    this.chunks = chunks;
    this.owners = owners;
    this.heads = heads;
  }

  public MemTable table() {
    return table;
  }

  /**
   * @param earlier all the streamed parts from before the tail, from the newest to the oldest
   */
  public Batches batches(List<Part> earlier) {
    return new Batches(earlier);
  }

  /** Writes the rows as {@link SpilledBatch}es, and marks the late ones on the way. */
  public final class Batches {
    private final List<Part> earlier;
    private final Predecessors predecessors = new Predecessors(false);
    private final PackedRows packed = new PackedRows();
    private final Rows rows = new Rows();
    private final Rows late = new Rows();
    private final BlockHeader header = new BlockHeader();
    private final BlockPacker packer = new BlockPacker();
    private int lookUpsLeft =
        Predecessors.FREE_LOOK_UPS + heads.size() / Predecessors.ROWS_PER_LOOK_UP;
    private int next;

    @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
    private long prefetched;

    private Batches(List<Part> earlier) {
      this.earlier = earlier;
    }

    public boolean hasNext() {
      return next < heads.size();
    }

    public void appendNext(Buffer out) {
      int first = next;
      gather(Math.min(heads.size(), next + RowRun.mostRows(table.width())));
      header.describe(rows, 0, rows.size(), LoadState.STREAMED);
      SpilledBatch.appendHeader(header, out);
      long lateUpTo = table.lateUpTo();
      for (int row = 0; row < rows.size(); row++) {
        int entity = owners.getInt(first + row);
        int mark = packed.mark(row);
        if (mark == 0 && rows.cell(Columns.TIME, row) <= lateUpTo && lookUpsLeft > 0) {
          mark = lookUp(entity, row);
          NativeMemory.setBits(chunks.lastRowOf(heads.getLong(first + row)), mark);
        }
        SpilledBatch.beginKey(entities.keyLength(entity), mark, out);
        entities.appendKey(entity, out);
      }
      packer.pack(rows, 0, header, out);
    }

    private void gather(int end) {
      long touched = 0;
      for (int i = next; i < end; i++) {
        touched += chunks.touch(heads.getLong(i)) + entities.touch(owners.getInt(i));
      }
      prefetched = touched;
      chunks.beginGathering(packed, end - next);
      while (next < end && packed.bytes() < BlockHeader.MAX_TEXT_BYTES) {
        chunks.gatherLast(heads.getLong(next++), packed);
      }
      packed.finish();
      rows.reset(table.width(), table.dictionaries());
      rows.append(packed);
    }

    private int lookUp(int entity, int row) {
      lookUpsLeft--;
      late.reset(table.width(), table.dictionaries());
      late.append(rows, row);
      predecessors.reset(late);
      predecessors.ask(0);
      predecessors.begin();
      predecessors.lookUp(entities.keyOf(entity), earlier);
      return switch (predecessors.of(0)) {
        case FIRST -> Tail.FIRST;
        case SAME -> Tail.SAME;
        case DIFFERENT -> 0;
      };
    }
  }
}
