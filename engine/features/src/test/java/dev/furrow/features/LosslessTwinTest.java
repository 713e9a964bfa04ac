package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.core.Times.SECOND;
import static dev.furrow.features.Shard.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.registry.Command;
import dev.furrow.testing.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One history goes to a shard that has every row on time, and to one that loses rows or imports
 * them later. The first is the oracle, so no rule of the manual is taken on trust.
 */
class LosslessTwinTest {
  private static final int ENTITIES = 3;
  private static final long FIRST = START - 30 * DAY;
  private static final String MARKED = "marked";
  private static final List<Long> AGOS = List.of(0L, 20 * MINUTE, 3 * HOUR, 2 * DAY);
  private static final List<Gap.Cause> READERS_FINDS =
      List.of(
          Gap.Cause.RETENTION,
          Gap.Cause.COMPACTION,
          Gap.Cause.TRUNCATION,
          Gap.Cause.RECREATED,
          Gap.Cause.SKIPPED,
          Gap.Cause.REJECTS);

  private enum Loss {
    NONE,
    IN_KAFKA,
    RESTORE,
    RETIREMENT,
    ERASURE
  }

  private record Event(int entity, int id, long time) {}

  @TempDir private Path folder;
  @AutoClose private Shard whole;
  @AutoClose private Shard lossy;
  private SplittableRandom random;
  private final List<Event> events = new ArrayList<>();
  private final List<Event> lost = new ArrayList<>();
  private final List<Long> instants = new ArrayList<>();
  private long now = START;
  private long maxFuture;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPlainValueOfAStreamIsTheTwins(int seed) {
    open(seed);
    maxFuture = pick(List.of(10 * MINUTE, HOUR, 5 * HOUR));
    defineStreams();
    List<Loss> all = List.of(Loss.values());
    List<Loss> losses = seed % 6 < all.size() ? List.of(all.get(seed % 6)) : all;
    for (int step = 0; step < 25; step++) {
      switch (random.nextInt(10)) {
        case 0, 1 -> lose(pick(losses));
        case 2 -> loadAllSoFar();
        case 3 -> acceptGaps();
        case 4 -> sendAgainAndClose();
        default -> {
          List<Event> sent = happen();
          both(shard -> send(shard, sent));
        }
      }
      pass(MINUTE + random.nextLong(40 * MINUTE));
      instants.add(now);
    }

    for (String ref : List.of("spend@v1:short", "spend@v1:hopping", "profile@v1:amount")) {
      compareStreams(ref, losses.equals(List.of(Loss.NONE)));
    }
  }

