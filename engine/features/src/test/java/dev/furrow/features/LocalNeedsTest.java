package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ObjectStore;
import dev.furrow.core.Ago;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.registry.Command;
import dev.furrow.store.bytes.ArchiveCache;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What stays on a node is enough for every read of the present, and for its upkeep. */
class LocalNeedsTest {
  private static final String COLUMNS = "team: cards, entity: borrower, time: at";
  private static final String TAPS =
      "sources: [{name: taps, %s, id: id, fields: {n: long}, origin: 2020-01-01T00:00:00Z, complete_from: 2020-01-01T00:00:00Z, watermark: caught_up}]"
          .formatted(COLUMNS);
  private static final String BUREAU =
      "views: [{name: bureau, version: 1, %s, features: {n: long}}]".formatted(COLUMNS);

  @TempDir Path folder;
  private Archive archive;
  private ArchiveCache cache;
  private Shard shard;
  private List<List<FeatureRef>> coming = List.of();

  @BeforeEach
  void open() {
    archive = new Archive(ObjectStore.at(ArchiveUrl.of(folder)), "test", folder);
    cache = new ArchiveCache(ArchiveCache.Origin.of(archive), folder.resolve("cache"), 1 << 20);
    shard = new Shard(folder.resolve("store"), Shard.START, 800);
    shard.useArchive(cache);
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void aViewWithALongerWindowHoldsUpNoSummaryAndIsReadThroughTheCacheUntilItIsFetched() {
    shard.define(TAPS + "\n" + count("week", ", window: 7d"));
    streamForSixtyDays();
    assertThat(shard.store.archived().files()).isNotEmpty();

    shard.define(count("quarter", ", window: 90d"));
    shard.summarise();
    long scans = Evaluator.summarisedScans();
    assertThat(now("week@v1:n", 1)).isEqualTo("1200");
    assertThat(Evaluator.summarisedScans()).isGreaterThan(scans);
    assertThat(cache.reads()).isZero();

    assertThat(now("quarter@v1:n", 1)).isEqualTo("7200");
    assertThat(cache.reads()).isPositive();
    tend();
    assertThat(shard.store.archived().files()).isEmpty();
    assertThat(shard.summaries.needSupplements(shard.store)).isTrue();
  }

  @Test
  void anAggregateWithoutAWindowKeepsItsSourceUntilItIsStopped() {
    shard.define(TAPS + "\n" + count("ever", ""));
    streamForSixtyDays();
    assertThat(shard.store.archived().files()).isEmpty();
    shard.submit(new Command.StopView(FeatureRef.parse("ever@v1:n").view(), true, null));
    tend();
    assertThat(shard.store.archived().files()).isNotEmpty();
  }

  @Test
  void aStoredViewIsReadAgoAndAfterARevertWithNoCall() {
    shard.define(BUREAU);
    coming = List.of(List.of(FeatureRef.parse("bureau@v1:n").earlier(Ago.of(70 * DAY))));
    for (int month = 0; month < 9; month++) {
      long from = shard.now();
      pass(30 * DAY);
      String rows = row(1, from, month) + (month == 1 || month >= 7 ? row(2, from, month) : "");
      shard.load("bureau@v1", LoadState.Kind.LOAD, new TimeRange(from, shard.now()), null, rows);
    }
    pass(20 * DAY);
    assertThat(shard.store.archived().files()).hasSizeGreaterThan(4);
    Plan plan = shard.plan("bureau@v1:n");
    long ago = shard.now() - 70 * DAY;
    assertThat(Shard.shown(shard.read(plan, 2, ago, shard.now()))).containsExactly("7");
    shard.submit(new Command.RevertLoad(shard.catalog().loads().getLast().id(), null));
    assertThat(List.of(now("bureau@v1:n", 1), now("bureau@v1:n", 3)))
        .containsExactly("7", "missing");
    assertThat(cache.reads()).isZero();

    coming = List.of(List.of(FeatureRef.parse("bureau@v1:n").earlier(Ago.of(130 * DAY))));
    tend();
    long reads = cache.reads();
    assertThat(Shard.shown(shard.read(plan, 2, ago - 60 * DAY, shard.now()))).containsExactly("1");
    assertThat(Shard.shown(shard.read(plan, 1, ago - 60 * DAY, shard.now()))).containsExactly("5");
    assertThat(cache.reads()).isEqualTo(reads);
  }

  @Test
  void loadsThatEachReplaceTheWholeViewLeaveOnceTheyAreReplacedTwice() {
    shard.define(BUREAU);
    for (int night = 0; night < 6; night++) {
      pass(5 * DAY);
      TimeRange all = new TimeRange(0, shard.now());
      shard.load("bureau@v1", LoadState.Kind.LOAD, all, null, row(1, Shard.START, night));
    }
    pass(5 * DAY);
    assertThat(shard.store.archived().files()).hasSize(4);
    assertThat(now("bureau@v1:n", 1)).isEqualTo("5");
    assertThat(cache.reads()).isZero();
  }

  private static String count(String view, String window) {
    return "views: [{name: %s, version: 1, team: cards, source: taps, features: {n: {agg: count%s}}}]"
        .formatted(view, window);
  }

  private static String row(int borrower, long time, int n) {
    return "{\"borrower\": %d, \"at\": \"%s\", \"n\": %d}\n"
        .formatted(borrower, Times.format(time), n);
  }

  private void streamForSixtyDays() {
    for (int step = 0; step < 12; step++) {
      pass(5 * DAY);
      shard.stream(
          "taps",
          IntStream.range(0, 600)
              .mapToObj(i -> row(1, shard.now() - i, i).replace("}", ", \"id\": 1}"))
              .collect(joining()));
    }
  }

  private void pass(long time) {
    shard.advanceTo(shard.now() + time);
    shard.flush();
    if (shard.catalog().findTable("taps") != null) {
      shard.compact();
    }
    shard.awaitIdle();
    tend();
  }

  private void tend() {
    LocalNeeds needs = new LocalNeeds(shard.catalog(), coming, shard.now());
    shard.store.archived().fetch(table -> needs.of(table, shard.now()), () -> {});
    shard
        .store
        .archived()
        .shed(
            table -> needs.of(table, shard.now()),
            files -> {
              files.forEach((file, path) -> archive.upload(file.sha256(), path));
              return true;
            });
  }

  private String now(String feature, long borrower) {
    return Shard.shown(shard.readWaiting(shard.plan(feature), borrower)).getFirst();
  }
}
