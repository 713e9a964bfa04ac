package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.features.Shard.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.registry.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values that end before the time that is read, and what the upgrade to 0.7.0 changes of them. */
class EarlyEndsTest {
  private static final String LAST_MONTH = "counts@v1:last_month";
  private static final String THIS_MONTH = "counts@v1:this_month";

  @TempDir private Path folder;
  @AutoClose private Shard shard;

  private void open(Level level) {
    shard = new Shard(folder, START - 10 * DAY, 2L << 30, level);
    shard.define(
        """
        sources:
          - {name: events, id: n, %1$s, kafka: {brokers: "kafka:9092", topic: events}}
        views:
          - {name: counts, version: 1, team: cards, source: events, features: {
              last_month: {agg: count, window: 1mo, align: month}, this_month: {agg: count, window: month}}}
          - {name: bureau, version: 1, %1$s, feed: stream, time_zone: Europe/Prague, features: {reported: timestamp}}
          - {name: ages, version: 1, team: cards, uses: {reported: "bureau@v1:reported"}, features: {
              days: {expr: "(event_time - reported) / 86400"}, month: {expr: "event_time.getMonth() + 1"}}}
        """
            .formatted(
                "team: cards, entity: id, time: at, watermark: caught_up, complete_from: 2026-01-01T00:00:00Z"));
  }

  @Test
  void aRejectMarksTheMonthThatItIsOf() {
    open(Level.NEWEST);
    long ofThisMonth = reject(1, START + DAY);
    assertThat(read(LAST_MONTH, ofThisMonth)).isEqualTo("0");
    assertThat(read(THIS_MONTH, ofThisMonth)).isEqualTo(Twins.MARKED);

    long ofLastMonth = reject(2, START - 27 * DAY);
    assertThat(read(LAST_MONTH, ofLastMonth)).isEqualTo(Twins.MARKED);
    assertThat(Twins.trained(shard, LAST_MONTH, 1, ofLastMonth)).isEqualTo(Twins.MARKED);
  }

  @Test
  void anInstantBeforeTheUpgradeKeepsItsMarksButANewSnapshotKnowsBetter() {
    open(Level.V0_6);
    long before = reject(1, START - 27 * DAY);
    Twins.finishUpgrade(shard);

    assertThat(read(LAST_MONTH, before)).isEqualTo("0");
    assertThat(read(LAST_MONTH, shard.now())).isEqualTo(Twins.MARKED);
    assertThat(Twins.trained(shard, LAST_MONTH, 1, before)).isEqualTo(Twins.MARKED);
  }

  @Test
  void aGapRefusesWholeMonthsOnlyOnceTheyHaveIt() {
    open(Level.V0_6);
    shard.advanceTo(START + 5 * DAY);
    int table = shard.catalog().table("events").id();
    TimeRange lost = new TimeRange(START + DAY, START + 2 * DAY);
    shard.submit(new Command.OpenGap(table, "lost", Gap.Cause.RETENTION, lost, lost.from(), ""));
    long before = shard.now();
    Twins.finishUpgrade(shard);
    Plan plan = shard.plan(LAST_MONTH);

    assertThat(read(LAST_MONTH, before)).isEqualTo(Twins.MARKED);
    assertThat(read(THIS_MONTH, shard.now())).isEqualTo(Twins.MARKED);
    assertThat(read(LAST_MONTH, shard.now())).isEqualTo("0");
    assertThat(Shard.shown(shard.readWaiting(plan, 1))).containsExactly("0");
    assertThat(Shard.shown(shard.read(plan, 1, START + 31 * DAY, shard.now())))
        .containsExactly("not_available");
  }

  @Test
  void soDoesAHoleBetweenAnImportAndItsStream() {
    open(Level.NEWEST);
    shard.advanceTo(START + 5 * DAY);
    shard.define(
        """
        sources: [{name: late, team: cards, entity: id, id: n, time: at, watermark: caught_up, complete_from: 2027-03-04T00:00:00Z}]
        views: [{name: lates, version: 1, team: cards, source: late, features: {n: {agg: count, window: 1mo, align: month}}}]
        """);
    String row = "{\"id\":1,\"n\":1,\"at\":\"2027-02-10T00:00:00Z\"}";
    TimeRange history = new TimeRange(START - 90 * DAY, START + DAY);
    shard.load("late", LoadState.Kind.IMPORT, history, Duration.ZERO, row);
    Plan plan = shard.plan("lates@v1:n");

    assertThat(Shard.shown(shard.readWaiting(plan, 1))).containsExactly("1");
    assertThat(Shard.shown(shard.read(plan, 1, START + 31 * DAY, shard.now())))
        .containsExactly("not_available");
  }

  /** Midnight in Prague is still February by UTC. */
  @Test
  void aMonthAgoIsThatOfTheStoredViewsZone() {
    open(Level.V0_6);
    String reported = "2027-01-31T00:00:00+01:00";
    shard.stream(
        "bureau@v1", "{\"id\":1,\"at\":\"%1$s\",\"reported\":\"%1$s\"}".formatted(reported));
    long midnight = shard.advanceTo(START - HOUR);
    List<String> served = ages(midnight, midnight);
    Twins.finishUpgrade(shard);

    assertThat(ages(midnight, shard.now())).containsExactly("1.0", "2");
    assertThat(ages(midnight, midnight)).isEqualTo(served).containsExactly("-2.0", "1");
    assertThat(Twins.trained(shard, "ages@v1:month ago 1mo", 1, midnight)).isEqualTo("1");
  }

  private List<String> ages(long time, long asOf) {
    return List.of(
        Twins.served(shard, "ages@v1:days ago 1mo", 1, time, asOf),
        Twins.served(shard, "ages@v1:month ago 1mo", 1, time, asOf));
  }

  private long reject(int record, long time) {
    shard.advanceTo(Math.max(shard.now(), START + 5 * DAY));
    int table = shard.catalog().table("events").id();
    return shard.mark(
        new RejectMark(
                table,
                EntityKey.of(1),
                record,
                time,
                time,
                false,
                null,
                shard.now(),
                Times.NEVER,
                null)
            .toRow());
  }

  private String read(String ref, long instant) {
    return Twins.served(shard, ref, 1, instant, instant);
  }
}
