package dev.furrow.catalog.shards;

import dev.furrow.core.Level;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * How many nodes a topic needs. Every reader writes to every shard in each round, so one too many
 * costs the whole cluster messages, and one too few only costs the readers some of their slack.
 *
 * @param readers the most nodes that should read the topic
 * @param loads what each reader has said since the partitions last moved, in percent of a core
 */
public record Demand(int readers, Map<String, Integer> loads) {
  /** Below level 6, a new topic's and that after a surge. */
  public static final Demand UNLIMITED = new Demand(Integer.MAX_VALUE, Map.of());

  /** A new topic's, and the least after a surge. So many read several million records a second. */
  public static final Demand AMPLE = new Demand(8, Map.of());

  /** The load of a reader that is falling behind, or soon could. */
  public static final int SATURATED = 100;

  /** A reader must be able to take a dead one's partitions, and their backlog, as well. */
  private static final int LOAD_PER_READER = 20;

  private static final int LEAST_READERS = 2;

  public Demand {
    loads = Collections.unmodifiableMap(new TreeMap<>(loads));
  }

  static Demand first(Level level) {
    return level.isAtLeast(Level.V0_6) ? AMPLE : UNLIMITED;
  }

  /** Grows at once. It shrinks only by half or more, since each move delays some events. */
  Demand with(String node, int load, Set<String> owners, Level level) {
    if (!owners.contains(node)) {
      return this;
    }
    if (load >= SATURATED) {
      return level.isAtLeast(Level.V0_6)
          ? new Demand(Math.max(readers, afterSurge(owners.size())), Map.of())
          : UNLIMITED;
    }
    Map<String, Integer> all = new TreeMap<>(loads);
    all.put(node, load);
    int total = all.values().stream().mapToInt(Integer::intValue).sum();
    int needed = Math.max(LEAST_READERS, Math.ceilDiv(total, LOAD_PER_READER));
    boolean shrinks = all.keySet().containsAll(owners) && 2 * needed <= owners.size();
    return new Demand(shrinks ? needed : Math.max(readers, needed), all);
  }

  /** Whether a saturated reader, one of so many, would get no more help by saying so. */
  public boolean allowsForSurge(int owners) {
    return readers >= afterSurge(owners);
  }

  private static int afterSurge(int owners) {
    return Math.max(AMPLE.readers, 2 * owners);
  }

  Demand withoutLoads() {
    return new Demand(readers, Map.of());
  }
}
