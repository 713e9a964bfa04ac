package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.core.Times.SECOND;
import static dev.furrow.features.Shard.START;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.registry.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One history goes to a shard that has every row on time, and to one that loses rows or imports
 * them later. The first is the oracle, so no rule of the manual is taken on trust.
 */
class LosslessTwinTest extends Twins {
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

  private final List<Event> lost = new ArrayList<>();
  private long maxFuture;

  @ParameterizedTest
  @MethodSource("seeds")
  void aPlainValueOfAStreamIsTheTwins(int seed) {
    open(seed, Level.NEWEST);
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

    for (String ref :
        List.of(
            "spend@v1:short",
            "spend@v1:hopping",
            "spend@v1:daily",
            "profile@v1:amount",
            "spend@v1:hopping via profile@v1:partner")) {
      compareStreams(ref, losses.equals(List.of(Loss.NONE)));
    }
  }

  private void compareStreams(String ref, boolean isClean) {
    for (long asOf : instants) {
      for (String ago : AGOS) {
        for (int entity : IntStream.range(0, ENTITIES).toArray()) {
          String truth = served(whole, ref + ago, entity, asOf, asOf);
          assertThat(truth).isNotEqualTo(MARKED);
          assertThat(
                  List.of(
                      served(lossy, ref + ago, entity, asOf, asOf),
                      trained(lossy, ref + ago, entity, asOf)))
              .as("%s%s of %d at %s, served and trained", ref, ago, entity, Times.format(asOf))
              .isSubsetOf(truth, isClean ? truth : MARKED);
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLoadOfTheMarkedTimesMakesEveryValueWholeAgain(int seed) {
    open(seed, Level.NEWEST);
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

  @Test
  void aSummaryCountsTheSameLocalDaysAsTheRows() {
    open(0, Level.NEWEST);
    maxFuture = HOUR;
    defineStreams();
    // Denver's clocks went forward the day before.
    pass(Times.parse("2027-03-15T20:00:00Z") - now);
    for (long time = now - 3 * DAY; time < now; time += 2 * MINUTE) {
      events.add(new Event(0, events.size() + 1, time));
    }
    both(shard -> send(shard, events));
    lossy.summarise();

    for (int hour = 0; hour < 23; hour++) {
      pass(HOUR);
      long summarised = Evaluator.summarisedScans();
      long start =
          Times.parse(hour < 9 ? "2027-03-14T00:00:00-07:00" : "2027-03-15T00:00:00-06:00");
      long sum = events.stream().filter(event -> event.time() >= start).mapToLong(Event::id).sum();
      both(shard -> assertThat(served(shard, "spend@v1:daily", 0, now, now)).isEqualTo("" + sum));
      assertThat(Evaluator.summarisedScans()).isGreaterThan(summarised);
    }
  }

  private void defineStreams() {
    both(shard -> shard.define(streams(false)));
    tableIds().forEach(id -> both(shard -> shard.submit(new Command.ReportHttpRows(id))));
  }

  private String streams(boolean retired) {
    return """
        sources: [{name: events, id: id, %1$s, fields: {amount: long, partner: long}}]
        views:
          - {name: profile, version: 1, %1$s, features: {amount: long, partner: long}, ttl: 6h}
          - {name: spend, version: 1, team: cards, source: events, features: {
              short: {agg: sum, of: amount, window: 15m},
              daily: {agg: sum, of: amount, window: 1d, hop: 1d},
              hopping: {agg: sum, of: amount, window: 2h, hop: 1h}}}
        """
        .formatted(
            "team: cards, entity: borrower, time: at, time_zone: America/Denver, feed: stream, watermark: caught_up, complete_from: %s, max_future: %s, retired: %s"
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
  void aChangeThatDatesARowBeforeAnErasureTakesItAway(int seed) {
    open(seed, Level.NEWEST);
    maxFuture = HOUR;
    defineStreams();
    lossy.erase("borrower", 0);
    pass(DAY);
    boolean isView = random.nextBoolean();
    Table table = lossy.catalog().table(isView ? "profile@v1" : "events");
    boolean isPosted = !isView && random.nextBoolean();
    for (int offset = 0; offset < 20; ) {
      RowBatch.Builder rows = RowBatch.builder(table.schema());
      for (int left = 1 + random.nextInt(3); left > 0; left--, offset++) {
        String id = pick(List.of("1", "second"));
        long time = (random.nextBoolean() ? now : START - DAY) - offset;
        Provenance record =
            new Provenance(
                    isView ? Provenance.Kind.ROW : Provenance.Kind.CHANGE,
                    1,
                    0,
                    0,
                    offset,
                    now,
                    id.hashCode())
                .judged(
                    Provenance.Clock.TRUSTED,
                    isView ? Provenance.KeyRole.ROW : Provenance.KeyRole.NONE)
                .inTurn(true);
        Row row =
            new Row(2).entity(EntityKey.of(random.nextInt(3) / 2)).time(time).set(0, 1L << offset);
        rows.add((isView ? row : row.id(id)).provenance(isPosted ? Provenance.POSTED_NOW : record));
      }
      ShardWrite write = ShardWrite.streamed(table.id(), rows.build(), List.of());
      whole.write(write);
      // A sender may not have heard of the erasure.
      lossy.write(random.nextInt(4) == 0 ? write : logged(write));
      if (random.nextInt(5) == 0) {
        lossy.flush();
      }
      pass(MINUTE);

      String ref = isView ? "profile@v1:amount" : "spend@v1:hopping";
      for (int entity = 0; entity < 2; entity++) {
        // The row that has expired in the twin is erased.
        assertThat(served(lossy, ref, entity, now, now).replace("expired", "missing"))
            .as("%s of %d", ref, entity)
            .isNotEqualTo(MARKED)
            .isEqualTo(served(whole, ref, entity, now, now).replace("expired", "missing"));
      }
    }
  }

  @Test
  void suchAChangePutsNoErasedKeyOrIdInTheLog() {
    open(0, Level.NEWEST);
    maxFuture = HOUR;
    defineStreams();
    EntityKey key = EntityKey.of("forgotten-key");
    lossy.submit(Command.Erase.of(lossy.catalog().cluster(), "borrower", key, "asked", 0));
    Table table = lossy.catalog().table("events");
    Row change =
        new Row(2).entity(key).id("forgotten-id").time(FIRST).provenance(Provenance.POSTED_NOW);
    ShardWrite write =
        ShardWrite.streamed(
            table.id(), RowBatch.builder(table.schema()).add(change).build(), List.of());

    lossy.write(logged(write));

    assertThat(write.encode()).asString(ISO_8859_1).contains("forgotten");
    assertThat(logged(write).encode()).asString(ISO_8859_1).doesNotContain("forgotten");
    assertThat(lossy.store.hasStreamedRows(table.id())).isFalse();
  }

  @Test
  void suchAChangeBeatsAnOlderVersionThatIsReplayedAfterIt() {
    open(0, Level.NEWEST);
    maxFuture = HOUR;
    defineStreams();
    lossy.erase("borrower", 0);
    pass(DAY);
    ShardWrite rejected = change(0, now, /* isInTurn= */ false);
    pass(MINUTE);

    for (ShardWrite write : List.of(change(1, START - DAY, /* isInTurn= */ true), rejected)) {
      whole.write(write);
      lossy.write(logged(write));
      pass(MINUTE);
    }

    assertThat(served(whole, "spend@v1:hopping", 0, now, now)).isEqualTo("0");
    assertThat(served(lossy, "spend@v1:hopping", 0, now, now))
        .as("sum after the replay")
        .isIn("0", MARKED);
  }

  @Test
  void andOneThatIsReadAfterItFromAnotherPartition() {
    open(0, Level.NEWEST);
    maxFuture = HOUR;
    defineStreams();
    lossy.erase("borrower", 0);
    pass(DAY);
    ShardWrite older = change(1, 0, now, /* isInTurn= */ true);
    pass(MINUTE);
    for (ShardWrite write : List.of(change(1, START - DAY, /* isInTurn= */ true), older)) {
      whole.write(write);
      lossy.write(logged(write));
      pass(MINUTE);
    }
    assertThat(served(whole, "spend@v1:hopping", 0, now, now)).isEqualTo("0");
    assertThat(served(lossy, "spend@v1:hopping", 0, now, now))
        .as("sum after the other partition")
        .isIn("0", MARKED);
  }

  private ShardWrite change(long offset, long time, boolean isInTurn) {
    return change(0, offset, time, isInTurn);
  }

  /** A change feed's record of one event, written now. */
  private ShardWrite change(int partition, long offset, long time, boolean isInTurn) {
    Provenance record =
        new Provenance(Provenance.Kind.CHANGE, 1, partition, 0, offset, now, 1)
            .judged(Provenance.Clock.TRUSTED, Provenance.KeyRole.NONE)
            .inTurn(isInTurn);
    Row row = new Row(2).entity(EntityKey.of(0)).id(1).time(time).set(0, 9000L).provenance(record);
    Table table = whole.catalog().table("events");
    return ShardWrite.streamed(
        table.id(), RowBatch.builder(table.schema()).add(row).build(), List.of());
  }

  private ShardWrite logged(ShardWrite write) {
    return ShardWrite.decode(
        write.without(lossy.catalog().erased(write.tableId()), Times.NEVER).encode());
  }

  private static void send(Shard shard, List<Event> rows) {
    if (!rows.isEmpty()) {
      shard.stream("events", lines(rows.stream()));
      shard.stream("profile@v1", lines(rows.stream()));
    }
  }
}
