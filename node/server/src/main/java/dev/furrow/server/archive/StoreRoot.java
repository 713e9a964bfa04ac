package dev.furrow.server.archive;

import dev.furrow.catalog.shards.ShardPlacement;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A root by which a copy of a shard keeps its archived files. Each copy writes a new one every
 * round, and none releases its own, since another copy may have been made from it.
 *
 * <p>The leader lists the {@link #outdated} roots, and then notes the time. It releases them once
 * {@linkplain #areAllAfter every copy has a root from after that}. A copy that has been readable at
 * a time takes no store from before it, so every copy's files are then in a root that stays.
 *
 * @param time the store was readable at this time before its files were listed
 */
record StoreRoot(Copy copy, long time, String id) {
  static final String FOLDER = "stores/";
  private static final String CONFIRMED = ".held";

  record Copy(String node, int shard) {
    String folder() {
      return FOLDER + node + "/" + shard + "/";
    }
  }

  static @Nullable StoreRoot newestOf(List<String> names) {
    return names.stream()
        .filter(name -> !name.endsWith(CONFIRMED))
        .map(StoreRoot::parse)
        .max(Comparator.comparingLong(StoreRoot::time))
        .orElse(null);
  }

  static StoreRoot fresh(Copy copy, long time) {
    return new StoreRoot(copy, time, UUID.randomUUID().toString());
  }

  static StoreRoot parse(String name) {
    String[] parts = name.split("/", -1);
    return new StoreRoot(
        new Copy(parts[1], Integer.parseInt(parts[2])), Long.parseLong(parts[3]), parts[4]);
  }

  /**
   * An empty root that says this one's {@code hold} has returned, and so has rescued what it had
   * to.
   */
  StoreRoot confirmation() {
    return new StoreRoot(copy, time, id + CONFIRMED);
  }

  String name() {
    return copy.folder() + time + "/" + id;
  }

  /** All but the newest of each copy that there is. */
  static List<StoreRoot> outdated(List<StoreRoot> roots, List<ShardPlacement> placements) {
    Map<Copy, Long> newest = newestTimes(roots);
    newest.keySet().retainAll(copiesOf(placements));
    return roots.stream()
        .filter(root -> root.time < newest.getOrDefault(root.copy, Long.MAX_VALUE))
        .toList();
  }

  /** Whether each shard has a root among these, of any copy. */
  static boolean cover(List<Integer> shards, List<String> names) {
    return names.stream()
        .map(name -> parse(name).copy.shard)
        .collect(Collectors.toSet())
        .containsAll(shards);
  }

  static boolean areAllAfter(long time, List<StoreRoot> roots, List<ShardPlacement> placements) {
    Map<Copy, Long> newest =
        newestTimes(roots.stream().filter(root -> root.id.endsWith(CONFIRMED)).toList());
    return copiesOf(placements).stream().allMatch(copy -> newest.getOrDefault(copy, 0L) > time);
  }

  private static Map<Copy, Long> newestTimes(List<StoreRoot> roots) {
    return roots.stream().collect(Collectors.toMap(StoreRoot::copy, StoreRoot::time, Math::max));
  }

  private static Set<Copy> copiesOf(List<ShardPlacement> placements) {
    return placements.stream()
        .flatMap(shard -> shard.hosts().stream().map(node -> new Copy(node, shard.shard())))
        .collect(Collectors.toSet());
  }
}
