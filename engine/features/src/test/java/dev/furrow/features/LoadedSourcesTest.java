package dev.furrow.features;

import static dev.furrow.core.LoadState.Kind.IMPORT;
import static dev.furrow.core.LoadState.Kind.LOAD;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sources that only loads feed. Each loaded day has one event, at noon. */
class LoadedSourcesTest {
  private static final String BATCH = "feed: batch, max_lag: 36h";
  private static final String CAUGHT_UP =
      "watermark: caught_up, complete_from: 2027-01-01T00:00:00Z";

  @TempDir Path folder;
  private Shard shard;

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void windowsEndWhereTheNewestLoadKnownThenDoes() {
    start(BATCH + ", load_every: 1d", Level.NEWEST);
    long first = load(LOAD, -30, -10);
    long second = load(LOAD, -10, -8);
    shard.submit(new Command.RevertLoad(2, null));

    assertThat(read(first, first)).isEqualTo("7, 43200.0");
    assertThat(read(day(-20) + Times.HOUR, second)).isEqualTo("7, 46800.0");
    assertThat(read(day(-9) + Times.HOUR, second)).isEqualTo("7, 46800.0");
    assertThat(read(day(-9) + Times.HOUR, shard.now())).isEqualTo("7, 43200.0");
    assertThat(read(day(-25), first)).isEqualTo("not_available, not_available");
    assertThat(read(first, first - 1)).isEqualTo("not_available, not_available");
  }

  @Test
  void aHoleBetweenLoadsMarksTheWindowsThatReachIt() {
    start(BATCH + ", load_every: 1d", Level.NEWEST);
    load(LOAD, -30, -12);
    long across = load(LOAD, -11, -10);
    shard.submit(new Command.ReopenGap(1, "that day had rows"));
    long reopened = shard.now();
    long filled = load(LOAD, -12, -11);

    assertThat(read(across, across)).isEqualTo("6, 43200.0 degraded");
    assertThat(read(reopened, reopened)).isEqualTo("not_available, not_available");
    assertThat(read(filled, filled)).isEqualTo("7, 43200.0");
  }

  @Test
  void aLaterFeatureIsSimulatedOnTheLoadsOfItsLabelsTime() {
    start(BATCH + ", load_every: 1d", Level.NEWEST);
    load(LOAD, -30, -1);
    long label = shard.advanceTo(day(0) + Times.HOUR);
    shard.advanceTo(day(9));
    load(LOAD, -1, 5);
    load(IMPORT, 5, 8);
    view(2);

    assertThat(train(2, label)).isEqualTo(train(1, label)).isEqualTo("7, 43200.0");
  }

  @Test
  void aSimulatedWindowEndsWhereAnImportsRowsHadBecomeAvailable() {
    start(BATCH + ", load_every: 1d", Level.NEWEST);
    TimeRange imported = new TimeRange(day(-60), day(-30));
    shard.load("s", IMPORT, imported, Duration.ofDays(2), rows(-60, -30));
    load(LOAD, -30, -20);

    assertThat(train(1, day(-40))).isEqualTo("7, 43200.0");
    assertThat(train(1, day(-25))).isEqualTo("not_available, not_available");
    load(IMPORT, -20, -10);
    assertThat(train(1, day(-25))).isEqualTo("not_available, not_available");
  }

  @Test
  void aCaughtUpSourceThatOnlyTookLoadsIsMarkedPastThemUntilItsFirstPost() {
    start(CAUGHT_UP, Level.NEWEST);
    long imported = load(IMPORT, -40, -30);
    long loaded = load(LOAD, -30, -10);
    shard.submit(new Command.ReportHttpRows(shard.catalog().table("s").id()));
    view(2);

    assertThat(read(imported, imported)).isEqualTo("0, missing");
    assertThat(read(loaded, loaded)).isEqualTo("0, missing degraded");
    assertThat(read(day(-10), loaded)).isEqualTo("7, 43200.0");
    assertThat(train(1, loaded)).isEqualTo(train(2, loaded)).isEqualTo("0, missing degraded");
    assertThat(read(loaded, shard.now())).isEqualTo("0, missing");
  }

  @Test
  void soIsWhatItsLoadsLeaveOutOrHaveTakenBack() {
    start(CAUGHT_UP, Level.NEWEST);
    load(LOAD, -30, -12);
    long across = load(LOAD, -11, -10);
    shard.submit(new Command.RevertLoad(1, null));

    assertThat(read(day(-10), across)).isEqualTo("6, 43200.0 degraded");
    assertThat(read(day(-20), across)).isEqualTo("7, 43200.0");
    assertThat(read(day(-20), shard.now())).isEqualTo("0, missing degraded");
  }

  @Test
  void anUpgradedSourceIsMarkedUntilItIsDeclaredBatchAndEarlierInstantsStay() {
    start(CAUGHT_UP, Level.V0_3);
    long released = load(LOAD, -30, -10);
    shard.upgrade();
    long unsurveyed = shard.now();
    shard.submit(new Command.ReportNoHttpRows(shard.catalog().table("s").id()));
    long surveyed = shard.now();
    source(BATCH);

    assertThat(read(released, released)).isEqualTo("0, missing");
    assertThat(shown(shard.train(plan(1), 1, released, unsurveyed))).isEqualTo("0, missing");
    assertThat(read(surveyed, surveyed)).isEqualTo("0, missing degraded");
    assertThat(read(shard.now(), shard.now())).isEqualTo("7, 43200.0");
  }

