package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.View;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.features.fold.Effort;
import dev.furrow.features.legacy.UpgradeRules;
import dev.furrow.store.ArchivedRuns;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes features, for reads, scoring, training and the gate alike. Keep one per thread.
 *
 * <p>The catalog given to a call must be at least as new as the acceptance times that it names.
 */
public final class Evaluator {
  /** An idle evaluator keeps its last plan alive, and buffers to match, unless it is larger. */
  private static final long KEPT_PLAN_BYTES = Runtime.getRuntime().maxMemory() / 512;

  private final StoreReader reader;
  private final Runnable onLongWork;
  private final Runnable onHeavyWork;
  private final Effort effort;
  private final BusyKeys busyKeys;
  private final Values values = new Values();
  private final Modes modes = new Modes(values);
  private final StoredValues stored;
  private final BitSet servedTables = new BitSet();
  private final BitSet simulatedTables = new BitSet();
  private Aggregates aggregates;

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long touched;

  /** Whether the last read met a row that is sure to be visible. */
  private boolean metARow;

  // What the last read looked at. A sight would keep its catalog alive.
  private long lastInstant;
  private long lastSnapshot;
  private final IntList simulatedFields = new IntArrayList();

  public Evaluator(StoreReader reader) {
    this(reader, () -> {}, () -> {});
  }

  /**
   * @param onLongWork runs, and may throw to end the read, all through one that has folded or
   *     passed many rows
   * @param onHeavyWork runs, and may throw to end the read, before and all through one that counts
   *     too many distinct values to hold at once, and so takes long and may wait for its turn
   */
  public Evaluator(StoreReader reader, Runnable onLongWork, Runnable onHeavyWork) {
    this(reader, onLongWork, onHeavyWork, BusyKeys.ofProcess());
  }

  Evaluator(StoreReader reader, Runnable onLongWork, Runnable onHeavyWork, BusyKeys busyKeys) {
    effort = new Effort(onLongWork, onHeavyWork);
    this.busyKeys = busyKeys;
    this.reader = reader;
    reader.onLongWork(onLongWork);
    this.onLongWork = onLongWork;
    this.onHeavyWork = onHeavyWork;
    stored = new StoredValues(reader, values, modes);
    aggregates = new Aggregates(reader, values, modes, effort, onHeavyWork, busyKeys);
  }

  /** The features at an event time, as known at an acceptance time. Valid until the next call. */
  public Values read(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long eventTime,
      long asOf,
      Inputs inputs) {
    try {
      Plan edition = plan.at(catalog, asOf);
      return readServed(new Read(edition, catalog, store, entity, eventTime), asOf, inputs);
    } finally {
      release(plan);
    }
  }

  /** Keeps nothing large for the next read, since the thread may idle until then. */
  private void release(Plan plan) {
    if (reader.release() || aggregates.isWide() || plan.bytes() > KEPT_PLAN_BYTES) {
      aggregates = new Aggregates(reader, values, modes, effort, onHeavyWork, busyKeys);
    }
  }

  private Values readServed(Read read, long asOf, Inputs inputs) {
    Catalog catalog = read.catalog();
    read.requireKept(asOf);
    Availability availability = begin(read, asOf, asOf, inputs);
    Sight sight = Sight.at(asOf, catalog::loadStates);
    for (Availability.Group group : availability.inDoubt(catalog, read.time(), asOf)) {
      GapEffect effect =
          gapsOf(read, asOf).harm(group.need(), asOf, table -> table.at(asOf), sight);
      modes.assign(group, Modes.AS_SERVED, effect);
    }
    prefetch(read, sight);
    readTables(read, asOf, sight, Modes.AS_SERVED);
    return finish(read, read.plan(), availability, sight, asOf);
  }

  /** Optional: fetches what a {@link #read} of the same entity and times will need. */
  public void prefetch(
      Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long eventTime, long asOf) {
    Read read = new Read(plan.at(catalog, asOf), catalog, store, entity, eventTime);
    Sight sight = Sight.at(asOf, catalog::loadStates);
    // Whatever this looks at has left the processor's cache by the time that the disk answers.
    if (!read.plan().isLikelyToNeedNoRuns() || !aggregates.prefetchRecords(read, sight)) {
      prefetch(read, sight);
    }
  }

  /**
   * Whether any table had a row of the entity at {@code asOf}, or for the last {@link #read} or
   * {@link #train}, which must be of that entity, and of no later instant. Its values stay valid.
   * Whether it met a row depends on the way that it took, so that only spares the search.
   */
  public boolean knows(Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long asOf) {
    if (metARow) {
      return true;
    }
    try {
      List<Sight> sights = new ArrayList<>();
      LongStream.of(asOf, Math.min(asOf, lastInstant))
          .distinct()
          .forEach(instant -> sights.add(Sight.at(instant, catalog::loadStates)));
      simulatedFields.forEach(
          field -> sights.add(Hindsight.simulation(catalog, lastInstant, lastSnapshot, field)));
      return new Presence(reader, store, entity, sights).inAnyTable(plan, catalog);
    } finally {
      release(plan);
    }
  }

