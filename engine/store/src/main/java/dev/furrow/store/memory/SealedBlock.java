package dev.furrow.store.memory;

import dev.furrow.core.LoadState;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.bytes.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * A packed block in a memory table, linked to the one before in its list. The n-th also has the
 * bounds of as many blocks up to it as n's lowest bit is worth, so that a search can skip those.
 */
final class SealedBlock extends BlockHeader {
  final byte[] body;
  final @Nullable SealedBlock previous;

  /** How often its rows have been {@linkplain Sealer#tidy sorted in with} those of other blocks. */
  final int tier;

  private final Span span;

  private record Span(
      int blocks, long minTime, long maxTime, long maxAccepted, @Nullable SealedBlock before) {
    Span with(Span earlier) {
      return new Span(
          blocks + earlier.blocks,
          Math.min(minTime, earlier.minTime),
          Math.max(maxTime, earlier.maxTime),
          Math.max(maxAccepted, earlier.maxAccepted),
          earlier.before);
    }
  }

  SealedBlock(BlockHeader header, byte[] body, @Nullable SealedBlock previous, int tier) {
    copyFrom(header);
    this.body = body;
    this.previous = previous;
    this.tier = tier;
    Span grown = new Span(1, minTime, maxTime, maxAccepted, previous);
    while (grown.before instanceof SealedBlock before && before.span.blocks == grown.blocks) {
      grown = grown.with(before.span);
    }
    span = grown;
  }

  int length() {
    return body.length - Buffer.SLACK;
  }

  /** Adds those of a list's blocks that a set wants, from the newest on. */
  static void addAll(@Nullable SealedBlock newest, MemTable owner, BlockSet blocks) {
    for (SealedBlock block = newest; block != null; ) {
      Span span = block.span;
      if (!blocks.wantsStreamed(span.minTime, span.maxTime, span.maxAccepted)
          && block.loadId == LoadState.STREAMED) {
        block = span.before;
        continue;
      }
      if (block.loadId != LoadState.STREAMED
          || blocks.wantsStreamed(block.minTime, block.maxTime, block.maxAccepted)) {
        BlockView view = blocks.draft();
        view.copyFrom(block);
        view.ofArray(owner, block.body, 0, block.length());
        blocks.offer();
      }
      block = block.previous;
    }
  }
}
