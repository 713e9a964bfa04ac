package dev.furrow.server.audit;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.DecisionId;
import dev.furrow.server.decisions.ErasedDecisions;
import dev.furrow.server.decisions.ErasedDecisions.Absence;
import dev.furrow.server.decisions.KeysInDecisions;
import dev.furrow.server.decisions.ShardedLog;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.serving.EntityTypes;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Reads the decision log, across its shards. */
public final class DecisionSearch {

  /** An answer leaves before its record is stored, and its id may come straight back. */
  private static final Duration STORING_WAIT = Duration.ofSeconds(1);

  private final Timeline timeline;
  private final LogSearch<Decision, DecisionFilter> search;
  private final ShardCall<DecisionId, Decision[]> lookUp;
  private final ShardCall<EntityKey, String[]> types;

  public DecisionSearch(Timeline timeline, ShardCalls calls, Workers workers) {
    this.timeline = timeline;
    search =
        new LogSearch<>(
            timeline,
            calls,
            workers,
            Decision.TABLE,
            row -> Decision.of(KeysInDecisions.of(timeline.catalog()).hiddenIn(row)),
            Decision.class,
            DecisionFilter.class);
    lookUp =
        calls.json(
            "decision",
            ShardCalls.Pace.INTERACTIVE,
            DecisionId.class,
            Decision[].class,
            (_, store, id) -> lookUpHere(store, id));
    types =
        calls.json(
            "entity-types",
            ShardCalls.Pace.BACKGROUND,
            EntityKey.class,
            String[].class,
            (_, store, key) ->
                EntityTypes.holding(store, timeline.catalog(), key, store.readableAt())
                    .toArray(String[]::new));
  }

  /** The entity types whose tables have the key. */
  List<String> typesHolding(EntityKey key) {
    long committed = Futures.await(timeline.barrier());
    return List.of(Futures.await(types.on(key, committed, key)));
  }

  /** See {@link LogSearch#find}. */
  public LogPage<Decision> find(DecisionFilter filter, @Nullable DecisionId cursor, int limit) {
    return search.find(filter, cursor, limit);
  }

  /** Throws NOT_FOUND if the log has no such decision, and GONE if it was erased. */
  public Decision get(DecisionId id) {
    long deadline = System.nanoTime() + STORING_WAIT.toNanos();
    Absence absence;
    do {
      long committed = Futures.await(timeline.barrier());
      Decision[] found = Futures.await(lookUp.onHash(id.entityHash(), committed, id));
      ErasedDecisions erased = new ErasedDecisions(timeline.catalog());
      if (found.length > 0 && !erased.test(found[0])) {
        return found[0];
      }
      absence = found.length > 0 ? Absence.ERASED : erased.absenceOf(id);
      if (absence == Absence.ERASED) {
        throw FurrowException.gone("this decision was erased with its entity");
      }
      LockSupport.parkNanos(ShardedLog.INTERVAL.toNanos());
    } while (System.nanoTime() - deadline < 0);
    if (absence == Absence.MAYBE_ERASED) {
      throw FurrowException.gone(
          "this decision was erased with its entity, or else its record was lost: an entity with its subject's key was erased, and the id does not tell whether it had the same type. The audit log lists unclean stops");
    }
    throw FurrowException.notFound(
        id.wasIssued()
            ? "decision %s was made, but its record may be lost: the node that answered has yet to store it, or its machine or disk failed first. The audit log lists unclean stops, and `durable` requests lose no record"
                .formatted(id)
            : "the log has no decision " + id);
  }

  private Decision[] lookUpHere(ShardStore store, DecisionId id) {
    List<Decision> found = new ArrayList<>();
    if (id.time() >= 0 && id.time() < Times.NEVER) {
      TimeRange instant = new TimeRange(id.time(), id.time() + 1);
      for (EntityKey entity :
          store.entitiesWithHash(Decision.TABLE.id(), id.entityHash(), instant)) {
        search.logOf(store, entity).scan(instant, found::add);
      }
    }
    return found.stream().filter(decision -> decision.id().equals(id)).toArray(Decision[]::new);
  }
}
