package dev.furrow.server.models;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.core.FeatureRef;
import java.util.List;

/** The restrictions on a manifest's values, worked out once for each catalog. */
public final class ManifestRestrictions {
  private record Known(Catalog catalog, Restrictions restrictions) {}

  private final List<FeatureRef> refs;
  private volatile Known known = new Known(Catalog.EMPTY, Restrictions.NONE);

  ManifestRestrictions(List<FeatureRef> refs) {
    this.refs = refs;
  }

  @SuppressWarnings("ReferenceEquality")
  public Restrictions in(Catalog catalog) {
    if (catalog.readers().teams().isEmpty()) {
      return Restrictions.NONE;
    }
    Known last = known;
    if (last.catalog() != catalog) {
      last = new Known(catalog, Restrictions.on(catalog, refs));
      known = last;
    }
    return last.restrictions();
  }
}
