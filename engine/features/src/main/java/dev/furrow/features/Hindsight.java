package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.Level;
import dev.furrow.store.Sight;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one training row: each value is what serving saw at its time or, if serving had
 * none, what it would have seen with the imports that the snapshot knows of.
 */
final class Hindsight {
  /** A record, so that the rows of one set have equal ones. */
  private record Lacking(Catalog catalog, int field) implements LongPredicate {
    @Override
    public boolean test(long loadId) {
      return catalog.load(loadId).lacks(field);
    }
  }

  private final Catalog catalog;
  private final long time;
  private final long snapshot;
  private final List<Availability.Group> toSimulate = new ArrayList<>();

  /** The tables from which it takes a value of each kind, if any was in doubt. */
  private final BitSet servedTables;

  private final BitSet simulatedTables;
  private @Nullable Sight lastSight;
  private int lastField;

  Hindsight(
      Catalog catalog, long time, long snapshot, BitSet servedTables, BitSet simulatedTables) {
    this.catalog = catalog;
    this.time = time;
    this.snapshot = snapshot;
    this.servedTables = servedTables;
    this.simulatedTables = simulatedTables;
    servedTables.clear();
    simulatedTables.clear();
  }

  /** A batch from before the field existed has no say in it, where an import has brought it. */
  static Sight simulation(Catalog catalog, long time, long snapshot, int field) {
    return catalog.cluster().follows(Level.V0_3, snapshot)
        ? Sight.simulated(time, snapshot, catalog::loadStates, new Lacking(catalog, field))
        : Sight.simulatedBeforeUpgrade(time, snapshot, catalog::loadStates);
  }

  /** Most groups need the same one. */
  Sight simulation(int field) {
    if (lastSight == null || field != lastField) {
      lastSight = simulation(catalog, time, snapshot, field);
      lastField = field;
    }
    return lastSight;
  }

  /**
   * Decides how a group that is in doubt is read.
   *
   * @param simulated its need under the feed that its source has at the snapshot
   */
  void judge(
      Availability.Group group,
      Availability.Need simulated,
      GapEffect.Read read,
      Sight served,
      Modes modes) {
    Availability.Need need = group.need();
    GapEffect effect = read.harm(need, time, table -> table.at(time), served);
    if (effect != GapEffect.NOT_AVAILABLE) {
      // Serving did answer, so what was found out later can only mark the value.
      GapEffect later = read.harm(need, time, table -> table.inHindsight(time, snapshot), served);
      modes.assign(group, Modes.AS_SERVED, later == GapEffect.NONE ? effect : GapEffect.DEGRADED);
      servedTables.set(need.tableId());
      return;
    }
    Sight sight = simulation(need.field());
    effect = read.harm(simulated, snapshot, table -> table.simulated(time, snapshot), sight);
    modes.assign(group, Modes.SIMULATED, effect);
    simulatedTables.set(need.tableId());
    if (effect != GapEffect.NOT_AVAILABLE) {
      toSimulate.add(group);
    }
  }

  /**
   * Runs a pass for each field whose {@link #simulation} values need, while they are {@code
   * SIMULATING}.
   */
  void simulate(Modes modes, IntConsumer pass) {
    while (!toSimulate.isEmpty()) {
      int field = toSimulate.getFirst().need().field();
      setModes(field, Modes.SIMULATING, modes);
      pass.accept(field);
      setModes(field, Modes.SIMULATED, modes);
      toSimulate.removeIf(group -> group.need().field() == field);
    }
  }

  private void setModes(int field, byte mode, Modes modes) {
    for (Availability.Group group : toSimulate) {
      if (group.need().field() == field) {
        modes.set(group.places(), mode);
      }
    }
  }
}
