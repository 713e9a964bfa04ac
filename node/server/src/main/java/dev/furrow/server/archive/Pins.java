package dev.furrow.server.archive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.FeatureRef;
import dev.furrow.features.LocalNeeds;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.ShardStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node's {@link LocalNeeds}, by its newest catalog and the alias moves that were announced. */
final class Pins {
  /** From the last attempt at the move. Fetching may take hours. */
  private static final Duration AWAITS_A_MOVE = Duration.ofDays(1);

  private record Derived(Catalog catalog, Set<List<FeatureRef>> coming, LocalNeeds needs) {}

  private final Supplier<Catalog> catalogs;
  private final Cache<List<FeatureRef>, Boolean> coming;
  private @Nullable Derived derived;

  Pins(Supplier<Catalog> catalogs, LongSupplier time) {
    coming =
        Caffeine.newBuilder()
            .ticker(() -> TimeUnit.MICROSECONDS.toNanos(time.getAsLong()))
            .expireAfterWrite(AWAITS_A_MOVE)
            .maximumSize(256)
            .build();
    this.catalogs = catalogs;
  }

  void expect(List<FeatureRef> features) {
    coming.put(features, true);
  }

  IntFunction<LocalNeed> of(ShardStore store) {
    return tableId -> {
      long now = store.readableAt();
      return current().of(tableId, now);
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized LocalNeeds current() {
    Catalog catalog = catalogs.get();
    Set<List<FeatureRef>> expected = Set.copyOf(coming.asMap().keySet());
    if (derived == null || derived.catalog != catalog || !derived.coming.equals(expected)) {

      derived = new Derived(catalog, expected, new LocalNeeds(catalog, expected));
    }
    return derived.needs;
  }
}
