package dev.furrow.store.purge;

import dev.furrow.core.Cutoff;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.ArchivedRuns;
import dev.furrow.store.FileSet;
import dev.furrow.store.Loads;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.PurgeProgress;
import dev.furrow.store.Removal;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.archiving.Archiver;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.bytes.Downloads;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.compaction.Compactor;
import dev.furrow.store.compaction.StoreJobs;
import dev.furrow.store.manifest.Segments;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.segment.Sieve;
import dev.furrow.store.summary.SummaryShelf;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import dev.furrow.store.write.LogApplier;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes rows out of every file of one store. A purge is <i>begun</i>, and then <i>ended</i>, and
 * the manifest's {@link PurgeProgress} says which.
 *
 * <ul>
 *   <li>No row goes before the purge is marked as begun.
 *   <li>Each step replaces one file in one commit, and changes no answer. So a purge that is cut
 *       short is simply run again.
 *   <li>It is marked as ended only once no run, spill, summary or carried row has such a row, and
 *       no dictionary's file has a text that no row has.
 * </ul>
 */
public final class Purger {
  private static final Duration MERGE_WAIT = Duration.ofMillis(100);
  private static final long FLUSH_MINUTES = 5;

  private final ShardStore store;
  private final Tables tables;
  private final Segments segments;
  private final Compactor compactor;
  private final Health health;
  private final StoreJobs jobs;
  private final Loads loads;
  private final Archiver archiver;
  private final SummaryShelf summaries;
  private final LogApplier applier;

  public Purger(
      ShardStore store,
      Archiver.Store parts,
      Archiver archiver,
      SummaryShelf summaries,
      LogApplier applier) {
    this.store = store;
    tables = parts.tables();
    segments = parts.segments();
    compactor = parts.compactor();
    health = parts.health();
    jobs = parts.jobs();
    loads = parts.loads();
    this.archiver = archiver;
    this.summaries = summaries;
    this.applier = applier;
  }

  /** See {@link ShardStore#purge}. */
  public synchronized void purge(PurgeOrder order) {
    PurgeProgress mark = segments.purgeMark();
    if (order.instant() <= mark.ended() || order.instant() < mark.begun()) {
      return;
    }
    if (tables.segments().stream().anyMatch(file -> file.info().format() < SegmentFile.FORMAT)) {
      // Each has a dictionary of its own.
      throw FurrowException.unavailable("files of format 1 are still being rewritten");
    }
    Map<Integer, Long> horizons = order.horizons();
    Map<Integer, List<Cutoff>> cutoffs = new HashMap<>();
    horizons.keySet().forEach(tableId -> cutoffs.put(tableId, cutoffsFor(order, tableId)));
    Map<Integer, Long> firstChanges = firstChanges(mark);
    jobs.run(
        () ->
            segments.mark(
                new PurgeProgress(order.instant(), mark.ended(), horizons, firstChanges)));
    flush();
    cutoffs.forEach((tableId, due) -> expire(tables.get(tableId), due, order));
    var due =
        new NullingRule.Due(tables.get(TableSchema.NULLED_KEYS_ID), mark.ended(), order.instant());
    Map<Integer, LongSet> noted = due.hashes(health);
    for (StoreTable table : tables.all()) {
      int owner = table.ownerId();
      Removal.Rule rule = owner < 0 ? null : order.removal().of(owner);
      boolean hasKeys =
          table.id() == owner
              || (Companion.of(table.id()) instanceof Companion kind
                  && Companion.WITH_IDS.contains(kind));
      if (hasKeys && order.removal().mayNameErased(owner)) {
        var siblings = new SiblingRule(tables.get(owner).hashes());
        Sieve sieve = new Sieve(siblings, order.instant(), table.dictionaries(), health);
        if (!siblings.hashes().isEmpty()) {
          remove(table, sieve, order.needs(), order.custodian());
        }
      }
      if (hasKeys && noted.get(owner) instanceof LongSet hashes) {
        rule = new NullingRule(rule, tables.get(owner), table.id() != owner, due, hashes);
      }
      if (rule != null) {
        remove(
            table,
            new Sieve(
                Companion.of(table.id()) == Companion.OWNERS ? byId(rule) : rule,
                order.instant(),
                table.dictionaries(),
                health),
            order.needs(),
            order.custodian());
      }
    }
    StoreJobs.Job dropEarlier = summaries.droppingPresent(store.readableAt());
    order.renewSummaries().run();
    jobs.run(dropEarlier);
    forgetUnusedTexts();
    jobs.run(
        () ->
            segments.mark(
                new PurgeProgress(order.instant(), order.instant(), horizons, firstChanges)));
  }

  /** For notes that have their entity as their id. */
  private static Removal.Rule byId(Removal.Rule rule) {
    return _ ->
        note ->
            rule.of(EntityKey.of(note.id().toString())) instanceof Predicate<Removal.Row> goes
                && goes.test(note);
  }

