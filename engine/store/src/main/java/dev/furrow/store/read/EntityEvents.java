package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.RowCopier;
import dev.furrow.store.block.RowCopy;
import dev.furrow.store.table.StoreTable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One entity's events by the rules of a sight, for a reader that follows them through time. */
public final class EntityEvents {
  /**
   * A table, in one store, from one publication or revert of a load until the next, or until a
   * purge nulls keys. Within it only streamed rows change what is visible.
   */
  public record Era(long table, long since) {}

  /**
   * What turns the rows that are visible at one instant into those of a later one: take out the
   * lost, and then put in the gained. A row that was replaced, if only by its repeat, is in both.
   */
  public record Change(long after, long by, List<RowCopy> lost, List<RowCopy> gained) {
    public long bytes() {
      return 128 + Stream.concat(lost.stream(), gained.stream()).mapToLong(RowCopy::bytes).sum();
    }
  }

  private final EventFinder events;
  private final ChangeFinder changes;
  private final StoreTable table;
  private final EntityKey entity;
  private final Sight rules;
  private final long rewrittenAt;

  /**
   * @param rewrittenAt the instant of the last purge that may have changed rows which stay
   */
  public EntityEvents(
      EventFinder events,
      ChangeFinder changes,
      StoreTable table,
      EntityKey entity,
      Sight rules,
      long rewrittenAt) {
    this.rewrittenAt = rewrittenAt;
    this.events = events;
    this.changes = changes;
    this.table = table;
    this.entity = entity;
    this.rules = rules;
  }

  /** The latest that the reader knows of. */
  public Era era() {
    return new Era(table.uid(), Math.max(table.loads(rules.loads()).lastChange(), rewrittenAt));
  }

  /** The event time from which no retention has taken a row. Ask it after reading the rows. */
  public long expiredBefore() {
    return table.expiredBefore();
  }

  /**
   * Exactly the visible rows of {@code [from, to)}. They are valid until the reader's next read.
   */
  public List<Slice> between(long from, long to, long asOf, boolean seesEchoes) {
    TimeSet times = new TimeSet();
    times.add(from, to);
    return at(times, seesEchoes ? rules.movedTo(asOf) : rules.movedTo(asOf).withoutEchoes());
  }

  private List<Slice> at(TimeSet times, Sight sight) {
    if (times.isEmpty()) {
      return List.of();
    }
    long from = times.firstInside(Times.BEGINNING);
    long to = times.end();
    int winners = events.findWinners(table, entity, from, to, sight, EventFinder.NEVER, times);
    return IntStream.range(0, events.keepVisible(winners))
        .mapToObj(events::slice)
        .toList()
        .reversed();
  }

  /**
   * As serving sees it. Both instants must lie in the {@link #era}.
   *
   * @param onLongWork runs, and may throw, before many rows are copied
   * @return null if the new rows take more than {@code maxBytes}
   */
  public @Nullable Change change(long after, long by, long maxBytes, Runnable onLongWork) {
    return changes.find(table, entity, after, rules.movedTo(by), maxBytes, onLongWork);
  }

  /** The first instant after one at which a load comes or goes, or {@link Times#NEVER}. */
  public long nextChangeOfLoads(long after) {
    return table.loads(rules.loads()).all().stream()
        .flatMapToLong(
            load -> LongStream.of(load.publishedAt(), load.revertedAt(), load.unseenFrom()))
        .filter(instant -> instant > after)
        .min()
        .orElse(Times.NEVER);
  }

  /** Null if there are more than {@code most}. */
  public @Nullable ChangedTimes changedTimes(TimeRange within, Sight after, long by, int most) {
    return ChangedTimes.find(table, entity, within, after, by, most);
  }

  /**
   * A change of the past, between instants at which the same loads stand. Of the event times that
   * changed, it loses all that was visible, and gains all that then is.
   *
   * @return null if either takes more than {@code maxBytes}
   */
  public @Nullable Change change(ChangedTimes changed, long after, long by, long maxBytes) {
    TimeSet times = changed.between(after, by);
    return copy(times, after, maxBytes) instanceof List<RowCopy> lost
            && copy(times, by, maxBytes) instanceof List<RowCopy> gained
        ? new Change(after, by, lost, gained)
        : null;
  }

  private @Nullable List<RowCopy> copy(TimeSet times, long asOf, long maxBytes) {
    List<Slice> slices = at(times, rules.movedTo(asOf).withoutEchoes());
    if (slices.isEmpty()) {
      return List.of();
    }
    RowCopier rows = new RowCopier();
    for (Slice slice : slices) {
      rows.addVisible(slice, slice.to());
      if (rows.bytes() > maxBytes) {
        return null;
      }
    }
    return rows.finish();
  }
}
