package dev.furrow.files;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file to write a query to, in the format of its ending. It appears whole or not at all. */
final class Output {
  /** The type of a score's reasons. */
  static final String REASONS = "STRUCT(code VARCHAR, weight DOUBLE)[]";

  private static final String RFC_3339 = "'%Y-%m-%dT%H:%M:%S.%fZ'";

  /** Text that a spreadsheet would run as a formula. */
  private static final String FORMULA = "^([=+@\\t\\r-])";

  private static final Pattern FORMULA_START = Pattern.compile(FORMULA);

  private final Path target;
  private final Format format;

  Output(Path target) {
    this.target = target.toAbsolutePath();
    format = Format.of(target);
    if (Files.isDirectory(target) || !Files.isDirectory(this.target.resolveSibling("."))) {
      throw FurrowException.badInput(
          "cannot write " + target + ": name a file in a folder that exists");
    }
  }

  /** Fills a file, and returns how many rows it has. */
  interface Writer {
    long write(Path draft) throws IOException;
  }

  /** Replaces any file of that name, unless the writer throws. */
  long write(Writer writer) {
    Path draft = target.resolveSibling("." + UUID.randomUUID() + ".tmp");
    draft.toFile().deleteOnExit(); // A signal ends the process without the finally below.
    try {
      try {
        long rows = writer.write(draft);
        Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        return rows;
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (FileSystemException e) {
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      throw FurrowException.badInput("cannot write " + target + ": " + e.getMessage());
    }
  }

  /**
   * The same for a query.
   *
   * @param count runs once the rows are written; if it throws, no file appears
   */
  long write(Duck duck, List<Duck.Column> columns, String relation, LongSupplier count) {
    String selected = columns.stream().map(this::spelling).collect(joining(", "));
    return write(
        draft -> {
          duck.execute(
              "COPY (SELECT %s FROM %s) TO %s (%s)"
                  .formatted(selected, relation, Duck.literal(draft), copyOptions()));
          return count.getAsLong();
        });
  }

  /** Refuses a value that must be exact, if guarding it from spreadsheets would change it. */
  static void requireNoFormula(String column, String text) {
    if (FORMULA_START.matcher(text).lookingAt()) {
      throw FurrowException.badInput(
          "a value of "
              + column
              + " starts like a spreadsheet's formula, so CSV would change it; write .parquet or .jsonl");
    }
  }

  boolean isParquet() {
    return format == Format.PARQUET;
  }

  boolean isCsv() {
    return format == Format.CSV;
  }

  private String copyOptions() {
    String packing = Format.isCompressed(target) ? ", COMPRESSION gzip" : "";
    boolean tabs = target.toString().matches("(?is).*\\.tsv(\\.gz|\\.gzip)?");
    return switch (format) {
      // Bounds what a wide table holds in memory for each row group.
      case PARQUET -> "FORMAT parquet, ROW_GROUP_SIZE 32768, DICTIONARY_SIZE_LIMIT 1024";
      case CSV -> "FORMAT csv, HEADER, DELIMITER " + Duck.literal(tabs ? "\t" : ",") + packing;
      case JSON_LINES -> "FORMAT json" + packing;
    };
  }

  private String spelling(Duck.Column column) {
    String value = Duck.identifier(column.name());
    if (format != Format.PARQUET && column.type().equals("TIMESTAMP WITH TIME ZONE")) {
      value = "strftime(%s::TIMESTAMP, %s)".formatted(value, RFC_3339);
    } else if (format == Format.CSV && column.type().equals(REASONS)) {
      value = "to_json(%s)".formatted(value);
    } else if (format == Format.CSV && column.type().equals("VARCHAR")) {
      value = "regexp_replace(%s, %s, '''\\1')".formatted(value, Duck.literal(FORMULA));
    }
    String name = format == Format.CSV ? column.name().replaceFirst(FORMULA, "'$1") : column.name();
    return value + " AS " + Duck.identifier(name);
  }

  static void requireDistinct(Stream<String> names) {
    Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names.toList()) {
      if (!seen.add(name)) {
        throw FurrowException.badInput(
            "the result would have two columns named " + name + "; rename one of them");
      }
    }
  }
}
