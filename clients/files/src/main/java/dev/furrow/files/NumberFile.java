package dev.furrow.files;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A small table of plain numbers: a model's inputs with its predictions. */
public final class NumberFile {
  private static final List<String> REQUIRED = List.of("prediction");
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d+)?");

  private NumberFile() {}

  /** Every row as a JSON object. A NaN becomes null, and what is no number stays text. */
  public static ArrayNode read(Path path, int maxRows) {
    InputFile file = InputFile.list(List.of(path)).getFirst();
    if (Files.isDirectory(path)) {
      throw FurrowException.badInput(path + " is a folder; name one file");
    }
    ArrayNode rows =
        file.format() == Format.CSV ? readCsv(file, maxRows + 1) : readTyped(file, maxRows + 1);
    if (rows.size() > maxRows) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE, "%s has over %d rows; take a sample".formatted(path, maxRows));
    }
    return rows;
  }

  private static ArrayNode readTyped(InputFile file, int limit) {
    try (Duck duck = new Duck()) {
      String relation =
          file.format() == Format.PARQUET
              ? new ParquetSource(duck, file).wholeRelation()
              : "read_json(%s, sample_size = -1, map_inference_threshold = -1)"
                  .formatted(duck.source(file.path()));
      ArrayNode rows = Json.MAPPER.createArrayNode();
      duck.forEachRow(
          "SELECT * FROM %s LIMIT %d".formatted(relation, limit),
          row -> {
            ObjectNode object = rows.addObject();
            row.forEach((name, value) -> object.set(name, cell(value)));
          });
      return rows;
    }
  }

  /** Not with DuckDB, which guesses at the header and at which rows are comments. */
  private static ArrayNode readCsv(InputFile file, int limit) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    try {
      CsvLayout layout = CsvLayout.find(file, CsvOptions.DEFAULTS, _ -> REQUIRED);
      try (CsvRecords records = layout.rows(file, CsvOptions.DEFAULTS)) {
        try {
          for (CsvRecord record; rows.size() < limit && (record = records.next()) != null; ) {
            records.requireNoHiddenRows(record);
            layout.requireWidth(record);
            ObjectNode row = rows.addObject();
            for (int i = 0; i < record.getFieldCount(); i++) {
              row.putIfAbsent(layout.header().get(i), cell(parse(record.getField(i).strip())));
            }
          }
        } catch (FurrowException e) {
          throw FurrowException.badInput("line " + records.line() + ": " + e.getMessage());
        }
      }
    } catch (FurrowException e) {
      throw file.refusal(String.valueOf(e.getMessage()));
    } catch (FileSystemException e) {
      throw new UncheckedIOException(e);
    } catch (IOException | UncheckedIOException e) {
      throw file.refusal(RowFile.unreadable(e));
    }
    return rows;
  }

  private static @Nullable Object parse(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "", "na", "nan", "-nan" -> null;
      case "true", "t", "yes" -> true;
      case "false", "f", "no" -> false;
      default -> NUMBER.matcher(text).matches() ? Double.valueOf(text) : text;
    };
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
