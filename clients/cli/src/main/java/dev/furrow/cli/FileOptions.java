package dev.furrow.cli;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LocalDays;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a file may not say about itself. */
sealed class FileOptions extends TextOptions permits RowOptions {
  @Option(
      names = "--time-format",
      paramLabel = "PATTERN",
      description = "Such as dd.MM.yyyy. Default: the definition's time_format.")
  @Nullable String timeFormat;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Of times without one. Default: the definition's time_zone.")
  @Nullable String timeZone;

  @Option(
      names = "--time-unit",
      paramLabel = "[utc_|local_]s|ms|us|ns",
      description = "Of times that are numbers. Default: the definition's time_unit.")
  @Nullable String timeUnit;

  private record Zone(LocalDays calendar) {}

  /** The definition's rules, with these options in place of its own. */
  TimeRules timeRules(TimeRules defined) {
    TimeRules rules =
        new TimeRules(
            timeZone != null ? timeZone : defined.zone(),
            timeUnit != null ? timeUnit : defined.unit(),
            timeFormat != null ? timeFormat : defined.format(),
            defined.calendar(),
            defined.laws());
    if (timeFormat != null && rules.lacksZone()) {
      throw FurrowException.badInput(
          "--time-format needs the zone that such times are in; add --time-zone UTC, or one such as Europe/Prague");
    }
    if (timeUnit != null && rules.doubtAboutCounts() instanceof String doubt) {
      throw FurrowException.badInput(doubt);
    }
    return rules;
  }

  /** The same, with the cluster's law for the zone, which this Java may not know of. */
  TimeRules timeRules(TimeRules defined, FurrowClient client) {
    TimeRules rules = timeRules(defined);
    if (timeZone == null) {
      return rules;
    }
    try {
      Request asked = Request.get("/v1/time?zone=" + Request.escape(timeZone));
      return rules.withCalendar(client.send(asked).orThrow().as(Zone.class).calendar());
    } catch (FurrowException e) {
      // A node of release 0.5.0 does not say, and nor does one whose Java lacks the zone.
      e.rethrowUnless(ErrorCode.BAD_INPUT);
      return rules;
    }
  }

  TableSchema applyTo(TableSchema table, FurrowClient client) {
    return table.withTime(table.timeColumn(), timeRules(table.timeRules(), client));
  }
}
