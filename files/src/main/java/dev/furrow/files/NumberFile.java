package dev.furrow.files;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A small table of plain numbers, such as a model's inputs with its predictions. */
public final class NumberFile {
  private NumberFile() {}

  /** Every row as a JSON object. A NaN becomes null, and what is no number stays text. */
  public static ArrayNode read(Path path, int maxRows) {
    InputFile file = InputFile.list(List.of(path)).getFirst();
    if (Files.isDirectory(path)) {
      throw FurrowException.badInput(path + " is a folder; name one file");
    }
    try (Duck duck = new Duck()) {
      String relation =
          switch (file.format()) {
            case PARQUET -> new ParquetSource(duck, file).wholeRelation();
            case JSON_LINES ->
                "read_json("
                    + duck.source(path)
                    + ", sample_size = -1, map_inference_threshold = -1)";
            // DuckDB would otherwise guess that rows which start with # are comments.
            case CSV ->
                "read_csv("
                    + duck.source(path)
                    + ", header = true, sample_size = -1, comment = '', nullstr = ['', 'NA'])";
          };
      ArrayNode rows = Json.MAPPER.createArrayNode();
      duck.forEachRow(
          "SELECT * FROM %s LIMIT %d".formatted(relation, maxRows + 1),
          row -> {
            ObjectNode object = rows.addObject();
            row.forEach((name, value) -> object.set(name, cell(value)));
          });
      if (rows.size() > maxRows) {
        throw new FurrowException(
            ErrorCode.TOO_LARGE, "%s has over %d rows; take a sample".formatted(path, maxRows));
      }
      return rows;
    }
  }

  private static JsonNode cell(@Nullable Object value) {
    JsonNodeFactory json = Json.MAPPER.getNodeFactory();
    return switch (value) {
      case null -> json.nullNode();
      case Number number ->
          Double.isNaN(number.doubleValue())
              ? json.nullNode()
              : json.numberNode(number.doubleValue());
      case Boolean flag -> json.booleanNode(flag);
      default -> json.stringNode(value.toString());
    };
  }
}
