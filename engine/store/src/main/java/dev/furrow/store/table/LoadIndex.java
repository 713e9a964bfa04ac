package dev.furrow.store.table;

import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table's loads, arranged to be found by id and by the event times that they own. */
public final class LoadIndex {
  public static final LoadIndex EMPTY = new LoadIndex(List.of());

  private final List<LoadState> source;
  private final Long2ObjectOpenHashMap<LoadState> byId;

  private final List<LoadState> imports;
  private final Owners ownersEver;
  private final Owners ownersNow;
  private final long lastChange;
  private final boolean hasPatches;
  private final @Nullable LoadIndex withoutOwners;
  private final List<LoadState> sealedOwnersNow;

  public LoadIndex(List<LoadState> loads) {
    lastChange = loads.stream().mapToLong(LoadState::lastChange).max().orElse(Times.BEGINNING);
    source = loads;
    byId = new Long2ObjectOpenHashMap<>(loads.size());
    loads.forEach(load -> byId.put(load.id(), load));
    List<LoadState> owners =
        loads.stream().filter(load -> load.ownsRange() && isPublished(load)).toList();
    imports = owners.stream().filter(load -> load.kind() == LoadState.Kind.IMPORT).toList();
    ownersEver = Owners.ever(owners);
    ownersNow = Owners.now(owners);
    hasPatches = loads.stream().anyMatch(load -> !load.ownsRange() && isPublished(load));
    withoutOwners = owners.isEmpty() ? null : only(load -> !load.ownsRange());
    sealedOwnersNow = sealedOwnersAmong(loads, Times.NEVER - 1);
  }

  /** Shares what the steps leave alone. See {@link #next}. */
  private LoadIndex(LoadIndex before, List<LoadState> loads, List<LoadState> stepped) {
    source = loads;
    byId = before.byId.clone();
    stepped.forEach(load -> byId.put(load.id(), load));
    List<LoadState> published = stepped.stream().filter(LoadIndex::isPublished).toList();
    lastChange = published.isEmpty() ? before.lastChange : published.getLast().publishedAt();
    List<Owners.Claim> claims = published.stream().map(Owners.Claim::whole).toList();
    ownersEver = before.ownersEver.followedBy(claims);
    ownersNow = before.ownersNow.followedBy(claims);
    imports = before.imports;
    hasPatches = before.hasPatches;
    withoutOwners = before.withoutOwners;
    Stream<LoadState> unmoved =
        before.sealedOwnersNow.stream().filter(load -> load.equals(byId.get(load.id())));
    sealedOwnersNow =
        sealedOwnersAmong(
            Stream.concat(unmoved, stepped.stream())
                .sorted(Comparator.comparingLong(LoadState::id))
                .toList(),
            Times.NEVER - 1);
  }

  /**
   * The index of another list. It is made from this one if they differ only as they do night after
   * night: by loads that begin, are sealed, or are published past the ranges of all others.
   */
  LoadIndex next(List<LoadState> loads) {
    if (withoutOwners == null || loads.size() < source.size()) {
      return new LoadIndex(loads);
    }
    List<LoadState> stepped = new ArrayList<>(loads.subList(source.size(), loads.size()));
    for (int i = 0; i < source.size(); i++) {
      LoadState was = source.get(i);
      LoadState load = loads.get(i);
      if (!Objects.equals(was, load)) {
        if (was.id() != load.id() || isPublished(was)) {
          return new LoadIndex(loads);
        }
        stepped.add(load);
      }
    }
    stepped.sort(Comparator.comparingLong(LoadState::publishedAt));
    return onlyExtend(stepped) ? new LoadIndex(this, loads, stepped) : new LoadIndex(loads);
  }

  private boolean onlyExtend(List<LoadState> stepped) {
    long end = ownersEver.end();
    for (LoadState load : stepped) {
      if (load.kind() != LoadState.Kind.LOAD || load.revertedAt() != Times.NEVER) {
        return false;
      }
      if (isPublished(load)) {
        TimeRange range = load.range();
        if (load.publishedAt() <= lastChange || range.from() < end || range.to() <= range.from()) {
          return false;
        }
        end = range.to();
      }
    }
    return true;
  }

