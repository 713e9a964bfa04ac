package dev.furrow.server.models;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.core.FeatureRef;
import java.lang.ref.WeakReference;
import java.util.List;

/** The restrictions on a manifest's values, worked out once for each catalog. */
public final class ManifestRestrictions {
  /** An idle model must not keep an old catalog in memory. */
  private record Known(WeakReference<Catalog> catalog, Restrictions restrictions) {}

  private final List<FeatureRef> refs;
  private volatile Known known = new Known(new WeakReference<>(Catalog.EMPTY), Restrictions.NONE);

  ManifestRestrictions(List<FeatureRef> refs) {
    this.refs = refs;
  }

  public Restrictions in(Catalog catalog) {
    if (catalog.readers().teams().isEmpty()) {
      return Restrictions.NONE;
    }
    Known last = known;
    if (!last.catalog().refersTo(catalog)) {
      last = new Known(new WeakReference<>(catalog), Restrictions.on(catalog, refs));
      known = last;
    }
    return last.restrictions();
  }
}
