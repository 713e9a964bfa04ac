package dev.furrow.timeline.leader;

import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.Dispute;
import dev.furrow.timeline.wire.Heartbeat.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Says who gives way when a node has seen an entry that the registry lacks. The registry does,
 * unless an operator has recovered it since, or the entry is from a lone member that it outgrew.
 *
 * @param term in which the registry is led
 * @param members how many it has
 */
record Arbiter(Reigns reigns, long term, int members) {
  /** Null if the registry may go on. See {@link Reigns#contradicts} for when to ask. */
  @Nullable Dispute judge(String witness, Claim claim) {
    Bookmark last = reigns.newest();
    Bookmark seen = claim.entry();
    boolean alone = members == 1;
    boolean refutes =
        claim.disputed()
            || LogPosition.eraOf(claim.term()) > LogPosition.eraOf(term)
            || reigns.contradicts(seen);
    if (seen.history() != last.history() || !refutes || claim.isOverruled(term, alone)) {
      return null;
    }
    return new Dispute(last, alone, witness, reigns.lastBefore(seen), LogPosition.afterEraOf(term));
  }
}
