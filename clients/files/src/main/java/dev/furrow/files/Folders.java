package dev.furrow.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Finds the files that someone who names a folder means. */
public final class Folders {
  private Folders() {}

  /**
   * Every file under a folder, in order of path. Names that start with a dot or an underscore are
   * left out, as Spark and Hive do: they are markers, checksums and unfinished work.
   */
  public static List<Path> visibleFiles(Path folder) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .filter(entry -> !isHidden(entry.getFileName().toString()))
          .sorted()
          .flatMap(
              entry -> Files.isDirectory(entry) ? visibleFiles(entry).stream() : Stream.of(entry))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes a folder and what it holds. Links are removed, not followed. */
  public static void delete(Path folder) {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }
}
