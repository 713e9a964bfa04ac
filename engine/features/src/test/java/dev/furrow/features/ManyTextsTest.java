package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.registry.Command;
import dev.furrow.store.engine.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A field with many values, some of which get their code after rows with them were stored. */
class ManyTextsTest {
  private static final List<Integer> LISTED =
      IntStream.range(0, 60).map(i -> 20 * i).boxed().toList();

  private final List<Integer> streamed = new ArrayList<>();
  @TempDir private Path folder;
  @AutoClose private Shard shard;
  private Plan plan;

  @BeforeEach
  void define() {
    shard = new Shard(folder);
    shard.define(RandomLending.SOURCE);
    shard.define(
        """
        views:
          - name: shops
            version: 1
            team: cards
            source: events
            features:
              kinds: {agg: count_distinct, of: type, window: 30d}
              usual: {agg: mode, of: type, where: "type >= 'shop1100'", window: 30d}
              one: {agg: count, where: "type == 'shop1100'", window: 30d}
              listed: {agg: count, where: "type in [%s]", window: 30d}
        """
            .formatted(LISTED.stream().map("'shop%d'"::formatted).collect(joining(", "))));
    plan = shard.plan("shops@v1:kinds", "shops@v1:usual", "shops@v1:one", "shops@v1:listed");
  }

  @Test
  void aValueCountsOnceWhetherOrNotItHadACode() {
    streamDay(1200);
    shard.flush();
    check();
    streamDay(1200);
    check();
    shard.flush();
    shard.buildCheckpoints();
    check();
    shard.summarise();
    check();
    shard.restart();
    check();
  }

  @Test
  void aSummarisedTextAndItsLaterCodeCountOnce() {
    streamDay(1200);
    shard.summarise();
    streamDay(1200);
    check();
  }

  @Test
  void thousandsOfCodesCountAndFilter() {
    for (int day = 0; day < 4; day++) {
      streamDay(5000);
      shard.flush();
      shard.buildCheckpoints();
      check();
    }
  }

  @Test
  void aGiantsLargeSetsAreKeptLiveFromDiskAndMemory() {
    for (int day = 0; day < 19; day++) {
      streamDay(6000);
      if (day % 4 == 0) {
        shard.flush();
      }
    }
    for (int again = 0; again < 4; again++) {
      check();
    }
    streamDay(6000);
    check();
  }

  @Test
  void aLiveTextAndItsLaterCodeCountOnce() {
    BusyKeys keys = Shard.busyFrom(0, 1 << 24);
    Evaluator live = new Evaluator(Reader.waiting(), () -> {}, () -> {}, keys);
    for (int day = 0; day < 6; day++) {
      streamDay(1200 * (1 + day / 2));
      for (int again = 0; again < 3; again++) {
        assertThat(readNow(live)).isEqualTo(Shard.shown(shard.readWaiting(plan, 1)));
      }
      shard.flush();
    }
    assertThat(keys.scans()).isGreaterThan(30);
  }

  @Test
  void soDoThoseOfAFieldThatNoRowHadWhenTheKeyTurnedBusy() {
    streamDay(100);
    shard.define(RandomLending.SOURCE.replace("online: boolean", "online: boolean, note: string"));
    shard.define(
        """
        views:
          - name: notes
            version: 1
            team: cards
            source: events
            features:
              kinds: {agg: count_distinct, of: note, window: 30d}
        """);
    plan = shard.plan("notes@v1:kinds", "shops@v1:one");
    BusyKeys keys = Shard.busyFrom(0, 1 << 24);
    Evaluator live = new Evaluator(Reader.waiting(), () -> {}, () -> {}, keys);
    for (int again = 0; again < 3; again++) {
      readNow(live);
    }
    assertThat(keys.scans()).isPositive();

    long now = shard.advanceTo(shard.now() + 31 * DAY);
    for (int day = 2; day > 0; day--) {
      stream("note", now - day * DAY, 1200);
      assertThat(readNow(live)).containsExactly("1200", "0");
    }
  }