  private void compareStreams(String ref, boolean isClean) {
    Plan wholePlan = whole.plan(ref);
    Plan plan = lossy.plan(ref);
    for (long asOf : instants) {
      for (long ago : AGOS) {
        for (int entity : IntStream.range(0, ENTITIES).toArray()) {
          String truth = shown(() -> whole.read(wholePlan, entity, asOf - ago, asOf));
          String served = shown(() -> lossy.read(plan, entity, asOf - ago, asOf));
          String trained = shown(() -> train(plan, entity, ago, asOf));
          assertThat(truth).isNotEqualTo(MARKED);
          assertThat(List.of(served, trained))
              .as(() -> describe(ref, ago, asOf) + " of " + entity + ", served and trained")
              .isSubsetOf(truth, isClean ? truth : MARKED);
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLoadOfTheMarkedTimesMakesEveryValueWholeAgain(int seed) {
    open(seed);
    maxFuture = HOUR;
    defineStreams();
    pass(HOUR);
    lose(pick(List.of(Loss.IN_KAFKA, Loss.RESTORE, Loss.RETIREMENT)));
    pass(maxFuture + MINUTE);
    loadAllSoFar();
    pass(MINUTE);
    instants.add(now);

    compareStreams("spend@v1:hopping", /* isClean= */ true);
  }

  private void defineStreams() {
    both(shard -> shard.define(streams(false)));
    tableIds().forEach(id -> both(shard -> shard.submit(new Command.ReportHttpRows(id))));
  }

  private String streams(boolean retired) {
    return """
        sources: [{name: events, id: id, %1$s, fields: {amount: long}}]
        views:
          - {name: profile, version: 1, %1$s, features: {amount: long}, ttl: 6h}
          - {name: spend, version: 1, team: cards, source: events, features: {
              short: {agg: sum, of: amount, window: 15m},
              hopping: {agg: sum, of: amount, window: 2h, hop: 1h}}}
        """
        .formatted(
            "team: cards, entity: borrower, time: at, feed: stream, watermark: caught_up, complete_from: %s, max_future: %s, retired: %s"
                .formatted(Times.format(FIRST), Durations.formatMicros(maxFuture), retired));
  }

  /** A row for each entity, late or dated ahead. */
  private List<Event> happen() {
    for (int entity = 0; entity < ENTITIES; entity++) {
      events.add(new Event(entity, events.size() + 1, now + random.nextLong(-HOUR, maxFuture)));
    }
    return List.copyOf(events.subList(events.size() - ENTITIES, events.size()));
  }

  private void lose(Loss way) {
    long before = now;
    List<Event> rows = happen();
    send(whole, rows);
    switch (way) {
      case NONE -> send(lossy, rows);
      case IN_KAFKA -> {
        Gap.Cause cause = pick(READERS_FINDS);
        String key = (cause == Gap.Cause.REJECTS ? Gap.UNTRACED : "") + now;
        TimeRange range = new TimeRange(FIRST, now + SECOND);
        tableIds()
            .forEach(id -> lossy.submit(new Command.OpenGap(id, key, cause, range, before, "")));
      }
      case RESTORE -> lossy.restoreAt(now + SECOND);
      case RETIREMENT -> {
        lossy.define(streams(true));
        lossy.define(streams(false));
        // Its writers are refused meanwhile, and so know that late rows are theirs to send again.
        send(lossy, rows.stream().filter(row -> row.time() < now + SECOND).toList());
      }
      case ERASURE -> {
        send(lossy, rows);
        int entity = random.nextInt(ENTITIES);
        if (random.nextBoolean()) {
          lossy.erase("borrower", entity);
        } else {
          // The rows came after the shards were asked, and the node dies before it asks again.
          lossy.submit(
              Command.Erase.of(
                  lossy.catalog().cluster(), "borrower", EntityKey.of(entity), "asked", before));
        }
      }
    }
    lost.addAll(rows);
  }

  private Stream<Integer> tableIds() {
    return Stream.of("events", "profile@v1").map(name -> lossy.catalog().table(name).id());
  }

  private void loadAllSoFar() {
    TimeRange range = new TimeRange(FIRST, now);
    for (String table : List.of("events", "profile@v1")) {
      both(shard -> shard.load(table, LoadState.Kind.LOAD, range, null, within(range)));
    }
  }

  private void acceptGaps() {
    lossy.catalog().gaps().forEach(gap -> lossy.submit(new Command.AcceptGap(gap.id(), "gone")));
  }

  private void sendAgainAndClose() {
    send(lossy, lost);
    lost.clear();
    for (Gap gap : lossy.catalog().gaps()) {
      lossy.submit(new Command.CloseGap(gap.id(), gap.latest().range(), "sent again"));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void trainingOnABatchSourcesImportsEqualsServingItsLoads(int seed) {
    open(seed);
    both(shard -> shard.define(ledger("UTC", "window: 3d, hop: 1d")));
    long border = START + random.nextLong(4 * DAY);
    long end = START + 10 * DAY;
    List<Long> delays = List.of(0L, 5 * HOUR, DAY, 3 * DAY);
    long olderDelay = pick(delays);
    long newerDelay = random.nextBoolean() ? olderDelay : pick(delays);
    for (long time = FIRST + 7; time < end; time += 3 * HOUR) {
      events.add(new Event(0, events.size() + 1, time));
    }
    // A loader can only go as far as all rows have come.
    for (long loaded = FIRST; now < end - DAY; instants.add(now)) {
      pass(HOUR + random.nextLong(DAY - 2 * HOUR));
      long instant = now + SECOND;
      long arrived =
          instant - olderDelay < border
              ? instant - olderDelay
              : Math.max(border, instant - newerDelay);
      TimeRange range = new TimeRange(loaded, Math.min(arrived, now));
      if (range.from() < range.to()) {
        whole.load("ledger", LoadState.Kind.LOAD, range, null, within(range));
        loaded = range.to();
      }
      pass(SECOND);
    }
    pass(5 * DAY);
    if (random.nextBoolean()) {
      importLedger(new TimeRange(FIRST, end), pick(List.of(0L, 20 * DAY)));
    }
    importLedger(new TimeRange(FIRST, border), olderDelay);
    importLedger(new TimeRange(border, end), newerDelay);

    for (String ref : List.of("booked@v1:total", "booked@v1:days")) {
      for (long asOf : instants) {
        for (long ago : AGOS) {
          assertThat(shown(() -> train(lossy.plan(ref), 0, ago, asOf)))
              .as(describe(ref, ago, asOf))
              .isNotEqualTo(MARKED)
              .isEqualTo(shown(() -> whole.read(whole.plan(ref), 0, asOf - ago, asOf)));
        }
      }
    }
  }

  @Test
  @KnownBug(failsWith = "days in training")
  void andOfLoadsThatComeOnlyOnceADay() {
    open(0);
    both(shard -> shard.define(ledger("UTC", "window: 7d, hop: 1d")));
    for (long midnight = FIRST; midnight < START; midnight += DAY) {
      events.add(new Event(0, events.size() + 1, midnight));
    }
    TimeRange range = new TimeRange(FIRST, START);
    whole.load("ledger", LoadState.Kind.LOAD, range, null, within(range));
    pass(6 * HOUR);
    importLedger(range, DAY);

    assertThat(shown(() -> whole.readWaiting(whole.plan("booked@v1:days"), 0))).isEqualTo("7");
    assertThat(shown(() -> train(lossy.plan("booked@v1:days"), 0, 0, now)))
        .as("days in training")
        .isIn("7", MARKED);
  }

  @Test
  @KnownBug(failsWith = "at its old time")
  void aChangeThatDatesAnEventBeforeAnErasureTakesItAway() {
    open(0);
    maxFuture = HOUR;
    defineStreams();
    lossy.erase("borrower", 0);
    pass(DAY);
    for (long time : List.of(now, START - DAY)) {
      Row change =
          new Row(1)
              .entity(EntityKey.of(0))
              .id("1")
              .time(time)
              .set(0, 900)
              .provenance(Provenance.POSTED_NOW);
      RowBatch rows =
          RowBatch.builder(lossy.catalog().table("events").schema()).add(change).build();
      both(shard -> shard.write("events", LoadState.STREAMED, rows));
    }

    assertThat(shown(() -> whole.readWaiting(whole.plan("spend@v1:short"), 0))).isEqualTo("0");
    assertThat(shown(() -> lossy.readWaiting(lossy.plan("spend@v1:short"), 0)))
        .as("at its old time")
        .isIn("0", MARKED);
  }

  private void importLedger(TimeRange range, long delay) {
    Duration after = Duration.of(delay, ChronoUnit.MICROS);
    lossy.load("ledger", LoadState.Kind.IMPORT, range, after, within(range));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWeekOfRowsDatedAtMidnightHasSevenDaysInEveryZone(int seed) {
    open(seed);
    List<String> near = List.of("Europe/London", "Europe/Lisbon", "Atlantic/Azores", "CET");
    List<String> all = ZoneId.getAvailableZoneIds().stream().sorted().toList();
    ZoneId zone = ZoneId.of(pick(seed % 3 == 0 ? near : all));
    try {
      whole.define(ledger(zone.getId(), "window: 7d, hop: 1d"));
    } catch (FurrowException refusal) {
      assertThat(refusal).hasMessageContaining("`window: 7d12h`");
      whole.define(ledger(zone.getId(), "window: 7d12h"));
    }
    List<Long> midnights =
        LocalDate.of(2026, 3, 1)
            .datesUntil(LocalDate.of(2026, 11, 15))
            .map(day -> day.atStartOfDay(zone).toEpochSecond() * SECOND)
            .toList();
    midnights.forEach(time -> events.add(new Event(0, events.size() + 1, time)));

    for (int from = 0, to = 10; to < midnights.size(); from = to, to += 6) {
      TimeRange range = new TimeRange(midnights.get(from), midnights.get(to));
      whole.load("ledger", LoadState.Kind.LOAD, range, null, within(range));
      assertThat(shown(() -> whole.readWaiting(whole.plan("booked@v1:days"), 0)))
          .as("the week up to %s in %s", Times.format(range.to()), zone)
          .isEqualTo("7");
    }
  }

  @Test
  @KnownBug(failsWith = "an earlier week")
  void andSoHasOneThatIsReadBeforeTheNewestLoadsEnd() {
    open(0);
    whole.define(ledger("UTC", "window: 7d12h"));
    for (long midnight = FIRST; midnight < START; midnight += DAY) {
      events.add(new Event(0, events.size() + 1, midnight));
    }
    TimeRange range = new TimeRange(FIRST, START);
    long loaded = whole.load("ledger", LoadState.Kind.LOAD, range, null, within(range));

    assertThat(shown(() -> whole.read(whole.plan("booked@v1:days"), 0, START - 18 * HOUR, loaded)))
        .as("an earlier week")
        .isEqualTo("7");
  }

  private static String ledger(String zone, String window) {
    return """
        sources:
          - {name: ledger, team: cards, entity: borrower, id: id, time: at, time_zone: '%s',
             feed: batch, max_lag: 9000d, fields: {amount: long}}
        views:
          - {name: booked, version: 1, team: cards, source: ledger, features: {
              total: {agg: sum, of: amount, window: 3d}, days: {agg: count, %s}}}
        """
        .formatted(zone, window);
  }

  private void open(int seed) {
    random = new SplittableRandom(seed);
    whole = new Shard(folder.resolve("whole"));
    lossy = new Shard(folder.resolve("lossy"));
  }

  private void both(Consumer<Shard> step) {
    Stream.of(whole, lossy).forEach(step);
  }

  /** In whole minutes, so that no row or hop lies in the second that a load takes. */
  private void pass(long time) {
    now = time < MINUTE ? now + time : (now + time) / MINUTE * MINUTE + 10 * SECOND;
    both(shard -> shard.advanceTo(now));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Values train(Plan plan, int entity, long ago, long asOf) {
    EntityKey key = EntityKey.of(entity);
    return lossy.evaluator.train(
        plan, lossy.catalog(), lossy.store, key, asOf - ago, asOf, lossy.now(), Inputs.NONE);
  }

  private static void send(Shard shard, List<Event> rows) {
    if (!rows.isEmpty()) {
      shard.stream("events", lines(rows.stream()));
      shard.stream("profile@v1", lines(rows.stream()));
    }
  }

  private String within(TimeRange range) {
    return lines(events.stream().filter(event -> range.contains(event.time())));
  }

  private static String lines(Stream<Event> rows) {
    return rows.map(
            row ->
                "{\"borrower\":%d,\"id\":%d,\"at\":\"%s\",\"amount\":%d}\n"
                    .formatted(row.entity(), row.id(), Times.format(row.time()), row.id()))
        .collect(Collectors.joining());
  }

  private static String shown(Supplier<Values> read) {
    try {
      Values values = read.get();
      return values.isDegraded() || values.firstNotAvailable() >= 0
          ? MARKED
          : Shard.shown(values).getFirst();
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return MARKED;
    }
  }

  private static String describe(String ref, long ago, long asOf) {
    return "%s ago %s at %s".formatted(ref, Durations.formatMicros(ago), Times.format(asOf));
  }
}
