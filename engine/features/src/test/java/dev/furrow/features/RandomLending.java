package dev.furrow.features;

import dev.furrow.core.Times;
import dev.furrow.features.NaiveAggregate.Event;
import dev.furrow.features.NaiveAggregate.Filter;
import dev.furrow.features.NaiveAggregate.Operand;
import dev.furrow.store.Block;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Random events and aggregates, rich in ties, nulls, extremes and values that filters name. */
final class RandomLending {
  static final String SOURCE =
      """
      sources:
        - name: events
          team: cards
          entity: borrower
          id: id
          time: time
          fields: {type: string, amount: decimal(2), days: long, ratio: double, online: boolean}
          complete_from: 2026-01-01T00:00:00Z
          origin: 2026-01-01T00:00:00Z
          watermark: caught_up
      """;

  static final String BATCH_SOURCE =
      SOURCE.replaceAll(" *complete_from: .*\n", "").replace("watermark: caught_up", "feed: batch");

  /** The last two are too long for a dictionary code. */
  private static final List<String> TYPES =
      List.of("purchase", "payment", "fee", "refund", "p".repeat(70), "q".repeat(70));

  private static final List<String> NUMBERS = List.of("amount", "days", "ratio");
  private static final List<Integer> PERCENTS = List.of(0, 7, 50, 90, 99, 100);

  private static final Operand HOUR =
      new Operand("event_time.getHours('-03:30')", e -> (long) local(e, "-03:30").getHour());

  private static final List<Operand> COMPUTED_NUMBERS =
      List.of(
          HOUR,
          new Operand("amount - days", RandomLending::amountLessDays),
          new Operand("coalesce(days, 7)", e -> e.fields().getOrDefault("days", 7L)),
          new Operand("time.getDayOfWeek()", e -> local(e, "Z").getDayOfWeek().getValue() % 7L),
          new Operand(
              "-ratio / 3",
              e -> e.fields().get("ratio") instanceof Double ratio ? -ratio / 3 : null));

  private static final List<Operand> COMPUTED_OTHERS =
      List.of(
          new Operand("days > 5", e -> e.fields().get("days") instanceof Long days && days > 5),
          new Operand(
              "online ? 'fee' : type",
              e ->
                  Objects.equals(e.fields().get("online"), true) ? "fee" : e.fields().get("type")));

  private final Random random;
  private boolean narrow;

  RandomLending(Random random) {
    this.random = random;
  }

  /** From now on nearly every block's values are narrow, which the vector kernels need. */
  RandomLending mostlyNarrow() {
    narrow = true;
    return this;
  }

  Map<String, Object> fields() {
    Map<String, Object> fields = new HashMap<>();
    fields.put("type", random.nextInt(20) == 0 ? "rare" + random.nextInt(3000) : oneOf(TYPES));
    fields.put("amount", BigDecimal.valueOf(whole(2000), 2));
    fields.put("days", whole(20));
    double wild = Math.scalb(random.nextGaussian(), random.nextInt(-30, 50));
    fields.put("ratio", random.nextInt(4) == 0 ? wild : random.nextInt(-200, 200) / 10.0);
    fields.put("online", random.nextBoolean());
    if (narrow && random.nextInt(2000) > 0) {
      int rare = random.nextInt(200) == 0 ? 40 : 0;
      fields.put("type", rare > 0 ? "rare" + random.nextInt(rare) : oneOf(TYPES.subList(0, 4)));
      fields.put("amount", BigDecimal.valueOf(narrowWhole(2000), 2));
      fields.put("days", narrowWhole(20));
    }
    fields.keySet().removeIf(_ -> random.nextInt(10) == 0);
    return fields;
  }

  private long narrowWhole(int usualLimit) {
    return switch (random.nextInt(400)) {
      case 0 -> -Block.NARROW;
      case 1 -> Block.NARROW - 1;
      default -> random.nextInt(usualLimit);
    };
  }

  NaiveAggregate aggregate() {
    String agg =
        oneOf(
            List.of(
                "count",
                "count_distinct",
                "first",
                "last",
                "sum",
                "avg",
                "min",
                "max",
                "variance",
                "stddev",
                "slope",
                "time_since_last",
                "percentile",
                "mode",
                "approx_distinct",
                "approx_percentile"));
    boolean computes = random.nextInt(4) == 0;
    Operand number = computes ? oneOf(COMPUTED_NUMBERS) : stored(oneOf(NUMBERS));
    Operand other =
        computes ? oneOf(COMPUTED_OTHERS) : stored(oneOf(List.of("type", "type", "online")));
    Operand anyField = random.nextBoolean() ? number : other;
    Operand of =
        switch (agg) {
          case "count" -> random.nextBoolean() ? null : anyField;
          case "time_since_last" -> null;
          case "count_distinct", "approx_distinct", "mode", "first", "last" -> anyField;
          default -> number;
        };
    String latestPer =
        List.of("count", "count_distinct", "sum", "avg", "min", "max").contains(agg)
                && random.nextInt(3) == 0
            ? oneOf(List.of("type", "type", "days", "days", "online", "ratio", "amount"))
            : null;
    int newest =
        latestPer == null && random.nextInt(4) == 0 ? oneOf(List.of(1, 2, 5, 30, 128, 300)) : 0;
    BigDecimal p = agg.endsWith("percentile") ? BigDecimal.valueOf(oneOf(PERCENTS), 2) : null;
    boolean allTime =
        newest == 0
            && (latestPer != null || !List.of("count_distinct", "percentile", "mode").contains(agg))
            && random.nextInt(8) == 0;
    long window = allTime ? 0 : oneOf(List.of(Times.HOUR, Times.DAY, 2 * Times.DAY, 5 * Times.DAY));
    long hop = window >= Times.DAY ? oneOf(List.of(0L, 0L, Times.HOUR, Times.DAY)) : 0;
    return new NaiveAggregate(
        agg.equals("last") && newest > 0 ? "nth_last" : agg,
        of,
        filter(2),
        window,
        hop,
        newest,
        p,
        latestPer);
  }

