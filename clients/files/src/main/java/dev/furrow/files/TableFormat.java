package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A lake's table, whose log says which of its Parquet files, and which of their rows, are current.
 * The files alone also hold deleted, replaced and uncommitted rows.
 */
enum TableFormat {
  DELTA("a Delta Lake"),
  HUDI("a Hudi"),
  ICEBERG("an Iceberg"),
  DUCKLAKE("a DuckLake"),
  PAIMON("a Paimon"),
  HIVE("a transactional Hive");

  private static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /** How they name their files, for those whose log is in a database or has no name of its own. */
  private static final Map<TableFormat, Pattern> PATHS =
      Map.of(
          DUCKLAKE, Pattern.compile("(?s).*/ducklake-" + UUID + "[^/]*"),
          PAIMON, Pattern.compile("(?s).*/bucket-\\d+/(data|changelog)-" + UUID + "-\\d+\\.[^/]*"),
          HIVE,
              Pattern.compile(
                  "(?s).*/(base_\\d{7,}|(delete_)?delta_\\d{7,}_\\d{7,})(_v?\\d+)?/(bucket_)?\\d+(_\\d+)?"));

  private final String title;

  TableFormat(String title) {
    this.title = title;
  }

  /** Looks upwards too, since a command may name one partition, or have a shell list the files. */
  static void refuseFilesIn(Path realFolder) throws IOException {
    for (Path folder = realFolder; folder != null; folder = folder.getParent()) {
      for (TableFormat format : values()) {
        if (format.hasLogIn(folder)) {
          throw format.refusal(folder + " is");
        }
      }
    }
  }

  static void refuseByName(Path realFile) {
    PATHS.forEach(
        (format, path) -> {
          if (path.matcher(realFile.toString()).matches()) {
            throw format.refusal(realFile + " is named as a file of");
          }
        });
  }

  private FurrowException refusal(String subject) {
    return FurrowException.badInput(
        ("%s %s table, whose files also hold deleted and replaced rows. Give it to Furrow's Python client"
                + " or Spark writer, or export its current rows to another folder")
            .formatted(subject, title));
  }

  private boolean hasLogIn(Path folder) throws IOException {
    return switch (this) {
      case DELTA -> Files.isDirectory(folder.resolve("_delta_log"));
      case HUDI -> Files.isDirectory(folder.resolve(".hoodie"));
      case ICEBERG -> holds(folder.resolve("metadata"), "*.metadata.json*");
      case DUCKLAKE, PAIMON, HIVE -> false;
    };
  }

  private static boolean holds(Path folder, String glob) throws IOException {
    if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
      return false;
    }
    try (DirectoryStream<Path> matches = Files.newDirectoryStream(folder, glob)) {
      return matches.iterator().hasNext();
    }
  }
}
