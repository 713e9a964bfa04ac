package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A lake's table, whose log says which of its Parquet files, and which of their rows, are current.
 * The files alone also hold deleted, replaced and uncommitted rows.
 */
enum TableFormat {
  DELTA("a Delta Lake"),
  HUDI("a Hudi"),
  ICEBERG("an Iceberg");

  private final String title;

  TableFormat(String title) {
    this.title = title;
  }

  /** Looks upwards too, since a command may name one partition, or have a shell list the files. */
  static void refuseFilesIn(Path realFolder) throws IOException {
    for (Path folder = realFolder; folder != null; folder = folder.getParent()) {
      for (TableFormat format : values()) {
        if (format.hasLogIn(folder)) {
          throw FurrowException.badInput(
              ("%s is %s table, whose files also hold deleted and replaced rows. Give it to Furrow's Python client"
                      + " or Spark writer, or export its current rows to another folder")
                  .formatted(folder, format.title));
        }
      }
    }
  }

  private boolean hasLogIn(Path folder) throws IOException {
    return switch (this) {
      case DELTA -> Files.isDirectory(folder.resolve("_delta_log"));
      case HUDI -> Files.isDirectory(folder.resolve(".hoodie"));
      case ICEBERG -> holds(folder.resolve("metadata"), "*.metadata.json*");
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
