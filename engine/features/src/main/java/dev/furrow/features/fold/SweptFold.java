package dev.furrow.features.fold;

import dev.furrow.core.TimeRange;
import dev.furrow.store.Sight;
import dev.furrow.store.read.ChangedTimes;
import dev.furrow.store.read.EntityEvents;
import org.jspecify.annotations.Nullable;

/** A {@link LiveFold} that is moved forward through the past, as served or as simulated. */
public final class SweptFold {
  private static final int MOST_CHANGED_TIMES = 1 << 18;

  /** Of the way ahead, so much is listed at a time. */
  private static final int USUAL_CHANGED_TIMES = MOST_CHANGED_TIMES / 4;

  private final FoldPlan plan;
  private final LiveFold.Sizes sizes;
  private final LiveFold live;
  private final EntityEvents.Era era;

  /** The last instant before a load is published or reverted. */
  private final long steadyThrough;

  private final long reach;
  private long time;
  private Sight sight;
  private @Nullable ChangedTimes ahead;

  /**
   * @param rows about how many the windows have, over {@code span} of event time
   */
  public SweptFold(
      FoldPlan plan,
      LiveFold.Sizes sizes,
      EntityEvents events,
      long time,
      Sight sight,
      long rows,
      long span) {
    this.plan = plan;
    this.sizes = sizes;
    this.time = time;
    this.sight = sight;
    live = new LiveFold(plan, sizes, events, time, sight.acceptedBy());
    era = events.era();
    steadyThrough = events.nextChangeOfLoads(sight.acceptedBy()) - 1;
    reach = span / (1 + rows / USUAL_CHANGED_TIMES);
  }

  /** The earliest event time that its next move reads. */
  private long start() {
    return plan.start(time);
  }

  /**
   * The sight must {@linkplain Sight#followsRulesOf follow the rules} of the last. Unless the
   * result is {@link LiveFold.Result#FINISHED}, this is of no more use.
   */
  public LiveFold.Result finish(Fold fold, EntityEvents events, long nextTime, Sight next) {
    long asOf = next.acceptedBy();
    if (nextTime < time
        || asOf < sight.acceptedBy()
        || asOf > steadyThrough
        || !events.era().equals(era)
        || !(changesThrough(events, nextTime, asOf) instanceof ChangedTimes changed)) {
      return LiveFold.Result.SPOILT;
    }
    LiveFold.Changes changes =
        (from, to, _, _) ->
            events.change(
                changed, from, changed.instantOf(sizes.stretchRows(), from, to), sizes.maxBytes());
    LiveFold.Result result;
    do {
      result = live.finish(fold, events, changes, nextTime, asOf);
    } while (result == LiveFold.Result.BUILDING);
    time = nextTime;
    sight = next;
    return result;
  }

  private @Nullable ChangedTimes changesThrough(EntityEvents events, long nextTime, long asOf) {
    long to = nextTime + 1 + Edge.MOST_LOOK_AHEAD;
    if (ahead == null || !ahead.reaches(asOf, to)) {
      ahead = null;
      for (long further = reach; ahead == null && further > 0; further /= 16) {
        ahead =
            events.changedTimes(
                new TimeRange(start(), to + further), sight, asOf + further, MOST_CHANGED_TIMES);
      }
    }
    return ahead;
  }

  public long bytes() {
    return live.bytes() + (ahead == null ? 0 : ahead.bytes());
  }
}
