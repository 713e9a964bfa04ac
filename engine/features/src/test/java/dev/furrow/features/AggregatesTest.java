package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.features.Shard.START;
import static dev.furrow.features.Shard.shown;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.features.fold.LiveFold;
import dev.furrow.store.engine.Reader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ranks, modes, sketches, the newest events and computed values, case by case. */
class AggregatesTest {
  private static final String VIEW = "views: [{name: v%d, version: 1, team: cards, %s}]";

  @AutoClose private Shard shard;
  private int views;

  @BeforeEach
  void open(@TempDir Path folder) {
    shard = new Shard(folder);
    shard.define(RandomLending.SOURCE);
  }

  @Test
  void aPercentileIsTheNearestRankOfItsShareAsWritten() {
    Plan plan =
        define(
            "percentile, of: days, p: 0",
            "percentile, of: days, p: 0.07",
            "percentile, of: days, p: 0.071",
            "percentile, of: days, p: 1",
            "approx_percentile, of: 'days * 1000', p: 0.5",
            "approx_percentile, of: 'days / 3', p: 0.5",
            "approx_percentile, of: 'days * 1000', where: 'days == 9', p: 0.5");
    assertThat(read(plan)).containsOnly("missing");

    IntStream.rangeClosed(1, 100).forEach(i -> stream(i, START - i, "'days': " + i));

    assertThat(read(plan)).containsExactly("1", "7", "8", "100", "49920", "16.625", "9000");
  }

  @Test
  void aModeIsTheLeastOfTheCommonestAndTheTwoZerosAreOne() {
    Plan plan =
        define("mode, of: type", "mode, of: days", "mode, of: ratio", "approx_distinct, of: ratio");
    // In UTF-16 the first would come before the second.
    stream(1, START, "'type': '\ud83d\ude00', 'days': 3, 'ratio': -0.0");
    stream(2, START, "'type': '\uff21', 'days': -2, 'ratio': 0.0");
    stream(3, START, "'days': 1, 'ratio': -1.0");

    assertThat(read(plan)).containsExactly("\uff21", "-2", "0.0", "2");
  }

  @Test
  void theNewestGoByTimeAndIdAndIncludeThoseWithoutAValue() {
    Plan plan =
        define(
            "count, newest: 3",
            "count, of: days, newest: 3",
            "sum, of: days, newest: 3",
            "first, of: days, newest: 3",
            "first, of: days, newest: 3, where: 'days != null'",
            "first, of: days, newest: 9");
    stream(9, START - 31 * DAY, "'days': 10000");
    stream(8, START - 2, "'days': 1000");
    stream(7, START - 1, "'days': 1");
    stream(5, START - 1, "'days': 100");
    stream(6, START - 1, "'days': 10");
    stream(1, START, "'days': null");

    assertThat(read(plan)).containsExactly("3", "2", "11", "10", "100", "1000");
  }

  @Test
  void theNthLastPassesOverNullsAndIsNullAmongFewer() {
    Plan plan =
        define("nth_last, of: days, n: 1", "nth_last, of: days, n: 2", "nth_last, of: days, n: 3");
    stream(1, START - 31 * DAY, "'days': 1");
    stream(2, START - 2, "'days': 2");
    stream(3, START - 1, "'days': 3");
    stream(4, START, "'days': null");

    assertThat(read(plan)).containsExactly("3", "2", "missing");
  }

  @Test
  void aSummaryServesTheLatestOfFewLoansAndTheMonthSoFar() {
    shard.define(
        VIEW.formatted(9, "source: events, features: {so_far: {agg: count, window: month}}"));
    Plan plan = define("sum, of: days, latest_per: type, where: online", "slope, of: days");
    streamLoans(0, 3000, 9);
    shard.summarise();
    stream(3000, START + 1, "'type': 'loan0', 'days': 1000, 'online': false");

    assertThat(read(plan).getFirst()).isEqualTo("36");
    assertThat(summarisedAlone(plan)).containsExactly(1L, 1L);
    assertThat(summarisedScans(shard.plan("v9@v1:so_far"))).isOne();
  }

  @Test
  void aDealersLoansAreKeptLiveAndTooManyAreRefused() {
    Plan plan = define("count, latest_per: type, where: online");
    // No number of events makes it busy, and a live fold takes in few at a time.
    LiveFold.Sizes sizes = new LiveFold.Sizes(64, 4_096, 1 << 20);
    BusyKeys keys =
        new BusyKeys(new BusyKeys.Limits(Integer.MAX_VALUE, Integer.MAX_VALUE, 0, 1 << 28, sizes));
    AtomicInteger heavyWork = new AtomicInteger();
    Evaluator live = new Evaluator(Reader.waiting(), () -> {}, heavyWork::incrementAndGet, keys);
    streamLoans(0, 50_000, 50_000);
    shard.flush();
    for (int closed = 0; closed < 40; closed++) {
      assertThat(read(live, plan)).containsExactly(Integer.toString(50_000 - closed));
      stream(-closed - 1, START + 1, "'type': 'loan%d', 'online': false".formatted(1000 * closed));
    }
    assertThat(keys.scans()).isEqualTo(40);
    assertThat(heavyWork).hasValue(0);

    for (int from = 50_000; from <= 200_000; from += 50_000) {
      streamLoans(from, from + 50_000, Integer.MAX_VALUE);
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      heavyWork.set(0);
      assertThatThrownBy(() -> read(live, plan))
          .hasMessageContaining("over 200000 values for `latest_per`");
    }
    assertThat(heavyWork).as("the work of the second refusal").hasValue(0);
    // As many numbers would fit in a live fold.
    shard.define(
        VIEW.formatted(7, "source: events, features: {f: {agg: count, latest_per: days}}"));
    assertThatThrownBy(() -> read(live, shard.plan("v7@v1:f")))
        .hasMessageContaining("over 200000 values for `latest_per`");
  }

