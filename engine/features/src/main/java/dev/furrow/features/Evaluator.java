package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.View;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.features.fold.Checkpoint;
import dev.furrow.features.fold.Effort;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.Recall;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes features, for reads, scoring, training and the gate alike. Keep one per thread.
 *
 * <p>The catalog given to a call must be at least as new as the acceptance times that it names.
 */
public final class Evaluator {
  /** How a value is to be read. */
  private static final byte AS_SERVED = 0;

  private static final byte SIMULATED = 1;

  /** Simulated, and being read in the present pass. */
  private static final byte SIMULATING = 2;

  private static final byte NOT_AT_ALL = 3;

  /** An idle evaluator keeps its last plan alive, and buffers to match, unless it is larger. */
  private static final long KEPT_PLAN_BYTES = Runtime.getRuntime().maxMemory() / 512;

  private static final LongAdder SUMMARISED_SCANS = new LongAdder();

  private final StoreReader reader;
  private final Runnable onHeavyWork;
  private final MappedCheckpoint checkpoints;
  private final Effort effort;
  private Fold fold;
  private Recall recall;
  private Scans scans = new Scans();
  private final Values values = new Values();
  private byte[] modes = {};

  /** The tables from which the last training row took a value of each kind, if any was in doubt. */
  private final BitSet servedTables = new BitSet();

  private final BitSet simulatedTables = new BitSet();

  /** Whether every mode is {@link #AS_SERVED}, as it nearly always is. */
  private boolean allAsServed = true;

  /** The rows of nulls that were accepted before this may be deletions. */
  private long unstampedBefore;

  /** The same, in a cluster that ran an early build of release 0.3.0. */
  private long earlyBuildBefore;

  /** The rows that were accepted before this have no provenance. */
  private long unplacedBefore;

  /** Whether a value that depends on the unknown order of a deletion is marked. */
  private boolean doubtsOrder;

