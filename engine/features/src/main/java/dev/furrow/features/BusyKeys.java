package dev.furrow.features;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.features.fold.ChangeLog;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.LiveFold;
import dev.furrow.features.fold.SharedFold;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import dev.furrow.store.read.EntityEvents;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose reads have proved costly, and the {@link LiveFold}s of the plans that keep reading
 * them. All threads share it. What is not read for a minute is forgotten, which costs only time.
 */
public final class BusyKeys {
  /**
   * @param slices a read that lists so many makes its key busy
   * @param looseRows as does one with so many rows that no checkpoint or summary can cover
   * @param recent a read of an older instant than this leaves the live folds where they are
   */
  record Limits(int slices, int looseRows, long recent, long bytes, LiveFold.Sizes each) {}

  private static final long BYTES = Runtime.getRuntime().maxMemory() / 10;
  private static final Duration IDLE = Duration.ofMinutes(1);
  private static final long LOG_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 1024;

  private static final BusyKeys OF_PROCESS = usual();

  private record Key(int tableId, EntityKey entity) {}

  /** One key within one era of its table. */
  private record Busy(EntityEvents.Era era, ChangeLog log) {}

  /**
   * @param lead how far the reads' instant is ahead of their event time
   */
  private record Use(EntityKey entity, EntityEvents.Era era, FoldPlan plan, long lead) {}

  private final Limits limits;
  private final Cache<Key, Busy> keys;
  private final Cache<Use, SharedFold> folds;
  private final LongAdder scans = new LongAdder();

  BusyKeys(Limits limits) {
    this.limits = limits;
    keys = cache(limits.bytes / 4, busy -> busy.log.bytes());
    folds = cache(limits.bytes / 4 * 3, SharedFold::bytes);
  }

  private static <K, V> Cache<K, V> cache(long maxBytes, ToLongFunction<V> bytes) {
    return Caffeine.newBuilder()
        .maximumWeight(maxBytes)
        .<K, V>weigher((_, value) -> Math.toIntExact(ENTRY_BYTES + bytes.applyAsLong(value)))
        .expireAfterAccess(IDLE)
        .scheduler(Scheduler.systemScheduler())
        .executor(Runnable::run)
        .build();
  }

  static BusyKeys usual() {
    LiveFold.Sizes each = new LiveFold.Sizes(2048, 262_144, Math.min(BYTES / 4, 16 << 20));
    return new BusyKeys(new Limits(256, 4096, 2 * Times.SECOND, BYTES, each));
  }

  public static BusyKeys ofProcess() {
    return OF_PROCESS;
  }

  public long count() {
    return keys.estimatedSize();
  }

  public long bytes() {
    return Stream.of(keys, folds)
        .mapToLong(cache -> cache.policy().eviction().orElseThrow().weightedSize().orElseThrow())
        .sum();
  }

  /** How often a live fold has answered. */
  public long scans() {
    return scans.sum();
  }

  boolean isBusy(int tableId, EntityKey entity) {
    return count() > 0 && keys.getIfPresent(new Key(tableId, entity)) != null;
  }

  /** Judges a key by the slices that a reader has just found of it. */
  void judge(StoreReader reader, int slices, int tableId, Read read, Sight sight) {
    long looseRows = 0;
    for (int i = 0; i < slices && slices < limits.slices; i++) {
      Slice slice = reader.slice(i);
      looseRows += slice.block().ordinal() < 0 ? slice.to() - slice.from() : 0;
    }
    if ((slices >= limits.slices || looseRows >= limits.looseRows) && isRecent(read, sight)) {
      var _ =
          enter(
              tableId,
              read.entity(),
              reader.follow(read.store(), tableId, read.entity(), sight).era());
    }
  }

  boolean isRecent(Read read, Sight sight) {
    return sight.acceptedBy() >= read.store().readableAt() - limits.recent;
  }

  /** The key in this era, or in a later one that another reader knows of. */
  private Busy enter(int tableId, EntityKey entity, EntityEvents.Era era) {
    Key key = new Key(tableId, entity);
    Busy busy = keys.getIfPresent(key);
    if (busy == null || busy.era.table() != era.table() || busy.era.since() < era.since()) {
      busy = new Busy(era, new ChangeLog(Math.min(LOG_BYTES, limits.bytes / 16)));
      keys.put(key, busy);
    }
    return busy;
  }

  /** Whether {@link #finish} is likely to succeed for a busy key. */
  boolean isReady(FoldPlan plan, EntityEvents events, Read read, Sight sight) {
    return useOf(plan, events, read, sight) instanceof Use use
        && folds.getIfPresent(use) instanceof SharedFold shared
        && shared.isReady();
  }

  /** The live fold for a read that has met very many groups, whose key is busy from now on. */
  @Nullable SharedFold adopt(
      FoldPlan plan, int tableId, EntityEvents events, Read read, Sight sight) {
    return useOf(plan, events, read, sight) instanceof Use use
            && enter(tableId, read.entity(), use.era).era.equals(use.era)
        ? foldOf(use)
        : null;
  }

  private SharedFold foldOf(Use use) {
    return folds.get(
        use,
        _ ->
            new SharedFold(
                use.plan,
                use.plan.hasGroups() ? limits.each.forGroups(limits.bytes / 4) : limits.each));
  }

  private @Nullable Use useOf(FoldPlan plan, EntityEvents events, Read read, Sight sight) {
    EntityEvents.Era era = events.era();
    long lead = sight.acceptedBy() - read.time();
    // An odd lead comes from a caller's own event time, and will not come again.
    return isRecent(read, sight) && lead % Times.SECOND == 0 && sight.acceptedBy() >= era.since()
        ? new Use(read.entity(), era, plan, lead)
        : null;
  }

  /**
   * Gives a fold the results of a busy key's windows that end at a time, as serving sees them.
   * Returns false if the rows must be read after all.
   */
  boolean finish(
      Fold fold,
      FoldPlan plan,
      long end,
      int tableId,
      EntityEvents events,
      Read read,
      Sight sight) {
    if (!(useOf(plan, events, read, sight) instanceof Use use)) {
      return false;
    }
    Busy busy = enter(tableId, read.entity(), use.era);
    if (!busy.era.equals(use.era)) {
      return false;
    }
    SharedFold shared = foldOf(use);
    long foldBytes = shared.bytes();
    long logBytes = busy.log.bytes();
    try {
      boolean isFinished = shared.finish(fold, events, busy.log, end, sight.acceptedBy());
      scans.add(isFinished ? 1 : 0);
      return isFinished;
    } finally {
      // A cache weighs an entry only as it is written.
      if (shared.bytes() != foldBytes) {
        folds.asMap().replace(use, shared, shared);
      }
      if (busy.log.bytes() != logBytes) {
        keys.asMap().replace(new Key(tableId, read.entity()), busy, busy);
      }
    }
  }
}
