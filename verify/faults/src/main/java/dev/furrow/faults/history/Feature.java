package dev.furrow.faults.history;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.SECOND;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The features that the workload defines, and the oracle evaluates on its own. */
public enum Feature {
  COUNT(Table.EVENTS, "tally@v1", Kind.COUNT, 0),
  TOTAL(Table.EVENTS, "tally@v1", Kind.SUM, 0),
  RECENT(Table.EVENTS, "tally@v1", Kind.SUM, 20 * SECOND),
  PEAK(Table.EVENTS, "tally@v2", Kind.MAX, 30 * SECOND),
  NEWEST(Table.EVENTS, "tally@v2", Kind.LAST, 0),
  MINUTE(Table.EVENTS, "tally@v2", Kind.SUM, 60 * SECOND),
  /** Defined anew, as the next version of its view, every few seconds. */
  BACKFILLED(Table.EVENTS, "late@v", Kind.SUM, 0),
  TOPIC_COUNT(Table.TOPIC, "topic_tally@v1", Kind.COUNT, 0),
  TOPIC_TOTAL(Table.TOPIC, "topic_tally@v1", Kind.SUM, 0),
  PROFILE(Table.PROFILE, "profile@v1", Kind.STORED, 4 * SECOND),
  BUREAU(Table.BUREAU, "bureau@v1", Kind.STORED, 0),
  /** This one and those below are only in a wide run. */
  PRICE(Table.EVENTS, "numbers@v1", Kind.HOPPING_SUM_OF_PRICES, 10 * SECOND),
  RATIO(Table.EVENTS, "numbers@v1", Kind.SUM_OF_RATIOS, 15 * SECOND),
  SPREAD(Table.EVENTS, "numbers@v1", Kind.VARIANCE_OF_PRICES, 10 * SECOND),
  /** {@code RATIO / (PRICE + 0.5)}. */
  BURDEN(Table.EVENTS, "burden@v1", Kind.DERIVED, 0),
  LEDGER_COUNT(Table.LEDGER, "ledger_tally@v1", Kind.COUNT, 0),
  ARCHIVE(Table.ARCHIVE, "archive@v1", Kind.STORED, 0),
  DAILY(Table.DAILY, "daily@v1", Kind.STORED, 0),
  BUSY_TOTAL(Table.BUSY, "busy_tally@v1", Kind.SUM, 0),
  BUSY_RECENT(Table.BUSY, "busy_tally@v1", Kind.SUM, 40 * SECOND),
  BUSY_PEAK(Table.BUSY, "busy_tally@v1", Kind.MAX, 30 * SECOND),
  BUSY_NEWEST(Table.BUSY, "busy_tally@v1", Kind.LAST, 0),
  BUSY_PRICE(Table.BUSY, "busy_tally@v1", Kind.HOPPING_SUM_OF_PRICES, 30 * SECOND),
  BUSY_RATIO(Table.BUSY, "busy_tally@v1", Kind.SUM_OF_RATIOS, 25 * SECOND),
  BUSY_SPREAD(Table.BUSY, "busy_tally@v1", Kind.VARIANCE_OF_PRICES, 20 * SECOND),
  BUSY_HIGH(Table.BUSY, "busy_tally@v1", Kind.NINTH_DECILE, 30 * SECOND),
  BUSY_LATEST(Table.BUSY, "busy_tally@v1", Kind.SUM_OF_NEWEST_FIVE, 30 * SECOND),
  BUSY_TREND(Table.BUSY, "busy_tally@v1", Kind.SLOPE, 30 * SECOND),
  BUSY_THIRD(Table.BUSY, "busy_tally@v1", Kind.THIRD_LAST, 30 * SECOND),
  DEEP_TOTAL(Table.DEEP, "deep_tally@v1", Kind.SUM, 0),
  DEEP_COUNT(Table.DEEP, "deep_tally@v1", Kind.COUNT, 2 * DAY),
  DEEP_HOUR(Table.DEEP, "deep_tally@v1", Kind.SUM, HOUR),
  DEEP_PEAK(Table.DEEP, "deep_tally@v1", Kind.MAX, DAY),
  DEEP_OLDEST(Table.DEEP, "deep_tally@v1", Kind.FIRST, DAY),
  DEEP_NEWEST(Table.DEEP, "deep_tally@v1", Kind.LAST, 2 * DAY),
  DEEP_SHOPS(Table.DEEP, "deep_tally@v1", Kind.DISTINCT_SHOPS, 12 * HOUR),
  DEEP_ONE_SHOP(Table.DEEP, "deep_tally@v1", Kind.SUM_AT_ONE_SHOP, DAY),
  DEEP_PRICE(Table.DEEP, "deep_tally@v1", Kind.HOPPING_SUM_OF_PRICES, DAY),
  DEEP_RATIO(Table.DEEP, "deep_tally@v1", Kind.SUM_OF_RATIOS, 12 * HOUR),
  DEEP_SPREAD(Table.DEEP, "deep_tally@v1", Kind.VARIANCE_OF_PRICES, 12 * HOUR),
  DEEP_HIGH(Table.DEEP, "deep_tally@v1", Kind.NINTH_DECILE, 12 * HOUR),
  DEEP_ABOUT_HIGH(Table.DEEP, "deep_tally@v1", Kind.APPROX_NINTH_DECILE, DAY),
  DEEP_ABOUT_SHOPS(Table.DEEP, "deep_tally@v1", Kind.APPROX_SHOPS, 12 * HOUR),
  DEEP_USUAL_HOUR(Table.DEEP, "deep_tally@v1", Kind.COMMONEST_HOUR, DAY),
  DEEP_LATEST(Table.DEEP, "deep_tally@v1", Kind.SUM_OF_NEWEST_FIVE, 2 * DAY),
  DEEP_BALANCES(Table.DEEP, "deep_tally@v1", Kind.SUM_OF_EACH_SHOPS_NEWEST, DAY),
  DEEP_TREND(Table.DEEP, "deep_tally@v1", Kind.SLOPE, 12 * HOUR),
  DEEP_THIRD(Table.DEEP, "deep_tally@v1", Kind.THIRD_LAST, 12 * HOUR),
  DEEP_MONTH(Table.DEEP, "deep_tally@v1", Kind.SUM_OF_THIS_MONTH, 0),
  DEEP_LAST_MONTH(Table.DEEP, "deep_tally@v1", Kind.SUM_OF_LAST_MONTH, 0),
  /** These take turns as the one feature of a view's next version, so summaries lack them. */
  ADDED_SUM(Table.DEEP, "added@v", Kind.SUM, 36 * HOUR),
  ADDED_PEAK(Table.DEEP, "added@v", Kind.MAX, 2 * DAY),
  ADDED_OLDEST(Table.DEEP, "added@v", Kind.FIRST, 0),
  ADDED_SHOPS(Table.DEEP, "added@v", Kind.DISTINCT_SHOPS, 9 * HOUR),
  LOSSY_TOTAL(Table.LOSSY, "lossy_tally@v1", Kind.SUM, 0),
  LOSSY_RECENT(Table.LOSSY, "lossy_tally@v1", Kind.SUM, 4 * SECOND),
  /**
   * Of the entity's {@link #shopOf shop}. This one and those below are in other shards, or older.
   */
  SHOP_TOTAL(Table.SHOPS, "shop_tally@v1", Kind.SUM, 0),
  /** {@link #TOTAL} of the entity that {@link #PROFILE} names, modulo {@link #OWNERS}. */
  OWNERS_TOTAL(Table.EVENTS, "linked@v1", Kind.SUM, 0),
  /** {@link #RECENT}, {@link #AGO} before. */
  EARLIER(Table.EVENTS, "linked@v1", Kind.SUM, 20 * SECOND);

