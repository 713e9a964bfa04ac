package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.store.ShardStore;
import org.jspecify.annotations.Nullable;

/**
 * One entity's features at an event time.
 *
 * @param erasedAt its last erasure, or {@link Times#BEGINNING}
 * @param sweep the series of training rows that it is one of
 */
public record Read(
    Plan plan,
    Catalog catalog,
    ShardStore store,
    EntityKey entity,
    long time,
    long erasedAt,
    @Nullable Sweep sweep) {
  Read(Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long time) {
    this(plan, catalog, store, entity, time, null);
  }

  Read(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      @Nullable Sweep sweep) {
    this(
        plan,
        catalog,
        store,
        entity,
        time,
        catalog.erasures().of(plan.ownKey).erasedAt(entity, Times.NEVER),
        sweep);
  }

  Read by(Plan edition) {
    return new Read(edition, catalog, store, entity, time, erasedAt, sweep);
  }

  /** Summaries and live folds may then hold rows that no longer count. */
  boolean wasErased() {
    return erasedAt != Times.BEGINNING;
  }

  /** A value that reaches back to this event time may lack an erased row. */
  long erasedThrough(long asOf) {
    return wasErased() ? catalog.erasures().of(plan.ownKey).erasedThrough(entity, asOf) : erasedAt;
  }

  /** Throws GONE if the entity was erased after the instant. */
  void requireKept(long asOf) {
    if (wasErased()) {
      catalog.erasures().of(plan.ownKey).requireKept(entity, asOf);
    }
  }

  /** The same once the rows are read. Long work has an older catalog than a purge may have. */
  void requireStillKept(long asOf) {
    int[] own = plan.sourceIds.length > 0 ? plan.sourceIds : plan.storedTableIds;
    if (own.length > 0) {
      store.erased(own[0]).requireKept(entity, asOf);
    }
  }
}
