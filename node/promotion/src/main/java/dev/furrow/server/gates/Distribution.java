package dev.furrow.server.gates;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.gates.Chart;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.server.training.TrainingRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A feature's values on each of some days, and their drift from the first day that has any.
 *
 * @param chart the first and the last such day side by side
 */
record Distribution(List<Day> days, @Nullable Chart chart) {
  private static final int TEXTS_SHOWN = 10;
  private static final int LONGEST_LABEL = 100;

  /** Has either figures or a problem. */
  record Day(
      @Micros long time,
      int entities,
      @Nullable Double nullShare,
      @Nullable Double degradedShare,
      @Nullable Double median,
      @Nullable Double psi,
      @Nullable String problem) {
    static Day unmeasured(long time, String problem) {
      return new Day(time, 0, null, null, null, null, problem);
    }
  }

  /** What is kept of one feature at one time, for at least one entity. It has no long text. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Values(
      long time,
      boolean isText,
      double[] numbers,
      List<String> labels,
      double nullShare,
      double degradedShare) {
    static Values of(long time, TrainingRows rows, boolean isText) {
      return new Values(
          time,
          isText,
          IntStream.range(0, rows.size())
              .mapToDouble(row -> Observations.number(rows, row, 0, isText))
              .toArray(),
          IntStream.range(0, isText ? rows.size() : 0).mapToObj(row -> label(rows, row)).toList(),
          share(rows, row -> !rows.isPresent(row, 0)),
          share(rows, rows::isDegraded));
    }

    private Day comparedWith(Values first) {
      double[] sorted = Arrays.stream(numbers).filter(Double::isFinite).sorted().toArray();
      return new Day(
          time,
          numbers.length,
          nullShare,
          degradedShare,
          isText || sorted.length == 0 ? null : sorted[(sorted.length - 1) / 2],
          isText
              ? new TextDrift(first.texts(), texts()).psi()
              : new Bins(first.numbers).psi(first.numbers, numbers),
          null);
    }

    private TextDrift.Texts texts() {
      return new TextDrift.Texts(
          numbers, IntStream.range(0, numbers.length).asDoubleStream().toArray());
    }

    private static double share(TrainingRows rows, IntPredicate counts) {
      return (double) IntStream.range(0, rows.size()).filter(counts).count() / rows.size();
    }

    /** In quotes, so that no text passes for a null or for the rest. */
    private static String label(TrainingRows rows, int row) {
      if (!rows.isPresent(row, 0)) {
        return "null";
      }
      byte[] utf8 = rows.utf8(row, 0);
      String text = new String(utf8, UTF_8);
      return text.codePointCount(0, text.length()) <= LONGEST_LABEL
          ? '"' + text + '"'
          : "\"%s\"... (%.8s)"
              .formatted(
                  text.substring(0, text.offsetByCodePoints(0, LONGEST_LABEL)), Sha256.hex(utf8));
    }

    /** The last category takes the texts that have none of their own. */
    private Chart.Series sharesOf(List<String> categories) {
      double[] shares = new double[categories.size()];
      for (String label : labels) {
        shares[Math.floorMod(categories.indexOf(label), shares.length)] += 1.0 / labels.size();
      }
      return Chart.Series.bars(date(), shares);
    }

    private String date() {
      return Times.format(time).substring(0, "2027-01-01".length());
    }
  }

  /** The measured days come oldest first. */
  static Distribution of(List<Values> measured, List<Day> unmeasured) {
    List<Day> days = new ArrayList<>(unmeasured);
    measured.forEach(day -> days.add(day.comparedWith(measured.getFirst())));
    days.sort(Comparator.comparingLong(Day::time));
    return new Distribution(
        days, measured.isEmpty() ? null : chartOf(measured.getFirst(), measured.getLast()));
  }

  private static Chart chartOf(Values first, Values last) {
    if (!last.isText) {
      return new Bins(last.numbers())
          .chart("Distribution", first.date(), first.numbers(), last.date(), last.numbers());
    }
    Map<String, Integer> counts = new TreeMap<>();
    for (Values day : List.of(first, last)) {
      day.labels().forEach(label -> counts.merge(label, 1, Integer::sum));
    }
    List<String> categories = new ArrayList<>();
    counts.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(TEXTS_SHOWN)
        .forEach(text -> categories.add(text.getKey()));
    if (counts.size() > TEXTS_SHOWN) {
      categories.add("others");
    }
    return Chart.bars(
        "Distribution",
        "value",
        "share of rows",
        categories,
        List.of(first.sharesOf(categories), last.sharesOf(categories)));
  }
}
