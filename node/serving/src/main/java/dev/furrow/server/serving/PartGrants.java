package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.core.EntityKey;
import dev.furrow.features.Plan;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Logs the restricted values of a plan's parts under the keys that they belong to. */
public record PartGrants(Disclosures log, Grant whole, Catalog catalog, Plan plan) {
  /** Never blocks. */
  public void record(Others found) {
    forEach(List.of(found), (grant, keys) -> keys.forEach(key -> log.record(grant, key)));
  }

  /** Returns once all are stored. */
  public void recordAll(List<Others> found) {
    forEach(found, log::recordAll);
  }

  private void forEach(List<Others> found, BiConsumer<Grant, Stream<EntityKey>> action) {
    for (int part = 0; !whole.restrictions().isEmpty() && part < plan.parts().size(); part++) {
      int number = part;
      Restrictions own = Restrictions.on(catalog, plan.parts().get(part).refs());
      action.accept(
          new Grant(whole.recipient(), whole.way(), own, whole.asOf()),
          found.stream().flatMap(one -> Stream.ofNullable(one.keys().get(number))));
    }
  }
}
