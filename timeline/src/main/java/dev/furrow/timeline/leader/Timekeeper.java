package dev.furrow.timeline.leader;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.Times;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.registry.Command;
import dev.furrow.timeline.feed.Sighting;
import dev.furrow.timeline.raft.RaftGroup;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one leader's clock in step with the nodes', and tells the catalog when it can't be. */
final class Timekeeper {
  private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);

  /** A sighting from further before the log's end says too little about when that was. */
  private static final long SIGHTING_REACH = 30 * Times.SECOND;

  private static final long PATIENCE = 5 * Times.SECOND;

  private final Surroundings node;
  private final RaftGroup group;
  private final RegistryState state;
  private final Clocks clocks = new Clocks();
  private final EntryClock clock;
  private CompletableFuture<?> recording = CompletableFuture.completedFuture(null);
  private long waitingSince = monotonic();

  Timekeeper(Surroundings node, RaftGroup group, RegistryState state) {
    this.node = node;
    this.group = group;
    this.state = state;
    // The time without a leader must pass even if the clocks are behind, or lag would read too low.
    long stampedBy = state.stampedBy();
    Sighting sighting = node.memory().sighting();
    boolean gapKnown = false;
    if (sighting != null) {
      long unseen = state.time() - sighting.time();
      gapKnown = unseen >= 0 && unseen <= SIGHTING_REACH;
      if (gapKnown) {
        long real =
            state.catalog().created()
                ? state.catalog().cluster().clock().realLag(unseen, state.time())
                : unseen;
        stampedBy = Math.min(stampedBy, sighting.monotonic() + real);
      }
    }
    clock =
        new EntryClock(
            clocks,
            group.voters().size() / 2 + 1,
            state.time(),
            stampedBy,
            gapKnown,
            state.ahead());
    if (sighting != null && sighting.time() <= state.time()) {
      clock.limitGap(monotonic() - sighting.monotonic());
    }
    countNodes();
    allowLeap();
  }

  EntryClock clock() {
    return clock;
  }

  void observe(String from, long wallClock, long receivedNanos) {
    clocks.observe(from, wallClock, receivedNanos / 1_000);
  }

  void forget(String silent) {
    clocks.forget(silent);
  }

  void step(Proposer proposer) {
    countNodes();
    allowLeap();
    if (!clock.isReady()) {
      giveWayInTime();
    } else if (state.catalog().created() && recording.isDone()) {
      long ahead = clock.aheadToRecord(state.ahead(), monotonic());
      if (ahead != state.ahead()) {
        if (Math.abs(ahead) > ClockHistory.FAR) {
          LOG.warn("Scores are stale: {}", ClockHistory.describe(ahead));
        }
        recording = proposer.propose(new Command.RecordTimeAhead(ahead));
      }
    }
  }

  private void allowLeap() {
    if (node.settings().isSimulated() || !state.catalog().created()) {
      clock.allowLeap(Long.MAX_VALUE / 2);
    } else if (state.ahead() < 0) {
      clock.allowLeap(state.catalog().cluster().clock().vouchedLeap() + Suspensions.totalMicros());
    } else {
      clock.allowLeap(0);
    }
  }

  /** Another member may know how long the registry was down. */
  private void giveWayInTime() {
    if (monotonic() - waitingSince > PATIENCE) {
      waitingSince = monotonic();
      LOG.warn(
          "The registry waits for a majority of all nodes to be up and agree on the time; {} are heard",
          clocks.heard());
      if (state.catalog().created() && group.voters().size() > 1) {
        var _ = group.stepDown(null);
      }
    }
  }

  private void countNodes() {
    Catalog catalog = state.catalog();
    clocks.setNodes(
        catalog.created()
            ? catalog.nodes().stream().map(NodeRecord::name).toList()
            : node.local().cluster().founders().stream()
                .map(ClusterIdentity.Founder::name)
                .toList());
  }

  private static long monotonic() {
    return System.nanoTime() / 1_000;
  }
}
