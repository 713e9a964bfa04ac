package dev.furrow.server.training;

import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Plan;
import dev.furrow.server.http.ArrowBody;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.serving.Gatherer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the labels of a request, which come as JSON rows, an encoded batch or Arrow. */
public final class Labels {
  private Labels() {}

  /**
   * Each label's keys, from its {@link Plan#labelFields}. An empty one is null, as a CSV file has
   * it.
   */
  public static List<Gatherer.Ask> asks(Plan plan, RowBatch labels) {
    List<Gatherer.Ask> asks = new ArrayList<>(labels.size());
    RowChecks.eachRow(
        labels,
        row -> {
          SortedMap<String, @Nullable EntityKey> keys = new TreeMap<>();
          for (String type : plan.otherTypes()) {
            Object cell = labels.boxed(plan.inputs().size() + keys.size(), row);
            keys.put(
                type, cell instanceof String text && !text.isEmpty() ? EntityKey.of(text) : null);
          }
          long time = labels.eventTime(row);
          asks.add(new Gatherer.Ask(labels.entity(row), new Entities(keys), time, time));
        });
    return asks;
  }

  public static RowBatch read(
      TableSchema schema,
      List<String> keyFields,
      @Nullable JsonNode json,
      byte @Nullable [] encoded) {
    return read(RowReader.forLabels(schema, keyFields), json, encoded);
  }

  public static RowBatch read(
      RowReader reader, @Nullable JsonNode json, byte @Nullable [] encoded) {
    TableSchema schema = reader.schema();
    if (encoded != null) {
      RowBatch labels = RowBatch.decode(encoded);
      RowChecks.requireValid(schema, labels);
      return labels;
    }
    JsonNode labels = Bodies.required(json, "labels");
    for (Field field : schema.fields()) {
      if (!labels.valueStream().allMatch(label -> label.has(field.name()))) {
        throw lacking(field);
      }
    }
    return new JsonRows(reader).readAll(labels.isArray() ? labels : List.of(labels));
  }

  static RowBatch readArrow(TableSchema schema, List<String> keyFields, byte[] stream) {
    ArrowBody labels = ArrowBody.of(stream);
    for (Field field : schema.fields()) {
      if (!labels.names().contains(field.name())) {
        throw lacking(field);
      }
    }
    return new JsonRows(RowReader.forLabels(schema, keyFields)).readAll(labels, _ -> {});
  }

  private static FurrowException lacking(Field field) {
    return FurrowException.badInput(
        "every label needs the field " + field.name() + ", if only as null");
  }
}
