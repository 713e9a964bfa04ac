package dev.furrow.server.jobs;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.views.Calendars;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.core.ZoneLaws;
import dev.furrow.registry.Command;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.stream.Stream;

/** Tells the registry when this node's Java knows of a later law in a zone that is in use. */
public final class ZoneRulesReporter implements AutoCloseable {
  private final Periodic schedule;

  public ZoneRulesReporter(Timeline timeline) {
    schedule = new Periodic("zone-rules", Duration.ofSeconds(5), () -> report(timeline));
  }

  private static void report(Timeline timeline) {
    Catalog catalog = timeline.catalog();
    if (!catalog.created()) {
      return;
    }
    Calendars known = catalog.cluster().calendars();
    for (String zone : zonesInUse(catalog)) {
      String release = ZoneRulesProvider.getVersions(zone).lastKey();
      LocalDays days = LocalDays.of(zone);
      // A definition has the leader's rules, which an older Java elsewhere must not undo.
      boolean mayReport = timeline.isLeader() || known.editionAt(zone, Times.NEVER) != null;
      if (mayReport && known.isOutdatedBy(release, days)) {
        Futures.await(
            timeline.submit(Actor.CLUSTER, null, new Command.ReportZoneRules(release, days)));
      }
    }
    String own = ZoneLaws.releaseOfThisJava();
    if (catalog.cluster().level().isAtLeast(Level.V0_6)
        && catalog.tables().stream().anyMatch(one -> one.schema().timeRules().lacksLawsOf(own))) {
      Futures.await(
          timeline.submit(Actor.CLUSTER, null, new Command.ReportZoneLaws(ZoneLaws.ofThisJava())));
    }
  }

  /** Without fixed offsets, and zones that are newer than this Java. */
  private static List<String> zonesInUse(Catalog catalog) {
    return Stream.of(
            catalog.tables().stream().flatMap(table -> Stream.ofNullable(table.days())),
            catalog.cluster().calendars().adoptions().stream().map(Calendars.Adoption::days),
            catalog.views().stream()
                .flatMap(view -> view.states().stream())
                .flatMap(state -> Stream.ofNullable(state.days())))
        .flatMap(days -> days)
        .map(LocalDays::zone)
        .distinct()
        .filter(ZoneRulesProvider.getAvailableZoneIds()::contains)
        .toList();
  }

  @Override
  public void close() {
    schedule.close();
  }
}
