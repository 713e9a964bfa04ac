package dev.furrow.backup;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.replication.AcceptedLog;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which node ships a shard's log. That is its primary, unless that lacks what comes next, as
 * when it was rebuilt during an outage of the archive. The other members then take turns.
 */
final class LogSources {
  /** For how many points a stand-in may bring nothing, since it may be down. */
  static final int PATIENCE = 30;

  private static final class Search {
    /** The position from which each node that was found wanting can ship. */
    final Map<String, Long> reach = new HashMap<>();

    long position;
    int idlePoints;
  }

  private final Map<Integer, Search> searches = new HashMap<>();

  /** The primary again once no member can help, so that the track starts afresh. */
  @Nullable String of(ArchivedProgress track, ShardPlacement placement) {
    return able(track, placement) instanceof String node ? node : placement.primary();
  }

  private @Nullable String able(ArchivedProgress track, ShardPlacement placement) {
    if (!(searches.get(track.shard()) instanceof Search search)) {
      return placement.primary();
    }
    return Stream.concat(Stream.ofNullable(placement.primary()), placement.members().stream())
        .filter(node -> search.reach.getOrDefault(node, 0L) <= track.position())
        .findFirst()
        .orElse(null);
  }

  /** Hears that a node's log does not reach back. Returns whether to start afresh on its word. */
  boolean givesUp(String node, Shipment.Part part, ShardPlacement placement) {
    ArchivedProgress track = part.from();
    if (track.position() == AcceptedLog.NO_POSITION) {
      return true;
    }
    Search search = searches.computeIfAbsent(track.shard(), _ -> new Search());
    search.reach.put(node, Math.max(part.end().position(), track.position() + 1));
    search.idlePoints = 0;
    return node.equals(placement.primary()) && able(track, placement) == null;
  }

  /** Call with each track of each point. */
  void note(ArchivedProgress track, ShardPlacement placement) {
    if (!(searches.get(track.shard()) instanceof Search search)) {
      return;
    }
    String node = able(track, placement);
    if (track.position() == AcceptedLog.NO_POSITION
        || (node != null && node.equals(placement.primary()))) {
      searches.remove(track.shard());
    } else if (track.position() != search.position) {
      search.position = track.position();
      search.idlePoints = 0;
    } else if (node != null && ++search.idlePoints > PATIENCE) {
      search.reach.put(node, Long.MAX_VALUE);
      search.idlePoints = 0;
    }
  }
}
