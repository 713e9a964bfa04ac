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
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  private final InputFile file;
  private final List<String> wanted;
  private final CsvOptions options;
  private final Nulls nulls;

  private NumberFile(InputFile file, List<String> features, CsvOptions options) {
    this.file = file;
    this.options = options;
    wanted = Stream.concat(features.stream(), REQUIRED.stream()).toList();
    nulls = options.nulls();
  }

  /** Every row as a JSON object. A NaN becomes null, and what is no number stays text. */
  public static ArrayNode read(Path path, List<String> features, CsvOptions options, int maxRows) {
    InputFile file = InputFile.list(List.of(path)).getFirst();
    if (Files.isDirectory(path)) {
      throw FurrowException.badInput(path + " is a folder; name one file");
    }
    NumberFile numbers = new NumberFile(file, features, options);
    ArrayNode rows =
        file.format() == Format.CSV ? numbers.readCsv(maxRows + 1) : numbers.readTyped(maxRows + 1);
    if (rows.size() > maxRows) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE, "%s has over %d rows; take a sample".formatted(path, maxRows));
    }
    return rows;
  }

  /** The header, with each wanted column under its own spelling. */
  private List<String> namesIn(List<String> header) {
    List<String> names = new ArrayList<>(header);
    Set<String> exact = Set.copyOf(header);
    for (String name : wanted) {
      int index =
          exact.size() == header.size() && exact.contains(name)
              ? -1
              : ColumnNames.find(header, name);
      if (index >= 0 && !wanted.contains(header.get(index))) {
        names.set(index, name);
      }
    }
    return names;
  }

  private ArrayNode readTyped(int limit) {
    try (Duck duck = new Duck()) {
      String relation =
          file.format() == Format.PARQUET
              ? new ParquetSource(duck, file).wholeRelation()
              : "read_json(%s, sample_size = -1, map_inference_threshold = -1)"
                  .formatted(duck.source(file.path()));
      ArrayNode rows = Json.MAPPER.createArrayNode();
      List<String> header = duck.columns(relation).stream().map(Duck.Column::name).toList();
      List<String> names = namesIn(header);
      duck.forEachRow(
          "SELECT * FROM %s LIMIT %d".formatted(relation, limit),
          row -> {
            ObjectNode object = rows.addObject();
            for (int i = 0; i < names.size(); i++) {
              object.set(names.get(i), cell(row.get(header.get(i))));
            }
          });
      return rows;
    }
  }

  /** Not with DuckDB, which guesses at the header and at which rows are comments. */
  private ArrayNode readCsv(int limit) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    try {
      CsvLayout layout = CsvLayout.find(file, options, _ -> REQUIRED);
      List<String> names = namesIn(layout.header());
      List<Integer> numbers =
          wanted.stream().map(names::indexOf).filter(index -> index >= 0).toList();
      Set<Integer> isNumber = Set.copyOf(numbers);
      Numerals numerals =
          new Numerals(layout.decimalMark(file, options, numbers), layout.separator());
      try (CsvRecords records = layout.rows(file, options)) {
        try {
          for (CsvRecord record; rows.size() < limit && (record = records.next()) != null; ) {
            records.requireNoHiddenRows(record);
            layout.requireWidth(record);
            ObjectNode row = rows.addObject();
            for (int i = 0; i < record.getFieldCount(); i++) {
              String text = record.getField(i).strip();
              Object value =
                  nulls.hasText(text)
                      ? null
                      : parse(isNumber.contains(i) ? numerals.normalize(text) : text);
              row.putIfAbsent(names.get(i), cell(value));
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
      case "true", "t", "yes", "y" -> true;
      case "false", "f", "no", "n" -> false;
      default -> NUMBER.matcher(text).matches() ? Double.valueOf(text) : text;
    };
  }

  private JsonNode cell(@Nullable Object value) {
    JsonNodeFactory json = Json.MAPPER.getNodeFactory();
    return switch (value) {
      case null -> json.nullNode();
      case Float shortFloat -> cell(Double.valueOf(shortFloat.toString()));
      case String text when nulls.hasText(text) -> json.nullNode();
      case Number number ->
          nulls.hasNumber(number.toString(), Nulls.Target.DOUBLE)
              ? json.nullNode()
              : json.numberNode(number.doubleValue());
      case Boolean flag -> json.booleanNode(flag);
      default -> json.stringNode(value.toString());
    };
  }
}
