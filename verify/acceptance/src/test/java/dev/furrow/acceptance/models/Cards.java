package dev.furrow.acceptance.models;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Cards, their owners and merchants, with a naive model of their features that shares no code. */
final class Cards {
  static final int KEYS = 6;

  private static final String FED =
      "team: cards, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z";

  static final String DEFINITIONS =
      """
      sources:
        - {name: by_card, entity: card_id, id: id, FED, fields: {amount: long}}
        - {name: by_shop, entity: merchant_id, id: id, FED, fields: {amount: long, kind: string}}
        - {name: by_pair, entity: [card_id, merchant_id], id: id, FED, fields: {amount: long}}
        - {name: by_borrower, entity: borrower_id, id: id, FED, fields: {amount: long}}
      views:
        - {name: card, version: 1, team: cards, source: by_card, features: {SUM}}
        - {name: shop, version: 1, team: cards, source: by_shop,
           features: {SUM, kind: {agg: last, of: kind, window: 2d}}}
        - {name: pair, version: 1, team: cards, source: by_pair, features: {SUM}}
        - {name: conduct, version: 1, team: cards, source: by_borrower, features: {SUM}}
        - {name: cards, version: 1, entity: card_id, feed: stream, FED, features: {owner_id: long}}
        - name: mixed
          version: 1
          team: cards
          uses:
            mine: "card@v1:sum"
            theirs: "shop@v1:sum"
            before: {ref: "conduct@v1:sum", via: "cards@v1:owner_id", ago: 1d}
          inputs: {merchant_id: long}
          features: {all: {expr: "mine + 2 * theirs + 3 * before"}, echo: {expr: merchant_id}, at: {expr: event_time}}
      """
          .replace("FED", FED)
          .replace("SUM", "sum: {agg: sum, of: amount, window: 2d}");

  /** In the order of {@link #expected}. */
  static final List<String> REFS =
      List.of(
          "card@v1:sum",
          "shop@v1:sum",
          "pair@v1:sum",
          "conduct@v1:sum via cards@v1:owner_id",
          "card@v1:sum ago 1d",
          "mixed@v1:all",
          "mixed@v1:all ago 12h");

  static final String MANIFEST =
      """
      features:
        - {name: f0, ref: "card@v1:sum"}
        - {name: f1, ref: "shop@v1:sum"}
        - {name: f2, ref: "pair@v1:sum"}
        - {name: f3, ref: "conduct@v1:sum", via: "cards@v1:owner_id"}
        - {name: f4, ref: "card@v1:sum", ago: 1d}
        - {name: f5, ref: "mixed@v1:all"}
        - {name: f6, ref: "mixed@v1:all", ago: 12h}
        - {name: f7, ref: "shop@v1:kind", categories: [k1, k0]}
      tolerate_lag: 1h
      model: {kind: linear, weights: [1, 2, 3, 4, 5, 6, 7, 8], missing: -1}
      """;

  private record Event(int id, long time, int card, int merchant, int borrower, long amount) {}

  private record Owning(long time, int card, Long owner) {}

  private record Accepted<T>(long at, T row) {}

  private final FurrowClient client;
  private final List<Event> events = new ArrayList<>();
  private final List<Accepted<Owning>> ownings = new ArrayList<>();
  private final Map<String, List<Accepted<Event>>> bySource = new HashMap<>();

  Cards(FurrowClient client) {
    this.client = client;
  }

