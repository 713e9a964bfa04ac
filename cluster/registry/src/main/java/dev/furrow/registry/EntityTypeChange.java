package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Model;
import dev.furrow.core.Level;
import java.util.List;
import java.util.Objects;

/** A key does not say whose it is, so no rehearsal shows that a version would misread it. */
final class EntityTypeChange {
  private EntityTypeChange() {}

  /** Why the target does not suit the keys that the alias's callers send, if it does not. */
  static List<String> refusals(
      Catalog catalog, Model model, String alias, int target, Level level) {
    String taken = catalog.findSubjectOf(model.version(target).spec());
    if (taken == null || !level.isAtLeast(Level.V0_3)) {
      return List.of();
    }
    // A holder that reads only inputs takes any key, so its callers go on as before.
    return model
        .alias(alias)
        .holders()
        .map(number -> catalog.findSubjectOf(model.version(number).spec()))
        .filter(Objects::nonNull)
        .findFirst()
        .filter(sent -> !sent.equals(taken))
        .map(
            sent ->
                "version %d would take callers' keys of %s for keys of %s, and score other entities"
                    .formatted(target, sent, taken))
        .stream()
        .toList();
  }
}
