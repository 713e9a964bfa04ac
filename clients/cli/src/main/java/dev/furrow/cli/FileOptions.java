package dev.furrow.cli;

import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import dev.furrow.files.CsvOptions;
import dev.furrow.files.DecimalMark;
import dev.furrow.files.PointZero;
import dev.furrow.files.Quoting;
import java.nio.charset.Charset;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a file may not say about itself. */
sealed class FileOptions permits RowOptions {
  @Option(names = "--encoding", description = "Of CSV files. Default: UTF-8.")
  @Nullable Charset encoding;

  @Option(
      names = "--decimal-mark",
      paramLabel = "point|comma",
      description = "Of CSV files. Default: the one that the first rows show.")
  @Nullable DecimalMark decimalMark;

  @Option(
      names = "--quoting",
      paramLabel = "standard|none",
      description = "Of CSV files. Default: standard, unless quotes could hide rows.")
  @Nullable Quoting quoting;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "What the files write for null, such as NA. Repeat it for more.")
  Set<String> nullTexts = new HashSet<>();

  @Option(
      names = "--text",
      paramLabel = "TEXT",
      description = "What is text although exports write it for null, such as NA. Repeat it.")
  Set<String> plainTexts = new HashSet<>();

  @Option(
      names = "--point-zero",
      paramLabel = "keep|drop",
      description =
          "Whether 7995.0 in a string field of a CSV or a folder's name stays so, or is 7995.")
  @Nullable PointZero pointZero;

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

  CsvOptions csv() {
    return new CsvOptions(encoding, decimalMark, nullTexts, plainTexts, quoting, pointZero);
  }

  /** The definition's rules, with these options in place of its own. */
  TimeRules timeRules(TimeRules defined) {
    TimeRules rules =
        new TimeRules(
            timeZone != null ? timeZone : defined.zone(),
            timeUnit != null ? timeUnit : defined.unit(),
            timeFormat != null ? timeFormat : defined.format());
    if (timeFormat != null && rules.lacksZone()) {
      throw FurrowException.badInput(
          "--time-format needs the zone that such times are in; add --time-zone UTC, or one such as Europe/Prague");
    }
    boolean setsCounts = timeUnit != null && (timeZone != null || rules.countsLocally());
    if (setsCounts && rules.doubtAboutCounts() instanceof String doubt) {
      throw FurrowException.badInput(doubt);
    }
    return rules;
  }

  TableSchema applyTo(TableSchema table) {
    return table.withTime(table.timeColumn(), timeRules(table.timeRules()));
  }
}