  private void streamLoans(int from, int to, int loans) {
    String fields = "'type': 'loan%d', 'days': %d, 'online': true";
    shard.stream(
        "events",
        IntStream.range(from, to)
            .mapToObj(i -> event(i, START - i * Times.SECOND, fields.formatted(i % loans, i)))
            .collect(joining("\n")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count, window: 3mo                                 | add `align: month`
          count, window: 1y                                  | `12mo` with `align: month`
          count, window: 0mo, align: month                   | from 1mo to 1200mo
          count, window: 1mo15d, align: month                | from 1mo to 1200mo
          count, window: 90d, align: month                   | beside a window such as `3mo`
          count, window: 3mo, align: week                    | only `align: month`
          count, window: month, hop: 1d                      | not for a window of months
          last, of: days, latest_per: type                   | only for count, sum
          count, latest_per: type, newest: 3, window: 1d     | not beside `latest_per`
          count, latest_per: loan                            | has none called loan
          slope, of: type                                    | needs a number
          """)
  void aDefinitionThatCannotBeRightIsRefusedWithTheCause(String aggregate, String cause) {
    assertThatThrownBy(
            () ->
                shard.define(
                    VIEW.formatted(0, "source: events, features: {f: {agg: " + aggregate + "}}")))
        .hasMessageContaining(cause);
  }

  @Test
  void eventTimeIsTheTimeReadInAnExpressionAndElsewhereTheEvents() {
    define("first, of: event_time", "count, where: 'event_time.getHours() >= 22'");
    shard.define(
        VIEW.formatted(
            8, "uses: {since: 'v0@v1:f0'}, features: {age: {expr: event_time - since}}"));
    shard.define(VIEW.formatted(9, "features: {day: {expr: event_time.getDayOfWeek()}}"));
    Plan plan = shard.plan("v0@v1:f1", "v8@v1:age", "v9@v1:day");
    stream(1, START - 3 * HOUR, "'days': 1");
    stream(2, START - HOUR, "'days': 1");
    shard.advanceTo(START + 3 * DAY);

    assertThat(shown(shard.read(plan, 1, START + HOUR, shard.now())))
        .containsExactly("1", "14400.0", "1")
        .isEqualTo(shown(shard.train(plan, 1, START + HOUR, shard.now())));
  }

  @Test
  void noNewNameMayChangeWhatAFeatureMeans() {
    define("sum, of: amount-days", "max, of: event_time");
    shard.define(VIEW.formatted(9, "features: {at: {expr: event_time}}"));

    for (String field : List.of("amount-days", "event_time")) {
      assertThatThrownBy(() -> addField(field)).hasMessageContaining("would change what v0@v1:f");
    }
    String hiding = "inputs: {event_time: timestamp}, features: {one: {expr: '1'}}";
    assertThatThrownBy(() -> shard.define(VIEW.formatted(9, hiding)))
        .hasMessageContaining("what event_time stands for");
  }

  @Test
  void anExpressionNeedsTheHistoryOfEachOfItsFields() {
    addField("fee");

    assertThat(read(define("sum, of: amount - fee", "sum, of: amount - days")))
        .containsExactly("not_available", "0.00");
  }

  @Test
  void whatCannotBeComputedOrBoundedIsRefused() {
    assertThatThrownBy(() -> define("sum, of: amount - fee"))
        .hasMessageContaining("no field 'fee'");
    assertThatThrownBy(() -> define("sum, of: amount // 2")).hasMessageContaining("a comment");
    assertThatThrownBy(() -> define("sum, of: amount > 2")).hasMessageContaining("is a boolean");
    assertThatThrownBy(() -> define("percentile, of: type, p: 1")).hasMessageContaining("a string");
    String[] many = Collections.nCopies(1001, "approx_distinct, of: type").toArray(String[]::new);
    assertThatThrownBy(() -> define(many)).hasMessageContaining("over 1000 aggregates");
  }

  @Test
  void aSummaryServesEachThroughACorrectionAndNoneKeepsOthersFromIt() {
    Plan plan =
        define(
            "percentile, of: 'days % 100', p: 0.5",
            "mode, of: type",
            "approx_distinct, of: 'days % 200'",
            "approx_percentile, of: days, p: 0.5",
            "sum, of: days, newest: 5",
            "sum, of: days + 1",
            "percentile, of: 'days * 1000000000000', p: 0.5"); // Too many bytes for a record.
    shard.stream(
        "events",
        IntStream.range(0, 3000)
            .mapToObj(i -> event(i, START - i * MINUTE, "'type': 't" + i % 3 + "', 'days': " + i))
            .collect(joining("\n")));
    shard.summarise();
    assertThat(read(plan))
        .containsExactly("49", "t0", "198", "1496", "10", "4501500", "1499000000000000");
    assertThat(summarisedAlone(plan)).containsExactly(1L, 1L, 1L, 1L, 1L, 1L, 0L);
    assertThat(summarisedScans(plan)).isOne();

    stream(3, START - 3 * MINUTE, "'type': 't2', 'days': 203");

    assertThat(read(plan))
        .containsExactly("49", "t2", "198", "1496", "210", "4501700", "1499000000000000");
    assertThat(summarisedAlone(plan)).containsExactly(1L, 1L, 1L, 1L, 1L, 1L, 0L);

    stream(3, START - 3 * MINUTE, "'_deleted': true");

    assertThat(read(plan))
        .containsExactly("50", "t1", "198", "1496", "12", "4501496", "1500000000000000");
    assertThat(summarisedAlone(plan)).containsExactly(1L, 1L, 0L, 1L, 0L, 1L, 0L);
  }

  @Test
  void aGiantGetsSketchesFromCheckpointsAndExactValuesInPasses() {
    Plan exact =
        define(
            "percentile, of: days, p: 0.25",
            "percentile, of: ratio, p: 0.75",
            "mode, of: days",
            "mode, of: type");
    Plan quick =
        define(
            "approx_distinct, of: type",
            "approx_percentile, of: days, p: 0.25",
            "sum, of: days, newest: 2, where: 'days < 10'",
            "mode, of: 'days % 7'");
    RowBatch.Builder rows = RowBatch.builder(shard.catalog().table("events").schema());
    Row row = new Row(5);
    for (int i = 1; i <= 600_000; i++) {
      int n = i == 600_000 ? 543_210 : i;
      row.clear().entity(EntityKey.of(1)).time(START - i * Times.SECOND).id(i);
      rows.add(row.setString(0, "card" + n).set(2, n).setDouble(3, (n - 300_000) / 8.0));
    }
    shard.write("events", LoadState.STREAMED, rows.build());
    shard.flush();
    shard.compact();
    AtomicInteger longWork = new AtomicInteger();
    AtomicInteger heavyWork = new AtomicInteger();
    Evaluator watched =
        new Evaluator(
            Reader.waiting(),
            longWork::incrementAndGet,
            heavyWork::incrementAndGet,
            Shard.busyFrom(Integer.MAX_VALUE, 0));

    assertThat(read(watched, quick)).containsExactly("606943", "150528", "3", "1");
    assertThat(longWork).hasValue(0);
    assertThat(read(watched, exact)).containsExactly("150000", "18750.0", "543210", "card543210");
    assertThat(heavyWork).hasPositiveValue();
  }

  private void addField(String name) {
    shard.define(RandomLending.SOURCE.replace("{type:", "{" + name + ": long, type:"));
  }

  private Plan define(String... aggregates) {
    int view = views++;
    String features =
        IntStream.range(0, aggregates.length)
            .mapToObj(i -> "f%d: {window: 30d, agg: %s}".formatted(i, aggregates[i]))
            .collect(joining(", "));
    shard.define(VIEW.formatted(view, "source: events, features: {" + features + "}"));
    return shard.plan(
        IntStream.range(0, aggregates.length)
            .mapToObj(i -> "v%d@v1:f%d".formatted(view, i))
            .toArray(String[]::new));
  }

  private List<Long> summarisedAlone(Plan plan) {
    return plan.refs().stream().map(ref -> summarisedScans(shard.plan(ref.toString()))).toList();
  }

  private long summarisedScans(Plan plan) {
    long before = Evaluator.summarisedScans();
    assertThat(read(plan)).isEqualTo(read(Plan.compileWithTimes(shard.catalog(), plan.refs())));
    return Evaluator.summarisedScans() - before;
  }

  private List<String> read(Plan plan) {
    return read(shard.evaluator, plan);
  }

  private List<String> read(Evaluator evaluator, Plan plan) {
    long now = shard.now();
    return shown(
        evaluator.read(plan, shard.catalog(), shard.store, EntityKey.of(1), now, now, Inputs.NONE));
  }

  private void stream(int id, long time, String fields) {
    shard.stream("events", event(id, time, fields));
  }

  private static String event(int id, long time, String fields) {
    return "{'borrower': 1, 'id': %d, 'time': '%s', %s}"
        .formatted(id, Times.format(time), fields)
        .replace('\'', '"');
  }
}