  /**
   * The features of a training row: each as serving saw it at {@code time}, or, if the version was
   * not complete then, as serving would have seen it. Valid until the next call.
   *
   * @param snapshot not before {@code time}; nothing accepted or published after it counts
   */
  public Values train(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      long snapshot,
      Inputs inputs) {
    return train(plan, catalog, store, entity, time, time, snapshot, inputs, null);
  }

  /**
   * The same for features that serving may have read at an earlier event time than its instant.
   *
   * @param sweep if the row is one of a series
   */
  public Values train(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long eventTime,
      long time,
      long snapshot,
      Inputs inputs,
      @Nullable Sweep sweep) {
    try {
      Read read = new Read(plan.at(catalog, time), catalog, store, entity, eventTime, sweep);
      return readForTraining(read, read.by(plan.at(catalog, snapshot)), time, snapshot, inputs);
    } finally {
      release(plan);
    }
  }

  /** A simulation counts days and loads as serving does at the snapshot. */
  private Values readForTraining(
      Read read, Read simulation, long time, long snapshot, Inputs inputs) {
    Catalog catalog = read.catalog();
    read.requireKept(time);
    Availability availability = begin(read, time, snapshot, inputs);
    Sight served = Sight.at(time, catalog::loadStates);
    Hindsight hindsight = new Hindsight(catalog, time, snapshot, servedTables, simulatedTables);
    for (Availability.Group group : availability.inDoubtWithHindsight(catalog, read.time(), time)) {
      Availability.Need simulated = simulation.plan().availability(catalog).needOf(group);
      hindsight.judge(group, simulated, gapsOf(read, time), served, modes);
    }
    prefetch(
        read, simulatedTables.isEmpty() ? served : hindsight.simulation(TableHistory.NO_FIELD));
    readTables(read, snapshot, served, Modes.AS_SERVED);
    if (!simulatedTables.isEmpty() && !simulation.plan().equals(read.plan())) {
      prefetch(simulation, hindsight.simulation(TableHistory.NO_FIELD));
    }
    hindsight.simulate(
        modes,
        field -> {
          simulatedFields.add(field);
          readTables(simulation, snapshot, hindsight.simulation(field), Modes.SIMULATING);
        });
    return finish(read, simulation.plan(), availability, served, snapshot);
  }

  private GapEffect.Read gapsOf(Read read, long asOf) {
    return new GapEffect.Read(
        read.catalog(), reader, read.store(), read.entity(), read.time(), asOf);
  }

  private Values finish(
      Read read, Plan simulation, Availability availability, Sight served, long snapshot) {
    long asOf = served.acceptedBy();
    long markedBy = UpgradeRules.rejectsMarkedBy(read.catalog(), asOf, snapshot);
    Sight ofMarks = markedBy == asOf ? served : Sight.at(markedBy, served.loads());
    if (reader.keepsRejectMarks(read.store())) {
      markRejects(
          read, availability, simulation.availability(read.catalog()), ofMarks, asOf, snapshot);
    }
    availability.suspects(read.catalog()).mark(values, asOf);
    availability
        .resets(read.catalog())
        .mark(values, modes, read.catalog(), reader, read.store(), served);
    read.requireStillKept(asOf);
    return markIfRestored(derive(read, simulation, asOf, snapshot), read.catalog(), asOf, snapshot);
  }

  /**
   * Any value may lack what followed the backup of a restore that is not confirmed. A simulated one
   * rests on the snapshot's imports too.
   */
  private static Values markIfRestored(Values values, Catalog catalog, long asOf, long snapshot) {
    boolean all = catalog.restores().unconfirmedAt(asOf) != null;
    if (all || catalog.restores().unconfirmedAt(snapshot) != null) {
      for (int index = 0; index < values.size(); index++) {
        if ((all || values.isSimulated(index)) && values.status(index) != Status.NOT_AVAILABLE) {
          values.markDegraded(index);
        }
      }
    }
    return values;
  }

  /** A mark is accepted when its row would have been, so training needs no hindsight for it. */
  private void markRejects(
      Read read,
      Availability availability,
      Availability simulated,
      Sight ofMarks,
      long asOf,
      long snapshot) {
    Catalog catalog = read.catalog();
    long time = read.time();
    long reach = Math.min(availability.reach(catalog, time), simulated.reach(catalog, time));
    if (!RejectEffect.isPossible(reader, read.store(), read.entity(), reach, ofMarks)) {
      return;
    }
    RejectEffect effect = new RejectEffect(reader, read.store(), read.entity(), time, ofMarks);
    for (Availability.Group group : availability.groups()) {
      Availability.Need need = group.need();
      byte mode = modes.of(group.indexes()[0]);
      if (need.tableId() == View.NO_TABLE || mode == Modes.NOT_AT_ALL) {
        continue;
      }
      TableHistory table = catalog.history(need.tableId());
      boolean isServed = mode == Modes.AS_SERVED;
      Extent extent = isServed ? table.at(asOf) : table.simulated(asOf, snapshot);
      Sight sight =
          isServed
              ? Sight.at(asOf, catalog::loadStates)
              : Hindsight.simulation(catalog, asOf, snapshot, need.field());
      Needed times =
          catalog.cluster().follows(Level.V0_7, snapshot)
              ? extent.needs(isServed ? need : simulated.needOf(group), time, asOf)
              : UpgradeRules.timesOfRejects(need, time);
      if (effect.touches(need, times, extent, sight)) {
        values.markDegraded(group.indexes());
      }
    }
  }

