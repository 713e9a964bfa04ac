package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out any value from the rules in docs/reference/reads.md, sharing no code with the server.
 *
 * <p>Batches come from what clients sent and were told. An acknowledgement only bounds a streamed
 * row's acceptance time, so those times come from the cluster's final listing, which {@link
 * WriteCheck} holds against what was sent.
 */
final class Oracle {
  record Answer(String status, @Nullable Long value) {
    static Answer of(@Nullable Long value) {
      return new Answer(value == null ? "missing" : "present", value);
    }

    static Answer ofDouble(@Nullable Double value) {
      return of(value == null ? null : Double.doubleToLongBits(value));
    }
  }

  private record Published(Fact.Batch batch, long revertedAt) {
    boolean countsAt(long instant) {
      return batch.instant() <= instant && instant < revertedAt;
    }
  }

  /** One version of an identity. A load that lacks an identity of its range retracts it. */
  private record Version(@Nullable Long amount, long acceptedAt, @Nullable Published by) {}

  /** An identity's visible amount from each instant on; null while there is none. */
  private record Course(long time, long id, NavigableMap<Long, @Nullable Long> amounts) {
    @Nullable Long at(long instant) {
      return Oracle.at(amounts, instant);
    }
  }

  private record Question(Feature feature, int entity, long time, long instant) {}

  private record Key(Table table, int entity) {}

  private static final Comparator<Course> IN_ORDER =
      Comparator.comparingLong(Course::time).thenComparingLong(Course::id);

  /** Each list is {@link #IN_ORDER}. */
  private final Map<Key, List<Course>> courses = new HashMap<>();

  /** Null for a single check, where it would take much memory and save little. */
  private final @Nullable Map<Question, Answer> answers;

  /** All that an oracle knows of a history. */
  static List<?> premises(History history) {
    return List.of(
        history.facts(Fact.StoredRows.class),
        history.facts(Fact.Batch.class),
        history.facts(Fact.Revert.class));
  }

  Oracle(History history, boolean remembers) {
    answers = remembers ? new HashMap<>() : null;
    Map<Long, Long> reverts =
        history.facts(Fact.Revert.class).stream()
            .collect(Collectors.toMap(Fact.Revert::id, Fact.Revert::instant));
    for (Table table : Table.values()) {
      List<Published> batches =
          history.facts(Fact.Batch.class).stream()
              .filter(batch -> batch.table() == table && batch.instant() != 0)
              .map(batch -> new Published(batch, reverts.getOrDefault(batch.id(), Long.MAX_VALUE)))
              .toList();
      versions(history, table, batches)
          .forEach(
              (identity, versions) ->
                  courses
                      .computeIfAbsent(new Key(table, identity.entity()), _ -> new ArrayList<>())
                      .add(course(identity, versions)));
    }
    courses.values().forEach(list -> list.sort(IN_ORDER));
  }

  private static Map<Row.Identity, List<Version>> versions(
      History history, Table table, List<Published> batches) {
    Map<Row.Identity, List<Version>> versions = new HashMap<>();
    for (Fact.StoredRows stored : history.facts(Fact.StoredRows.class)) {
      if (stored.table() == table) {
        for (Fact.StreamedVersion version : stored.versions()) {
          versions
              .computeIfAbsent(version.row().identity(), _ -> new ArrayList<>())
              .add(new Version(version.row().amount(), version.acceptedAt(), null));
        }
      }
    }
    for (Published published : batches) {
      published
          .batch()
          .rows()
          .forEach(row -> versions.computeIfAbsent(row.identity(), _ -> new ArrayList<>()));
    }
    for (Published published : batches) {
      Fact.Batch batch = published.batch();
      Map<Row.Identity, Row> named =
          batch.rows().stream().collect(Collectors.toMap(Row::identity, row -> row));
      versions.forEach(
          (identity, list) -> {
            boolean owned = batch.from() <= identity.time() && identity.time() < batch.to();
            Row row = owned || batch.patch() ? named.get(identity) : null;
            if (owned || row != null) {
              list.add(new Version(row == null ? null : row.amount(), batch.instant(), published));
            }
          });
    }
    return versions;
  }

