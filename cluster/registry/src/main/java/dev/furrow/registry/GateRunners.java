package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.models.Model;
import java.util.ArrayList;
import java.util.List;

/**
 * Whose run measures which of a model's gates. The newest result of a check is the one that counts,
 * so teams that each have a gate or policy to run must leave each other's alone.
 */
public final class GateRunners {
  private GateRunners() {}

  /** Throws FORBIDDEN if all that there is to measure is for other teams to run. */
  public static List<Gate> gatesFor(Catalog catalog, Model model, Actor actor) {
    List<Gate> all = catalog.gatesOf(model);
    boolean isNamed = all.stream().anyMatch(gate -> actor.team().equals(gate.definition().runBy()));
    boolean isOwner = model.team().equals(actor.team());
    List<Gate> taken = new ArrayList<>();
    List<Gate> left = new ArrayList<>();
    for (Gate gate : all) {
      String runBy = gate.definition().runBy();
      // A third team's pass does not count either, but its failure does.
      boolean asThirdTeam = gate.policy() == null && !isOwner && !isNamed;
      if (runBy == null || runBy.equals(actor.team()) || asThirdTeam) {
        taken.add(gate);
      } else if (gate.policy() == null || isMeasured(gate)) {
        left.add(gate);
      }
    }
    if (!left.isEmpty() && taken.stream().noneMatch(GateRunners::isMeasured)) {
      Gate gate = left.getFirst();
      throw actor.forbidden(
          "is of team %s, and team %s runs %s"
              .formatted(
                  actor.team(),
                  gate.definition().runBy(),
                  gate.policy() == null
                      ? "the gate of " + model.name()
                      : "the checks of policy " + gate.policy()));
    }
    return taken;
  }

  private static boolean isMeasured(Gate gate) {
    return gate.definition().checks().stream().anyMatch(Check.Measured.class::isInstance);
  }
}