  /** Writes new and late events, corrects some, and changes or corrects a card's owner. */
  void write(Random random) {
    List<Event> batch = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      batch.add(
          new Event(
              events.size() + i,
              past(random),
              random.nextInt(KEYS),
              random.nextInt(KEYS),
              random.nextInt(KEYS),
              random.nextInt(1000)));
    }
    if (!events.isEmpty()) {
      Event old = events.get(random.nextInt(events.size()));
      batch.add(
          new Event(
              old.id(),
              old.time(),
              old.card(),
              old.merchant(),
              old.borrower(),
              random.nextInt(1000)));
    }
    events.addAll(batch);
    Body rows =
        Body.json(
            batch.stream()
                .map(
                    e ->
                        Map.of(
                            "id",
                            e.id(),
                            "at",
                            Times.format(e.time()),
                            "card_id",
                            e.card(),
                            "merchant_id",
                            e.merchant(),
                            "borrower_id",
                            e.borrower(),
                            "amount",
                            e.amount(),
                            "kind",
                            "k" + e.amount() % 3))
                .toList());
    for (String source : List.of("by_card", "by_shop", "by_pair", "by_borrower")) {
      long at = client.write(source, rows).acceptedAt();
      batch.forEach(
          event ->
              bySource
                  .computeIfAbsent(source, _ -> new ArrayList<>())
                  .add(new Accepted<>(at, event)));
    }
    Long owner = random.nextInt(5) == 0 ? null : Long.valueOf(random.nextInt(KEYS));
    Owning owning = new Owning(past(random), random.nextInt(KEYS), owner);
    Map<String, Object> row =
        new HashMap<>(Map.of("card_id", owning.card(), "at", Times.format(owning.time())));
    row.put("owner_id", owner);
    ownings.add(new Accepted<>(client.write("cards@v1", Body.json(row)).acceptedAt(), owning));
  }

  /** No window's edge passes it for half an hour, so two live answers can be compared. */
  private static long past(Random random) {
    long age = random.nextLong(4 * Times.DAY);
    return Times.wallClock() - Times.MINUTE - (age - age % (3 * Times.HOUR) / 6);
  }

  /** The manifest's values. */
  List<Long> expected(int card, Integer merchant, long time, long asOf) {
    Long kind =
        merchant == null
            ? null
            : visible("by_shop", e -> e.merchant() == merchant, time, asOf)
                .max(Comparator.comparingLong(Event::time))
                .filter(e -> e.amount() % 3 < 2)
                .map(e -> 1 - e.amount() % 3)
                .orElse(null);
    return Arrays.asList(
        ofCard(card, time, asOf),
        ofShop(merchant, time, asOf),
        merchant == null
            ? null
            : sum("by_pair", e -> e.card() == card && e.merchant() == merchant, time, asOf),
        ofOwner(card, time, time, asOf),
        ofCard(card, time - Times.DAY, asOf),
        mixed(card, merchant, time, asOf),
        mixed(card, merchant, time - 12 * Times.HOUR, asOf),
        kind);
  }

  private Long mixed(int card, Integer merchant, long time, long asOf) {
    Long before = ofOwner(card, time, time - Times.DAY, asOf);
    return merchant == null || before == null
        ? null
        : Long.valueOf(ofCard(card, time, asOf) + 2 * ofShop(merchant, time, asOf) + 3 * before);
  }

  private Long ofCard(int card, long time, long asOf) {
    return sum("by_card", e -> e.card() == card, time, asOf);
  }

  private Long ofShop(Integer merchant, long time, long asOf) {
    return merchant == null ? null : sum("by_shop", e -> e.merchant() == merchant, time, asOf);
  }

  private Long ofOwner(int card, long ownedAt, long time, long asOf) {
    return ownings.stream()
        .filter(one -> one.at() <= asOf && one.row().card() == card && one.row().time() <= ownedAt)
        .map(Accepted::row)
        .max(Comparator.comparingLong(Owning::time))
        .map(Owning::owner)
        .map(owner -> sum("by_borrower", e -> e.borrower() == owner, time, asOf))
        .orElse(null);
  }

  private Long sum(String source, Predicate<Event> whose, long time, long asOf) {
    return visible(source, whose, time, asOf).mapToLong(Event::amount).sum();
  }

  private Stream<Event> visible(String source, Predicate<Event> whose, long time, long asOf) {
    Map<Integer, Event> byId = new HashMap<>();
    bySource.get(source).stream()
        .filter(one -> one.at() <= asOf)
        .forEach(one -> byId.put(one.row().id(), one.row()));
    return byId.values().stream()
        .filter(whose)
        .filter(e -> e.time() <= time && e.time() > time - 2 * Times.DAY);
  }
}
