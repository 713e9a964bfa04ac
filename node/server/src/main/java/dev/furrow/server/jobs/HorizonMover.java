package dev.furrow.server.jobs;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.core.Futures;
import dev.furrow.registry.Command;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.timeline.Timeline;
import java.time.Duration;

/** On the registry's leader, asks for each step of a {@link Retention} that is due. */
public final class HorizonMover implements AutoCloseable {
  private final Periodic schedule;

  public HorizonMover(Timeline timeline) {
    schedule = new Periodic("horizons", Duration.ofSeconds(1), () -> stepIfDue(timeline));
  }

  private static void stepIfDue(Timeline timeline) {
    Catalog catalog = timeline.catalog();
    long time = timeline.time();
    if (timeline.isLeader()
        && !catalog.restores().awaitConfirmation()
        && catalog.retentions().stream().anyMatch(retention -> retention.isDueAt(time))
        && catalog.cluster().clock().farAhead(time) == 0) {
      Futures.await(timeline.submit(Actor.CLUSTER, null, new Command.MoveHorizons()));
    }
  }

  @Override
  public void close() {
    schedule.close();
  }
}
