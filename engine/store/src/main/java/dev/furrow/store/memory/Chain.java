package dev.furrow.store.memory;

import dev.furrow.store.block.BlockSet;
import org.jspecify.annotations.Nullable;

/**
 * One entity's packed blocks in a memory table, as lists that each start with their newest. Of two
 * versions from one instant, the later in the log is in the list that is named first.
 *
 * @param unsettled rows that have not been compared with earlier ones
 * @param late first versions whose times lie far from those of the rows that came with them
 * @param length how many batches have been settled
 */
record Chain(
    @Nullable SealedBlock unsettled,
    @Nullable SealedBlock corrections,
    @Nullable SealedBlock echoes,
    @Nullable SealedBlock late,
    @Nullable SealedBlock main,
    int length) {
  static final Chain EMPTY = new Chain(null, null, null, null, null, 0);

  Chain withUnsettled(@Nullable SealedBlock block) {
    return new Chain(block, corrections, echoes, late, main, length);
  }

  void addBlocks(MemTable owner, BlockSet blocks) {
    SealedBlock.addAll(unsettled, owner, blocks);
    SealedBlock.addAll(corrections, owner, blocks);
    SealedBlock.addAll(echoes, owner, blocks);
    SealedBlock.addAll(late, owner, blocks);
    SealedBlock.addAll(main, owner, blocks);
  }
}
