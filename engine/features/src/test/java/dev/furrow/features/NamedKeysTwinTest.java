package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.features.Shard.START;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.KeyFields;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.core.rows.NulledOnArrival;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.KeySearch;
import dev.furrow.store.Sight;
import dev.furrow.store.engine.Reader;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shops' sales, owners and the ids of their visits name borrowers, some of whom are erased. One
 * copy carries out the purges and one does not, and both are compared with a list of the rows.
 */
class NamedKeysTwinTest {
  private static final long FIRST_KEY = 4_711_004_700L;
  private static final int BORROWERS = 12;
  private static final int SHOPS = 3;
  private static final List<String> GONE = List.of("gone");

  private static final Comparator<Sale> BY_TIME = Comparator.comparingLong(sale -> sale.time);

  private static final class Sale {
    final int shop;
    final long time;
    final long amount;
    Long borrower;
    boolean hasLostKey;

    Sale(int shop, long time, long amount, long borrower) {
      this.shop = shop;
      this.time = time;
      this.amount = amount;
      this.borrower = borrower;
    }
  }

  private record Question(String ref, int shop, long asOf) {}

  @TempDir private Path folder;
  @AutoClose private Shard purging;
  @AutoClose private Shard behind;
  private final Map<Shard, Evaluator> following = new HashMap<>();
  private final List<Sale> sales = new ArrayList<>();
  private final Map<Long, Long> erasedAt = new HashMap<>();
  private final Map<Question, List<String>> given = new LinkedHashMap<>();
  private final Map<String, Plan> plans = new HashMap<>();
  private SplittableRandom random;
  private int refusals;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOldAnswerStaysOrIsGoneAndANewOneLacksOnlyTheKeys(int seed) {
    random = new SplittableRandom(seed);
    purging = new Shard(folder.resolve("purging"));
    behind = new Shard(folder.resolve("behind"));
    String type = seed % 2 == 0 ? "string" : "long";
    each(
        shard -> {
          following.put(
              shard,
              new Evaluator(Reader.waiting(), () -> {}, () -> {}, Shard.busyFrom(8, 1 << 20)));
          shard.define(
              """
              sources:
                - {name: draws, entity: borrower, id: id, %1$s}
                - {name: sales, entity: shop, id: id, %1$s, fields: {borrower: %2$s, amount: long}}
                - {name: visits, entity: shop, id: borrower, %1$s, fields: {amount: long}}
              views:
                - {name: seen, version: 1, team: cards, source: visits, features: {
                    total: {agg: sum, of: amount, window: 5d}}}
                - {name: last, version: 1, entity: shop, %1$s,
                   features: {buyer: {type: %2$s, key_of: borrower}, amount: long}}
                - {name: sold, version: 1, team: cards, source: sales, features: {
                    buyers: {agg: count_distinct, of: borrower, window: 5d},
                    total: {agg: sum, of: amount, window: 5d}}}
              """
                  .formatted(
                      "team: cards, time: at, feed: stream, watermark: caught_up, complete_from: 2026-01-01T00:00:00Z",
                      type));
        });
    List<Sale> loaded = newSales(1_500, 3 * DAY);
    TimeRange old = new TimeRange(START - 7 * DAY, START - 3 * DAY + 1);
    each(
        shard ->
            shard.load(
                "sales", LoadState.Kind.IMPORT, old, Duration.ZERO, json(loaded, "borrower")));
    each(
        shard ->
            shard.load(
                "visits", LoadState.Kind.IMPORT, old, Duration.ZERO, json(loaded, "borrower")));
    each(shard -> shard.load("last@v1", LoadState.Kind.LOAD, old, null, json(loaded, "buyer")));

    for (int round = 0; round < 3; round++) {
      send(newSales(round == 0 ? 3_000 : 30, 0));
      if (random.nextBoolean()) {
        each(Shard::summarise);
      }
      compare();
      Sale newest = sales.stream().filter(sale -> sale.shop == 0).max(BY_TIME).orElseThrow();
      long key = Objects.requireNonNullElse(newest.borrower, FIRST_KEY + round);
      each(shard -> erasedAt.put(key, shard.erase("borrower", key)));
      send(newSales(3, 0));
      compare();
      noteKeys();
      compare();
      each(shard -> shard.beginPurge(Map.of()));
      purging.purge(_ -> null, purging::summarise);
      compare();
      await("the deletion of every file with the key")
          .atMost(Duration.ofMinutes(1))
          .ignoreException(NoSuchFileException.class)
          .until(() -> !files(folder.resolve("purging")).contains("" + key));
      assertThat(namedInHistory(purging))
          .doesNotContain("" + key)
          .isEqualTo(namedInHistory(behind));
    }
    assertThat(refusals).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void aBatchTakesOnlyTheInstantsThatHaveSeenIt(LoadState.Kind kind) {
    purging = new Shard(folder);
    purging.define(
        """
        sources: [{name: draws, entity: borrower, id: id, %1$s}, {name: visits, entity: shop, id: borrower, %1$s, fields: {amount: long}}]
        views: [{name: seen, version: 1, team: cards, source: visits, features: {total: {agg: sum, of: amount, window: 5d}}}]"""
            .formatted(
                "team: cards, time: at, feed: stream, watermark: caught_up, complete_from: 2026-01-01T00:00:00Z"));
    purging.stream("visits", json(List.of(new Sale(0, START - MINUTE, 5, 1)), "borrower"));
    String erased = json(List.of(new Sale(0, START - 2 * DAY, 70, FIRST_KEY)), "borrower");
    boolean isImport = kind == LoadState.Kind.IMPORT;
    TimeRange range =
        kind == LoadState.Kind.PATCH ? TimeRange.ALL : new TimeRange(START - 3 * DAY, START - DAY);
    long load = purging.seal("visits", kind, range, isImport ? Duration.ZERO : null, erased);
    long pending = purging.now();
    purging.erase("borrower", FIRST_KEY);
    long published = purging.publishLoad(load);
    noteKeys(purging, "visits", () -> {});
    purging.beginPurge(Map.of());
    purging.purge(_ -> null, purging::summarise);

    assertThat(ask(purging, purging.evaluator, new Question("seen@v1:total", 0, pending)))
        .isEqualTo(isImport ? GONE : List.of("5", "degraded: false"));
    assertThat(ask(purging, purging.evaluator, new Question("seen@v1:total", 0, published)))
        .isEqualTo(GONE);
  }

  @Test
  @KnownBug(failsWith = "the replay of a shop's count")
  void aPurgeLeavesTheReplaysOfOtherEntities() {
    purging = new Shard(folder);
    purging.define(
        """
        sources: [{name: draws, entity: borrower, id: id, %1$s}, {name: sales, entity: shop, id: id, %1$s, fields: {borrower: long, amount: long}}]
        views: [{name: sold, version: 1, team: cards, source: sales, features: {buyers: {agg: count_distinct, of: borrower, window: 5d}}}]"""
            .formatted(
                "team: cards, time: at, feed: stream, watermark: caught_up, complete_from: 2026-01-01T00:00:00Z"));
    List<Sale> two =
        List.of(new Sale(0, START - MINUTE, 5, 1), new Sale(0, START - DAY, 70, FIRST_KEY));
    Question question =
        new Question("sold@v1:buyers", 0, purging.stream("sales", json(two, "borrower")));
    List<String> answer = ask(purging, purging.evaluator, question);
    assertThat(answer).containsExactly("2", "degraded: false");

    purging.erase("borrower", FIRST_KEY);
    noteKeys(purging, "sales", () -> {});
    purging.beginPurge(Map.of());
    purging.purge(_ -> null, purging::summarise);

    assertThat(ask(purging, purging.evaluator, question))
        .as("the replay of a shop's count")
        .isEqualTo(answer);
  }

  /** Each has a time of its own. The first shop has most. */
  private List<Sale> newSales(int count, long age) {
    List<Sale> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long minutes = age == 0 ? random.nextLong(1, 3 * 24 * 60) : random.nextLong(1, 4 * 24 * 60);
      long time = START - age - minutes * MINUTE + sales.size();
      int shop = random.nextInt(20) > 0 ? 0 : random.nextInt(1, SHOPS);
      added.add(new Sale(shop, time, random.nextInt(100), FIRST_KEY + random.nextInt(BORROWERS)));
      sales.add(added.getLast());
    }
    return added;
  }

