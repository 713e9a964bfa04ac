package dev.furrow.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.tables.FileList;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.Erasure;
import dev.furrow.core.Json;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * How many bytes each team's records take in a catalog: as JSON, or for those that are kept
 * compactly, on the heap.
 *
 * @param listedBytes the bytes of the long lists of files that loads have been let keep whole
 */
public record CatalogSize(Map<String, Long> byTeam, long listedBytes) {
  static final CatalogSize NONE = new CatalogSize(Map.of(), 0);

  /**
   * Earlier releases kept every list, until no node could start. A snapshot needs several times its
   * size, so a node could not hold much more than this.
   */
  private static final long ROOM_FOR_LISTS = Runtime.getRuntime().maxMemory() / 8;

  /** With what a table's history and the stores' index keep of it. */
  private static final int ANNEXED_LOAD_BYTES = 250;

  private static final int ANNEXED_RESULT_BYTES = 100;
  private static final int ERASURE_BYTES = 52;

  private static final int MONITOR_BYTES = Monitor.RESULTS_KEPT * 400;

  private static final JsonMapper WITHOUT_LISTS =
      Json.MAPPER
          .rebuild()
          .addMixIn(ModelSpec.class, WithoutLists.class)
          .addMixIn(Predictor.Weighted.class, WithoutLists.class)
          .build();

  @JsonIgnoreProperties({"features", "weights"})
  private interface WithoutLists {}

  public long of(String team) {
    return byTeam.getOrDefault(team, 0L);
  }

  public long total() {
    return byTeam.values().stream().mapToLong(Long::longValue).sum();
  }

  /** As it will be once these monitors of the catalog have all the results that they keep. */
  public CatalogSize withGrown(Collection<Monitor> monitors) {
    Map<String, Long> grown = new HashMap<>(byTeam);
    for (Monitor monitor : monitors) {
      long growth = Math.max(0, MONITOR_BYTES - Json.bytes(monitor).length);
      grown.merge(monitor.definition().team(), growth, Long::sum);
    }
    return new CatalogSize(grown, listedBytes);
  }

  /** Follows a catalog's changes. */
  static final class Draft {
    private final Map<String, Long> byTeam;
    private final long roomForLists;
    private long listedBytes;

    Draft(CatalogSize base) {
      this(base, ROOM_FOR_LISTS);
    }

    Draft(CatalogSize base, long roomForLists) {
      this.roomForLists = roomForLists;
      byTeam = new HashMap<>(base.byTeam);
      listedBytes = base.listedBytes;
    }

    /** Copies with unlike heaps may differ in this. No rule reads a load's files. */
    Load admit(Load added) {
      if (added.files() instanceof FileList whole) {
        long more = bytes(whole);
        if (listedBytes + more > roomForLists) {
          return added.withFilesAbridged();
        }
        listedBytes += more;
      }
      return added;
    }

    void add(String team, Object record) {
      replace(team, null, record);
    }

    /** A manifest shares the entries that the version before it has too. */
    void add(ModelVersion added, List<ModelVersion> earlier) {
      ModelSpec spec = added.spec();
      Set<ModelSpec.Input> shared =
          earlier.isEmpty() ? Set.of() : new HashSet<>(earlier.getLast().spec().features());
      int eachEntry =
          Integer.BYTES + (spec.model() instanceof Predictor.Weighted ? Double.BYTES : 0);
      long size =
          WITHOUT_LISTS.writeValueAsBytes(added).length
              + (long) eachEntry * spec.features().size()
              + bytes(spec.features().stream().filter(input -> !shared.contains(input)).toList());
      byTeam.merge(spec.team(), size, Long::sum);
    }

    void replace(String team, @Nullable Object before, @Nullable Object after) {
      byTeam.merge(team, bytes(after) - bytes(before), Long::sum);
      byTeam.remove(team, 0L);
    }

    CatalogSize finish() {
      return new CatalogSize(Map.copyOf(byTeam), listedBytes);
    }

    private static long bytes(@Nullable Object record) {
      return switch (record) {
        case null -> 0;
        case Erasure _ -> ERASURE_BYTES;
        case Load load when load.annex() != null -> ANNEXED_LOAD_BYTES;
        case GateResult result when result.annex() != null ->
            ANNEXED_RESULT_BYTES + result.evidence().length() + bytes(result.callers());
        default -> Json.bytes(record).length;
      };
    }
  }
}
