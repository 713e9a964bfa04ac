package dev.furrow.bench.workload;

import dev.furrow.core.Durations;
import dev.furrow.core.Times;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** One input of a model. */
public sealed interface Feature {
  String ref();

  /** A column of a stored view. */
  record Stored(StoredView view, int column) implements Feature {
    @Override
    public String ref() {
      return view.target() + ":" + view.fields().get(column).name();
    }
  }

  /**
   * A fold of the events in a window.
   *
   * @param hops whether the window's start is rounded down to a whole day
   */
  record Aggregate(
      String view, String name, Kind kind, Filter filter, long window, boolean hops, String column)
      implements Feature {
    public static final String MERCHANT = "merchant";

    public Aggregate(
        String view, String name, Kind kind, Filter filter, long window, boolean hops) {
      this(view, name, kind, filter, window, hops, kind.column);
    }

    @Override
    public String ref() {
      return view + "@v1:" + name;
    }

    Map<String, String> definition() {
      Map<String, String> definition = new LinkedHashMap<>(kind.settings());
      definition.putIfAbsent("agg", kind.name().toLowerCase(Locale.ROOT));
      if (!column.isEmpty()) {
        definition.put("of", column);
      }
      definition.put("where", filter.expression());
      definition.put("window", Durations.formatMicros(window));
      if (hops) {
        definition.put("hop", Durations.formatMicros(Times.DAY));
      }
      return definition;
    }
  }

  /**
   * The aggregates in use, each with the column that it usually reads and its share of all, in
   * percent. One without a share is used only where a workload names it.
   */
  enum Kind {
    COUNT("", 30),
    SUM("amount", 25),
    AVG("amount", 15),
    MAX("amount", 10),
    MIN("balance", 5),
    STDDEV("amount", 5),
    TIME_SINCE_LAST("", 4),
    LAST("balance", 3),
    COUNT_DISTINCT("category", 3),
    MEDIAN("amount", 0),
    APPROX_MEDIAN("amount", 0),
    MODE("amount", 0),
    APPROX_DISTINCT("category", 0),
    SUM_OF_NEWEST("amount", 0),
    NIGHT_SUM("event_time.getHours() < 6 ? amount : 0", 0);

    public static final int NEWEST = 5;

    private final String column;
    private final int percent;

    Kind(String column, int percent) {
      this.column = column;
      this.percent = percent;
    }

    /** The keys of its definition that its name does not give. */
    private Map<String, String> settings() {
      return switch (this) {
        case MEDIAN -> Map.of("agg", "percentile", "p", "0.5");
        case APPROX_MEDIAN -> Map.of("agg", "approx_percentile", "p", "0.5");
        case SUM_OF_NEWEST -> Map.of("agg", "sum", "newest", Integer.toString(NEWEST));
        case NIGHT_SUM -> Map.of("agg", "sum");
        default -> Map.of();
      };
    }

    static Kind atPercentile(int percentile) {
      int below = 0;
      for (Kind kind : values()) {
        below += kind.percent;
        if (percentile < below) {
          return kind;
        }
      }
      throw new IllegalArgumentException("percentile " + percentile);
    }
  }
}
