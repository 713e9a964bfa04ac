package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.core.Times.SECOND;
import static dev.furrow.features.Shard.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.LocalDays;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch source whose twin is loaded on time. The calendar is the oracle of what a week has. */
class LoadedTwinTest extends Twins {
  private static final List<String> AWKWARD_ZONES =
      List.of(
          "Europe/London",
          "Atlantic/Azores",
          "America/Santiago",
          "America/Havana",
          "America/Nuuk",
          "Australia/Lord_Howe",
          "UTC");
  private static final List<Long> DELAYS = List.of(0L, 5 * HOUR, DAY, 3 * DAY);

  private ZoneId zone = ZoneId.of("Europe/London");

  @ParameterizedTest
  @MethodSource("seeds")
  void trainingOnImportsEqualsServingTheLoads(int seed) {
    open(seed, seed % 4 == 0 ? Level.V0_4 : Level.NEWEST);
    pickZone();
    both(shard -> shard.define(ledger("")));
    both(Twins::finishUpgrade);
    NavigableSet<Long> ends = scheduleLoads();
    long first = ends.floor(START - 45 * DAY);
    long border = ends.floor(START + random.nextLong(30 * DAY));
    long last = ends.ceiling(START + 48 * DAY);
    long olderDelay = pick(DELAYS);
    long newerDelay = random.nextBoolean() ? olderDelay : pick(DELAYS);
    for (long time = first; time < last; time += 3 * HOUR) {
      add(time);
      add(ends.floor(time));
    }
    // A loader can only go as far as all rows have come.
    for (long loaded = first; now < START + 40 * DAY; instants.add(now)) {
      pass(HOUR + random.nextLong(7 * DAY));
      long due = now - olderDelay < border ? now - olderDelay : Math.max(border, now - newerDelay);
      if (loaded < ends.floor(due)) {
        load(whole, loaded, ends.floor(due));
        loaded = ends.floor(due);
      }
      pass(SECOND);
    }
    pass(50 * DAY);
    if (random.nextBoolean()) {
      importLedger(first, last, pick(List.of(0L, 20 * DAY)));
    }
    importLedger(first, border, olderDelay);
    importLedger(border, last, newerDelay);

    for (String feature : List.of("total", "hours", "idle", "days", "hopping")) {
      for (String ago : AGOS) {
        String ref = "booked@v1:" + feature + ago;
        for (long asOf : instants) {
          assertThat(trained(lossy, ref, 0, asOf))
              .as("%s at %s in %s", ref, Times.format(asOf), zone)
              .isNotEqualTo(MARKED)
              .isEqualTo(served(whole, ref, 0, asOf, asOf));
        }
      }
    }
  }

  /** Declares a schedule, and returns where its loads end. */
  private NavigableSet<Long> scheduleLoads() {
    String every = pick(List.of("1h", "6h", "1d", "1d", "7d", "month"));
    boolean isPlaced = every.equals("7d") || random.nextBoolean();
    LocalDateTime one =
        LocalDateTime.of(
            2026,
            10,
            isPlaced ? 1 + random.nextInt(31) : 1,
            isPlaced ? pick(List.of(0, 5, 18)) : 0,
            0);
    if (every.endsWith("h")) {
      // Elsewhere the change of the clocks leaves open when such a job runs.
      zone = ZoneId.of(pick(List.of("Europe/London", "America/New_York", "Asia/Kathmandu")));
    }
    String placed = isPlaced ? "load_ends_at: %s,".formatted(Times.format(instantOf(one))) : "";
    both(shard -> shard.define(ledger("load_every: %s, %s".formatted(every, placed))));
    NavigableSet<Long> ends = new TreeSet<>(List.of(instantOf(one)));
    for (long n = 1; ends.last() < START + 100 * DAY; n++) {
      ends.add(
          switch (every) {
            case "1h" -> ends.last() + HOUR;
            case "6h" -> instantOf(one.plusHours(6 * n));
            case "1d" -> instantOf(one.plusDays(n));
            case "7d" -> instantOf(one.plusWeeks(n));
            default -> instantOf(one.plusMonths(n));
          });
    }
    return ends;
  }

