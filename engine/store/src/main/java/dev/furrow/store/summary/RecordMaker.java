package dev.furrow.store.summary;

import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.Block;
import dev.furrow.store.Loads;
import dev.furrow.store.Sight;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryWriter;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.table.BackdatedLoads;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.StoreTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Makes the records that {@link SummaryFile} describes, to be written or compared. */
abstract class RecordMaker implements SummaryWriter {
  final SummaryShelf shelf;
  final StoreTable table;
  final Order order;
  final Health health;
  final SummarisedRuns pinned;

  private final Loads realLoads;
  private final Sight sight;
  private final LoadIndex loads;
  private final EdgeRows kept;

  private long horizon;
  private boolean isPatched;

  RecordMaker(SummaryShelf shelf, StoreTable table, Order order, Loads loads, Health health) {
    this.shelf = shelf;
    this.table = table;
    this.order = order;
    this.health = health;
    realLoads = loads;
    Loads counted =
        order.foreseenLoad() == 0
            ? loads
            : new BackdatedLoads(loads.of(table.id()), order.foreseenLoad(), order.asOf());
    sight = Sight.at(order.asOf(), counted).withoutEchoes();
    this.loads = table.loads(counted);
    kept = new EdgeRows(order.fields(), table.dictionaries());
    pinned = new SummarisedRuns(table, order.from(), order.asOf(), loads, health);
  }

  @Override
  public Sight sight() {
    return sight;
  }

  /** Starts on an entity, given its blocks in the pinned runs. Returns whether it gets records. */
  final boolean begin(BlockSet blocks, long leastRows) {
    health.check();
    Background.pace();
    long rows = 0;
    horizon = Times.BEGINNING;
    isPatched = false;
    for (int i = 0; i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      LoadState load = loads.find(block.loadId);
      if (load == null || load.publishedAt() <= order.asOf()) {
        rows += block.rows;
        horizon = Math.max(horizon, block.maxTime + 1);
        isPatched |= load != null && !load.ownsRange();
      }
    }

    return rows >= leastRows && horizon <= order.serves().getLast().to();
  }

  @Override
  public void keep(Block block, int from, int to) {
    kept.add((BlockView) block, from, to);
  }

  @Override
  public void write(int summary, byte[] notes, int length) {
    try {
      if (!kept.areTextsTooLong()) {
        Buffer record = beginRecord(summary);
        record.varint(Buffer.zigzag(horizon));
        record.fixed(isPatched ? 1 : 0, 1);
        kept.writeTo(record);
        record.append(notes, 0, length);
        endRecord(summary);
      }
      kept.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns where to append all that follows the key. */
  abstract Buffer beginRecord(int summary) throws IOException;

  abstract void endRecord(int summary) throws IOException;

  final void shelve(List<Path> drafts) throws IOException {
    if (order.base() == null) {
      shelf.replace(table.id(), drafts, this::isStillUseful);
    } else {
      shelf.supplement(drafts);
    }
  }

  /** Whether an earlier summary should stay beside the new ones. */
  private boolean isStillUseful(SummaryRun earlier) {
    if (earlier.serves().to() <= order.asOf()) {
      return false;
    }
    if (order.foreseenLoad() != 0) {
      Summary serving =
          shelf.find(table.id(), earlier.serves().to() - 1, Sight.at(order.asOf(), realLoads));
      return earlier.equals(serving);
    }
    return table.loads(realLoads).find(earlier.foreseenLoad()) instanceof LoadState awaited
        && !awaited.abandoned()
        && awaited.publishedAt() > order.asOf();
  }
}
