package dev.furrow.server.decisions;

import dev.furrow.core.DataPlace;
import dev.furrow.net.LocalNode;
import dev.furrow.replication.Shards;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** A node's logs of decisions and of disclosures, which share a thread and stop together. */
public final class RequestLogs implements AutoCloseable {
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("decision-log").daemon().factory());
  private final ShardedLog<Decision> decisions;
  private final ShardedLog<Disclosure> disclosures;
  private final UncleanStops stops;

  public RequestLogs(
      LocalNode self, Path dataFolder, Timeline timeline, Shards shards, MeterRegistry metrics) {
    stops = new UncleanStops(self, dataFolder, timeline, writer);
    decisions =
        new ShardedLog<>(
            "decision",
            Decision.TABLE,
            (erased, row) -> erased.test(Decision.of(row)),
            DataPlace.UNSTORED_DECISIONS.in(dataFolder),
            DataPlace.DECISION_SPOOL.in(dataFolder),
            stops::wouldBeAudited,
            writer,
            timeline,
            shards,
            metrics);
    disclosures =
        new ShardedLog<>(
            "disclosure",
            Disclosure.TABLE,
            (erased, row) -> erased.test(Disclosure.of(row)),
            DataPlace.UNSTORED_DISCLOSURES.in(dataFolder),
            null,
            () -> true,
            writer,
            timeline,
            shards,
            metrics);
  }

  public ShardedLog<Decision> decisions() {
    return decisions;
  }

  public ShardedLog<Disclosure> disclosures() {
    return disclosures;
  }

  @Override
  public void close() {
    boolean keptDecisions = decisions.close();
    if (disclosures.close() && keptDecisions) {
      stops.stoppedCleanly();
    }
    writer.shutdownNow();
  }
}
