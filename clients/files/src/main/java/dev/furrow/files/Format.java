package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/** A kind of file, told by its ending. */
public enum Format {
  PARQUET("(parquet|parq|pq)(\\.(gzip|gz|snappy|zstd|zst|brotli|br|lz4))?"),
  CSV("(csv|tsv|txt)(\\.gz|\\.gzip)?"),
  JSON_LINES("(jsonl|ndjson|json)(\\.gz|\\.gzip)?");

  private final Pattern name;

  Format(String endings) {
    name = Pattern.compile(".*\\.(" + endings + ")", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  public static Format of(Path file) {
    return Arrays.stream(values())
        .filter(format -> format.name.matcher(file.toString()).matches())
        .findFirst()
        .orElseThrow(
            () ->
                FurrowException.badInput(
                    file
                        + ": the name must end in .parquet, .csv or .jsonl, which tells the format"));
  }

  /** Athena, Trino and Hive give their Parquet files no ending. */
  static Format ofInput(Path file) throws IOException {
    boolean hasEnding = file.getFileName().toString().contains(".");
    return !hasEnding && startsAsParquet(file) ? PARQUET : of(file);
  }

  private static boolean startsAsParquet(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return Arrays.equals(in.readNBytes(ParquetPieces.MAGIC.length), ParquetPieces.MAGIC);
    }
  }

  /** After .parquet, an ending only names the codec inside the file. */
  static boolean isCompressed(Path file) {
    return file.toString().matches("(?is).*\\.(gz|gzip)") && of(file) != PARQUET;
  }
}