  @Test
  void aBusyKeyIsFoundAndItsReadsAreThenShort() {
    AtomicInteger warnings = new AtomicInteger();
    Evaluator watched = new Evaluator(Reader.waiting(), warnings::incrementAndGet, () -> {});
    for (int day = 0; day < 18; day++) {
      streamDay(4000);
      readNow(watched);
    }
    assertThat(warnings.getAndSet(0)).isPositive();

    streamDay(4000);
    readNow(watched);
    assertThat(warnings).hasValue(0);
    check();
  }

  @Test
  void aLiveFoldThatOutgrowsItsMemoryIsDropped() {
    BusyKeys keys = Shard.busyFrom(0, 200_000);
    Evaluator live = new Evaluator(Reader.waiting(), () -> {}, () -> {}, keys);
    for (int day = 0; day < 3; day++) {
      streamDay(1200);
      readNow(live);
    }
    long scans = keys.scans();
    assertThat(scans).isPositive();
    assertThat(keys.bytes()).isGreaterThan(30_000);

    streamDay(20_000);
    assertThat(readNow(live)).isEqualTo(Shard.shown(shard.readWaiting(plan, 1)));
    assertThat(keys.scans()).isEqualTo(scans);
    assertThat(keys.bytes()).isLessThan(30_000);
  }

  @Test
  void aRehearsalReachesLiveFoldsAndLeavesTheStoreAlone(@TempDir Path scratch) {
    for (int day = 0; day < 20; day++) {
      streamDay(1200);
    }
    BusyRehearsal rehearsal =
        BusyRehearsal.like(shard.store, EntityKey.of(1), shard.catalog(), List.of(plan));

    assertThat(rehearsal.run(scratch.resolve("new"), shard.now(), () -> true)).isGreaterThan(1000);
    check();
  }

  private List<String> readNow(Evaluator evaluator) {
    long now = shard.now();
    return Shard.shown(
        evaluator.read(plan, shard.catalog(), shard.store, EntityKey.of(1), now, now, Inputs.NONE));
  }

  @Test
  void aReadOfVeryManyRowsSaysThatItIsLongAndTheNextStartsAfresh() {
    // So many rows start a flush, whose checkpoints would spare the read most of them.
    shard.submit(new Command.StopView(ViewId.parse("shops@v1"), true, null));
    AtomicInteger warnings = new AtomicInteger();
    Evaluator watched =
        new Evaluator(
            Reader.waiting(),
            warnings::incrementAndGet,
            () -> {},
            Shard.busyFrom(Integer.MAX_VALUE, 0));
    LongConsumer readAt =
        asOf ->
            watched.read(
                plan, shard.catalog(), shard.store, EntityKey.of(1), asOf, asOf, Inputs.NONE);
    streamDay(5000);
    long early = shard.now();
    for (int day = 1; day < 18; day++) {
      streamDay(5000);
    }

    readAt.accept(shard.now());
    assertThat(warnings.getAndSet(0)).isPositive();
    readAt.accept(early);
    assertThat(warnings).hasValue(0);
  }

  private void streamDay(int shops) {
    stream("type", Shard.START - 20 * DAY + streamed.size() / shops * DAY, shops);
  }

  private void stream(String field, long start, int shops) {
    String format = "{\"borrower\":1,\"id\":%d,\"time\":\"%s\",\"%s\":\"shop%1$d\"}";
    shard.stream(
        "events",
        IntStream.range(0, shops)
            .mapToObj(
                shop -> format.formatted(shop, Times.format(start + shop * Times.SECOND), field))
            .collect(joining("\n")));
    IntStream.range(0, shops).forEach(streamed::add);
  }

  private void check() {
    assertThat(Shard.shown(shard.read(plan, 1, shard.now(), shard.now())))
        .containsExactly(
            "" + Set.copyOf(streamed).size(),
            "shop1100",
            "" + streamed.stream().filter(shop -> shop == 1100).count(),
            "" + streamed.stream().filter(LISTED::contains).count());
  }
}