  @Test
  void aNewTrainingSetMarksWhatSuchASourceServedBeforeTheUpgrade() {
    start(CAUGHT_UP, Level.V0_3);
    long released = load(LOAD, -30, -10);
    shard.upgrade();
    shard.submit(new Command.ReportNoHttpRows(shard.catalog().table("s").id()));
    view(2);
    assertThat(train(1, released)).isEqualTo(train(2, released)).isEqualTo("0, missing degraded");

    source(BATCH);
    assertThat(train(1, released)).isEqualTo("0, missing degraded");
    assertThat(train(2, released)).isEqualTo("7, 43200.0");
  }

  @Test
  void aHoleFromBeforeASourceWasDeclaredBatchMarksAndDoesNotRefuse() {
    start(CAUGHT_UP, Level.NEWEST);
    load(LOAD, -30, -12);
    long across = load(LOAD, -11, -10);
    source(BATCH);
    view(2);

    assertThat(read(shard.now(), shard.now())).isEqualTo("6, 43200.0 degraded");
    assertThat(train(2, across)).isEqualTo("6, 43200.0 degraded");
    long filled = load(LOAD, -12, -11);
    assertThat(read(filled, filled)).isEqualTo("7, 43200.0");
  }

  @Test
  void aWeekHasSevenMidnightsOnceItsSourceIsDeclaredBatch() {
    start(CAUGHT_UP, Level.NEWEST);
    String atMidnight = rows(-30, -10).replace("T12:", "T00:");
    shard.load("s", LOAD, new TimeRange(day(-30), day(-10)), null, atMidnight);
    long streaming = shard.now();
    String served = read(day(-10), streaming);
    source(BATCH);
    view(2);

    assertThat(shown(shard.read(plan(2), 1, shard.now(), shard.now()))).isEqualTo("7, 86400.0");
    assertThat(read(shard.now(), shard.now())).as("midnights in a week").isEqualTo("7, 86400.0");
    assertThat(read(day(-10), streaming)).isEqualTo(served);
  }

  @Test
  void aPostThatOvertakesTheSurveyOutweighsIt() {
    start(CAUGHT_UP, Level.V0_3);
    long released = load(LOAD, -30, -10);
    shard.upgrade();
    shard.submit(new Command.ReportHttpRows(shard.catalog().table("s").id()));
    shard.submit(new Command.ReportNoHttpRows(shard.catalog().table("s").id()));

    assertThat(read(shard.now(), shard.now()))
        .isEqualTo(train(1, released))
        .isEqualTo("0, missing");
  }

  @Test
  void aStoreTellsPostedRowsFromLoadedOnesEvenWhereALoadHidesThem() {
    start(CAUGHT_UP, Level.V0_3);
    int table = shard.catalog().table("s").id();
    load(LOAD, -30, -10);
    assertThat(shard.store.hasStreamedRows(table)).isFalse();

    shard.stream("s", rows(-20, -19));
    assertThat(shard.store.hasStreamedRows(table)).isTrue();
    shard.summarise();
    shard.restart();
    assertThat(shard.store.hasStreamedRows(table)).isTrue();
  }

  @Test
  void aRowThatAnEarlierStreamMovedStillMarksTheWindowThatCountsIt() {
    start(CAUGHT_UP, Level.NEWEST);
    load(LOAD, -30, -10);
    shard.stream("s", rows(-2, -1).replace("}", ",\"__deleted\":\"false\"}"));
    source(BATCH);

    assertThat(read(shard.now(), shard.now())).endsWith("degraded");
  }

  private void start(String feed, Level level) {
    shard = new Shard(folder, Shard.START, 2L << 30, level);
    source(feed);
    view(1);
  }

  private void source(String feed) {
    shard.define("sources: [{name: s, team: t, entity: k, id: n, time: at, %s}]".formatted(feed));
  }

  private void view(int version) {
    shard.define(
        """
        views: [{name: v, version: %d, team: t, source: s, features: {
                 count: {agg: count, window: 7d}, since: {agg: time_since_last, window: 7d}}}]"""
            .formatted(version));
  }

  private long load(LoadState.Kind kind, int from, int to) {
    Duration delay = kind == IMPORT ? Duration.ZERO : null;
    return shard.load("s", kind, new TimeRange(day(from), day(to)), delay, rows(from, to));
  }

  private static String rows(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(day -> Times.format(day(day) + 12 * Times.HOUR))
        .map("{\"k\":1,\"n\":1,\"at\":\"%s\"}"::formatted)
        .collect(joining("\n"));
  }

  private String read(long time, long asOf) {
    return shown(shard.read(plan(1), 1, time, asOf));
  }

  private String train(int version, long label) {
    return shown(shard.train(plan(version), 1, label, shard.now()));
  }

  private Plan plan(int version) {
    return shard.plan("v@v" + version + ":count", "v@v" + version + ":since");
  }

  private static String shown(Values values) {
    return String.join(", ", Shard.shown(values)) + (values.isDegraded() ? " degraded" : "");
  }

  private static long day(int day) {
    return Shard.START + day * Times.DAY;
  }
}