  private static String json(List<Sale> sales, String field) {
    return sales.stream()
        .map(
            sale ->
                "{\"shop\":%d,\"id\":1,\"at\":\"%s\",\"%s\":\"%d\",\"amount\":%d}\n"
                    .formatted(
                        sale.shop, Times.format(sale.time), field, sale.borrower, sale.amount))
        .collect(Collectors.joining());
  }

  /** As a node does. */
  private void send(List<Sale> added) {
    Map.of("sales", "borrower", "last@v1", "buyer", "visits", "borrower")
        .forEach(
            (table, field) ->
                each(
                    shard -> {
                      int id = shard.catalog().table(table).id();
                      var write =
                          ShardWrite.streamed(id, shard.rows(table, json(added, field)), List.of());
                      var nulled =
                          NulledOnArrival.of(
                              write,
                              KeyFields.of(shard.catalog(), id),
                              shard.catalog().erased(id),
                              Times.NEVER);
                      if (nulled != null) {
                        shard.write(nulled.notes());
                      }
                      shard.write(nulled == null ? write : nulled.rest());
                    }));
    loseKeys(added);
  }

  private void loseKeys(List<Sale> some) {
    for (Sale sale : some) {
      if (erasedAt.containsKey(sale.borrower)) {
        sale.borrower = null;
        sale.hasLostKey = true;
      }
    }
  }

