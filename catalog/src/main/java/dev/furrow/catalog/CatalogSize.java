package dev.furrow.catalog;

import dev.furrow.catalog.tables.FileList;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.Json;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes of JSON each team's records take in a catalog.
 *
 * @param listedFiles how many files are in the long lists that loads have kept whole
 */
public record CatalogSize(Map<String, Long> byTeam, int listedFiles) {
  static final CatalogSize NONE = new CatalogSize(Map.of(), 0);

  /** Earlier releases kept every list, until no node could start. */
  private static final int MAX_LISTED_FILES = 100_000;

  public long of(String team) {
    return byTeam.getOrDefault(team, 0L);
  }

  public long total() {
    return byTeam.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Follows a catalog's changes. */
  static final class Draft {
    private final Map<String, Long> byTeam;
    private int listedFiles;

    Draft(CatalogSize base) {
      byTeam = new HashMap<>(base.byTeam);
      listedFiles = base.listedFiles;
    }

    /** Loads arrive in the order of their ids, from a log or an image, so every copy agrees. */
    Load admit(Load added) {
      if (added.files() instanceof FileList whole) {
        if (listedFiles + whole.size() > MAX_LISTED_FILES) {
          return added.withFilesAbridged();
        }
        listedFiles += whole.size();
      }
      return added;
    }

    void add(String team, Object record) {
      replace(team, null, record);
    }

    void replace(String team, @Nullable Object before, Object after) {
      byTeam.merge(team, bytes(after) - bytes(before), Long::sum);
    }

    CatalogSize finish() {
      return new CatalogSize(Map.copyOf(byTeam), listedFiles);
    }

    private static long bytes(@Nullable Object record) {
      return record == null ? 0 : Json.bytes(record).length;
    }
  }
}
