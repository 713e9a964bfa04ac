package dev.furrow.timeline;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.Futures;
import dev.furrow.core.ShardMap;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.RegistryNews;
import dev.furrow.registry.Validity;
import dev.furrow.timeline.placement.Symptom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the registry, whether or not the node is a member of it. No method blocks.
 * Futures complete on shared threads, so their callbacks must not block either.
 */
public interface Timeline {
  /** At least as new as any {@link #time} read before it. Empty until the first update. */
  Catalog catalog();

  /** Waits until the local catalog has every change committed so far, and returns it. */
  default Catalog currentCatalog() {
    Futures.await(barrier());
    return catalog();
  }

  /** The newest, or the cluster's first until the catalog has arrived. Take it once for a job. */
  ShardMap shardMap();

  /** The time of the newest entry seen, or {@code Times.BEGINNING} before the first. */
  long time();

  /** An estimate of the cluster's time, which no answer may depend on. */
  long now();

  /**
   * Adds a listener, which gets updates in order, on one thread, when {@link #catalog} is already
   * that new. Subscribe before the timeline starts, to get the first.
   */
  void subscribe(Consumer<TimelineUpdate> listener);

  /** Names the source of the reports in each heartbeat. It must answer at once, on any thread. */
  void reportFrom(Supplier<List<ShardReport>> reports);

  /**
   * Names a source of the waits in each heartbeat. It must answer at once, on any thread, with how
   * long the present wait has lasted, or null if the node has not done such work lately.
   */
  void watch(Symptom symptom, Supplier<@Nullable Duration> reading);

  /** Sends the reports within a few milliseconds, because a write is waiting for its cut. */
  void reportSoon();

  /** Random, and new each time the node starts. */
  long processId();

  /**
   * How long ago, by the faster of this machine's two clocks, {@code asOf} was proved to include
   * everything committed. Takes no lock. With no proof it is beyond any limit, but safe to add to.
   */
  long proofAgeNanos(long asOf);

  /**
   * Puts a command in the registry's log, and retries through a change of leader. Completes once
   * the local catalog shows it and, unless that takes over 250 ms, every live node's does. A
   * refusal fails the future with the registry's own error. So does a registry that stays away for
   * 10 s: UNAVAILABLE if nothing was stored, else OUTCOME_UNKNOWN.
   *
   * @param idempotencyKey makes a caller's own retry happen once
   * @return the entry's time and its result; the changes and cuts are left out
   */
  default CompletableFuture<Outcome> submit(
      Actor actor, @Nullable String idempotencyKey, Command command) {
    return submit(actor, idempotencyKey, command, Validity.UNLIMITED);
  }

  /** The same, but it fails with EXPIRED rather than take effect once it is no longer valid. */
  CompletableFuture<Outcome> submit(
      Actor actor, @Nullable String idempotencyKey, Command command, Validity validity);

  /**
   * Completes with {@link #time} once the local catalog has everything that was committed before
   * the call, which makes a read after it linearizable. Fails with UNAVAILABLE after 5 s.
   */
  CompletableFuture<Long> barrier();

  /** Whether this node leads the registry. For a moment, two nodes may both think so. */
  boolean isLeader();

  /** From this node's own member of the registry. Throws UNAVAILABLE if it has none. */
  CompletableFuture<RegistryNews> newsAfter(long time, boolean withSnapshot);

  /** Lets that member forget the rulings through a time, since the archive has them. */
  void onShipped(long time);

  /** The node that this one last had an update from. */
  @Nullable String leader();

  /** The nodes that have a seat in the registry. */
  List<String> members();

  /**
   * False while the registry counts on this node as a member and the node can't vote yet, as after
   * a restart or on a new disk, and while a seat that may have been its own is vacant. Stopping
   * another member then could stop the registry, so a node is not ready until this is true.
   */
  boolean fillsItsSeat();

  /** Whether a small write, which is made every few seconds, has been waiting for 5 s. */
  boolean diskHangs();

  /** The nodes that the leader has not given up on. */
  Set<String> liveNodes();

  /** The nodes that the leader finds much slower than the others, and why. */
  Map<String, Symptom> slowNodes();

  /** Whether requests should spare a node, since it is slow or still warming up. */
  boolean isAskedLast(String node);
}
