package dev.furrow.acceptance.models;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Features with the shapes and numbers of FEBench's loan query, each as a definition and as SQL. A
 * {@code mode} stands where that has the three commonest values.
 */
final class LoanQuery {
  /** How many aggregates of each of the {@link #KINDS} the query has over a table. */
  record Table(String name, List<String> key, List<Integer> counts) {}

  record Feature(String view, String name, String definition, String sql) {
    String ref() {
      return view + "@v1:" + name;
    }
  }

  static final List<String> PROFILE = List.of("sex", "school", "job", "home");
  private static final List<String> APPLICANT = List.of("applicant");
  private static final List<String> KINDS = List.of("avg", "max", "min", "count_distinct", "mode");

  static final List<Table> TABLES =
      List.of(
          new Table("cash_loans", APPLICANT, List.of(3, 2, 1, 3, 5)),
          new Table("bureau", APPLICANT, List.of(4, 4, 3, 7, 3)),
          new Table("instalments", APPLICANT, List.of(3, 5, 2, 2, 1)),
          new Table("peers", PROFILE, List.of(4, 2, 1, 0, 0)),
          new Table("earlier", APPLICANT, List.of(10, 7, 5, 14, 7)),
          new Table("bureau_months", APPLICANT, List.of(0, 0, 0, 0, 1)),
          new Table("card_months", APPLICANT, List.of(0, 0, 0, 6, 0)));

  private static final List<String> FORMULAS =
      List.of(
          "credit / annuity",
          "annuity / credit",
          "price / annuity",
          "annuity / price",
          "price / credit",
          "credit / price",
          "credit * price",
          "price / earlier_count_distinct_0",
          "credit / earlier_count_distinct_1",
          "bureau_max_0 / bureau_avg_0");

  private LoanQuery() {}

  static List<Feature> features() {
    return Stream.concat(TABLES.stream().flatMap(LoanQuery::aggregates), formulas()).toList();
  }

  private static Stream<Feature> aggregates(Table table) {
    return KINDS.stream()
        .flatMap(
            kind ->
                IntStream.range(0, table.counts().get(KINDS.indexOf(kind)))
                    .mapToObj(i -> aggregate(table, kind, i)));
  }

  private static Feature aggregate(Table table, String kind, int number) {
    int newest = number % 2 == 0 ? 10 : 100;
    String column =
        KINDS.indexOf(kind) < 3 ? "x" + number / 2 % 2 : number / 2 % 2 == 0 ? "status" : "code";
    String rows =
        ("(SELECT %s AS v FROM %s e WHERE %s AND e.booked <= l.event_time AND e.booked > l.event_time - INTERVAL 400 DAY"
                + " ORDER BY e.booked DESC, e.id DESC LIMIT %d)")
            .formatted(
                column,
                table.name(),
                table.key().stream()
                    .map("e.%1$s = l.%1$s"::formatted)
                    .collect(Collectors.joining(" AND ")),
                newest);
    String query =
        switch (kind) {
          case "count_distinct" -> "count(DISTINCT v) FROM " + rows;
          case "mode" ->
              "v FROM "
                  + rows
                  + " WHERE v IS NOT NULL GROUP BY v ORDER BY count(*) DESC, v LIMIT 1";
          default -> kind + "(v) FROM " + rows;
        };
    return new Feature(
        table.name() + "_recent",
        table.name() + "_" + kind + "_" + number,
        "{agg: %s, of: %s, newest: %d, window: 400d}".formatted(kind, column, newest),
        "(SELECT " + query + ")");
  }

  private static Stream<Feature> formulas() {
    return FORMULAS.stream()
        .map(
            text ->
                new Feature(
                    "ratios",
                    "ratio_" + FORMULAS.indexOf(text),
                    "{expr: '%s'}".formatted(text),
                    text.replaceFirst("/ (.*)", "/ nullif($1, 0)")));
  }

  static String definitions(Table table) {
    return """
        sources: [{name: %1$s, team: loans, entity: %2$s, id: id, time: booked, watermark: caught_up, origin: 2024-01-01T00:00:00Z,
                   fields: {x0: double, x1: double, status: string, code: long}}]
        views: [{name: %1$s_recent, version: 1, team: loans, source: %1$s, features: %3$s}]
        """
        .formatted(table.name(), table.key(), yaml(aggregates(table), Feature::definition));
  }

  static String derivedView() {
    return """
        views: [{name: ratios, version: 1, team: loans, inputs: {credit: double, annuity: double, price: double}, uses: %s, features: %s}]
        """
        .formatted(
            yaml(TABLES.stream().flatMap(LoanQuery::aggregates), one -> '"' + one.ref() + '"'),
            yaml(formulas(), Feature::definition));
  }

  private static String yaml(Stream<Feature> features, Function<Feature, String> value) {
    return features
        .map(one -> one.name() + ": " + value.apply(one))
        .collect(Collectors.joining(", ", "{", "}"));
  }
}
