package dev.furrow.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which shard has which hashes. A cluster's first shards have equal, ascending ranges. Shards split
 * into halves in the order of their ids, and the halves take the next two ids. So the widest splits
 * first, and an id means the same range in every map of a cluster.
 *
 * @param founded how many shards the cluster was created with
 * @param splits how many have split, which is the map's version and its lowest id
 */
public record ShardMap(int founded, int splits) {
  public static final int MAX_SHARDS = 16_384;
  public static final int NO_PARENT = -1;

  public static ShardMap of(int founded) {
    return new ShardMap(founded, 0);
  }

  public int count() {
    return founded + splits;
  }

  /** One more than its highest id. */
  public int idLimit() {
    return founded + 2 * splits;
  }

  public boolean has(int shard) {
    return shard >= splits && shard < idLimit();
  }

  public boolean hasSplit(int shard) {
    return shard < splits;
  }

  public List<Integer> ids() {
    return IntStream.range(splits, idLimit()).boxed().toList();
  }

  public List<Integer> inHashOrder() {
    return ids().stream()
        .sorted(Comparator.comparing(shard -> rangeOf(shard).first(), Long::compareUnsigned))
        .toList();
  }

  public int shardOf(EntityKey entity) {
    return shardOf(entity.hash());
  }

  public int shardOf(long hash) {
    for (int width = founded; ; width *= 2) {
      int shard = width - founded + EntityKey.shardOf(hash, width);
      if (shard >= splits) {
        return shard;
      }
    }
  }

  /** The shards that have a shard's hashes now: itself, unless it has split. */
  public List<Integer> heirsOf(int shard) {
    return hasSplit(shard)
        ? childrenOf(shard).stream().flatMap(child -> heirsOf(child).stream()).toList()
        : List.of(shard);
  }

  /** Those that have some of these hashes, in their order. */
  public List<Integer> overlapping(HashRange hashes) {
    int shard = shardOf(hashes.first());
    List<Integer> shards = new ArrayList<>(List.of(shard));
    while (rangeOf(shard).endsBefore(hashes.last())) {
      shard = shardOf(rangeOf(shard).last() + 1);
      shards.add(shard);
    }
    return shards;
  }

  /** Its shards that are not among some, and do not descend from one of them. */
  public List<Integer> outside(Collection<Integer> shards) {
    return ids().stream()
        .filter(
            shard -> !shards.contains(shard) && Collections.disjoint(shards, ancestorsOf(shard)))
        .toList();
  }

  /** Like the methods below, it answers for any shard that there was or will be. */
  public HashRange rangeOf(int shard) {
    int width = founded * Integer.highestOneBit(shard / founded + 1);
    long place = (long) shard + founded - width;
    return new HashRange(start(place, width), start(place + 1, width) - 1);
  }

  private static long start(long place, int width) {
    return (((place << 32) + width - 1) / width) << 32;
  }

  /** The lower half first. */
  public List<Integer> childrenOf(int shard) {
    return List.of(founded + 2 * shard, founded + 2 * shard + 1);
  }

  /** Or {@link #NO_PARENT}. */
  public int parentOf(int shard) {
    return shard < founded ? NO_PARENT : (shard - founded) / 2;
  }

  /** The parent first. */
  public List<Integer> ancestorsOf(int shard) {
    return IntStream.iterate(parentOf(shard), id -> id != NO_PARENT, this::parentOf)
        .boxed()
        .toList();
  }
}
