package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Calendars;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.core.ZoneLaws;
import dev.furrow.core.rows.TableSchema;
import java.util.ArrayList;
import java.util.List;

/** Keeps the {@link Calendars}. */
final class CalendarRules {
  static final String NO_MONTHS_YET =
      "`ago` can't count months during an upgrade; run `furrow upgrade finish` first";

  private CalendarRules() {}

  /**
   * Until release 0.6.0 stored features kept no zone, since only an {@code ago} in months needs it.
   */
  static void giveStoredFeaturesZones(Deliberation deliberation) {
    for (View view : deliberation.catalog.views()) {
      if (view.definition() instanceof StoredView
          && deliberation.catalog.table(view.tableId()).days() instanceof LocalDays days) {
        deliberation.change(
            new Change.PutView(
                view.withStates(view.states().stream().map(one -> one.withDays(days)).toList())));
      }
    }
  }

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

      // A later law may come before any node has reported the rules that a table began with.
      boolean amendsTable = false;
      for (Table table : deliberation.catalog.tables()) {
        if (table.days() instanceof LocalDays own && own.zone().equals(days.zone())) {
          amendsTable |=
              table.schema().timeRules().calendar() instanceof LocalDays kept && !kept.equals(days);
          FeedBreaks.judgeLaw(deliberation, table, days);
          deliberation.change(new Change.PutTable(withCalendar(table, days)));
        }
      }
      if (known.editionAt(days.zone(), deliberation.time) instanceof Calendars.Edition former) {
        String detail = "from %s to %s".formatted(former.release(), report.release());
        deliberation.audit("amend_time_zone", days.zone(), detail, null);
      } else if (amendsTable) {
        String detail = "from the rules of its definitions to " + report.release();
        deliberation.audit("amend_time_zone", days.zone(), detail, null);
      }
    }
    return deliberation.done();
  }

  static Result report(Deliberation deliberation, ZoneLaws laws) {
    for (Table table : deliberation.catalog.tables()) {
      if (deliberation.since(Level.V0_6)
          && table.schema().timeRules().lacksLawsOf(laws.release())) {
        deliberation.change(new Change.PutTable(withLaws(table, laws)));
      }
    }
    return deliberation.done();
  }

  private static Table withLaws(Table table, ZoneLaws laws) {
    TableSchema schema = table.schema();
    return schema.timeRules().lacksLawsOf(laws.release())
        ? table.with(
            schema.withTime(schema.timeColumn(), schema.timeRules().withLaws(laws)), table.stream())
        : table;
  }

  /**
   * Has the table's local times read by the rules that windows count in, and never by those of a
   * reader's own Java. The leader's stand in until a node has reported the zone.
   */
  static Table withKeptRules(Deliberation deliberation, Table given) {
    Table table = given;
    if (deliberation.since(Level.V0_6) && table.schema().timeRules().spellsZones()) {
      table = withLaws(table, ZoneLaws.ofThisJava());
      for (Table other : deliberation.catalog.tables()) {
        if (other.schema().timeRules().laws() instanceof ZoneLaws laws) {
          table = withLaws(table, laws);
        }
      }
    }
    if (!(table.days() instanceof LocalDays own)) {
      return table;
    }
    Calendars known = deliberation.catalog.cluster().calendars();
    if (known.editionAt(own.zone(), Times.NEVER) instanceof Calendars.Edition edition) {
      return withCalendar(table, edition.days());
    }
    return deliberation.since(Level.V0_6) && !own.rules().isFixedOffset()
        ? withCalendar(table, own)
        : table;
  }

  private static Table withCalendar(Table table, LocalDays days) {
    TableSchema schema = table.schema();
    return table.with(
        schema.withTime(schema.timeColumn(), schema.timeRules().withCalendar(days)),
        table.stream());
  }

  private static void put(Deliberation deliberation, Calendars calendars) {
    deliberation.change(
        new Change.PutCluster(deliberation.catalog.cluster().withCalendars(calendars)));
  }
}
