package dev.furrow.timeline.wire;

import dev.furrow.catalog.Catalog;

/** The catalog as an entry left it. */
public record CatalogAt(Bookmark entry, Catalog catalog) {}
