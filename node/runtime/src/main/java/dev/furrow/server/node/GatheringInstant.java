package dev.furrow.server.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.replication.Shards;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the instant of a live score over several entity types. The copies of all its keys must
 * have that instant, and they may still be applying the newest. So it is the newest tick that this
 * node has known for {@link #AGE}, or for twice as long as its own copies were seen to lack it.
 * Invariants:
 *
 * <ul>
 *   <li>It is never before the catalog's last change, so an alias move, a load or an erasure shows
 *       as soon as it does in any other score.
 *   <li>A writer to a table that such a score reads is {@linkplain #holdAfterWriting held} for as
 *       long, so that its next score still sees the write.
 *   <li>It is a committed instant like any other, so its age counts in the answer's lag.
 * </ul>
 */
public final class GatheringInstant {
  static final Duration AGE = Duration.ofMillis(16);

  /** After a longer silence, the tick before it would only make the score stale. */
  private static final long LONGEST_STEP = 500 * Times.MILLISECOND;

  private static final int TICKS_KEPT = 8;

  /** Threads race on its fields, which can only make them choose a tick later. */
  private final class Tick {
    final long time;
    final long heardAt = nanoTime.getAsLong();

    /** This node's copies of the shards below this have the tick. */
    private volatile int nextShard;

    private volatile long lackedFor;

    Tick(long time) {
      this.time = time;
    }

    boolean isRipe(long now) {
      long age = now - heardAt;
      if (age >= AGE.toNanos()) {
        return true;
      }
      ShardMap map = timeline.shardMap();
      for (int shard = Math.max(nextShard, map.splits());
          shard < map.idLimit();
          nextShard = ++shard) {
        if (shards.local(shard) instanceof ShardStore copy && copy.readableAt() < time) {
          lackedFor = age;
          return false;
        }
      }
      return age >= 2 * lackedFor;
    }
  }

  /** The last few ticks of one catalog, the newest first. */
  private record Ticks(Catalog catalog, List<Tick> heard) {}

  /** The tables whose writers are held. */
  private record Held(Catalog catalog, Set<Integer> tables) {}

  private final Timeline timeline;
  private final Shards shards;
  private final LongSupplier nanoTime;
  private final Map<String, Set<Integer>> tablesByDigest = new ConcurrentHashMap<>();
  private volatile Ticks ticks = new Ticks(Catalog.EMPTY, List.of());

  /** Threads race on this, harmlessly. */
  private volatile Held held = new Held(Catalog.EMPTY, Set.of());

  public GatheringInstant(Timeline timeline, Shards shards, LongSupplier nanoTime) {
    this.shards = shards;
    this.timeline = timeline;
    this.nanoTime = nanoTime;
    timeline.subscribe(this::hear);
  }

  @SuppressWarnings("ReferenceEquality")
  private void hear(TimelineUpdate update) {
    Ticks before = ticks;
    Stream<Tick> earlier =
        update.catalog() == before.catalog() ? before.heard().stream() : Stream.empty();
    Tick tick = new Tick(update.time());
    ticks =
        new Ticks(
            update.catalog(), Stream.concat(Stream.of(tick), earlier).limit(TICKS_KEPT).toList());
  }

  /** The instant for a score that begins now. */
  @SuppressWarnings("ReferenceEquality")
  public long of(ModelVersion version) {
    long newest = timeline.time();
    Catalog catalog = timeline.catalog();
    Ticks known = ticks;
    if (known.catalog() != catalog
        || known.heard().isEmpty()
        || tablesToHold(catalog, version).isEmpty()) {
      return timeline.time();
    }
    long aged = newestRipe(known.heard(), nanoTime.getAsLong()).time;
    return newest - aged <= LONGEST_STEP
            && timeline.proofAgeNanos(aged) < CatalogFreshness.CURRENT.toNanos()
        ? aged
        : newest;
  }

  private static Tick newestRipe(List<Tick> heard, long now) {
    for (Tick tick : heard) {
      if (tick.isRipe(now)) {
        return tick;
      }
    }
    return heard.getLast();
  }

  /** How long after the copies show a write to the table every score does. */
  @SuppressWarnings("ReferenceEquality")
  public Duration holdAfterWriting(int tableId) {
    Catalog catalog = timeline.catalog();
    Held last = held;
    if (last.catalog() != catalog) {
      last =
          new Held(
              catalog,
              catalog.models().stream()
                  .flatMap(GatheringInstant::serving)
                  .flatMap(version -> tablesToHold(catalog, version).stream())
                  .collect(Collectors.toSet()));
      held = last;
    }
    return last.tables().contains(tableId) ? AGE : Duration.ZERO;
  }

  private static Stream<ModelVersion> serving(Model model) {
    return model.aliases().values().stream()
        .flatMap(alias -> alias.serving().stream())
        .map(model::version);
  }

  /** None, if the version's scores take the newest instant. */
  private Set<Integer> tablesToHold(Catalog catalog, ModelVersion version) {
    if (!catalog.cluster().level().isAtLeast(Level.V0_6)) {
      return Set.of(); // A node of 0.5.0 holds no writer.
    }
    return tablesByDigest.get(version.digest()) instanceof Set<Integer> known
        ? known
        : tablesByDigest.computeIfAbsent(
            version.digest(),
            _ -> idsIfOfSeveralTypes(catalog.tablesBehind(version.spec().refs())));
  }

  private static Set<Integer> idsIfOfSeveralTypes(List<Table> tables) {
    return tables.stream().map(table -> table.schema().keyColumns()).distinct().count() > 1
        ? tables.stream().map(Table::id).collect(Collectors.toSet())
        : Set.of();
  }
}
