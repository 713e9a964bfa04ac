package dev.furrow.store.segment;

import static dev.furrow.store.block.BlockHeader.CORRECTION;
import static dev.furrow.store.block.BlockHeader.ECHO;
import static dev.furrow.store.block.BlockHeader.MAIN;
import static dev.furrow.store.block.BlockHeader.SUPERSEDED;

import dev.furrow.core.HashRange;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Segment;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.RowMerge;
import dev.furrow.store.block.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes parts into one run, for a flush and a compaction alike. It keeps every version of every
 * row, and never mixes two loads or two {@linkplain BlockHeader#role roles} in a block.
 */
public final class PartMerger {
  private static final Comparator<BlockView> BY_LOAD =
      Comparator.comparingLong(block -> block.loadId);

  private final BlockSet blocks;
  private final RowMerge merge;
  private final KeptBlocks keeper;
  private final Settler settler;
  private final BlockCutter main;
  private final BlockCutter corrections;
  private final BlockCutter superseded;
  private final BlockCutter echoes;
  private final Rows unpacked = new Rows();
  private final List<BlockView> ofEntity = new ArrayList<>();
  private final List<BlockView> ofLoad = new ArrayList<>();
  private final List<BlockView> echoBlocks = new ArrayList<>();

  /** Only a closed run cuts its rows anew, into days. */
  private final boolean mayKeepCuts;

  private long loadId;

  private PartMerger(
      EntityWalk walk, @Nullable List<? extends Part> earlier, RunWriter writer, boolean isOpen) {
    blocks = walk.blocks();
    merge = new RowMerge(blocks, writer.width());
    keeper = new KeptBlocks(!isOpen);
    mayKeepCuts = isOpen || earlier == null;
    settler = new Settler(walk, earlier, isOpen);
    long lateBefore = isOpen ? writer.accepted().min() - BlockHeader.LATE : Times.BEGINNING;
    main = new BlockCutter(writer, lateBefore);
    corrections = new BlockCutter(writer, Times.BEGINNING);
    superseded = new BlockCutter(writer, Times.BEGINNING);
    echoes = new BlockCutter(writer, Times.BEGINNING);
  }

  /**
   * Writes every entity.
   *
   * @param parts from the newest to the oldest
   * @param earlier all the streamed runs that were accepted before them, or null if the new run is
   *     not to be settled
   * @param isOpen whether they are streamed, and will be rewritten when their day closes
   * @param kept the entities to write
   */
  public static void write(
      List<? extends Part> parts,
      @Nullable List<? extends Part> earlier,
      RunWriter writer,
      boolean isOpen,
      HashRange kept)
      throws IOException {
    EntityWalk walk = new EntityWalk(parts, writer.dictionaries(), TimeRange.ALL).within(kept);
    PartMerger merger = new PartMerger(walk, earlier, writer, isOpen);
    if (isOpen && earlier != null) {
      writer.filterIdentities();
    }
    while (walk.next()) {
      writer.beginEntity(walk.hash());
      merger.writeEntity();
      writer.endEntity(walk.key());
    }
  }

  private void writeEntity() throws IOException {
    if (blocks.size() == 1 && writeAlone(blocks.get(0))) {
      return;
    }
    if (mayKeepCuts && areFinishedInOneFile()) {
      for (int i = blocks.size() - 1; i >= 0; i--) {
        main.copy(blocks.get(i));
      }
      return;
    }
    ofEntity.clear();
    for (int i = 0; i < blocks.size(); i++) {
      ofEntity.add(blocks.get(i));
    }
    ofEntity.sort(BY_LOAD);
    for (int next = 0; next < ofEntity.size(); ) {
      loadId = ofEntity.get(next).loadId;
      ofLoad.clear();
      echoBlocks.clear();
      for (; next < ofEntity.size() && ofEntity.get(next).loadId == loadId; next++) {
        BlockView block = ofEntity.get(next);
        (block.role() == ECHO && block.segment() != null ? echoBlocks : ofLoad).add(block);
      }
      if (ofLoad.size() != 1 || !writeAlone(ofLoad.getFirst())) {
        writeMerged();
      }
      writeEchoes();
    }
  }

  /** Whether merging the entity's blocks would only give the same again. */
  @SuppressWarnings("ReferenceEquality")
  private boolean areFinishedInOneFile() {
    Segment file = blocks.get(0).segment();
    boolean are = file != null;
    for (int i = 0; are && i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      are = block.segment() == file && !block.isFormat1() && block.role() != CORRECTION;
    }
    return are;
  }

  /** Writes the only block of its load, unless its rows must be looked at first. */
  private boolean writeAlone(BlockView block) throws IOException {
    boolean isAllMain = settler.isAllMain(block);
    if (isAllMain && !block.hasBody()) {
      block.unpackTo(unpacked);
      main.begin(block.loadId, settler.mainFlags(), List.of());
      main.add(unpacked, 0, unpacked.size(), true);
    } else if (isAllMain) {
      block.flags |= settler.mainFlags();
      main.copy(block);
    }
    return isAllMain;
  }

  private void writeMerged() throws IOException {
    List<BlockView> kept = keeper.takeFrom(ofLoad);
    boolean hasRows = startMerge(ofLoad);
    // A stored view's read takes the latest row that it finds, and has no use for roles.
    if (hasRows && lacksIds(merge.rows())) {
      main.begin(loadId, 0, kept);
      drainInto(main);
      return;
    }
    main.begin(loadId, settler.mainFlags(), kept);
    corrections.begin(loadId, CORRECTION, List.of());
    superseded.begin(loadId, SUPERSEDED, List.of());
    echoes.begin(loadId, ECHO, List.of());
    for (; hasRows; hasRows = merge.next()) {
      writeByRole(merge.rows());
    }
    main.finish();
    corrections.finish();
    superseded.finish();
    echoes.finish();
  }

  private static boolean lacksIds(Rows rows) {
    return BlockCutter.hasNoId(rows, 0) && BlockCutter.hasNoId(rows, rows.size() - 1);
  }

  private void writeByRole(Rows rows) throws IOException {
    int count = rows.size();
    byte[] roles = settler.assign(rows, merge.isSplit());
    for (int from = 0, to = 1; from < count; from = to++) {
      while (to < count && roles[to] == roles[from]) {
        to++;
      }
      BlockCutter cutter =
          switch (roles[from]) {
            case MAIN -> main;
            case CORRECTION -> corrections;
            case SUPERSEDED -> superseded;
            default -> echoes;
          };
      cutter.add(rows, from, to, to == count && merge.isDrained());
    }
  }

  /** Nothing can change what an echo is, so those of runs are only gathered. */
  private void writeEchoes() throws IOException {
    if (echoBlocks.size() == 1) {
      echoes.copy(echoBlocks.getFirst());
    } else if (startMerge(echoBlocks)) {
      echoes.begin(loadId, ECHO, List.of());
      drainInto(echoes);
    }
  }

  private boolean startMerge(List<BlockView> inputs) {
    merge.reset();
    for (BlockView block : inputs) {
      merge.add(block);
    }
    return merge.next();
  }

  private void drainInto(BlockCutter cutter) throws IOException {
    do {
      cutter.add(merge.rows(), 0, merge.rows().size(), merge.isDrained());
    } while (merge.next());
    cutter.finish();
  }
}