  private Filter filter(int depth) {
    int choice = random.nextInt(depth == 0 ? 10 : 15);
    if (choice < 10) {
      return atom(choice);
    }
    Filter a = filter(depth - 1);
    Filter b = filter(depth - 1);
    return switch (choice) {
      case 10 -> new Filter("!(" + a.text() + ")", a.test().negate());
      case 11, 12 -> new Filter("(" + a.text() + " && " + b.text() + ")", a.test().and(b.test()));
      default -> new Filter("(" + a.text() + " || " + b.text() + ")", a.test().or(b.test()));
    };
  }

  private Filter atom(int choice) {
    String type = oneOf(TYPES);
    String other = oneOf(TYPES);
    String number = oneOf(NUMBERS);
    BigDecimal literal = BigDecimal.valueOf(random.nextInt(-30, 120), random.nextInt(4));
    return switch (choice) {
      case 0 -> onType("type == '" + type + "'", type::equals);
      case 1 -> onType("type != '" + type + "'", value -> !value.equals(type));
      case 2 ->
          onType(
              "type in ['" + type + "', '" + other + "', 'unseen']",
              List.of(type, other)::contains);
      case 3 -> onType("type.startsWith('p')", value -> value.toString().startsWith("p"));
      case 4 -> new Filter("online", event -> Objects.equals(event.fields().get("online"), true));
      case 5 -> new Filter(number + " != null", event -> event.fields().containsKey(number));
      case 6 -> compare("amount", field("amount"), "days", field("days"));
      case 7 -> compare(HOUR.text(), HOUR.value(), "days", field("days"));
      default -> {
        Object meant = number.equals("ratio") ? (Object) literal.doubleValue() : literal;
        yield random.nextBoolean()
            ? compare(number, field(number), literal.toPlainString(), _ -> meant)
            : compare(literal.toPlainString(), _ -> meant, number, field(number));
      }
    };
  }

  private Filter compare(
      String leftText,
      Function<Event, Object> left,
      String rightText,
      Function<Event, Object> right) {
    String operator = oneOf(List.of("<", "<=", "==", "!=", ">=", ">"));
    IntPredicate holds =
        order ->
            switch (operator) {
              case "<" -> order < 0;
              case "<=" -> order <= 0;
              case "==" -> order == 0;
              case "!=" -> order != 0;
              case ">=" -> order >= 0;
              default -> order > 0;
            };
    return new Filter(
        leftText + " " + operator + " " + rightText,
        event -> {
          Object a = left.apply(event);
          Object b = right.apply(event);
          return a != null
              && b != null
              && holds.test(NaiveAggregate.exact(a).compareTo(NaiveAggregate.exact(b)));
        });
  }

  private static Operand stored(String name) {
    return new Operand(name, field(name));
  }

  private static Object amountLessDays(Event event) {
    if (event.fields().get("amount") instanceof BigDecimal amount
        && event.fields().get("days") instanceof Long days) {
      BigDecimal inCents = BigDecimal.valueOf(days).setScale(2);
      BigDecimal difference = amount.subtract(inCents);
      return Stream.of(inCents, difference).allMatch(one -> one.unscaledValue().bitLength() < 64)
          ? difference
          : null;
    }
    return null;
  }

  private static OffsetDateTime local(Event event, String offset) {
    return Instant.EPOCH.plus(event.time(), ChronoUnit.MICROS).atOffset(ZoneOffset.of(offset));
  }

  private static Function<Event, Object> field(String name) {
    return event -> event.fields().get(name);
  }

  private static Filter onType(String text, Predicate<Object> test) {
    return new Filter(
        text, event -> event.fields().containsKey("type") && test.test(event.fields().get("type")));
  }

  private long whole(int range) {
    return switch (random.nextInt(400)) {
      case 0 -> Long.MAX_VALUE;
      case 1 -> random.nextLong();
      default -> random.nextInt(-range / 4, range);
    };
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