  /** Whether the last read met a row that is sure to be visible. */
  private boolean metARow;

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
    effort = new Effort(onLongWork);
    fold = new Fold(effort);
    recall = new Recall(effort);
    this.reader = reader;
    reader.onLongWork(onLongWork);
    this.onHeavyWork = onHeavyWork;
    this.checkpoints = new MappedCheckpoint(reader.isResidentOnly());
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
      return readServed(plan, catalog, store, entity, eventTime, asOf, inputs);
    } finally {
      release(plan);
    }
  }

  /** Keeps nothing large for the next read, since the thread may idle until then. */
  private void release(Plan plan) {
    if (reader.release() || fold.isWide() || plan.bytes() > KEPT_PLAN_BYTES) {
      scans = new Scans();
      fold = new Fold(effort);
      recall = new Recall(effort);
    }
  }

  private Values readServed(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long eventTime,
      long asOf,
      Inputs inputs) {
    Availability availability = begin(plan, catalog, asOf, inputs);
    Sight sight = Sight.at(asOf, catalog::loadStates);
    for (Availability.Group group : availability.inDoubt(catalog, eventTime, asOf)) {
      GapEffect.Read read = new GapEffect.Read(catalog, reader, store, entity, eventTime);
      assign(group, AS_SERVED, harm(group.need(), read, asOf, table -> table.at(asOf), sight));
    }
    prefetch(plan, catalog, store, entity, eventTime, sight);
    readTables(plan, catalog, store, entity, eventTime, sight, AS_SERVED);
    if (RejectEffect.isPossible(reader, store, entity, availability, eventTime, sight)) {
      markRejects(
          availability, catalog, new RejectEffect(reader, store, entity, eventTime), asOf, asOf);
    }
    return markIfRestored(derive(plan, eventTime), catalog, asOf, asOf);
  }

  /** Optional: fetches what a {@link #read} of the same entity and times will need. */
  public void prefetch(
      Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long eventTime, long asOf) {
    prefetch(plan, catalog, store, entity, eventTime, Sight.at(asOf, catalog::loadStates));
  }

  /**
   * Whether any table had a row of the entity at {@code asOf}. Call it after the {@link #read} of
   * that entity and instant, whose values stay valid. It looks further only if that met no row.
   */
  public boolean knows(Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long asOf) {
    try {
      return metARow
          || new Presence(reader, store, entity, Sight.at(asOf, catalog::loadStates))
              .inAnyTable(plan, catalog);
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
    return train(plan, catalog, store, entity, time, time, snapshot, inputs);
  }

  /** The same for features that serving read at an earlier event time than its instant. */
  public Values train(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long eventTime,
      long time,
      long snapshot,
      Inputs inputs) {
    try {
      return readForTraining(plan, catalog, store, entity, eventTime, time, snapshot, inputs);
    } finally {
      release(plan);
    }
  }

  private Values readForTraining(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long eventTime,
      long time,
      long snapshot,
      Inputs inputs) {
    Availability availability = begin(plan, catalog, snapshot, inputs);
    servedTables.clear();
    simulatedTables.clear();
    Sight served = Sight.at(time, catalog::loadStates);
    GapEffect.Read read = new GapEffect.Read(catalog, reader, store, entity, eventTime);
    Map<Integer, List<Availability.Group>> simulatedByField = new HashMap<>();
    for (Availability.Group group : availability.inDoubtWithHindsight(catalog, eventTime, time)) {
      Availability.Need need = group.need();
      GapEffect effect = harm(need, read, time, table -> table.at(time), served);
      if (effect != GapEffect.NOT_AVAILABLE) {
        // Serving did answer, so what was found out later can only mark the value.
        GapEffect later =
            harm(need, read, time, table -> table.inHindsight(time, snapshot), served);
        assign(group, AS_SERVED, later == GapEffect.NONE ? effect : GapEffect.DEGRADED);
        servedTables.set(need.tableId());
        continue;
      }
      Sight sight = simulation(catalog, time, snapshot, need.field());
      effect = harm(need, read, snapshot, table -> table.simulated(time, snapshot), sight);
      assign(group, SIMULATED, effect);
      simulatedTables.set(need.tableId());
      if (effect != GapEffect.NOT_AVAILABLE) {
        simulatedByField.computeIfAbsent(need.field(), _ -> new ArrayList<>()).add(group);
      }
    }
    Sight widest =
        allAsServed ? served : simulation(catalog, time, snapshot, TableHistory.NO_FIELD);
    prefetch(plan, catalog, store, entity, eventTime, widest);
    readTables(plan, catalog, store, entity, eventTime, served, AS_SERVED);
    simulatedByField.forEach(
        (field, groups) -> {
          setModes(groups, SIMULATING);
          readTables(
              plan,
              catalog,
              store,
              entity,
              eventTime,
              simulation(catalog, time, snapshot, field),
              SIMULATING);
          setModes(groups, SIMULATED);
        });
    if (RejectEffect.isPossible(reader, store, entity, availability, eventTime, served)) {
      markRejects(
          availability,
          catalog,
          new RejectEffect(reader, store, entity, eventTime),
          time,
          snapshot);
    }
    return markIfRestored(derive(plan, eventTime), catalog, time, snapshot);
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
      Availability availability, Catalog catalog, RejectEffect effect, long asOf, long snapshot) {
    for (Availability.Group group : availability.groups()) {
      Availability.Need need = group.need();
      byte mode = modes[group.indexes()[0]];
      if (need.tableId() == View.NO_TABLE || mode == NOT_AT_ALL) {
        continue;
      }
      TableHistory table = catalog.history(need.tableId());
      if (mode == AS_SERVED
          ? effect.touches(need, table.at(asOf), Sight.at(asOf, catalog::loadStates))
          : effect.touches(
              need,
              table.simulated(asOf, snapshot),
              simulation(catalog, asOf, snapshot, need.field()))) {
        Arrays.stream(group.indexes()).forEach(values::markDegraded);
      }
    }
  }

  /** Whether the last training row has a value from this table as serving saw it. */
  public boolean tookAsServed(int tableId) {
    return servedTables.get(tableId) || !simulatedTables.get(tableId);
  }

  /** Whether it has a simulated one. */
  public boolean tookSimulated(int tableId) {
    return simulatedTables.get(tableId);
  }

  /** A batch from before the field existed has no say in it, where an import has brought it. */
  private static Sight simulation(Catalog catalog, long time, long snapshot, int field) {
    return catalog.cluster().follows(Level.V0_3, snapshot)
        ? Sight.simulated(time, snapshot, catalog::loadStates, id -> catalog.load(id).lacks(field))
        : Sight.simulatedBeforeUpgrade(time, snapshot, catalog::loadStates);
  }

  private void setModes(List<Availability.Group> groups, byte mode) {
    for (Availability.Group group : groups) {
      for (int index : group.indexes()) {
        modes[index] = mode;
      }
    }
  }

  private Availability begin(Plan plan, Catalog catalog, long knownAt, Inputs inputs) {
    if (modes.length < plan.types.length) {
      modes = new byte[plan.types.length];
    }
    if (!allAsServed) {
      Arrays.fill(modes, AS_SERVED);
      allAsServed = true;
    }
    metARow = false;
    ClusterRecord cluster = catalog.cluster();
    unstampedBefore =
        cluster.follows(Level.V0_3, knownAt)
            ? cluster.levels().beganAt(Level.V0_3)
            : Times.BEGINNING;
    earlyBuildBefore =
        cluster.stampedFrom() != Times.NEVER && knownAt >= cluster.stampedFrom()
            ? cluster.stampedFrom()
            : Times.BEGINNING;
    doubtsOrder = catalog.cluster().follows(Level.V0_4, knownAt);
    unplacedBefore = doubtsOrder ? catalog.cluster().levels().beganAt(Level.V0_4) : Times.BEGINNING;
    effort.beginRead();
    values.reset(plan);
    inputs.copyTo(values, plan.inputs(), plan.inputIndexes);
    if (plan.hasParts()) {
      takeGathered(plan, inputs.gathered());
    }
    return plan.availability(catalog);
  }

  private void takeGathered(Plan plan, Gathered gathered) {
    gathered.copyTo(values, plan.parts());
    for (int index : plan.gatheredIndexes) {
      if (values.status(index) == Status.NOT_AVAILABLE) {
        modes[index] = NOT_AT_ALL;
        allAsServed = false;
      }
    }
  }

  /**
   * @param definedBy the feature counts if it was published by then
   */
  private static GapEffect harm(
      Availability.Need need,
      GapEffect.Read read,
      long definedBy,
      Function<TableHistory, Extent> extent,
      Sight sight) {
    if (need.publishedAt() > definedBy) {
      return GapEffect.NOT_AVAILABLE;
    }
    return need.tableId() == View.NO_TABLE
        ? GapEffect.NONE
        : read.harm(need, extent.apply(read.catalog().history(need.tableId())), sight);
  }

  private void assign(Availability.Group group, byte wanted, GapEffect effect) {
    byte mode = effect == GapEffect.NOT_AVAILABLE ? NOT_AT_ALL : wanted;
    if (mode == AS_SERVED && effect == GapEffect.NONE) {
      return;
    }
    allAsServed &= mode == AS_SERVED;
    for (int index : group.indexes()) {
      modes[index] = mode;
      if (mode == SIMULATED) {
        values.markSimulated(index);
      } else if (mode == NOT_AT_ALL) {
        values.setNull(index, Status.NOT_AVAILABLE);
      }
      if (effect == GapEffect.DEGRADED) {
        values.markDegraded(index);
      }
    }
  }

  /** Chooses the summaries to read from, and fetches all that the read will need at once. */
  private void prefetch(
      Plan plan, Catalog catalog, ShardStore store, EntityKey entity, long time, Sight sight) {
    scans.choose(plan, catalog, store, time, sight);
    reader.prefetch(
        store,
        plan.storedTableIds,
        scans.tableIds(),
        scans.summaries(),
        entity,
        scans.start(),
        time + 1,
        sight);
  }

  /** Reads the values that have the given mode. */
  private void readTables(
      Plan plan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      Sight sight,
      byte mode) {
    for (Plan.Lookup lookup : plan.lookups) {
      int wanted = count(lookup.indexes(), mode);
      if (wanted == lookup.indexes().length) {
        lookUp(lookup, catalog, store, entity, time, sight);
      } else if (wanted > 0) {
        lookUp(lookup.only(index -> modes[index] == mode), catalog, store, entity, time, sight);
      }
    }
    for (int index = 0; index < scans.size(); index++) {
      Plan.Scan scan = scans.get(index);
      long end = Scans.end(catalog, scan, time, sight);
      Summary summary = mode == AS_SERVED ? scans.summaries()[index] : null;
      if (count(scan.indexes(), mode) > 0
          && (summary == null || !aggregateFrom(summary, scan, store, entity, end, sight))) {
        long start = scan.fold().start(end);
        Sight needed = plan.hasTimes ? sight : sight.withoutEchoes();
        int slices = reader.events(store, scan.tableId(), entity, start, end + 1, needed);
        for (int i = 0; i < slices && !metARow; i++) {
          // A block's rows before the start need not be visible.
          metARow = reader.slice(i).isWhole() || reader.slice(i).block().minTime() >= start;
        }
        aggregate(scan, slices, end, mode);
        if (plan.hasTimes) {
          findTimes(scan, slices, end, mode);
        }
      }
      markMoved(scan, catalog, store, entity, end, sight, mode);
    }
  }

  /**
   * Marks the aggregates in whose windows a batch, or an earlier release, kept a change feed from
   * moving an event.
   */
  private void markMoved(
      Plan.Scan scan,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      Sight sight,
      byte mode) {
    long start = scan.fold().start(time);
    long moved = reader.newestMoved(store, scan.tableId(), entity, start, time + 1, sight);
    long upgradedAt = catalog.upgradeOf(scan.tableId());
    if (sight.acceptedBy() >= upgradedAt
        && start <= upgradedAt + Times.of(catalog.table(scan.tableId()).greatestMaxFuture())) {
      long doubled =
          reader.newestDoubled(store, scan.tableId(), entity, start, time + 1, upgradedAt, sight);
      moved = Math.max(moved, doubled);
    }
    for (int i = 0; moved != Times.BEGINNING && i < scan.indexes().length; i++) {
      if (modes[scan.indexes()[i]] == mode && scan.windows().get(i).start(time) <= moved) {
        values.markDegraded(scan.indexes()[i]);
      }
    }
  }

  private int count(int[] indexes, byte mode) {
    if (allAsServed) {
      return mode == AS_SERVED ? indexes.length : 0;
    }
    int count = 0;
    for (int index : indexes) {
      count += modes[index] == mode ? 1 : 0;
    }
    return count;
  }

  private void lookUp(
      Plan.Lookup lookup,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      Sight sight) {
    Slice found = reader.latest(store, lookup.tableId(), entity, time, sight);
    if (doubtsOrder && reader.isOrderInDoubt()) {
      Arrays.stream(lookup.indexes()).forEach(values::markDegraded);
    }
    if (found == null) {
      values.setNulls(lookup.indexes(), Status.MISSING);
      markOldDeletion(null, lookup, catalog, store, entity, time, sight);
      return;
    }
    metARow = true;
    int row = found.from();
    long eventTime = found.block().time(row);
    if (time - eventTime > lookup.ttl()) {
      values.setNulls(lookup.indexes(), Status.EXPIRED);
    } else {
      values.setFrom(lookup, found.block(), row);
      markOldDeletion(found, lookup, catalog, store, entity, time, sight);
    }
    if (values.hasTimes()) {
      for (int index : lookup.indexes()) {
        values.setTimes(index, eventTime, found.acceptedAt(row));
      }
    }
  }

  private void markOldDeletion(
      @Nullable Slice found,
      Plan.Lookup lookup,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      Sight sight) {
    if (unstampedBefore == Times.BEGINNING
        && earlyBuildBefore == Times.BEGINNING
        && unplacedBefore == Times.BEGINNING) {
      return;
    }
    Table table = catalog.table(lookup.tableId());
    // Over HTTP a deletion is a row of nulls in every release.
    boolean isInDoubt =
        found != null
            && unplacedBefore != Times.BEGINNING
            && table.hadTopicBy(unplacedBefore)
            && reader.mayHideReturn(found, unplacedBefore, store, table.id(), entity, sight);
    if (isInDoubt
        || mayBeDeleted(unstampedBefore, found, table, catalog, store, entity, time, sight)
        || mayBeDeleted(earlyBuildBefore, found, table, catalog, store, entity, time, sight)) {
      Arrays.stream(lookup.indexes()).forEach(values::markDegraded);
    }
  }

  /** Whether the value would differ, had a row of nulls from before that time been a deletion. */
  private boolean mayBeDeleted(
      long before,
      @Nullable Slice found,
      Table table,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      Sight sight) {
    if (before == Times.BEGINNING || !table.hadTopicBy(before)) {
      return false;
    }
    boolean isKeyed = table.keyedPartitionsAt(catalog.findPartitions(table.id()), before) > 0;
    // Its key was not stored, and may have been the entity in any view.
    return reader.isInDoubt(found, before, isKeyed, store, table.id(), entity, time, sight)
        || (doubtsOrder
            && !isKeyed
            && reader.isInDoubt(found, before, true, store, table.id(), entity, time, sight));
  }

  /** Returns false, having set no value, if the entity's rows must be read after all. */
  private boolean aggregateFrom(
      Summary summary, Plan.Scan scan, ShardStore store, EntityKey entity, long time, Sight sight) {
    long start = scan.fold().start(time);
    SummaryRecord record = reader.summarised(store, summary, entity, start, time + 1, sight);
    if (record == null) {
      return false;
    }
    fold.begin(scan.fold(), time);
    try {
      if (!fold.finishFrom(summary, record, reader, checkpoints, recall)) {
        return false;
      }
      scan.results().write(fold, time, index -> modes[index] == AS_SERVED, values);
    } finally {
      fold.release();
    }
    SUMMARISED_SCANS.increment();
    if (record.blockCount() > 0) {
      long newest = record.block(record.blockCount() - 1).maxTime();
      metARow |= newest >= start && !record.changed().contains(newest);
    }
    return true;
  }

  /** How often, in this process, a source's aggregates came from a summary. */
  public static long summarisedScans() {
    return SUMMARISED_SCANS.sum();
  }

  private void aggregate(Plan.Scan scan, int slices, long time, byte mode) {
    fold.begin(scan.fold(), time);
    for (int i = slices - 1; i >= 0; i--) {
      fold.add(reader.slice(i));
    }
    try {
      fold.finish(checkpoints, recall, onHeavyWork);
      scan.results().write(fold, time, index -> modes[index] == mode, values);
    } finally {
      fold.release();
    }
  }

  /** With the newest rows first, the fold soon has no need to read older ones. */
  private void findTimes(Plan.Scan scan, int slices, long time, byte mode) {
    fold.begin(scan.timesFold(), time);
    for (int i = 0; i < slices; i++) {
      fold.add(reader.slice(i));
    }
    fold.finish(Checkpoint.Source.NONE, null, onHeavyWork);
    long[] cells = fold.cells();
    for (Plan.TimeCells times : scan.times()) {
      if (modes[times.index()] == mode) {
        values.setTimes(times.index(), cells[times.eventTime()], cells[times.acceptedAt()]);
      }
    }
  }

  private Values derive(Plan plan, long time) {
    if (plan.timeIndex != Plan.NO_INDEX) {
      values.set(plan.timeIndex, time);
    }
    for (Plan.Derivation derivation : plan.derivations) {
      int index = derivation.index();
      for (int used : derivation.uses()) {
        modes[index] = (byte) Math.max(modes[index], modes[used]);
      }
      if (modes[index] == NOT_AT_ALL) {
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
