package dev.furrow.files;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.io.BufferedWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes flat JSON objects as a {@link ResultFile}, in bounded memory. They wait on disk until all
 * are known, since a column gets the narrowest type that changes none of its values.
 */
public final class ObjectFile implements AutoCloseable {
  private final Path target;
  private final boolean csv;
  private final Map<String, @Nullable FieldType> types = new LinkedHashMap<>();
  private final Path spool;
  private final BufferedWriter out;

  /**
   * @param first columns that come first, even if no object has them. Give a type, or null to have
   *     it found; a timestamp is RFC 3339 text.
   */
  public ObjectFile(Path target, SequencedMap<String, @Nullable FieldType> first)
      throws IOException {
    this.target = target;
    csv = Format.of(target) == Format.CSV;
    types.putAll(first);
    spool = Files.createTempFile("furrow-", ".jsonl");
    spool.toFile().deleteOnExit(); // An interrupted export must not leave its rows behind.
    out = Files.newBufferedWriter(spool);
  }

  public void add(ObjectNode row) throws IOException {
    for (Map.Entry<String, JsonNode> cell : row.properties()) {
      types.put(cell.getKey(), widen(types.get(cell.getKey()), cell.getValue()));
      if (csv && cell.getValue().isString()) {
        Output.requireNoFormula(cell.getKey(), cell.getValue().stringValue());
      }
    }
    out.write(row.toString());
    out.newLine();
  }

  /** Writes the file, and returns how many rows it has. */
  public long finish() throws IOException {
    out.close();
    List<Field> columns =
        types.entrySet().stream()
            .map(
                column ->
                    new Field(
                        column.getKey(),
                        Objects.requireNonNullElse(column.getValue(), FieldType.STRING)))
            .toList();
    try (ResultFile file = ResultFile.create(target, columns);
        Stream<String> lines = Files.lines(spool)) {
      lines
          .map(Json.MAPPER::readTree)
          .forEach(
              row ->
                  columns.forEach(
                      column -> write(file.rows(), column.type(), row.path(column.name()))));
      return file.finish();
    }
  }

  private static @Nullable FieldType widen(@Nullable FieldType known, JsonNode value) {
    if (value.isNull() || FieldType.TIMESTAMP.equals(known)) {
      return known;
    }
    FieldType own = typeOf(value);
    if (known == null || known.equals(own)) {
      return own;
    }
    return known.numeric() && own.numeric() ? FieldType.DOUBLE : FieldType.STRING;
  }

  private static FieldType typeOf(JsonNode value) {
    if (value.isIntegralNumber() && value.canConvertToLong()) {
      return FieldType.LONG;
    }
    if (value.isNumber()) {
      double nearest = value.numberValue().doubleValue();
      boolean exact =
          Double.isFinite(nearest)
              && BigDecimal.valueOf(nearest).compareTo(value.decimalValue()) == 0;
      return exact ? FieldType.DOUBLE : FieldType.STRING;
    }
    return value.isBoolean() ? FieldType.BOOLEAN : FieldType.STRING;
  }

  private static void write(TableWriter rows, FieldType type, JsonNode value) {
    if (value.isNull() || value.isMissingNode()) {
      rows.addNull();
      return;
    }
    switch (type.kind()) {
      case LONG -> rows.add(value.longValue());
      case DOUBLE -> rows.add(value.numberValue().doubleValue());
      case BOOLEAN -> rows.add(value.booleanValue() ? 1L : 0L);
      case TIMESTAMP -> rows.add(Times.parse(value.stringValue()));
      case STRING, DECIMAL -> rows.add(value.asString());
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
    Files.delete(spool);
  }
}
