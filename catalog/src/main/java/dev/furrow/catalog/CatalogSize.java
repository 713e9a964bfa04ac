package dev.furrow.catalog;

import dev.furrow.core.Json;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How many bytes of JSON each team's records take in a catalog. */
public record CatalogSize(Map<String, Long> byTeam) {
  static final CatalogSize NONE = new CatalogSize(Map.of());

  public long of(String team) {
    return byTeam.getOrDefault(team, 0L);
  }

  public long total() {
    return byTeam.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Follows a catalog's changes. */
  static final class Draft {
    private final Map<String, Long> byTeam;

    Draft(CatalogSize base) {
      byTeam = new HashMap<>(base.byTeam);
    }

    void add(String team, Object record) {
      replace(team, null, record);
    }

    void replace(String team, @Nullable Object before, Object after) {
      byTeam.merge(team, bytes(after) - bytes(before), Long::sum);
    }

    CatalogSize finish() {
      return new CatalogSize(Map.copyOf(byTeam));
    }

    private static long bytes(@Nullable Object record) {
      return record == null ? 0 : Json.bytes(record).length;
    }
  }
}
