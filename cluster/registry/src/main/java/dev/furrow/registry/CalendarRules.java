package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Calendars;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import java.util.ArrayList;
import java.util.List;

/** Keeps the {@link Calendars}. */
final class CalendarRules {
  private CalendarRules() {}

  /** Until release 0.5.0, all features counted days in UTC. */
  static void adoptZones(Deliberation deliberation) {
    List<Calendars.Adoption> adoptions = new ArrayList<>();
    for (Table table : deliberation.catalog.tables()) {
      if (table.kind() == Table.Kind.SOURCE
          && table.days() instanceof LocalDays days
          && !days.equals(LocalDays.UTC)) {
        adoptions.add(new Calendars.Adoption(deliberation.time, table.id(), days));
      }
    }
    if (!adoptions.isEmpty()) {
      put(deliberation, new Calendars(adoptions, List.of()));
    }
  }

  static Result report(Deliberation deliberation, Command.ReportZoneRules report) {
    Calendars known = deliberation.catalog.cluster().calendars();
    LocalDays days = report.days();
    if (deliberation.since(Level.V0_5) && known.isOutdatedBy(report.release(), days)) {
      put(
          deliberation,
          known.with(new Calendars.Edition(deliberation.time, report.release(), days)));
      if (known.editionAt(days.zone(), deliberation.time) instanceof Calendars.Edition former) {
        String detail = "from %s to %s".formatted(former.release(), report.release());
        deliberation.audit("amend_time_zone", days.zone(), detail, null);
      }
    }
    return deliberation.done();
  }

  private static void put(Deliberation deliberation, Calendars calendars) {
    deliberation.change(
        new Change.PutCluster(deliberation.catalog.cluster().withCalendars(calendars)));
  }
}
