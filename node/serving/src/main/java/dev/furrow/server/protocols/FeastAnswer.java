package dev.furrow.server.protocols;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.FurrowException;
import dev.furrow.server.http.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/** Furrow's answers for some entities, as the columns that Feast's clients expect. */
final class FeastAnswer {
  /** Feast's own client drops the metadata, and any feature whose name starts with `_`. */
  static final String MARK = "is_degraded";

  /**
   * Takes back the leave that the mark gives. For an on-demand view Feast asks for every field of
   * its sources, and then drops the mark; only this field tells that from a caller who wants the
   * mark.
   */
  static final String GUARD = "refuse_degraded";

  private static final String NO_TIME = "1970-01-01T00:00:00Z";

  private record Column(
      List<JsonNode> values, List<String> statuses, List<String> eventTimestamps) {}

  private record Metadata(
      Set<String> featureNames, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean degraded) {}

  private final Set<String> names = new LinkedHashSet<>();
  private final List<Column> columns = new ArrayList<>();

  /**
   * @param keys the columns of the subject, and then of the other entity types
   */
  private FeastAnswer(List<String> keys, List<ObjectNode> rows, List<JsonNode> answers) {
    for (String entity : keys) {
      add(
          entity,
          new Column(
              rows.stream().map(row -> row.get(entity)).toList(),
              answers.stream()
                  .map(one -> unknownTypes(one, keys).contains(entity) ? "NOT_FOUND" : "PRESENT")
                  .toList(),
              Collections.nCopies(rows.size(), NO_TIME)));
    }
  }

  /**
   * @param isMark by place among the names; the readings have a value for each of the others
   */
  static Response ofReadings(
      List<String> keys,
      List<ObjectNode> rows,
      List<String> names,
      IntPredicate isMark,
      boolean isGuarded,
      List<JsonNode> readings,
      FeastValues spelling) {
    FeastAnswer answer = new FeastAnswer(keys, rows, readings);
    int read = 0;
    for (int i = 0; i < names.size(); i++) {
      answer.add(
          names.get(i),
          isMark.test(i)
              ? marksOf(readings, FeastAnswer::isDegraded)
              : valuesOf(readings, read++, spelling));
    }
    boolean degraded = readings.stream().anyMatch(FeastAnswer::isDegraded);
    if (degraded && isGuarded) {
      throw unseenMark(
          "leave out "
              + GUARD
              + ", also from the sources of an on-demand view that passes "
              + MARK
              + " on");
    }
    if (degraded && IntStream.range(0, names.size()).noneMatch(isMark)) {
      throw unseenMark("also ask for the feature VIEW:" + MARK);
    }
    return answer.finish(degraded);
  }

  private static Column valuesOf(List<JsonNode> readings, int index, FeastValues spelling) {
    List<JsonNode> values = readings.stream().map(one -> one.get("values").get(index)).toList();
    return new Column(
        values.stream().map(spelling::ofReading).toList(),
        values.stream().map(FeastAnswer::statusOf).toList(),
        values.stream()
            .map(value -> value.path("event_time").stringValueOpt().orElse(NO_TIME))
            .toList());
  }

  private static Column marksOf(List<JsonNode> readings, Predicate<JsonNode> isDegraded) {
    return new Column(
        readings.stream().<JsonNode>map(one -> BooleanNode.valueOf(isDegraded.test(one))).toList(),
        Collections.nCopies(readings.size(), "PRESENT"),
        readings.stream().map(one -> one.get("as_of").asString()).toList());
  }

  private static boolean isDegraded(JsonNode reading) {
    return reading.findValue("degraded") != null;
  }

  /** The metadata would say so too, but never reaches the caller of Feast's client. */
  private static FurrowException unseenMark(String how) {
    return FurrowException.refused(
        "a value is degraded, which Feast would not show; to get it with its mark, " + how);
  }

  static Response ofScores(
      List<String> keys,
      List<ObjectNode> rows,
      boolean withMark,
      List<JsonNode> scores,
      FeastValues spelling) {
    FeastAnswer answer = new FeastAnswer(keys, rows, scores);
    if (scores.isEmpty()) {
      return answer.finish(false);
    }
    if (PerEntityCalls.oneVersion(scores) == null
        && scores.stream()
                .map(one -> Set.copyOf(one.get("features").propertyNames()))
                .distinct()
                .count()
            > 1) {
      throw FurrowException.refused(
          "the model's canary has other features than its holder, which one table can't show; ask for one entity at a time");
    }
    List<String> times = scores.stream().map(one -> one.get("as_of").asString()).toList();
    for (String label : scores.getFirst().get("features").propertyNames()) {
      List<JsonNode> values = scores.stream().map(one -> spelling.ofScore(one, label)).toList();
      List<String> statuses =
          IntStream.range(0, values.size())
              .mapToObj(
                  row ->
                      !values.get(row).isNull()
                          ? "PRESENT"
                          : unknownTypes(scores.get(row), keys).contains(keys.getFirst())
                              ? "NOT_FOUND"
                              : "NULL_VALUE")
              .toList();
      answer.add(label, new Column(values, statuses, times));
    }
    Predicate<JsonNode> isDegraded = score -> score.has("degraded");
    boolean degraded = scores.stream().anyMatch(isDegraded);
    if (withMark) {
      answer.add(MARK, marksOf(scores, isDegraded));
    } else if (degraded) {
      throw unseenMark("give each entity's row `" + MARK + ": true`");
    }
    return answer.finish(degraded);
  }

  private void add(String name, Column column) {
    if (!names.add(name)) {
      throw FurrowException.badInput("two features are named " + name + "; set full_feature_names");
    }
    columns.add(column);
  }

  private Response finish(boolean degraded) {
    return Response.json(Map.of("metadata", new Metadata(names, degraded), "results", columns));
  }

  /** An answer lists them unless only its subject is unknown. */
  private static List<String> unknownTypes(JsonNode answer, List<String> keys) {
    if (answer.has("unknown_types")) {
      return answer.get("unknown_types").valueStream().map(JsonNode::asString).toList();
    }
    return answer.has("unknown_entity") ? List.of(keys.getFirst()) : List.of();
  }

  private static String statusOf(JsonNode value) {
    return switch (value.get("status").asString()) {
      case "present" -> "PRESENT";
      case "expired" -> "OUTSIDE_MAX_AGE";
      case "missing" -> value.get("event_time").isNull() ? "NOT_FOUND" : "NULL_VALUE";
      // Feast's clients would hand it to a model as a null, whatever its status.
      default ->
          throw FurrowException.refused(
              value.get("feature").asString()
                  + " is not available: its history does not cover its window; see `furrow table`");
    };
  }
}