  /** Says that work on the last values is taking long. It may throw, as a long read does. */
  public void noteLongWork() {
    onLongWork.run();
  }

  /** Whether the last training row has a value from this table as serving saw it. */
  public boolean tookAsServed(int tableId) {
    return servedTables.get(tableId) || !simulatedTables.get(tableId);
  }

  /** Whether it has a simulated one. */
  public boolean tookSimulated(int tableId) {
    return simulatedTables.get(tableId);
  }

  private Availability begin(Read read, long asOf, long snapshot, Inputs inputs) {
    Plan plan = read.plan();
    if (!values.areOf(plan)) {
      touched += plan.footprint().touch();
    }
    modes.reset(plan);
    metARow = false;
    lastInstant = asOf;
    lastSnapshot = snapshot;
    simulatedFields.clear();
    effort.beginRead();
    values.reset(plan);
    inputs.copyTo(values, plan.inputs(), plan.inputIndexes);
    if (plan.hasParts()) {
      takeGathered(plan, inputs.gathered());
    }
    return plan.availability(read.catalog());
  }

  private void takeGathered(Plan plan, Gathered gathered) {
    gathered.copyTo(values, plan.parts());
    for (int index : plan.gatheredIndexes) {
      if (values.status(index) == Status.NOT_AVAILABLE) {
        modes.set(index, Modes.NOT_AT_ALL);
      }
    }
  }

  /** Chooses the summaries to read from, and fetches all that the read will need at once. */
  private void prefetch(Read read, Sight sight) {
    if (!reader.isResidentOnly()) {
      expectArchived(read, sight);
    }
    Scans scans = aggregates.choose(read, sight);
    if (reader.hasPrefetched(read.entity())) {
      return;
    }
    boolean needsRuns = true;
    try {
      needsRuns =
          reader.prefetch(
              read.store(),
              read.plan().storedTableIds,
              scans.tableIds(),
              scans.summaries(),
              read.entity(),
              scans.start(),
              read.time() + 1,
              sight);
    } finally {
      read.plan().noteRead(needsRuns || !scans.areWhole());
    }
  }

  /** Starts to fetch what a later {@link #train} will need of the archive. It never waits. */
  public static void expect(
      Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long time, long snapshot) {
    expectArchived(
        new Read(plan.at(catalog, snapshot), catalog, store, entity, time),
        Hindsight.simulation(catalog, time, snapshot, TableHistory.NO_FIELD));
  }

  private static void expectArchived(Read read, Sight sight) {
    ArchivedRuns archived = read.store().archived();
    if (archived.isEmpty()) {
      return;
    }
    for (Plan.Scan scan : read.plan().scans) {
      long end = Scans.end(read.catalog(), scan, read.time(), sight);
      archived.expectEvents(scan.tableId(), read.entity(), scan.fold().start(end), end + 1, sight);
    }
    for (int tableId : read.plan().storedTableIds) {
      archived.expectLatest(tableId, read.entity(), read.time(), sight);
    }
  }

  /** Reads the values that have the given mode, by the rules of an instant. */
  private void readTables(Read read, long knownAt, Sight sight, byte mode) {
    metARow |= stored.read(read, UpgradeRules.of(read.catalog().cluster(), knownAt), sight, mode);
    metARow |= aggregates.read(read, knownAt, sight, mode);
  }

  /** How often, in this process, a source's aggregates came from a summary. */
  public static long summarisedScans() {
    return Aggregates.SUMMARISED_SCANS.sum();
  }

  private Values derive(Read read, Plan simulation, long asOf, long snapshot) {
    Plan plan = read.plan();
    if (plan.timeIndex != Plan.NO_INDEX) {
      values.set(plan.timeIndex, read.time());
    }
    for (int i = 0; i < plan.derivations.length; i++) {
      Plan.Derivation derivation = plan.derivations[i];
      if (derivation.expr() instanceof EarlierTime earlier && asOf < earlier.definedAt()) {
        derivation = simulation.derivations[i];
      }
      if (derivation.expr() instanceof EarlierTime earlier
          && earlier.countsInUtc(read.catalog().cluster(), asOf, snapshot)) {
        derivation = new Plan.Derivation(derivation.index(), earlier.inUtc(), derivation.uses());
      }
      int index = derivation.index();
      for (int used : derivation.uses()) {
        modes.set(index, (byte) Math.max(modes.of(index), modes.of(used)));
      }
      if (modes.of(index) == Modes.NOT_AT_ALL) {
        values.setNull(index, Status.NOT_AVAILABLE);
      } else {
        compute(derivation);
      }
    }
    return values;
  }

  private void compute(Plan.Derivation derivation) {
    int index = derivation.index();
    values.compute(index, derivation.expr(), values.frame());
    for (int used : derivation.uses()) {
      values.inherit(index, used);
    }
  }
}
