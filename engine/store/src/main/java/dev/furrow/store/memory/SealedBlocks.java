package dev.furrow.store.memory;

import dev.furrow.core.EntityKey;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the full lists of rows of a memory table, and numbers the chains that result. 0 is the
 * empty.
 */
final class SealedBlocks {
  private static final int CHAIN_BYTES = 160;

  /** For the caller to fill before it {@linkplain #add adds} them. */
  final PackedRows newest = new PackedRows();

  private final MemTable owner;
  private final @Nullable Supplier<List<Part>> streamed;
  private final Sealer sealer;
  private final Rows rows = new Rows();
  private @Nullable ChainSettler settler;
  private volatile @Nullable Chain[] chains = {Chain.EMPTY};
  private int count = 1;
  private int longestChain;

  /** The chain that was last added to. It is dropped once its successor has been published. */
  private int replaced;

  /**
   * @param streamed null if nothing reads the rows as they arrive, so each list is packed just once
   */
  SealedBlocks(MemTable owner, long loadId, int width, @Nullable Supplier<List<Part>> streamed) {
    this.owner = owner;
    this.streamed = streamed;
    this.sealer = new Sealer(loadId, width);
  }

  /** Adds the {@link #newest} rows to a chain, and returns the new chain's number. */
  int add(int number, EntityKey entity, int width, Dictionaries dictionaries) {
    Chain chain = Objects.requireNonNull(get(number));
    if (replaced != 0) {
      chains[replaced] = null;
    }
    replaced = number;
    rows.reset(width, dictionaries);
    if (streamed != null) {
      var _ = sealer.reopen(chain.unsettled(), rows);
    }
    rows.append(newest);
    rows.sort();
    if (streamed == null || rows.size() < sealer.finishedRows) {
      SealedBlock previous = streamed == null ? chain.unsettled() : null;
      SealedBlock block = sealer.seal(rows, BlockHeader.CONTINUES, previous);
      if (streamed == null || !sealer.isFinished(block)) {
        return number(chain.withUnsettled(block));
      }
    }
    if (settler == null) {
      settler = new ChainSettler(owner, sealer, streamed);
    }
    return number(settler.settle(entity, chain, rows, newest));
  }

  private int number(Chain chain) {
    @Nullable Chain[] all = count == chains.length ? Arrays.copyOf(chains, 2 * count) : chains;
    all[count] = chain;
    chains = all;
    longestChain = Math.max(longestChain, chain.length());
    return count++;
  }

  /** Null once the entity has a newer chain. */
  @Nullable Chain get(int number) {
    return chains[number];
  }

  int longestChain() {
    return longestChain;
  }

  long bytes() {
    long scratch = rows.heldBytes() + newest.bytes() + (settler == null ? 0 : settler.heldBytes());
    return scratch + sealer.bytes() + (long) CHAIN_BYTES * count;
  }
}