  @Test
  void anImportThatKnowsNoScheduleIsRefusedOrMarked() {
    open(0, Level.V0_4);
    lossy.define(ledger(""));
    LocalDate.of(2027, 1, 30)
        .datesUntil(LocalDate.of(2027, 3, 1))
        .forEach(day -> add(midnight(day)));
    pass(DAY);
    importLedger(FIRST, START, DAY);
    long label = START - 5 * DAY + 6 * HOUR;
    long oldSnapshot = lossy.now();
    finishUpgrade(lossy);

    assertThat(trained(lossy, "booked@v1:hopping", 0, label)).isEqualTo(MARKED);
    assertThat(shown(() -> lossy.train(lossy.plan("booked@v1:hopping"), 0, label, oldSnapshot)))
        .isEqualTo("8");
    assertThatThrownBy(() -> importLedger(FIRST, START, HOUR))
        .hasMessageContaining("`load_every: 1d`");

    lossy.define(ledger("load_every: 1d,"));
    importLedger(FIRST, START, HOUR);
    lossy.define(ledger("load_every: 1h,"));
    assertThat(trained(lossy, "booked@v1:hopping", 0, label)).isEqualTo("7");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWeekOfRowsDatedAtMidnightHasItsSevenDaysInEveryZone(int seed) {
    open(seed, Level.NEWEST);
    pickZone();
    whole.define(ledger(""));
    assertEachWeekHasSevenDays();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andAfterAnUpgradeOrAChangeOfFeed(int seed) {
    open(seed, seed % 2 == 0 ? Level.V0_4 : Level.NEWEST);
    pickZone();
    if (seed % 2 != 0 || seed % 3 == 0) {
      String stream = "watermark: caught_up, complete_from: 2027-01-01T00:00:00Z";
      whole.define(ledger("").replace("feed: batch, max_lag: 9000d", stream));
    }
    whole.define(ledger(""));
    finishUpgrade(whole);
    assertEachWeekHasSevenDays();
  }

  private void assertEachWeekHasSevenDays() {
    List<LocalDate> days = LocalDate.of(2026, 2, 1).datesUntil(LocalDate.of(2026, 11, 20)).toList();
    days.forEach(day -> add(midnight(day)));

    for (int from = 0, to = 25; to < days.size(); from = to, to += 1 + random.nextInt(9)) {
      long asOf = load(whole, midnight(days.get(from)), midnight(days.get(to)));
      assertWeekEndsWith(to, "", asOf, asOf);
      for (int day = Math.max(from, 20); day < to; day++) {
        long start = midnight(days.get(day));
        long end = midnight(days.get(day + 1));
        long time =
            pick(List.of(start, start + 30 * MINUTE, start + HOUR, end - 30 * MINUTE, end - 1));
        int ago = random.nextInt(10);
        assertWeekEndsWith(day + 1 - ago, ago == 0 ? "" : " ago " + ago + "d", time, asOf);
      }
    }
  }

  @Test
  void andInASourceWithoutAZone() {
    open(0, Level.NEWEST);
    zone = ZoneId.of("UTC");
    whole.define(ledger(""));
    lossy.define(ledger("").replace("time_zone: 'UTC',", ""));
    for (long day = FIRST; day < START; day += DAY) {
      add(day);
    }
    both(shard -> load(shard, FIRST, START));
    pass(12 * HOUR);

    String week = "booked@v1:hopping";
    assertThat(served(lossy, week, 0, now, now)).isEqualTo("7");
    assertThat(served(whole, week + " ago 2d", 0, now, now)).isEqualTo("7");
    assertThat(served(lossy, week + " ago 2d", 0, now, now))
        .as("days in the week before noon")
        .isEqualTo("7");
  }

  /** Each day's amount is its number. */
  private void assertWeekEndsWith(int number, String ago, long time, long asOf) {
    assertThat(
            Stream.of("days", "hopping", "total")
                .map(feature -> served(whole, "booked@v1:" + feature + ago, 0, time, asOf)))
        .as("%s%s", Instant.ofEpochSecond(time / SECOND).atZone(zone), ago)
        .containsExactly("7", "7", "" + (3 * number - 3));
  }

  @Test
  void aFeatureTakesItsSourcesDaysAtTheUpgradeAndKeepsThemThroughAChangeOfZone() {
    open(0, Level.V0_4);
    finishUpgrade(lossy);
    both(shard -> shard.define(ledger("")));
    LocalDate end = LocalDate.of(2026, 4, 2);
    end.minusDays(20).datesUntil(end).forEach(day -> add(midnight(day)));
    both(shard -> load(shard, midnight(end.minusDays(20)), midnight(end)));
    pass(HOUR);
    long before = now;
    Plan compiledBefore = whole.plan("booked@v1:hopping");
    finishUpgrade(whole);
    zone = ZoneId.of("Asia/Tokyo");
    both(shard -> shard.define(ledger("")));

    pass(HOUR);
    assertThat(served(whole, "booked@v1:hopping", 0, before, before)).isEqualTo("8");
    assertThat(trained(whole, "booked@v1:hopping", 0, before)).isEqualTo("8");
    assertThat(served(whole, "booked@v1:hopping", 0, now, now)).isEqualTo("7");
    assertThat(shown(() -> whole.read(compiledBefore, 0, now, now))).isEqualTo("7");
    assertThat(served(lossy, "booked@v1:hopping", 0, now, now)).isEqualTo("7");
    assertThat(served(lossy, "booked@v1:days", 0, midnight(end.minusDays(1)), now)).isEqualTo("7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderFeatureIsSimulatedInTheDaysThatItNowCounts(boolean isLoaded) {
    open(0, Level.V0_4);
    finishUpgrade(whole);
    String batch = "feed: batch, max_lag: 9000d";
    String feed = isLoaded ? batch : "watermark: caught_up, complete_from: 2026-01-01T00:00:00Z";
    both(shard -> shard.define(ledger("").replace(batch, feed)));
    both(
        shard ->
            shard.define(
                """
                views:
                  - {name: dated, version: 1, team: cards, uses: {n: "booked@v1:days"},
                     features: {at: {expr: "n >= 0 ? event_time : event_time"}}}
                """));
    long label = Times.parse("2026-04-01T23:30:00Z");
    TimeRange range = new TimeRange(label - 20 * DAY, label + 2 * DAY);
    for (long time = range.from(); time < range.to(); time += HOUR) {
      add(time);
    }
    finishUpgrade(lossy);
    both(shard -> shard.define(ledger(isLoaded ? "load_every: 1d," : "").replace(batch, feed)));
    both(shard -> shard.load("ledger", LoadState.Kind.IMPORT, range, Duration.ZERO, within(range)));

    for (String feature : List.of("booked@v1:days", "booked@v1:hopping_total", "dated@v1:at")) {
      for (String ref : List.of(feature, feature + " ago 7d")) {
        assertThat(trained(lossy, ref, 0, label))
            .as(ref)
            .isNotEqualTo(MARKED)
            .isEqualTo(trained(whole, ref, 0, label));
      }
    }
  }

  @Test
  void aNewLawCountsFromWhenItIsKnownAndNoOlderJavaUndoesIt() {
    open(0, Level.NEWEST);
    whole.define(ledger(""));
    LocalDays former = LocalDays.of("Europe/London");
    whole.submit(new Command.ReportZoneRules("2026a", former));
    zone = ZoneId.of("Europe/Paris");
    LocalDays lawful =
        LocalDays.parse(LocalDays.of(zone.getId()).text().replace("/Paris ", "/London "));
    LocalDate end = LocalDate.of(2026, 4, 2);
    end.minusDays(20).datesUntil(end).forEach(day -> add(midnight(day)));
    long before = load(whole, midnight(end.minusDays(20)), midnight(end));
    long time = midnight(end.minusDays(2)) + 12 * HOUR;
    String ref = "booked@v1:hopping_total";
    String served = served(whole, ref, 0, time, before);

    whole.submit(new Command.ReportZoneRules("2026b", lawful));
    whole.submit(new Command.ReportZoneRules("2026a", former));

    assertThat(served(whole, ref, 0, time, whole.now()))
        .isEqualTo("" + (17 + 18))
        .isNotEqualTo(served);
    assertThat(served(whole, ref, 0, time, before)).isEqualTo(served);
    assertThat(Catalog.decode(whole.catalog().encode()).cluster())
        .isEqualTo(whole.catalog().cluster());
    assertThat(whole.catalog().audit().getLast().detail()).isEqualTo("from 2026a to 2026b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSourceThatIsLoadedHourlyKeepsTodaysRowsUnderADailyHop(boolean saysSo) {
    open(0, Level.V0_4);
    whole.define(ledger("").replace("9000d", saysSo ? "3h" : "2d"));
    add(START - 3 * HOUR);
    for (int hours = saysSo ? 1 : 3; hours > 0; hours--) {
      load(whole, FIRST, START - hours * HOUR);
    }
    finishUpgrade(whole);
    whole.define(ledger(""));
    pass(HOUR);

    assertThat(served(whole, "booked@v1:hopping", 0, now, now)).isEqualTo("1");
  }

  @Test
  void onePartOfAnOlderModelCountsAgoInEachFeaturesOwnDays() {
    open(0, Level.V0_4);
    whole.define(ledger(""));
    whole.define(
        ledger("")
            .replace("ledger", "utc")
            .replace("booked", "plain")
            .replace("Europe/London", "UTC"));
    long time = Times.parse("2026-03-30T12:00:00Z");
    add(time - 2 * DAY + 30 * MINUTE);
    TimeRange range = new TimeRange(time - 9 * DAY, time);
    List.of("ledger", "utc")
        .forEach(source -> whole.load(source, LoadState.Kind.LOAD, range, null, within(range)));
    PlanPart part =
        whole.plan("plain@v1:hours ago 2d", "booked@v1:hours ago 2d").parts().getFirst();
    long before = whole.now();
    finishUpgrade(whole);

    assertThat(gathered(part, time, before)).containsExactly("0", "0");
    assertThat(gathered(part, time, whole.now())).containsExactly("0", "1");
  }

  private List<String> gathered(PlanPart part, long time, long asOf) {
    Plan alone = PlanPart.compile(whole.catalog(), part.spec());
    List<byte[]> byCalendar =
        IntStream.range(0, part.calendars().size())
            .mapToLong(calendar -> part.readAt(calendar, whole.catalog(), time, asOf))
            .mapToObj(at -> Gathered.encode(whole.read(alone, 0, at, asOf)))
            .toList();
    Inputs inputs = Inputs.NONE.with(new Gathered(List.of(Gathered.pick(part, byCalendar))));
    Plan plan =
        Plan.compile(
            whole.catalog(), part.refs().stream().map(ref -> ref.earlier(part.ago())).toList());
    return Shard.shown(
        whole.evaluator.read(
            plan, whole.catalog(), whole.store, EntityKey.of(0), time, asOf, inputs));
  }

  private void pickZone() {
    List<String> all = ZoneId.getAvailableZoneIds().stream().sorted().toList();
    zone = ZoneId.of(pick(random.nextInt(3) == 0 ? all : AWKWARD_ZONES));
  }

  private long midnight(LocalDate day) {
    return instantOf(day.atStartOfDay());
  }

  private long instantOf(LocalDateTime time) {
    return time.atZone(zone).toEpochSecond() * SECOND;
  }

  private void add(long time) {
    events.add(new Event(0, events.size() + 1, time));
  }

  private long load(Shard shard, long from, long to) {
    TimeRange range = new TimeRange(from, to);
    return shard.load("ledger", LoadState.Kind.LOAD, range, null, within(range));
  }

  private void importLedger(long from, long to, long delay) {
    TimeRange range = new TimeRange(from, to);
    Duration after = Duration.of(delay, ChronoUnit.MICROS);
    lossy.load("ledger", LoadState.Kind.IMPORT, range, after, within(range));
  }

  private String ledger(String schedule) {
    return """
        sources:
          - {name: ledger, team: cards, entity: borrower, id: id, time: at, time_zone: '%s', %s
             feed: batch, max_lag: 9000d, fields: {amount: long, partner: long}}
        views:
          - {name: booked, version: 1, team: cards, source: ledger, features: {
              total: {agg: sum, of: amount, window: 3d}, hours: {agg: count, window: 6h},
              idle: {agg: time_since_last, window: 2d},
              hopping_total: {agg: sum, of: amount, window: 2d, hop: 1d},
              days: {agg: count, window: 7d}, hopping: {agg: count, window: 7d, hop: 1d}}}
        """
        .formatted(zone, schedule);
  }
}
