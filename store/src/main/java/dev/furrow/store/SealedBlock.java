package dev.furrow.store;

import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** A packed block in a memory table, linked to the entity's one before. */
final class SealedBlock extends BlockHeader {
  final byte[] body;
  final @Nullable SealedBlock previous;
  final int chainLength;

  /** For the writer: fingerprints of the identities in the chain's finished blocks, if any. */
  final @Nullable LongSet identities;

  SealedBlock(
      BlockHeader header,
      byte[] body,
      @Nullable SealedBlock previous,
      @Nullable LongSet identities) {
    copyFrom(header);
    this.body = body;
    this.previous = previous;
    this.chainLength = previous == null ? 1 : previous.chainLength + 1;
    this.identities = identities;
  }

  int length() {
    return body.length - Buffer.SLACK;
  }
}
