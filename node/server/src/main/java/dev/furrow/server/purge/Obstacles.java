package dev.furrow.server.purge;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.legacy.KeyedEvidence;
import dev.furrow.core.Erasure;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.server.kafka.rejects.ErasedRejects;
import dev.furrow.server.loads.ErasedExamples;
import dev.furrow.server.node.Annex;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what a purge that began now would have to leave in place. */
public final class Obstacles {
  private static final String REJECTS =
      "a replay or discard of the rejects without an entity, or of another, that may have its key";

  private final Timeline timeline;
  private final Annex annex;
  private final UndeclaredKeys undeclared;
  private final ShardCall<Long, Long[]> inRejects;
  private final ShardCall<Purge, Boolean> inLateRejects;

  public Obstacles(Timeline timeline, ShardCalls calls, Annex annex) {
    this.timeline = timeline;
    this.annex = annex;
    undeclared = new UndeclaredKeys(timeline, calls);
    inRejects =
        calls.json(
            "erased-rejects",
            ShardCalls.Pace.BACKGROUND,
            Long.class,
            Long[].class,
            (_, store, instant) ->
                ErasedRejects.heldUp(store, timeline.catalog(), instant).toArray(Long[]::new));
    inLateRejects =
        calls.json(
            "late-erased-rejects",
            ShardCalls.Pace.BACKGROUND,
            Purge.class,
            Boolean.class,
            (shard, store, purge) ->
                ErasedRejects.slippedPast(
                    purge, shard, store, timeline.catalog(), store.readableAt()));
  }

  /** Whether a reader that had yet to hear of a purge has stored one of its keys again. */
  boolean haveComeSince(Purge purge) {
    return timeline.catalog().cluster().level().isAtLeast(Level.V0_5)
        && timeline.catalog().allErasures().stream().anyMatch(purge::finishes)
        && inLateRejects.onAll(Futures.await(timeline.barrier()), purge).contains(true);
  }

  /**
   * For a purge that is to begin.
   *
   * @param areSettled whether every node had stored its decisions, after {@code through}
   */
  Purge survey(long through, boolean areSettled) {
    return survey(through, areSettled, undeclared.search(through));
  }

  /** The same, quickly, to tell whether the last purge is worth repeating. */
  Purge surveyAgain(long through, boolean areSettled) {
    return survey(through, areSettled, undeclared.recall());
  }

  private Purge survey(long through, boolean areSettled, Map<String, Set<Long>> inFields) {
    Catalog catalog = timeline.currentCatalog();
    long instant = Futures.await(timeline.barrier()); // so no load has ended after it unseen
    Set<Erasure> unfinished =
        Set.copyOf(Removals.unfinishedBy(catalog.purges().lastToLeaveNodes(), through, catalog));
    Map<String, Predicate<Erasure>> obstacles = new LinkedHashMap<>();
    obstacles.put("every node to be up, and to have stored its decisions", _ -> !areSettled);
    obstacles.put(
        "the loads that began before it to be published or abandoned",
        one ->
            catalog.pendingLoads().stream()
                    .anyMatch(
                        load ->
                            load.begunAt() <= one.since()
                                && catalog
                                    .erased(load.tableId())
                                    .keyTypes()
                                    .contains(one.entityType()))
                || catalog.tables().stream()
                    .anyMatch(
                        table ->
                            one.entityType().equals(table.schema().idColumn())
                                && awaitsLoad(catalog, table.id(), through)));
    if (catalog.cluster().level().isAtLeast(Level.V0_6)) {
      obstacles.put(
          "the flattened feeds whose ids are such keys to lose `fixed_entity`",
          one ->
              catalog.tables().stream()
                  .anyMatch(table -> KeyFields.keepsIds(table, one.entityType())));
    }
    Set<Long> inReject =
        inRejects.onAll(instant, instant).stream().flatMap(Stream::of).collect(Collectors.toSet());
    obstacles.put(REJECTS, ofKeysErasedAt(inReject));
    obstacles.put(
        "a release that can purge it from the report of a load from before 0.4.0",
        ofKeysErasedAt(ErasedExamples.heldUp(catalog, annex)));
    obstacles.replaceAll((_, holdsUp) -> one -> unfinished.contains(one) && holdsUp.test(one));
    if (catalog.cluster().level().isAtLeast(Level.V0_5)) {
      // An earlier purge may have missed these, so they also hold up what it has finished.
      obstacles.merge(REJECTS, one -> inReject.contains(one.at()), Predicate::or);
      Set<Integer> inEvidence = placesInEvidence(catalog);
      obstacles.put(
          "a release that can purge it from a gate result from before 0.5.0",
          one -> inEvidence.contains(one.place()));
    }
    inFields.forEach((awaited, times) -> obstacles.put(awaited, ofKeysErasedAt(times)));
    List<Purge.Hold> holds = new ArrayList<>();
    obstacles.forEach(
        (name, holdsUp) ->
            holds.add(
                new Purge.Hold(
                    name,
                    catalog.allErasures().stream()
                        .filter(one -> one.since() <= through && holdsUp.test(one))
                        .map(Erasure::at)
                        .collect(Collectors.toSet()))));
    holds.removeIf(hold -> hold.erasures().isEmpty());
    return new Purge(instant, through, holds, Horizons.dueIn(catalog), Times.NEVER);
  }

  /** Such a table must lose no row with its id, since a load's are counted when it is published. */
  static boolean awaitsLoad(Catalog catalog, int tableId, long through) {
    return catalog.pendingLoads().stream()
        .anyMatch(load -> load.tableId() == tableId && load.begunAt() <= through);
  }

  private Set<Integer> placesInEvidence(Catalog catalog) {
    List<GateResult> old =
        catalog.models().stream()
            .flatMap(model -> model.results().stream())
            .filter(result -> !catalog.cluster().follows(Level.V0_5, result.recordedAt()))
            .filter(result -> KeyedEvidence.mayHaveHadKey(result.evidence()))
            .toList();
    return annex.wholeResults().apply(old).stream()
        .flatMap(result -> KeyedEvidence.placesIn(result.evidence()))
        .collect(Collectors.toSet());
  }

  /** A key may have been erased several times. */
  private Predicate<Erasure> ofKeysErasedAt(Set<Long> times) {
    Set<Long> digests =
        timeline.currentCatalog().allErasures().stream()
            .filter(one -> times.contains(one.at()))
            .map(Erasure::digest)
            .collect(Collectors.toSet());
    return one -> digests.contains(one.digest());
  }
}