  private static Course course(Row.Identity identity, List<Version> versions) {
    // The sort is stable, so the versions of one instant stay in the log's order.
    versions.sort(Comparator.comparingLong(Version::acceptedAt));
    TreeSet<Long> changes = new TreeSet<>();
    for (Version version : versions) {
      changes.add(version.acceptedAt());
      if (version.by() != null && version.by().revertedAt() != Long.MAX_VALUE) {
        changes.add(version.by().revertedAt());
      }
    }
    NavigableMap<Long, @Nullable Long> amounts = new TreeMap<>();
    changes.forEach(instant -> amounts.put(instant, winner(versions, instant)));
    return new Course(identity.time(), identity.id(), amounts);
  }

  /** The newest batch that speaks of an identity wins, and failing that the newest streamed row. */
  private static @Nullable Long winner(List<Version> versions, long instant) {
    Version streamed = null;
    for (Version version : versions.reversed()) {
      if (version.by() != null && version.by().countsAt(instant)) {
        return version.amount();
      }
      if (version.by() == null && streamed == null && version.acceptedAt() <= instant) {
        streamed = version;
      }
    }
    return streamed == null ? null : streamed.amount();
  }

  static @Nullable Long at(NavigableMap<Long, @Nullable Long> amounts, long instant) {
    var entry = amounts.floorEntry(instant);
    return entry == null ? null : entry.getValue();
  }

  Answer read(Feature feature, int entity, long time, long instant) {
    return switch (feature) {
      case SHOP_TOTAL -> fromRows(feature, Feature.shopOf(entity), time, instant);
      case EARLIER -> fromRows(feature, entity, time - Feature.AGO, instant);
      case OWNERS_TOTAL ->
          read(Feature.PROFILE, entity, time, instant).value() instanceof Long link
              ? fromRows(feature, (int) (link % Feature.OWNERS), time, instant)
              : Answer.of(null);
      default -> fromRows(feature, entity, time, instant);
    };
  }

  private Answer fromRows(Feature feature, int entity, long time, long instant) {
    // A derived feature asks further questions, which computeIfAbsent forbids.
    return answers == null || feature.kind == Feature.Kind.DERIVED
        ? workOut(feature, entity, time, instant)
        : answers.computeIfAbsent(
            new Question(feature, entity, time, instant),
            _ -> workOut(feature, entity, time, instant));
  }

  private Answer workOut(Feature feature, int entity, long time, long instant) {
    long first = windowStart(feature, time);
    long end =
        feature.kind == Feature.Kind.SUM_OF_LAST_MONTH ? Feature.monthStart(time, 0) - 1 : time;
    LongStream.Builder amounts = LongStream.builder();
    LongStream.Builder times = LongStream.builder();
    Long last = null;
    long lastTime = 0;
    List<Course> all = courses.getOrDefault(new Key(feature.table, entity), List.of());
    // No id is this small, so the search ends between two courses.
    Course start = new Course(first, Long.MIN_VALUE, Collections.emptyNavigableMap());
    for (Course course :
        all.subList(-1 - Collections.binarySearch(all, start, IN_ORDER), all.size())) {
      if (course.time() > end) {
        break;
      }
      Long amount = course.at(instant);
      if (amount != null) {
        amounts.add(amount);
        times.add(course.time());
        last = amount;
        lastTime = course.time();
      }
    }
    return switch (feature.kind) {
      case COUNT -> Answer.of(amounts.build().count());
      case SUM, HOPPING_SUM_OF_PRICES, SUM_OF_THIS_MONTH, SUM_OF_LAST_MONTH ->
          Answer.of(amounts.build().sum());
      case MAX -> Answer.of(last == null ? null : amounts.build().max().orElseThrow());
      case FIRST -> Answer.of(last == null ? null : amounts.build().findFirst().orElseThrow());
      case DISTINCT_SHOPS, APPROX_SHOPS ->
          Answer.of(amounts.build().mapToObj(Row::shop).distinct().count());
      case SUM_AT_ONE_SHOP ->
          Answer.of(
              amounts.build().filter(amount -> Row.shop(amount).equals(Feature.ONE_SHOP)).sum());
      case NINTH_DECILE -> Answer.of(last == null ? null : Ranks.ninthDecile(amounts.build()));
      case APPROX_NINTH_DECILE ->
          Answer.of(last == null ? null : Ranks.approxNinthDecile(amounts.build()));
      case COMMONEST_HOUR -> Answer.of(last == null ? null : Ranks.commonestHour(times.build()));
      case SUM_OF_NEWEST_FIVE -> Answer.of(Ranks.last(5, amounts.build()).sum());
      case SUM_OF_EACH_SHOPS_NEWEST ->
          Answer.of(Ranks.lastOfEachShop(amounts.build()).filter(amount -> amount % 3 != 0).sum());
      case THIRD_LAST -> Answer.of(Ranks.thirdLast(amounts.build()));
      case SLOPE ->
          Answer.ofDouble(Exact.slope(times.build().toArray(), amounts.build().toArray()));
      case LAST -> Answer.of(last);
      case STORED ->
          last != null && feature.span != 0 && time - lastTime > feature.span
              ? new Answer("expired", null)
              : Answer.of(last);
      case SUM_OF_RATIOS -> Answer.ofDouble(Exact.sumOfRatios(amounts.build().toArray()));
      case VARIANCE_OF_PRICES -> Answer.ofDouble(Exact.varianceOfPrices(amounts.build().toArray()));
      case DERIVED -> {
        double ratio = Double.longBitsToDouble(number(Feature.RATIO, entity, time, instant));
        double price = Row.price(number(Feature.PRICE, entity, time, instant)).doubleValue();
        yield Answer.ofDouble(ratio / (price + 0.5));
      }
    };
  }

