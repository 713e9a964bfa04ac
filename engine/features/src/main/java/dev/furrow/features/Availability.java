package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a plan's features may be read. What it takes from a catalog never changes once every feature
 * is published, so from then on one serves for all catalogs.
 */
final class Availability {
  /** A feature, its place among the values, and its window if it is an aggregate. */
  record Subject(int index, FeatureRef ref, @Nullable Window window) {}

  /**
   * What it takes to be available. A derived feature has no history of its own.
   *
   * @param ttl of a stored view, in microseconds; otherwise {@link Times#NEVER}
   */
  record Need(long publishedAt, int tableId, int field, @Nullable Window window, long ttl)
      implements Needed.Reach {

    /** Whether a table that holds this much has a value to give, whole or not. */
    boolean isCovered(Extent extent, Needed times) {
      return extent
          .answerable(field)
          .covers(window == null ? times.end() : times.first(), times.last());
    }

    /** Whether every entity's value is whole, whatever rows it has. */
    boolean isWhole(Extent extent, long time, long asOf) {
      Needed times = extent.needs(this, time, asOf);
      long first = times.first();
      return isCovered(extent, times)
          && !extent.losses().all().touches(first, Times.NEVER)
          && !extent.isUnfed(first, Times.NEVER)
          && !extent.mayCutShort(times, asOf)
          && !extent.mayHaveRowsWithout(field, first)
          && (window != null
              || extent.coverage(TableHistory.NO_FIELD).covers(extent.neededFrom(first), time));
    }

    /** Whether serving has a whole value for every entity. */
    boolean isMet(Catalog catalog, long time, long asOf) {
      return publishedAt <= asOf
          && (tableId == View.NO_TABLE || isWhole(catalog.history(tableId).at(asOf), time, asOf));
    }

    /**
     * For a need that is met: whether it also is at all later times that the catalog can answer.
     */
    @SuppressWarnings("ReferenceEquality") // one object serves all times between two loads
    boolean staysMet(Catalog catalog, long time, long asOf) {
      if (tableId == View.NO_TABLE) {
        return true;
      }
      TableHistory history = catalog.history(tableId);
      Extent extent = history.at(asOf);
      return extent == history.at(Times.NEVER - 1)
          && extent.coverage(field).firstUncovered(extent.needs(this, time, asOf).last())
              == Times.NEVER;
    }
  }

  /** The values that have the same need. */
  record Group(Need need, int[] indexes, Places places) {
    Group(Need need, int[] indexes) {
      this(need, indexes, Places.of(indexes));
    }
  }

  /**
   * Under this catalog, every need is met from these two times on. Catalogs are held weakly, or
   * each idle plan would keep another one alive.
   */
  private record Settled(WeakReference<Catalog> catalog, long time, long asOf) {}

  private static final Group[] NO_GROUPS = {};

  /** The only catalog that this holds for, unless every feature is published. */
  private final @Nullable WeakReference<Catalog> onlyFor;

  private final Group[] groups;
  private final Int2ObjectMap<Need> needs = new Int2ObjectOpenHashMap<>();

  /** The needs as if all were published with the last, which leaves only a few different ones. */
  private final Need[] strictest;

  private volatile Settled settled =
      new Settled(new WeakReference<>(Catalog.EMPTY), Times.NEVER, Times.NEVER);

  private final List<Subject> subjects;
  private volatile SuspectFields suspects = new SuspectFields(Catalog.EMPTY, List.of());

  private volatile ResetEffect resets = ResetEffect.NONE;
  private volatile KeyReaders keyReaders = KeyReaders.NONE;

  Availability(Catalog catalog, List<Subject> subjects) {
    this.subjects = subjects;
    Map<Need, List<Integer>> byNeed = new LinkedHashMap<>();
    for (Subject subject : subjects) {
      byNeed.computeIfAbsent(need(catalog, subject), _ -> new ArrayList<>()).add(subject.index());
    }
    groups =
        byNeed.entrySet().stream()
            .map(e -> new Group(e.getKey(), e.getValue().stream().mapToInt(i -> i).toArray()))
            .toArray(Group[]::new);
    byNeed.forEach((need, indexes) -> indexes.forEach(index -> needs.put((int) index, need)));
    long published = byNeed.keySet().stream().mapToLong(Need::publishedAt).max().orElse(0);
    onlyFor = published == Times.NEVER ? new WeakReference<>(catalog) : null;
    strictest =
        byNeed.keySet().stream()
            .map(
                need ->
                    new Need(published, need.tableId(), need.field(), need.window(), need.ttl()))
            .distinct()
            .toArray(Need[]::new);
  }

