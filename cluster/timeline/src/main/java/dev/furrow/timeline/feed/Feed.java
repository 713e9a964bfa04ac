package dev.furrow.timeline.feed;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ChangeFormat;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.Times;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.CatalogAt;
import dev.furrow.timeline.wire.Heartbeat;
import dev.furrow.timeline.wire.Testimony;
import dev.furrow.timeline.wire.Update;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's view of the registry, built from the leader's updates. One thread applies them; any
 * may read.
 */
public final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

  /**
   * A leader makes up for a sighting that is late by this much, with a leap that needs no leave.
   */
  private static final long PROMPT_NANOS = TimeUnit.MICROSECONDS.toNanos(ClockHistory.FAR / 2);

  /** What became of an update. */
  public enum Result {
    APPLIED,
    /** It changed the catalog, so the leader is waiting to hear that it arrived. */
    CHANGED,
    /** It is for another process, or says nothing new. */
    IGNORED,
    /** An update before it was lost, and the feed must start again. */
    GAP
  }

  /** One object, so that no reader finds a time newer than its catalog. */
  private record View(Catalog catalog, Bookmark entry, LogPosition at, long receivedNanos) {}

  private final long processId;
  private final List<Consumer<TimelineUpdate>> listeners = new CopyOnWriteArrayList<>();

  /** Every score asks, and the wall clock's microseconds cost a call into the JVM. */
  private final Proofs proofs =
      new Proofs(System::nanoTime, () -> System.currentTimeMillis() * Times.MILLISECOND);

  private final Waiters timeWaiters = new Waiters();
  private final Waiters proofWaiters = new Waiters();
  private volatile View view = new View(Catalog.EMPTY, Bookmark.NONE, LogPosition.START, 0);
  private volatile Set<String> liveNodes = Set.of();

  /** The live nodes that are not drained, and so are expected back after a stop. */
  private volatile List<String> stayingNodes = List.of();

  private volatile int restarts;
  private volatile @Nullable CatalogAt offered;
  private volatile @Nullable Sighting sighting;
  private volatile Update.Roll roll = Update.Roll.EMPTY;
  private volatile @Nullable Membership membership;

  public Feed(long processId) {
    this.processId = processId;
  }

  public Result apply(Update update) {
    long time = time();
    if (update.processId() != processId) {
      return Result.IGNORED;
    }
    boolean fits = update.first() ? update.after() <= time : update.after() == time;
    Catalog base =
        offered instanceof CatalogAt own && own.entry().equals(update.base())
            ? own.catalog()
            : null;
    if (update.through().time() <= time) {
      return Result.IGNORED;
    } else if (!fits || (update.base() != null && base == null)) {
      // One request is enough for all the updates of a broken run.
      if (update.restarts() == restarts) {
        restarts = update.restarts() + 1;
      }
      return Result.GAP;
    }
    Catalog before = catalog();
    Catalog catalog = catalogAfter(update, base, time);
    offered = null;
    noteLiveness(update, catalog, catalog != before);
    view = new View(catalog, update.through(), update.at(), System.nanoTime());
    tell(new TimelineUpdate(time(), catalog, update.cuts(), update.positions()));
    timeWaiters.reach(time(), time());
    Update.Proof proof = update.proof();
    if (proof != null) {
      proofs.add(proof.time(), proof.nonce());
      proofWaiters.reach(proof.nonce(), time());
    }
    if (proofAgeNanos(time()) < PROMPT_NANOS) {
      sighting = Sighting.of(time(), view.receivedNanos());
    }
    return catalog != before ? Result.CHANGED : Result.APPLIED;
  }

  private Catalog catalogAfter(Update update, @Nullable Catalog base, long time) {
    Catalog whole = update.image() instanceof byte[] image ? Catalog.decode(image) : base;
    Catalog catalog = whole == null ? catalog() : whole;
    for (Update.EntryChanges entry : update.changes()) {
      if (whole != null || entry.time() > time) {
        catalog = catalog.with(ChangeFormat.decode(entry.encoded()));
      }
    }
    return catalog;
  }

  private void noteLiveness(Update update, Catalog catalog, boolean catalogChanged) {
    Update.Roll told = update.roll();
    if (told != null) {
      roll = told;
      membership = told.committed() != null ? told.committed() : membership;
    }
    if (told != null || catalogChanged) {
      Set<String> deadNodes = Set.copyOf(roll.dead());
      liveNodes =
          catalog.nodes().stream()
              .map(NodeRecord::name)
              .filter(node -> !deadNodes.contains(node))
              .collect(Collectors.toUnmodifiableSet());
      stayingNodes =
          catalog.nodes().stream()
              .filter(node -> !node.draining())
              .map(NodeRecord::name)
              .filter(liveNodes::contains)
              .toList();
    }
  }

  private void tell(TimelineUpdate update) {
    for (Consumer<TimelineUpdate> listener : listeners) {
      try {
        listener.accept(update);
      } catch (RuntimeException e) {
        LOG.error("A listener of the timeline failed", e);
      }
    }
  }

  void offer(CatalogAt base) {
    offered = base;
  }

  /** See {@link Heartbeat#base}. */
  public Bookmark base() {
    return offered instanceof CatalogAt base ? base.entry() : Bookmark.NONE;
  }

  public void subscribe(Consumer<TimelineUpdate> listener) {
    listeners.add(listener);
  }

  public long processId() {
    return processId;
  }

  public int restarts() {
    return restarts;
  }

  public Catalog catalog() {
    return view.catalog();
  }

  /** The newest entry applied. */
  public Bookmark entry() {
    return view.entry();
  }

  Testimony testimony() {
    View newest = view;
    return new Testimony(newest.entry(), newest.at(), isLone(), stayingNodes);
  }

  /** Of the newest entry applied. */
  Heartbeat.Claim claim() {
    View newest = view;
    return new Heartbeat.Claim(newest.entry(), newest.at().term(), isLone(), /* disputed= */ false);
  }

  private boolean isLone() {
    return roll.voters().size() == 1;
  }

  public long time() {
    return view.entry().time();
  }

  /** The newest entry's time plus what has passed since it came; the wall clock before any. */
  public long now() {
    View newest = view;
    return newest.entry().equals(Bookmark.NONE)
        ? Times.wallClock()
        : newest.entry().time() + (System.nanoTime() - newest.receivedNanos()) / 1_000;
  }

  /** Of the newest entry that is proved to have come promptly. One may wait for a frozen node. */
  @Nullable Sighting sighting() {
    return sighting;
  }

  public Set<String> liveNodes() {
    return liveNodes;
  }

  public Map<String, Symptom> slowNodes() {
    return roll.slow();
  }

  public boolean isAskedLast(String node) {
    Update.Roll known = roll;
    return known.slow().containsKey(node) || known.cold().contains(node);
  }

  public List<Voter> voters() {
    return roll.voters();
  }

  /** The newest that this process was told is committed. */
  public @Nullable Membership membership() {
    return membership;
  }

  /** For a heartbeat. It is the steady clock's reading. */
  public long newNonce() {
    return proofs.newNonce();
  }

  public long proofAgeNanos(long asOf) {
    return proofs.ageNanos(asOf);
  }

  /** Completes with {@link #time} once the listeners have had the entry at {@code time}. */
  public CompletableFuture<Long> awaitTime(long time) {
    return timeWaiters.await(time);
  }

  /** Completes with {@link #time} once a nonce from {@code nanos} or later has been echoed. */
  public CompletableFuture<Long> awaitProof(long nanos) {
    return proofWaiters.await(nanos);
  }

  public boolean isProofAwaited() {
    return proofWaiters.any();
  }
}
