package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.features.Plan;
import dev.furrow.server.models.Feeds;

/** A plan, with the feeds whose lag its answers have. */
record FedPlan(Plan plan, Feeds feeds) {
  FedPlan(Catalog catalog, Plan plan) {
    this(plan, Feeds.of(catalog, plan));
  }
}
