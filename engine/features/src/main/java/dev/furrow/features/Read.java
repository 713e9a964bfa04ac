package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.EntityKey;
import dev.furrow.store.ShardStore;

/** One entity's features at an event time. */
record Read(Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long time) {}
