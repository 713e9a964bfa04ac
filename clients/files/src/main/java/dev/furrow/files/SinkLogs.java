package dev.furrow.files;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/**
 * Spark's streaming queries write straight into their folder, and list the committed files in a
 * log. Any other is from a batch that is under way, or that died and was run again.
 */
final class SinkLogs {
  static final String LOG = "_spark_metadata";

  /** By log. A file's name is unique, and outlasts a move of the folder. */
  private final Map<Path, Set<String>> committedNames = new HashMap<>();

  /** It is not just skipped, since a log with a retention forgets committed files too. */
  void refuseUncommitted(Path realFile) throws IOException {
    for (Path folder = realFile.getParent(); folder != null; folder = folder.getParent()) {
      Path log = folder.resolve(LOG);
      if (Files.isDirectory(log)
          && !committedNames
              .computeIfAbsent(log, SinkLogs::namesIn)
              .contains(realFile.getFileName().toString())) {
        throw FurrowException.badInput(
            ("%s is not listed in %s, so the streaming query has not committed it. Wait for the"
                    + " query, or read the folder with Spark and save its rows to another")
                .formatted(realFile, log));
      }
    }
  }

  private static Set<String> namesIn(Path log) {
    Set<String> names = new HashSet<>();
    for (Path batch : Folders.visibleFiles(log)) {
      try (Stream<String> lines = Files.lines(batch)) {
        // The first line is the log's version.
        lines
            .skip(1)
            .map(line -> Json.MAPPER.readTree(line).path("path").asString(""))
            .forEach(path -> names.add(path.substring(path.lastIndexOf('/') + 1)));
      } catch (IOException | JacksonException e) {
        throw FurrowException.badInput(batch + " can't be read: " + e.getMessage());
      }
    }
    return names;
  }
}
