package dev.furrow.store.table;

import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.EntityCache;
import java.util.Arrays;
import java.util.List;

/**
 * A table that has only loads, from one publication or revert until the next. Every read that it
 * {@link #serves} finds the same latest row of an entity, however the rows are flushed and merged.
 *
 * @param owner names it in an {@link EntityCache}
 * @param newestTime no visible row is later
 * @param source the list that {@code loads} was made from
 */
public record Edition(
    long owner, long since, long newestTime, List<LoadState> source, LoadIndex loads) {
  /** After more in an hour, the next is too near for rows to be worth keeping. */
  private static final int MOST_CHANGES_AN_HOUR = 6;

  static Edition of(Part[] visible, List<LoadState> source, LoadIndex loads) {
    long last = loads.lastChange();
    boolean isBrief =
        last != Times.BEGINNING
            && loads.changedAfter(last - Times.HOUR).length > MOST_CHANGES_AN_HOUR;
    long newest = Arrays.stream(visible).mapToLong(Part::maxTime).max().orElse(Times.BEGINNING);
    return new Edition(
        EntityCache.newOwner(), isBrief ? last + Times.HOUR : last, newest, source, loads);
  }

  public boolean serves(long eventTime, long acceptedBy) {
    return eventTime >= newestTime && acceptedBy >= since;
  }

  /** Where the range of its newest load begins, in which most entities have their latest row. */
  public long newestRangeFrom() {
    return Arrays.stream(loads.ownersFor(since).claims())
        .mapToLong(Owners.Claim::from)
        .filter(from -> from <= newestTime)
        .max()
        .orElse(Times.BEGINNING);
  }
}