  private Map<Integer, Long> firstChanges(PurgeProgress mark) {
    Map<Integer, Long> firsts = new HashMap<>(mark.firstChanges());
    for (StoreTable table : tables.all()) {
      for (Part part : table.companion(Companion.CHANGES).parts()) {
        firsts.merge(table.id(), part.minAccepted(), Math::min);
      }
    }
    return firsts;
  }

  private List<Cutoff> cutoffsFor(PurgeOrder order, int tableId) {
    List<Cutoff> due =
        loads.cutoffs(tableId).stream()
            .filter(cutoff -> cutoff.purge() <= order.instant())
            .toList();
    if (!due.isEmpty() && due.getLast().instant() > store.readableAt()) {
      throw FurrowException.unavailable("this copy has yet to reach the purge's beginning");
    }
    return due;
  }

  private void expire(StoreTable table, List<Cutoff> cutoffs, PurgeOrder order) {
    if (cutoffs.isEmpty()) {
      return;
    }
    Cutoff last = cutoffs.getLast();
    List<Cutoff> unnoted =
        table.unnotedCutoffs().stream().filter(each -> each.instant() <= last.instant()).toList();
    if (!unnoted.isEmpty()) {
      jobs.run(
          () ->
              new ExpiryWriter(table, unnoted, loads, health).commit(tables, segments, compactor));
    }
    // Rows first, as one without its note passes for a posted one. Replays need all other notes.
    for (StoreTable each : List.of(table, table.companion(Companion.RECORDS))) {
      if (each.parts().length > 0) {
        var rule =
            new ExpiryRule(table, last, Sight.at(last.instant(), loads), !each.equals(table));
        Sieve sieve = new Sieve(rule, last.instant(), each.dictionaries(), health);
        remove(each, sieve, order.needs(), order.custodian());
      }
    }
  }

  /** Rewrites those of a table's files and carried rows that lose a row, local or archived. */
  public void remove(
      StoreTable table,
      Sieve sieve,
      IntFunction<LocalNeed> needs,
      ArchivedRuns.Custodian custodian) {
    Set<SegmentFile> clean = new HashSet<>();
    // A merge may move rows into a new run meanwhile, but never puts any into a clean file.
    for (List<Run> runs = runsBeyond(clean, table);
        !runs.isEmpty();
        runs = runsBeyond(clean, table)) {
      for (Run run : runs) {
        if (!isClean(table, run, sieve, clean, custodian)) {
          break;
        }
      }
    }
    archiver.siftCarried(table, sieve, needs);
  }

  /** The oldest first, so that a retraction never goes before what it retracts. */
  private static List<Run> runsBeyond(Set<SegmentFile> clean, StoreTable table) {
    return Stream.of(table.parts())
        .filter(Run.class::isInstance)
        .map(Run.class::cast)
        .filter(run -> !clean.containsAll(run.files()))
        .sorted(Comparator.comparingLong(Run::minAccepted))
        .toList();
  }

  /** Otherwise it tries to replace the first file that is not. */
  private boolean isClean(
      StoreTable table,
      Run run,
      Sieve sieve,
      Set<SegmentFile> clean,
      ArchivedRuns.Custodian custodian) {
    try (StoreTable.Pinned pinned = table.pin(health, run::equals)) {
      if (pinned.parts().isEmpty()) {
        return false;
      }
      for (SegmentFile file : run.files()) {
        if (!clean.contains(file) && sieve.catchesAny(file)) {
          replace(table, run, file, sieve, custodian);
          return false;
        }
        clean.add(file);
      }
      return true;
    }
  }

  private void replace(
      StoreTable table, Run run, SegmentFile file, Sieve sieve, ArchivedRuns.Custodian custodian) {
    Downloads.requireRoom(
        new FileSet(table.id(), List.of(file.info().file()), List.of()), summaries.folder());
    if (run.isArchived()) {
      jobs.run(() -> archiver.sift(table, run, file, sieve, custodian));
    } else {
      await(
          compactor.startOn(
              table,
              run,
              file.bytes(),
              _ ->
                  () -> segments.replaceFile(table, run, file, segments.sift(table, file, sieve))));
    }
  }

  /** Null is a job that a merge has kept from starting. */
  private static void await(@Nullable CompletableFuture<Void> job) {
    if (job == null) {
      LockSupport.parkNanos(MERGE_WAIT.toNanos());
    } else {
      Futures.await(job);
    }
  }

  /** Whoever had them: a split and an abandoned load leave texts without their rows too. */
  private void forgetUnusedTexts() {

    Map<StringDictionary, BitSet> doubted = new HashMap<>();
    applier.changeDictionaries(dictionary -> doubted.put(dictionary, dictionary.doubtAll()));
    flush();
    tables.all().forEach(table -> UnusedTexts.narrow(table, doubted, health));
    applier.changeDictionaries(
        dictionary -> dictionary.forget(doubted.getOrDefault(dictionary, new BitSet())));
    flush();
  }

  private void flush() {
    Futures.await(store.flush().orTimeout(FLUSH_MINUTES, TimeUnit.MINUTES));
  }
}