  /** The value of a count or a sum, which is never null. */
  long number(Feature feature, int entity, long time, long instant) {
    return Objects.requireNonNull(read(feature, entity, time, instant).value());
  }

  boolean shows(Table table, Row row, long instant) {
    List<Course> all = courses.getOrDefault(new Key(table, row.entity()), List.of());
    Course sought = new Course(row.time(), row.id(), Collections.emptyNavigableMap());
    int index = Collections.binarySearch(all, sought, IN_ORDER);
    return index >= 0 && Objects.equals(all.get(index).at(instant), row.amount());
  }

  /** The earliest event time that counts. */
  static long windowStart(Feature feature, long time) {
    return switch (feature.kind) {
      case STORED -> Long.MIN_VALUE;
      case HOPPING_SUM_OF_PRICES -> Math.floorDiv(time - feature.span, Feature.HOP) * Feature.HOP;
      case SUM_OF_THIS_MONTH -> Feature.monthStart(time, 0);
      case SUM_OF_LAST_MONTH -> Feature.monthStart(time, -1);
      case DERIVED -> Long.MAX_VALUE;
      default -> feature.span == 0 ? Long.MIN_VALUE : time - feature.span + 1;
    };
  }

  /**
   * The amounts of all entities that are visible at an instant, with times in {@code [from, to)}.
   */
  Map<Row.Identity, Long> visible(Table table, long from, long to, long instant) {
    Map<Row.Identity, Long> visible = new HashMap<>();
    courses(table, from, to)
        .forEach(
            (identity, amounts) -> {
              if (at(amounts, instant) instanceof Long amount) {
                visible.put(identity, amount);
              }
            });
    return visible;
  }

  /** Each identity's visible amount from each instant on, for times in {@code [from, to)}. */
  Map<Row.Identity, NavigableMap<Long, @Nullable Long>> courses(Table table, long from, long to) {
    Map<Row.Identity, NavigableMap<Long, @Nullable Long>> found = new HashMap<>();
    courses.forEach(
        (key, list) -> {
          for (Course course : key.table() == table ? list : List.<Course>of()) {
            if (from <= course.time() && course.time() < to) {
              found.put(
                  new Row.Identity(key.entity(), course.time(), course.id()), course.amounts());
            }
          }
        });
    return found;
  }

  /** Whether a row with a time in {@code [from, to)} was written strictly between two instants. */
  boolean changes(Table table, long from, long to, long after, long before) {
    return courses.entrySet().stream()
        .filter(entry -> entry.getKey().table() == table)
        .flatMap(entry -> entry.getValue().stream())
        .filter(course -> from <= course.time() && course.time() < to)
        .anyMatch(course -> !course.amounts().subMap(after, false, before, false).isEmpty());
  }
}
