package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;

import dev.furrow.catalog.definitions.Aggregate.Agg;
import dev.furrow.catalog.definitions.WindowLength.Kind;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An aggregate as a model pins it.
 *
 * @param of a field of numbers, or null
 * @param where null, or a condition that reads the same in SQL
 * @param ago empty for none
 */
record CrossedFeature(
    String view, int number, Form form, String of, String where, String ago, boolean isLinked) {
  /** The parts of a definition that the forms and features vary. */
  static final Set<String> OPTIONS =
      Set.of("name", "agg", "of", "where", "window", "hop", "newest", "p", "n", "latestPer");

  private static final Set<Agg> OVER_LATEST =
      EnumSet.of(Agg.COUNT, Agg.SUM, Agg.AVG, Agg.MIN, Agg.MAX, Agg.COUNT_DISTINCT);
  private static final Set<Agg> NEED_A_WINDOW =
      EnumSet.of(Agg.COUNT_DISTINCT, Agg.PERCENTILE, Agg.MODE, Agg.NTH_LAST);

  /**
   * @param length in microseconds or whole months; 0 for this month or for all time
   */
  record Shape(Kind kind, long length, long hop) {
    static List<Shape> of(Kind kind) {
      return switch (kind) {
        case SLIDING ->
            List.of(
                new Shape(kind, 9 * HOUR, 0),
                new Shape(kind, 3 * DAY, 0),
                new Shape(kind, 62 * DAY, 0),
                new Shape(kind, 30 * HOUR, 4 * HOUR),
                new Shape(kind, 14 * DAY, DAY),
                new Shape(kind, 0, 0));
        case THIS_MONTH -> List.of(new Shape(kind, 0, 0));
        case WHOLE_MONTHS -> List.of(new Shape(kind, 1, 0), new Shape(kind, 2, 0));
      };
    }

    boolean isAllTime() {
      return kind == Kind.SLIDING && length == 0;
    }

    String yaml() {
      return switch (kind) {
        case SLIDING ->
            (length == 0 ? "" : ", window: " + length / Times.MINUTE + "m")
                + (hop == 0 ? "" : ", hop: " + hop / Times.MINUTE + "m");
        case THIS_MONTH -> ", window: month";
        case WHOLE_MONTHS -> ", window: " + length + "mo, align: month";
      };
    }
  }

  /** Which of a window's events count. */
  enum Choice {
    ALL,
    NEWEST,
    LATEST_PER
  }

  record Form(Agg agg, Shape shape, Choice choice) {
    /** Every one that can be defined. */
    static List<Form> all() {
      List<Form> all = new ArrayList<>();
      for (Agg agg : Agg.values()) {
        for (Shape shape : Stream.of(Kind.values()).flatMap(k -> Shape.of(k).stream()).toList()) {
          Stream.of(Choice.values())
              .map(choice -> new Form(agg, shape, choice))
              .filter(Form::isAllowed)
              .forEach(all::add);
        }
      }
      return all;
    }

    private boolean isAllowed() {
      return switch (choice) {
        case ALL -> !shape.isAllTime() || !NEED_A_WINDOW.contains(agg);
        case NEWEST -> !shape.isAllTime() && agg != Agg.NTH_LAST;
        case LATEST_PER -> OVER_LATEST.contains(agg);
      };
    }
  }

  static final int NEWEST = 4;
  static final int NTH = 3;
  static final double SHARE = 0.75;

  String yaml() {
    Agg agg = form.agg();
    return "f%d: {agg: %s%s%s%s%s%s}"
        .formatted(
            number,
            agg.spelling(),
            of == null ? "" : ", of: " + of,
            where == null ? "" : ", where: '" + where + "'",
            form.shape().yaml(),
            switch (form.choice()) {
              case ALL -> "";
              case NEWEST -> ", newest: " + NEWEST;
              case LATEST_PER -> ", latest_per: loan";
            },
            agg == Agg.NTH_LAST
                ? ", n: " + NTH
                : agg == Agg.PERCENTILE || agg == Agg.APPROX_PERCENTILE ? ", p: " + SHARE : "");
  }

  String ref() {
    return "%s@v1:f%d%s%s"
        .formatted(
            view,
            number,
            isLinked ? " via shops@v1:partner" : "",
            ago.isEmpty() ? "" : " ago " + ago);
  }

  @Override
  public String toString() {
    return ref() + " " + yaml();
  }
}