  private void noteKeys() {
    List<Sale> copied =
        sales.stream().filter(sale -> erasedAt.containsKey(sale.borrower)).max(BY_TIME).stream()
            .toList();
    for (String table : List.of("sales", "last@v1", "visits")) {
      String again = json(copied, table.equals("last@v1") ? "buyer" : "borrower");
      // As a mirror does when it serves an older row again.
      each(shard -> noteKeys(shard, table, () -> shard.stream(table, again)));
    }
    loseKeys(sales);
  }

  private static void noteKeys(Shard shard, String table, Runnable afterTheSearch) {
    int id = shard.catalog().table(table).id();
    var search = new KeySearch(id, KeyFields.of(shard.catalog(), id), shard.now(), shard.now(), 0);
    RowBatch.Builder notes = RowBatch.builder(NulledKey.SCHEMA);
    shard
        .store
        .search(search, HashRange.ALL)
        .finds()
        .forEach(find -> notes.add(find.note().toRow(find.entity())));
    afterTheSearch.run();
    shard.write(ShardWrite.streamed(NulledKey.SCHEMA.id(), notes.build(), List.of()));
  }

  private void compare() {
    long now = purging.now();
    for (int shop = 0; shop < SHOPS; shop++) {
      int own = shop;
      List<Sale> all = sales.stream().filter(sale -> sale.shop == own).toList();
      List<Sale> recent = all.stream().filter(sale -> sale.time > now - 5 * DAY).toList();
      Sale last = all.stream().max(BY_TIME).orElseThrow();
      long buyers =
          recent.stream().map(sale -> sale.borrower).filter(Objects::nonNull).distinct().count();
      expect("sold@v1:buyers", shop, buyers, recent.stream().anyMatch(sale -> sale.hasLostKey));
      expect("sold@v1:total", shop, recent.stream().mapToLong(sale -> sale.amount).sum(), false);
      expect(
          "seen@v1:total",
          shop,
          recent.stream().filter(sale -> !sale.hasLostKey).mapToLong(sale -> sale.amount).sum(),
          recent.stream().anyMatch(sale -> sale.hasLostKey));
      expect("last@v1:buyer", shop, last.hasLostKey ? "missing" : last.borrower, last.hasLostKey);
      expect("last@v1:amount", shop, last.amount, false);
    }
    given.forEach(
        (question, answer) -> {
          assertThat(ask(behind, behind.evaluator, question)).as("" + question).isEqualTo(answer);
          List<String> replayed = ask(purging, purging.evaluator, question);
          if (replayed.equals(GONE) && question.ref.matches(".*buyer.*|seen.*")) {
            refusals++;
          } else {
            assertThat(replayed).as("" + question).isEqualTo(answer);
          }
        });
  }

  private void expect(String ref, int shop, Object value, boolean isMarked) {
    Question question = new Question(ref, shop, purging.now());
    List<String> truth = List.of("" + value, "degraded: " + isMarked);
    given.put(question, truth);
    each(
        shard -> {
          assertThat(ask(shard, shard.evaluator, question)).as("" + question).isEqualTo(truth);
          for (int again = 0; again < 3; again++) {
            assertThat(ask(shard, following.get(shard), question))
                .as("as a busy key, " + question)
                .isEqualTo(truth);
          }
        });
  }

  private List<String> ask(Shard shard, Evaluator evaluator, Question question) {
    Plan plan = plans.computeIfAbsent(question.ref, shard::plan);
    EntityKey shop = EntityKey.of(question.shop);
    try {
      Values values =
          evaluator.read(
              plan, shard.catalog(), shard.store, shop, question.asOf, question.asOf, Inputs.NONE);
      return List.of(Shard.shown(values).getFirst(), "degraded: " + values.isDegraded(0));
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return GONE;
    }
  }

  private static List<String> namedInHistory(Shard shard) {
    List<String> named = new ArrayList<>();
    for (String table : List.of("sales", "last@v1", "visits")) {
      for (int shop = 0; shop < SHOPS; shop++) {
        shard.store.history(
            shard.catalog().table(table).id(),
            EntityKey.of(shop),
            TimeRange.ALL,
            Sight.at(shard.now(), shard.catalog()::loadStates),
            row -> named.add("" + (table.equals("visits") ? row.id() : row.value(0))));
      }
    }
    return named;
  }

  private static String files(Path folder) throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }

  private void each(Consumer<Shard> step) {
    step.accept(purging);
    step.accept(behind);
  }
}
