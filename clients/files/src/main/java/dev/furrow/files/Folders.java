package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Finds the files that someone who names a folder means. */
public final class Folders {
  /** Ends the name of an empty object with which Hadoop makes a folder in a bucket. */
  static final String STANDS_FOR_FOLDER = "_$folder$";

  private static final int MOST_LISTINGS = 5;

  private Folders() {}

  interface Listing<T> {
    List<T> take() throws IOException;
  }

  interface Search {
    void run() throws IOException;
  }

  /**
   * A listing takes time. A job that ends meanwhile would show neither its last files nor its mark,
   * so the listings before and after the look for marks must agree.
   */
  static <T> List<T> settled(Object folder, Listing<T> listing, Search forMarks)
      throws IOException {
    List<T> before = listing.take();
    for (int count = 1; count < MOST_LISTINGS; count++) {
      forMarks.run();
      List<T> after = listing.take();
      if (after.equals(before)) {
        return after;
      }
      before = after;
    }
    throw FurrowException.badInput(
        folder + " keeps changing, so files may be missing. Wait for the job that writes it");
  }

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
    return name.startsWith(".")
        || (name.startsWith("_") && !name.contains("="))
        || name.endsWith(STANDS_FOR_FOLDER);
  }
}