  boolean isFor(Catalog other) {
    return onlyFor == null || onlyFor.refersTo(other);
  }

  SuspectFields suspects(Catalog catalog) {
    SuspectFields known = suspects;
    if (!known.isFor(catalog)) {
      boolean hasNone =
          Stream.of(strictest)
              .allMatch(need -> catalog.unnamedFields(need.tableId()).suspected().isEmpty());
      known = new SuspectFields(catalog, hasNone ? List.of() : subjects);
      suspects = known;
    }
    return known;
  }

  ResetEffect resets(Catalog catalog) {
    ResetEffect known = resets;
    if (!known.isFor(catalog)) {
      known = new ResetEffect(catalog, groups);
      resets = known;
    }
    return known;
  }

  KeyReaders keyReaders(Catalog catalog, boolean doubtsAll) {
    KeyReaders known = keyReaders;
    if (!known.isFor(catalog, doubtsAll)) {
      boolean hasNone =
          !doubtsAll
              && Stream.of(strictest)
                  .allMatch(need -> KeyFields.everIn(catalog, need.tableId()).length == 0);
      known = new KeyReaders(catalog, hasNone ? List.of() : subjects, doubtsAll);
      keyReaders = known;
    }
    return known;
  }

  /** What this edition of a plan needs for the values that another has grouped. */
  Need needOf(Group other) {
    return Objects.requireNonNull(needs.get(other.indexes()[0]));
  }

  Group[] groups() {
    return groups;
  }

  /** No value at {@code time} comes from an earlier row, whichever loads it is read with. */
  long reach(Catalog catalog, long time) {
    long reach = Times.NEVER;
    for (Need need : strictest) {
      if (need.tableId() != View.NO_TABLE) {
        boolean endsWithLoads = catalog.table(need.tableId()).isBatchSource();
        reach =
            Math.min(
                reach,
                endsWithLoads ? Times.BEGINNING : Needed.of(need, time, Times.NEVER).first());
      }
    }
    return reach;
  }

  /** As {@link #inDoubt}, for training, which also knows of later gaps and rules. */
  Group[] inDoubtWithHindsight(Catalog catalog, long eventTime, long time) {
    for (Need need : strictest) {
      if (need.tableId() != View.NO_TABLE
          && (!catalog.cluster().follows(Level.V0_3, time)
              || catalog.history(need.tableId()).hasHindsightOf(time))) {
        return groups;
      }
    }
    return inDoubt(catalog, eventTime, time);
  }

  /** The groups that serving may have been unable to answer in full: nearly always none. */
  Group[] inDoubt(Catalog catalog, long time, long asOf) {
    Settled known = settled;
    if (known.catalog().refersTo(catalog) && time >= known.time() && asOf >= known.asOf()) {
      return NO_GROUPS;
    }
    boolean staysMet = true;
    for (Need need : strictest) {
      if (!need.isMet(catalog, time, asOf)) {
        return groups;
      }
      staysMet = staysMet && need.staysMet(catalog, time, asOf);
    }
    if (staysMet) {
      settled = new Settled(new WeakReference<>(catalog), time, asOf);
    }
    return NO_GROUPS;
  }

  private static Need need(Catalog catalog, Subject subject) {
    Feature feature = catalog.feature(subject.ref());
    long publishedAt = feature.state().publishedAt();
    if (feature.view().tableId() == View.NO_TABLE) {
      return new Need(publishedAt, View.NO_TABLE, TableHistory.NO_FIELD, null, Times.NEVER);
    }
    TableHistory history = catalog.history(feature.view().tableId());
    // Fields that were added together have the same coverage, so the first can stand for all.
    int first = history.firstAddedWith(feature.state().lastField());
    return new Need(publishedAt, feature.view().tableId(), first, subject.window(), feature.ttl());
  }
}
