package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.views.Feature;
import dev.furrow.core.FeatureRef;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The features of the versions that serve, or that a rollback may name. Years of versions share
 * most of theirs, so each is visited once for every {@code ago} at which it is read.
 */
final class PinsInUse {
  /**
   * @param version for example {@code risk version 3}
   */
  record Pin(String version, Feature feature) {}

  private PinsInUse() {}

  static List<Pin> of(Catalog catalog, List<Model> models) {
    Map<FeatureRef, String> named = new LinkedHashMap<>();
    for (Model model : models) {
      for (int version : AliasRules.inUse(model).toList()) {
        String name = model.name() + " version " + version;
        model.version(version).spec().refs().forEach(ref -> named.putIfAbsent(ref, name));
      }
    }
    Map<FeatureRef, Pin> pins = new LinkedHashMap<>();
    named.entrySet().stream()
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparingLong((FeatureRef ref) -> ref.ago().longest()).reversed()))
        .forEach(entry -> add(catalog, entry.getKey(), entry.getValue(), pins));
    return List.copyOf(pins.values());
  }

  private static void add(
      Catalog catalog, FeatureRef named, String version, Map<FeatureRef, Pin> pins) {
    Deque<FeatureRef> waiting = new ArrayDeque<>(List.of(named));
    while (waiting.poll() instanceof FeatureRef ref) {
      if (ref.via() instanceof FeatureRef link) {
        waiting.add(link);
      }
      Feature own = catalog.feature(ref).withAgo(ref.ago());
      if (pins.putIfAbsent(own.asPinned(), new Pin(version, own)) == null) {
        own.state().uses().forEach(used -> waiting.add(used.within(ref)));
      }
    }
  }
}