  private static List<LoadState> sealedOwnersAmong(List<LoadState> loads, long at) {
    return loads.stream()
        .filter(load -> load.ownsRange() && !load.abandoned())
        .filter(load -> load.sealedAt() < at && at < load.publishedAt())
        .toList();
  }

  /** The loads and imports that were being compared at an instant, or waited to be published. */
  public List<LoadState> sealedOwnersAt(long at) {
    return at >= lastChange && sealedOwnersNow.isEmpty()
        ? List.of()
        : sealedOwnersAmong(at >= lastChange ? sealedOwnersNow : source, at);
  }

  public boolean hasPatches() {
    return hasPatches;
  }

  public boolean hasPatchAmong(List<Long> loadIds) {
    return loadIds.stream().anyMatch(id -> find(id) instanceof LoadState load && !load.ownsRange());
  }

  /** Only the patches; null if no load or import was ever published. */
  public @Nullable LoadIndex withoutOwners() {
    return withoutOwners;
  }

  /** The visible loads and imports that have an event time in their range. */
  public Stream<LoadState> ownersOf(long eventTime, long acceptedBy) {
    return source.stream()
        .filter(load -> load.ownsRange() && load.visibleAt(acceptedBy))
        .filter(load -> load.range().contains(eventTime));
  }

  /** Those whose ranges meet another. */
  public List<LoadState> owners(TimeRange times, long acceptedBy) {
    return source.stream()
        .filter(load -> load.ownsRange() && load.visibleAt(acceptedBy))
        .filter(load -> load.range().from() < times.to() && times.from() < load.range().to())
        .toList();
  }

  public LoadIndex only(Predicate<LoadState> kept) {
    return new LoadIndex(source.stream().filter(kept).toList());
  }

  public static boolean isPublished(LoadState load) {
    return load.publishedAt() != Times.NEVER;
  }

  @SuppressWarnings("ReferenceEquality") // an equal list only costs a rebuild
  boolean isOf(List<LoadState> loads) {
    return loads == source || (loads.isEmpty() && source.isEmpty());
  }

  public @Nullable LoadState find(long loadId) {
    return byId.get(loadId);
  }

  /** When a load was last published or reverted. All later sights see the same loads. */
  public long lastChange() {
    return lastChange;
  }

  /** Whether any load or import owns a range, or once did. */
  public boolean hasOwners() {
    return ownersEver.claims().length > 0;
  }

  /** The part of a range in which an import that serving had may meet a simulated one, if any. */
  @Nullable TimeRange reimported(long from, long to, long acceptedBy, long importsBy) {
    long servedFrom = Long.MAX_VALUE;
    long servedTo = Long.MIN_VALUE;
    long simulatedFrom = Long.MAX_VALUE;
    long simulatedTo = Long.MIN_VALUE;
    for (int i = 0; i < imports.size(); i++) {
      LoadState load = imports.get(i);
      if (load.visibleAt(acceptedBy)) {
        servedFrom = Math.min(servedFrom, load.range().from());
        servedTo = Math.max(servedTo, load.range().to());
      } else if (load.isSimulated(acceptedBy, importsBy)) {
        simulatedFrom = Math.min(simulatedFrom, load.range().from());
        simulatedTo = Math.max(simulatedTo, load.range().to());
      }
    }
    long start = Math.max(from, Math.max(servedFrom, simulatedFrom));
    long end = Math.min(to, Math.min(servedTo, simulatedTo));
    return start < end ? new TimeRange(start, end) : null;
  }

  /** All that may hide rows from a sight at an acceptance time. */
  Owners ownersFor(long acceptedBy) {
    return acceptedBy >= lastChange ? ownersNow : ownersEver;
  }

  public List<LoadState> all() {
    return source;
  }

  /** Those that were published or reverted after a time. */
  public LoadState[] changedAfter(long time) {
    return source.stream().filter(load -> load.lastChange() > time).toArray(LoadState[]::new);
  }
}
