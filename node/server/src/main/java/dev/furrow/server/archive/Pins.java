package dev.furrow.server.archive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Times;
import dev.furrow.features.LocalNeeds;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.ShardStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node's {@link LocalNeeds}, by its newest catalog and the alias moves that were announced. */
final class Pins {
  /** From the last attempt at the move. Fetching may take hours. */
  private static final Duration AWAITS_A_MOVE = Duration.ofDays(1);

  private record Derived(
      Catalog catalog, Set<List<FeatureRef>> coming, long day, LocalNeeds needs) {}

  private final Supplier<Catalog> catalogs;
  private final LongSupplier time;

  /** With the shards whose copies have fetched what the features read. */
  private final Cache<List<FeatureRef>, Set<Integer>> coming;

  /** The ids of the sources that are about to become change feeds. */
  private final Cache<Integer, Boolean> comingWhole;

  private @Nullable Derived derived;

  Pins(Supplier<Catalog> catalogs, LongSupplier time) {
    Caffeine<Object, Object> awaited =
        Caffeine.newBuilder()
            .ticker(() -> TimeUnit.MICROSECONDS.toNanos(time.getAsLong()))
            .expireAfterWrite(AWAITS_A_MOVE)
            .maximumSize(256);
    coming = awaited.build();
    comingWhole = awaited.build();
    this.catalogs = catalogs;
    this.time = time;
  }

  /**
   * Returns the shards that are prepared for the features. Such a copy is kept up as for a version
   * in service. Later loads and reverts may leave it short for a while, and a move that waited for
   * those too might never find all copies whole at once.
   */
  Set<Integer> expect(List<FeatureRef> features) {
    Set<Integer> prepared = coming.get(features, _ -> ConcurrentHashMap.newKeySet());
    coming.put(features, prepared);
    return Set.copyOf(prepared);
  }

  /** Runs a copy's fetch, which prepares it for the moves that were announced before. */
  void prepare(int shard, Runnable fetch) {
    List<Set<Integer>> announced = List.copyOf(coming.asMap().values());
    fetch.run();
    announced.forEach(prepared -> prepared.add(shard));
  }

  void expectWhole(int tableId) {
    comingWhole.put(tableId, true);
  }

  IntFunction<LocalNeed> of(ShardStore store) {
    return tableId -> {
      long now = store.readableAt();
      return comingWhole.getIfPresent(tableId) != null
          ? LocalNeed.EVERYTHING
          : current().of(tableId, now);
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized LocalNeeds current() {
    Catalog catalog = catalogs.get();
    Set<List<FeatureRef>> expected = Set.copyOf(coming.asMap().keySet());
    long day = time.getAsLong() / Times.DAY * Times.DAY;
    if (derived == null
        || derived.day != day
        || derived.catalog != catalog
        || !derived.coming.equals(expected)) {

      derived = new Derived(catalog, expected, day, new LocalNeeds(catalog, expected, day));
    }
    return derived.needs;
  }
}
