package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.REFORMED_SHARDS;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.List;

/** Judges what shards did after two nodes were lost, by docs/internals/replication.md. */
final class ReformCheck {
  /** A late copy may strand a shard, so only several losses can show that it is the rule. */
  private static final int LOSSES_TO_GENERALISE = 4;

  private ReformCheck() {}

  static void run(History history, Findings findings) {
    List<Op<Fact.LostNodes>> losses = history.all(Fact.LostNodes.class);
    List<Op<Fact.Write>> probes =
        history.succeeded(Fact.Write.class).stream().filter(op -> op.fact().probe()).toList();
    for (Op<Fact.LostNodes> loss : losses) {
      Fact.LostNodes shards = loss.fact();
      if (!shards.stranded().containsAll(shards.unwritable())) {
        findings.add(REFORMED_SHARDS, loss, "a shard with a whole copy takes no writes: " + shards);
      } else if (shards.stranded().isEmpty()
          && probes.stream().noneMatch(op -> loss.start() < op.start() && op.end() <= loss.end())) {
        findings.add(REFORMED_SHARDS, loss, "no write to all entities succeeded");
      }
    }
    long stranding = losses.stream().filter(op -> !op.fact().stranded().isEmpty()).count();
    if (losses.size() >= LOSSES_TO_GENERALISE && 2 * stranding > losses.size()) {
      findings.add(
          REFORMED_SHARDS,
          "%d of %d losses stranded a shard, which should be unusual"
              .formatted(stranding, losses.size()));
    }
  }
}
