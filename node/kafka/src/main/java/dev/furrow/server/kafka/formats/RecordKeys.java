package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.kafka.client.Assignment;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns of a database's primary key that a mirror's definition does not name. Only a
 * record's key says which they are.
 */
final class RecordKeys {
  private static final String STRUCT = "Struct{";
  private static final Pattern STRUCT_MEMBER = Pattern.compile("(?:^Struct\\{|,)(\\w++)=");

  private final Set<String> declared = new HashSet<>();
  private final KafkaSettings.Format format;
  private final RecordFormat values;
  private final RecordFormat keys;

  RecordKeys(
      Assignment assignment, @Nullable SchemaRegistry ofValues, @Nullable SchemaRegistry ofKeys) {
    TableSchema schema = assignment.table().schema();
    String viewId = requireNonNull(assignment.table().connector()).viewId();
    List<String> identity =
        Stream.concat(
                schema.keyColumns().stream(),
                Stream.of(
                    schema.timeColumn(),
                    requireNonNull(schema.hasIds() ? schema.idColumn() : viewId)))
            .toList();
    identity.stream()
        .map(schema::stepsTo)
        .filter(steps -> steps.size() == 1)
        .forEach(declared::addAll);
    assignment
        .kafka()
        .renamed()
        .forEach(
            (alias, column) -> {
              if (identity.contains(column)) {
                declared.add(alias);
              }
            });
    format = assignment.kafka().format();
    values = new RecordFormat(assignment, RowReader.Scope.ENTITY, ofValues);
    keys = new RecordFormat(assignment, RowReader.Scope.ENTITY, ofKeys);
  }

  /** Those columns in the key's order, with their spellings. Null if the key names no column. */
  @Nullable Map<String, String> undeclaredIn(@Nullable ByteBuffer key) {
    Map<String, String> columns = key == null || !key.hasRemaining() ? Map.of() : columnsOf(key);
    if (columns.isEmpty()) {
      return null;
    }
    Map<String, String> others = new LinkedHashMap<>(columns);
    others.keySet().removeAll(declared);
    return others;
  }

  List<String> undeclaredAmong(List<String> columns) {
    return columns.isEmpty()
        ? columns
        : columns.stream().filter(column -> !declared.contains(column)).toList();
  }

  /** A worker's converter of keys need not be that of the values. */
  private Map<String, String> columnsOf(ByteBuffer key) {
    byte first = key.get(key.position());
    try {
      if (first == '{') {
        return JsonColumns.ofKey(key);
      }
      if (first == 0 && format != KafkaSettings.Format.JSON) {
        return keys.columns(key, null);
      }
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
    }
    Map<String, String> columns = new LinkedHashMap<>();
    String text = first == 'S' ? UTF_8.decode(key.duplicate()).toString() : "";
    if (text.startsWith(STRUCT)) {
      STRUCT_MEMBER.matcher(text).results().forEach(name -> columns.put(name.group(1), text));
    }
    return columns;
  }

  /**
   * The {@link ChangeStamp#key} of one of an envelope's rows.
   *
   * @param inKey stands in for a column that the connector leaves out of the rows
   */
  long hashOf(ByteBuffer row, String half, List<String> columns, Map<String, String> inKey) {
    if (columns.isEmpty()) {
      return ChangeStamp.WHOLE_ID;
    }
    Map<String, String> inRow = values.columns(row, half);
    StringBuilder all = new StringBuilder();
    for (String column : columns) {
      if (!(inRow.getOrDefault(column, inKey.get(column)) instanceof String spelling)) {
        throw FurrowException.badInput(
            "`%s` lacks the column '%.200s' of the table's primary key".formatted(half, column));
      }
      all.append(spelling.length()).append(' ').append(spelling);
    }
    byte[] bytes = all.toString().getBytes(UTF_8);
    return ChangeStamp.keyOf(
        31 * format.name().hashCode() + columns.size(), EntityKey.hash(bytes, 0, bytes.length));
  }
}
