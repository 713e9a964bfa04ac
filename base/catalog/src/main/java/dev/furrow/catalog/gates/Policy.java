package dev.furrow.catalog.gates;

import dev.furrow.catalog.models.Model;
import dev.furrow.core.Micros;

/** A floor under every gate. Its version rises with each change, which voids earlier results. */
public record Policy(PolicyDefinition definition, int version, @Micros long changedAt) {
  public boolean inForce() {
    return !definition.checks().isEmpty();
  }

  public Gate asGateOf(Model model) {
    return new Gate(
        definition.asGateOf(model.name(), model.team()), version, changedAt, definition.name());
  }
}
