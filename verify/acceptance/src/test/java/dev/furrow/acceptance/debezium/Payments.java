package dev.furrow.acceptance.debezium;

import static dev.furrow.acceptance.debezium.Pipeline.eventually;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * A table in the database, and a source and a stored view that follow it. At first borrower 1 has
 * the payments 1 and 2, and borrower 2 has payment 3.
 */
final class Payments {
  static final String MARKED = "marked";

  private static final int BORROWERS = 3;

  private static final String DEFINITIONS =
      """
      sources:
        - {name: NAME, team: cards, entity: borrower, id: id, time: at,
           fields: {amount: decimal(2), note: string}, complete_from: 2000-01-01T00:00:00Z, %s}
      views:
        - {name: NAME_sums, version: 1, team: cards, source: NAME, features: {
             count: {agg: count, window: 30d}, total: {agg: sum, of: amount, window: 30d}}}
        - {name: NAME_last, version: 1, team: cards, entity: borrower, time: at, feed: stream,
           features: {amount: decimal(2)}, complete_from: 2000-01-01T00:00:00Z, %s}
      """;

  final String source;
  private final String view;
  private final Pipeline pipeline;
  private final String table;

  Payments(Pipeline pipeline, String schema, String name) {
    this(pipeline, schema, name, false);
  }

  /** Payment 1 is then in the partition {@code @_low}. */
  Payments(Pipeline pipeline, String schema, String name, boolean isPartitioned) {
    this.pipeline = pipeline;
    table = schema + "." + name;
    source = schema + "_" + name;
    view = source + "_last@v1";
    sql(
        """
        SET client_min_messages = warning;
        CREATE SCHEMA IF NOT EXISTS %s;
        CREATE TABLE @ (id bigint CONSTRAINT own_key PRIMARY KEY, borrower bigint, at timestamptz NOT NULL,
                        amount numeric(12, 2) DEFAULT 500, note text) %s;
        ALTER TABLE @ ALTER note SET STORAGE EXTERNAL;
        SELECT furrow.follow('@');
        INSERT INTO @ VALUES (1, 1, now() - interval '2 days', 9000),
                             (2, 1, now() - interval '3 days', 100), (3, 2, now() - interval '4 days', 20);
        """
            .formatted(
                schema,
                isPartitioned
                    ? """
                    PARTITION BY RANGE (id); CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (0) TO (2);
                    CREATE TABLE @_rest PARTITION OF @ FOR VALUES FROM (2) TO (50)"""
                    : ""));
  }

  /** An at sign stands for the table, and {@code own_key} for its primary key. */
  List<String> sql(String statements) {
    return pipeline.database.sql(
        statements.replace("own_key", source + "_key").replace("@", table));
  }

  String topic(Map<String, String> connector) {
    return connector.get("topic.prefix") + "." + table;
  }

  /** The definitions that read a connector's topic with {@code format: debezium}. */
  String following(Map<String, String> connector) {
    return following(connector, "encoding: json");
  }

  String following(Map<String, String> connector, String encoding) {
    String kafka =
        "kafka: {brokers: '%s', topic: %s, format: debezium, %s, skip_without_key: true, connector: %s}"
            .formatted(
                pipeline.broker.address(),
                topic(connector),
                encoding,
                Json.MAPPER.writeValueAsString(connector));
    return definitions(kafka, "id: id, " + kafka);
  }

  String definitions(String sourceLines, String viewLines) {
    return DEFINITIONS.replace("NAME", source).formatted(sourceLines, viewLines);
  }

  void apply(String definitions) {
    pipeline.client.apply(Map.of(source + ".yaml", definitions));
  }

  /** Loads an export of the table over all of its times. */
  void loadExport() {
    Path export =
        pipeline
            .cluster
            .cli()
            .write(source + ".csv", String.join("\n", sql("COPY @ TO STDOUT CSV HEADER")) + "\n");
    String to = Times.format(Times.wallClock() - Times.MINUTE);
    for (String target : List.of(source, view)) {
      pipeline
          .cluster
          .cli()
          .text("load", target, export, "--from", "2000-01-01T00:00:00Z", "--to", to);
    }
  }

  /** Returns once Furrow claims to have every change that was made by a time. */
  void awaitWatermark(long time) {
    for (String target : List.of(source, view)) {
      eventually()
          .untilAsserted(
              () -> {
                JsonNode state = pipeline.client.get("/v1/tables/" + target);
                assertThat(state.path("watermark").asString(""))
                    .as("the watermark of %s", state)
                    .isGreaterThan(Times.format(time));
              });
    }
  }

  /** The first values that are plain after the watermark has passed must be the database's. */
  void assertEqualsSql(long changedBy) {
    awaitWatermark(changedBy);
    List<String> served =
        eventually()
            .until(this::served, all -> all.stream().noneMatch(one -> one.contains(MARKED)));
    assertThat(served).as("each borrower's count, sum and last amount").isEqualTo(truth());
  }

  List<String> truth() {
    return sql(
        """
        SELECT concat_ws(' ', count(id), trim_scale(coalesce(sum(amount), 0)),
            coalesce(trim_scale((array_agg(amount ORDER BY at DESC, id DESC))[1])::text, 'null'))
        FROM generate_series(1, %d) b LEFT JOIN @ ON borrower = b GROUP BY b ORDER BY b
        """
            .formatted(BORROWERS));
  }

  List<String> served() {
    return IntStream.rangeClosed(1, BORROWERS).mapToObj(this::served).toList();
  }

  /** Its count, sum and last amount, each of which may be {@link #MARKED}. */
  String served(int borrower) {
    Reading reading = read(borrower);
    return reading.values().stream()
        .map(value -> reading.degraded() ? MARKED : text(value))
        .collect(joining(" "));
  }

  Reading read(int borrower) {
    List<String> features =
        List.of(source + "_sums@v1:count", source + "_sums@v1:total", view + ":amount");
    return pipeline.client.read(ReadRequest.of(EntityKey.of(borrower), features));
  }

  private static String text(Reading.Value value) {
    if (value.degraded() || value.status() == Reading.Status.NOT_AVAILABLE) {
      return MARKED;
    }
    return value.value().isNull()
        ? "null"
        : new BigDecimal(value.value().asString()).stripTrailingZeros().toPlainString();
  }
}
