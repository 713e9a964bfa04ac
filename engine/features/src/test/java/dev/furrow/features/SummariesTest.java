package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.features.Shard.START;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** When a summary is used, and that the answer is then what the rows give. */
class SummariesTest {
  private static final int EVENTS = 3_000;
  private static final long GAP = 5 * MINUTE;

  /** Events in the future, the newest, one on an edge, and one deep in the pages. */
  private static final int[] CHANGING = {-40, 0, 200, 401};

  @TempDir private Path folder;
  private Shard shard;
  private Plan plan;

  @BeforeEach
  void fill() {
    shard = new Shard(folder);
    shard.define(RandomLending.SOURCE);
    shard.define(
        """
        views:
          - name: spend
            version: 1
            team: cards
            source: events
            features:
              hour: {agg: count, window: 1h}
              day: {agg: sum, of: amount, window: 24h}
              week: {agg: stddev, of: amount, window: 7d}
              hopping: {agg: sum, of: amount, window: 7d, hop: 1d}
              oldest: {agg: first, of: amount, window: 7d}
              rare: {agg: last, of: amount, where: "amount > 2000", window: 9d}
              latest: {agg: last, of: amount, window: 9d}
              kinds: {agg: count_distinct, of: amount, where: "amount < 300", window: 7d}
              ever: {agg: max, of: amount}
        """);
    plan =
        shard.plan(
            Stream.of("hour", "day", "week", "hopping", "oldest", "rare", "latest", "kinds", "ever")
                .map(name -> "spend@v1:" + name)
                .toArray(String[]::new));
    shard.stream("events", events(0, EVENTS, 0));
    shard.summarise();
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void servesAllDayAsEventsArriveAndWindowsMove() {
    for (int step = 0; step < 40; step++) {
      shard.advanceTo(shard.now() + 37 * MINUTE);
      shard.stream("events", event(EVENTS + step, shard.now() - 1, step));
      if (step % 7 == 0) {
        shard.flush();
      }
      assertThat(isSummarised()).isTrue();
    }
    assertThat(shard.summaries.areLacking(shard.store)).isFalse();
    shard.advanceTo(shard.now() + DAY);
    assertThat(isSummarised()).isFalse();
    assertThat(shard.summaries.areLacking(shard.store)).isTrue();
  }

  @Test
  void keepsSetsOfThousandsOfValuesAsFarAsTheRecordHasRoom() {
    List<String> names = IntStream.range(0, 6).mapToObj(i -> "median" + i).toList();
    shard.define(
        "views: [{name: wide, version: 1, team: cards, source: events, features: {%s%s}}]"
            .formatted(
                "kinds: {agg: count_distinct, of: amount, window: 30d},",
                names.stream()
                    .map(
                        name ->
                            "%s: {agg: percentile, p: 0.5, of: amount + %s, window: 30d}"
                                .formatted(name, name.substring(6)))
                    .collect(joining(","))));
    shard.buildCheckpoints();
    shard.summarise();

    List<Boolean> areKept = new ArrayList<>();
    for (String name : Stream.concat(Stream.of("kinds"), names.stream()).toList()) {
      plan = shard.plan("wide@v1:" + name);
      areKept.add(isSummarised());
    }

    // Each median's 3,000 values take 6 KB.
    assertThat(areKept.getFirst()).isTrue();
    assertThat(areKept.stream().skip(1).filter(kept -> kept)).hasSize(2);
  }

  @Test
  void outlivesLateRepeatedAndCorrectedEvents() {
    shard.stream("events", event(-1, START - 3 * DAY + 1, 5));
    shard.stream("events", event(400, timeOf(400), 400));
    assertThat(isSummarised()).isTrue();
    shard.flush();
    shard.compact();
    assertThat(isSummarised()).isTrue();

    shard.stream("events", event(401, timeOf(401), 7));
    assertThat(isSummarised()).isTrue();
    shard.summarise();
    assertThat(isSummarised()).isTrue();
  }

  @Test
  void givesWayOnlyWhenALostRowDecidedAValue() {
    // The greatest amount, the last of a rare kind, and the only one of its value.
    for (int event : new int[] {EVENTS - 1, 2001, 250}) {
      shard.stream("events", retraction(event, timeOf(event)));
      assertThat(isSummarised()).isFalse();
      shard.stream("events", event(event, timeOf(event), event));
      assertThat(isSummarised()).isTrue();
    }
  }

  @Test
  void outlivesMoreLateEventsThanAreLookedUp() {
    shard.stream("events", events(400, 500, 0) + "\n" + events(500, 600, 1));
    assertThat(isSummarised()).isTrue();
  }

  @Test
  void missesNoCorrectionWhoseRunHasMergedWithTheOriginals() {
    shard.stream("events", event(401, timeOf(401), 7));
    shard.mergeClosedRuns();
    assertThat(isSummarised()).isTrue();
  }

  @Test
  void missesNoRetractionWhoseRunHasMergedWithTheOriginals() {
    shard.stream("events", retraction(401, timeOf(401)));
    shard.mergeClosedRuns();
    assertThat(isSummarised()).isTrue();
  }

  @Test
  void missesNoEventThatAChangeFeedMoves() {
    Plan week = shard.plan("spend@v1:hopping");
    List<String> before = Shard.shown(shard.read(week, 1, START, shard.now()));
    String moved = event(401, timeOf(3) + 1, 401).replace("}", ",\"__deleted\":false}");
    shard.stream("events", moved);
    for (Runnable upkeep :
        List.<Runnable>of(() -> {}, shard::flush, shard::compact, shard::summarise)) {
      upkeep.run();
      assertThat(isSummarised()).isTrue();
      assertThat(Shard.shown(shard.read(week, 1, START, shard.now()))).isEqualTo(before);
    }
  }

  @Test
  void aLateEventAtTheTimeOfAPickedRowGoesByItsId() {
    for (int id : new int[] {-1, EVENTS}) {
      shard.stream("events", event(id, timeOf(0), 77 + id));
      assertThat(isSummarised()).isFalse();
    }
  }

  @Test
  void outlivesLoadsAndRevertsUnlessTheyChangeDays() {
    shard.advanceTo(START + HOUR);
    load(new TimeRange(START + MINUTE, START + HOUR));
    assertThat(isSummarised()).isTrue();
    assertThat(shard.summaries.areLacking(shard.store)).isFalse();

    load(new TimeRange(START - 3 * DAY, START - 2 * DAY));
    assertThat(isSummarised()).isTrue();
    assertThat(shard.summaries.areLacking(shard.store)).isTrue();
    shard.summarise();
    revertLastLoad();
    assertThat(isSummarised()).isTrue();

    load(new TimeRange(START - 6 * DAY, START - 2 * DAY));
    assertThat(isSummarised()).isFalse();
    revertLastLoad();
    assertThat(isSummarised()).isTrue();
  }

  @Test
  void outlivesTheCorrectionOfALagThatTheUpkeepFellInto() {
    shard.advanceTo(START + HOUR);
    shard.stream("events", events(-3, 0, 10));
    TimeRange lag = new TimeRange(timeOf(3), timeOf(-4));
    shard.load(
        "events",
        LoadState.Kind.LOAD,
        lag,
        null,
        events(-3, 4, 0) + "\n" + event(EVENTS, timeOf(1), 9));
    assertThat(isSummarised()).isTrue();
    shard.flush();
    shard.compact();
    assertThat(isSummarised()).isTrue();
  }

  @Test
  void aSummarisedPatchBeatsTheStreamUntilItIsReverted() {
    shard.load(
        "events", LoadState.Kind.PATCH, TimeRange.ALL, null, event(-1, START - 2 * DAY + 1, 5));
    shard.summarise();
    shard.stream("events", event(-1, START - 2 * DAY + 1, 900));
    shard.flush();
    assertThat(isSummarised()).isTrue();
    revertLastLoad();
    assertThat(isSummarised()).as("the patch had a value that is counted once").isFalse();
  }

  @Test
  void survivesARestart() {
    shard.restart();
    assertThat(isSummarised()).isTrue();
    assertThat(shard.summaries.areLacking(shard.store)).isFalse();
  }

  @Test
  void keepsTextsOfAFieldThatOlderEventsLack() {
    shard.define(RandomLending.SOURCE.replace("online: boolean", "online: boolean, note: string"));
    shard.define(
        """
        views:
          - name: notes
            version: 1
            team: cards
            source: events
            features:
              kinds: {agg: count_distinct, of: note, window: 1d}
              oldest: {agg: first, of: note, window: 1d}
              latest: {agg: last, of: note, window: 1d}
        """);
    shard.advanceTo(shard.now() + DAY);
    plan = shard.plan("notes@v1:kinds", "notes@v1:oldest", "notes@v1:latest", "spend@v1:day");
    for (int step = 0; step < 60; step++) {
      shard.advanceTo(shard.now() + HOUR);
      String note = ", \"note\": \"%s\"}".formatted("\u00e9".repeat(1 + step % 17 * 40));
      shard.stream("events", event(EVENTS + step, shard.now(), step).replace("}", note));
      if (step % 20 == 0) {
        shard.summarise();
      }
      assertThat(isSummarised()).isTrue();
    }
  }

  @Test
  void damageCostsOnlyTime() {
    int noticed = 0;
    for (int at = 0; at < 40; at++) {
      double share = at / 39.0;
      shard.restart(() -> flipInEverySummary(share));
      if (!isSummarised()) {
        noticed++;
        assertThat(shard.summaries.areLacking(shard.store)).isTrue();
      }
      shard.summarise();
    }
    assertThat(noticed).isGreaterThan(30);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithTheRowsHoweverAFewEventsChange(int seed) {
    Random random = new Random(seed);
    List<Long> instants = new ArrayList<>();
    int summarised = 0;
    for (int step = 0; step < 80; step++) {
      shard.advanceTo(shard.now() + random.nextLong(1, 20 * MINUTE));
      change(random);
      instants.add(shard.now());
      summarised += isSummarised() ? 1 : 0;
      long asOf = instants.get(Math.max(0, step - random.nextInt(6)));
      isSummarised(asOf + random.nextLong(-HOUR, HOUR), asOf);
    }
    assertThat(summarised).isPositive();
  }

  @Test
  void oneThatForesawALongCorrectionServesFromItsPublicationOn() {
    long id = foreseeCorrection(1);
    shard.stream("events", event(-1, START - 3 * DAY + 1, 5) + "\n" + event(-2, START + 1, 6));
    long before = shard.now();
    assertThat(isSummarised()).isTrue();
    shard.summarise();

    shard.publishLoad(id);

    assertThat(isSummarised()).isTrue();
    assertThat(shard.summaries.areLacking(shard.store)).isFalse();
    shard.restart();
    assertThat(isSummarised()).isTrue();
    assertThat(isSummarised(before, before)).isTrue();
    shard.define(
        "views: [{name: more, version: 1, team: cards, source: events, features: {n: {agg: avg, of: amount, window: 8d}}}]");
    plan = shard.plan("more@v1:n");
    assertThat(isSummarised()).isTrue();
  }

  @Test
  void theEarlierOneServesAgainIfThatCorrectionIsReverted() {
    shard.publishLoad(foreseeCorrection(1));
    revertLastLoad();

    assertThat(isSummarised()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithTheRowsWhateverChangesAroundAForeseenCorrection(int seed) {
    Random random = new Random(seed);
    int summarised = 0;
    for (int round = 1; round <= 6; round++) {
      long id = foreseeCorrection(round);
      int publishesAt = random.nextInt(4);
      for (int step = 0; step < 8; step++) {
        long earlier = shard.now();
        shard.advanceTo(earlier + random.nextLong(1, 20 * MINUTE));
        if (step == publishesAt) {
          shard.publishLoad(id);
          summarised += isSummarised() ? 1 : 0;
        }
        change(random);
        isSummarised();
        isSummarised(earlier, earlier);
      }
    }
    assertThat(summarised).isPositive();
  }

  /** Seals a load of eight days with other amounts, and summarises for its publication. */
  private long foreseeCorrection(int more) {
    TimeRange range = new TimeRange(timeOf(2400), timeOf(99));
    long id = shard.seal("events", LoadState.Kind.LOAD, range, null, events(100, 2400, more));
    shard.flush();
    long closedAt = shard.store.compact().join();
    int table = shard.catalog().table("events").id();
    shard.summaries.foresee(shard.store, table, id, closedAt, closedAt + DAY);
    return id;
  }

  private void change(Random random) {
    if (random.nextInt(3) == 0) {
      shard.saveAndRestart();
    }
    switch (random.nextInt(16)) {
      case 0, 1 -> shard.summarise();
      case 2, 3 -> shard.flush();
      case 4, 5, 6 -> {
        shard.flush();
        shard.compact();
      }
      case 7 -> shard.restart();
      case 8 -> shard.load("events", LoadState.Kind.PATCH, TimeRange.ALL, null, version(random));
      case 9 -> {
        long from = timeOf(CHANGING[random.nextInt(1, CHANGING.length)]);
        shard.load(
            "events", LoadState.Kind.LOAD, new TimeRange(from, from + 1), null, event(1, from, 3));
      }
      case 10 -> {
        List<LoadState> loads = shard.catalog().loadStates(shard.catalog().table("events").id());
        loads.reversed().stream()
            .filter(load -> load.visibleAt(shard.now()))
            .findFirst()
            .ifPresent(load -> shard.submit(new Command.RevertLoad(load.id(), null)));
      }
      default -> shard.stream("events", version(random));
    }
  }

  /** A repeat, correction or retraction of one of a few events, or of another at the same time. */
  private static String version(Random random) {
    int number = CHANGING[random.nextInt(CHANGING.length)];
    int id = random.nextInt(4) == 0 ? EVENTS + 1 : number;
    return random.nextInt(3) == 0
        ? retraction(id, timeOf(number))
        : event(id, timeOf(number), Math.abs(number) + random.nextInt(2));
  }

  private boolean isSummarised() {
    return isSummarised(shard.now(), shard.now());
  }

  /** A plan with times never uses a summary, so it gives the values to expect. */
  private boolean isSummarised(long time, long asOf) {
    long before = Evaluator.summarisedScans();
    List<String> expected =
        Shard.shown(shard.read(Plan.compileWithTimes(shard.catalog(), plan.refs()), 1, time, asOf));
    assertThat(Evaluator.summarisedScans()).isEqualTo(before);
    assertThat(Shard.shown(shard.read(plan, 1, time, asOf)))
        .isEqualTo(expected)
        .doesNotContain("not_available");
    return Evaluator.summarisedScans() > before;
  }

  private void load(TimeRange range) {
    shard.load("events", LoadState.Kind.LOAD, range, null, event(1, range.from(), 700));
  }

  private void revertLastLoad() {
    int table = shard.catalog().table("events").id();
    shard.submit(new Command.RevertLoad(shard.catalog().loadStates(table).getLast().id(), null));
  }

  private void flipInEverySummary(double share) {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path path : files.filter(file -> file.toString().endsWith(".summary")).toList()) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          long at = (long) (share * (file.length() - 1));
          file.seek(at);
          int flipped = file.read() ^ 0x41;
          file.seek(at);
          file.write(flipped);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each event's amount is its number, and so much more. */
  private static String events(int from, int to, int more) {
    return IntStream.range(from, to)
        .mapToObj(i -> event(i, timeOf(i), i + more))
        .collect(joining("\n"));
  }

  private static long timeOf(int event) {
    return START - (event + 1) * GAP;
  }

  private static String event(int id, long time, int amount) {
    return "{\"borrower\": 1, \"id\": %d, \"time\": \"%s\", \"amount\": %d}"
        .formatted(id, Times.format(time), amount);
  }

  private static String retraction(int id, long time) {
    return "{\"borrower\": 1, \"id\": %d, \"time\": \"%s\", \"_deleted\": true}"
        .formatted(id, Times.format(time));
  }
}
