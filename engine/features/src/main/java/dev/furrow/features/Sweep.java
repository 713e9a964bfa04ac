package dev.furrow.features;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.LiveFold;
import dev.furrow.features.fold.SweptFold;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import dev.furrow.store.read.EntityEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * What one series of training rows remembers of its last entity. If the rows come in order of
 * entity and time, a busy key's windows are moved from each to the next, and not folded anew.
 *
 * <p>It starts to move a fold once that would have saved as much time as building one takes. Both
 * ways give the same bits. One thread uses it at a time.
 */
public final class Sweep {
  /**
   * @param leastRows windows with fewer are always folded anew
   * @param moveNanos about what a move costs for each edge of the windows
   * @param rowNanos and for each row that it passes
   */
  record Costs(int leastRows, long moveNanos, long rowNanos, LiveFold.Sizes sizes) {}

  /** Of the folds of all sweeps together. */
  private static final long BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final Costs USUAL =
      new Costs(1024, 8_000, 150, new LiveFold.Sizes(2048, 262_144, BYTES / 2));

  private static final int MOST_TRAILS = 64;

  /** Apart from the sweeps, so that memory is bounded, and comes back however a sweep ends. */
  private static final Cache<Trail, SweptFold> FOLDS =
      Caffeine.newBuilder()
          .maximumWeight(BYTES)
          .<Trail, SweptFold>weigher((trail, _) -> Math.toIntExact(trail.weighed))
          .expireAfterAccess(Duration.ofSeconds(10))
          .scheduler(Scheduler.systemScheduler())
          .executor(Runnable::run)
          .build();

  private static final LongAdder MOVES = new LongAdder();

  /** One scan of the entity, by one set of rules. */
  private static final class Trail {
    final Plan.Scan scan;
    final Sight rules;
    long end;

    // Of the last time that it was folded anew.
    long rows;
    long span;
    long usualNanos;
    long lastNanos;

    /** What moving has saved, or would have, up to the cost of building. */
    long savedNanos;

    boolean isMoving;
    boolean isTooLarge;
    long weighed;

    Trail(Plan.Scan scan, Sight rules) {
      this.scan = scan;
      this.rules = rules;
    }
  }

  private final Costs costs;
  private final List<Trail> trails = new ArrayList<>();
  private @Nullable EntityKey entity;

  public Sweep() {
    this(USUAL);
  }

  Sweep(Costs costs) {
    this.costs = costs;
  }

  /** How often, in this process, a moved fold has answered. */
  public static long moves() {
    return MOVES.sum();
  }

  /** Gives a fold the results of windows that end at a time. Returns false if it has not. */
  boolean finish(Fold fold, StoreReader reader, Plan.Scan scan, long end, Read read, Sight sight) {
    if (!(trailOf(scan, read, sight) instanceof Trail trail) || !isWorthMoving(trail, end)) {
      return false;
    }
    EntityEvents events = reader.follow(read.store(), scan.tableId(), read.entity(), sight);
    SweptFold swept =
        trail.isMoving
            ? FOLDS.getIfPresent(trail)
            : new SweptFold(scan.fold(), costs.sizes, events, end, sight, trail.rows, trail.span);
    boolean isFinished = false;
    try {
      if (swept != null) {
        LiveFold.Result result = swept.finish(fold, events, end, sight);
        trail.isTooLarge = result == LiveFold.Result.TOO_LARGE;
        isFinished = result == LiveFold.Result.FINISHED;
        if (isFinished) {
          keep(trail, swept);
        }
      }
      return isFinished;
    } finally {
      if (!isFinished) {
        stop(trail);
      }
    }
  }

  private boolean isWorthMoving(Trail trail, long end) {
    int edges = 1 + trail.scan.fold().windowCount();
    double passed = trail.rows * Math.min(1, (double) Math.abs(end - trail.end) / trail.span);
    long move = (long) (edges * (costs.moveNanos + costs.rowNanos * passed));
    long build = costs.rowNanos * trail.rows;
    trail.end = end;
    trail.savedNanos = Math.clamp(trail.savedNanos + trail.usualNanos - move, 0, build);
    if (trail.isMoving && trail.savedNanos == 0 && build > 0) {
      stop(trail);
    }
    return !trail.isTooLarge && (trail.isMoving || trail.savedNanos == build);
  }

  private static void keep(Trail trail, SweptFold swept) {
    MOVES.increment();
    // A cache weighs an entry only as it is written.
    if (!trail.isMoving || swept.bytes() > trail.weighed) {
      trail.weighed = swept.bytes() + swept.bytes() / 8;
      FOLDS.put(trail, swept);
    }
    trail.isMoving = true;
  }

  private static void stop(Trail trail) {
    if (trail.isMoving) {
      FOLDS.invalidate(trail);
    }
    trail.isMoving = false;
    trail.savedNanos = 0;
  }

  /** Notes how long it took to fold the slices that a reader has just found. */
  void noteFolded(
      StoreReader reader,
      int slices,
      Plan.Scan scan,
      long end,
      Read read,
      Sight sight,
      long nanos) {
    long rows = 0;
    long oldest = end;
    for (int i = 0; i < slices; i++) {
      Slice slice = reader.slice(i);
      rows += slice.to() - slice.from();
      oldest = Math.min(oldest, slice.block().minTime());
    }
    Trail trail = trailOf(scan, read, sight);
    if (trail == null && rows >= costs.leastRows && trails.size() < MOST_TRAILS) {
      entity = read.entity();
      trail = new Trail(scan, sight);
      trails.add(trail);
    }
    if (trail != null) {
      trail.end = end;
      trail.rows = rows;
      trail.span = Math.max(Times.SECOND, end - Math.max(oldest, scan.fold().start(end)));
      // The lesser of two, so that no pause of the thread passes for a cost.
      trail.usualNanos = Math.min(nanos, trail.lastNanos);
      trail.lastNanos = nanos;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Trail trailOf(Plan.Scan scan, Read read, Sight sight) {
    if (!trails.isEmpty() && !read.entity().equals(entity)) {
      trails.forEach(Sweep::stop);
      trails.clear();
    }
    for (int i = 0; i < trails.size(); i++) {
      if (trails.get(i).scan == scan && sight.followsRulesOf(trails.get(i).rules)) {
        return trails.get(i);
      }
    }
    return null;
  }
}