  public static final int OWNERS = 48;
  public static final long AGO = 3 * SECOND;

  public static final long HOP = 5 * SECOND;
  public static final String ONE_SHOP = Row.shop(7);

  public enum Kind {
    COUNT,
    SUM,
    MAX,
    FIRST,
    LAST,
    DISTINCT_SHOPS,
    SUM_AT_ONE_SHOP,
    NINTH_DECILE,
    APPROX_NINTH_DECILE,
    /** They are so few that it must be exact. */
    APPROX_SHOPS,
    COMMONEST_HOUR,
    SUM_OF_NEWEST_FIVE,
    /** A shop whose newest amount is a multiple of three counts for nothing. */
    SUM_OF_EACH_SHOPS_NEWEST,
    THIRD_LAST,
    SUM_OF_THIS_MONTH,
    SUM_OF_LAST_MONTH,
    STORED,
    HOPPING_SUM_OF_PRICES,
    SUM_OF_RATIOS,
    VARIANCE_OF_PRICES,
    SLOPE,
    DERIVED;

    boolean isWhole() {
      return compareTo(HOPPING_SUM_OF_PRICES) < 0;
    }
  }

  public final Table table;
  public final String view;
  public final Kind kind;

  /** An aggregate's window or a stored view's TTL; 0 for none. */
  public final long span;

  Feature(Table table, String view, Kind kind, long span) {
    this.table = table;
    this.view = view;
    this.kind = kind;
    this.span = span;
  }

  /**
   * All that every read names, which leaves out those that are defined anew, those with gaps and
   * those of other entities.
   */
  public static List<Feature> lasting(boolean wide) {
    return Arrays.stream(values())
        .filter(feature -> !feature.isDefinedAnew() && feature.compareTo(LOSSY_TOTAL) < 0)
        .filter(feature -> wide || feature.compareTo(PRICE) < 0)
        .toList();
  }

  /** The key of the second entity type that goes with an entity in every request. */
  public static int shopOf(int entity) {
    return (7 * entity + 5) % OWNERS;
  }

  /** The start of the month that is so many after the one that holds a time, in UTC. */
  public static long monthStart(long time, int later) {
    LocalDate day = LocalDate.ofEpochDay(Math.floorDiv(time, DAY));
    return day.withDayOfMonth(1).plusMonths(later).toEpochDay() * DAY;
  }

  public boolean isDefinedAnew() {
    return view.endsWith("@v");
  }

  /** A value as a history has it: a decimal in hundredths, and a double as its bits. */
  public long encode(BigDecimal value) {
    if (kind == Kind.HOPPING_SUM_OF_PRICES) {
      return value.movePointRight(2).longValueExact();
    }
    return kind.isWhole() ? value.longValueExact() : Double.doubleToLongBits(value.doubleValue());
  }

  public String column() {
    return kind == Kind.STORED ? "amount" : name().toLowerCase(Locale.ROOT);
  }

  public String refIn(String run) {
    return run + "_" + view + ":" + column();
  }

  /** For one that is defined anew. */
  public String refIn(String run, int version) {
    return run + "_" + view + version + ":" + column();
  }
}
