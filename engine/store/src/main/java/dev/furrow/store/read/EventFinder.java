package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Part;
import dev.furrow.store.segment.Run;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Turns an entity's blocks in a time range into slices of its visible rows. */
public final class EventFinder {
  /** The time since which all rows became visible. */
  public static final long EVER = Long.MIN_VALUE;

  /** The time since which none did. */
  public static final long NEVER = Times.NEVER;

  private static final TimeSet NO_TIMES = new TimeSet();

  private final Visibility visibility = new Visibility();
  private final Overlaps overlaps = new Overlaps();

  private final BlockSet blocks;
  private BlockSlice[] slices = {};
  private int[] visible = {};
  private int count;

  public EventFinder(boolean residentOnly) {
    blocks = new BlockSet(residentOnly, null);
  }

  /** See {@link BlockSet#stayWith}. */
  public void stayWith(EntityKey entity) {
    blocks.stayWith(entity);
  }

  public int find(StoreTable table, EntityKey entity, long from, long to, Sight sight) {
    return keepVisible(findWinners(table, entity, from, to, sight));
  }

  /** Finds the winning version of each identity, retractions included. */
  public int findWinners(StoreTable table, EntityKey entity, long from, long to, Sight sight) {
    return findWinners(table, entity, from, to, sight, EVER, NO_TIMES);
  }

  /**
   * Finds them among the rows that became visible after an acceptance time, or that lie at some
   * event times within the range. Returns the number of {@link #winners}.
   */
  public int findWinners(
      StoreTable table,
      EntityKey entity,
      long from,
      long to,
      Sight sight,
      long since,
      TimeSet orAt) {
    count = 0;
    if (from >= to) {
      return 0;
    }
    visibility.reset(table, sight).focus(table, entity, from, to, blocks.residentOnly());
    blocks.reset(table.dictionaries(), from, to);
    blocks.focus(since, orAt);
    for (Part part : table.parts(visibility)) {
      if (part instanceof Run && part.maxTime() < from) {
        break; // the runs after it are older still
      }
      if (visibility.mayRead(part, from, to)
          && (visibility.hasNewsSince(part, since)
              || orAt.overlaps(part.minTime(), part.maxTime()))) {
        part.find(entity, blocks);
      }
    }
    int selected = select(from, to, since, orAt, sight.seesEchoes());
    overlaps.settle(slices, selected, sight.seesEchoes());
    return selected;
  }

  /** The time of an entity's newest visible event, or {@link Times#BEGINNING} if it has none. */
  public long newestTime(StoreTable table, EntityKey entity, Sight sight) {
    count = 0;
    visibility
        .reset(table, sight)
        .focus(table, entity, Times.BEGINNING, NEVER, blocks.residentOnly());
    blocks.reset(table.dictionaries(), Times.BEGINNING, NEVER);
    List<Run> archived = new ArrayList<>();
    for (Part part : table.parts(visibility)) {
      if (!visibility.mayRead(part, Times.BEGINNING, NEVER)) {
        continue;
      }
      if (part instanceof Run run && run.isArchived()) {
        archived.add(run);
      } else {
        part.find(entity, blocks);
      }
    }
    long wholeFrom = table.carried().standIn(archived, entity, blocks);
    int selected = select(Times.BEGINNING, NEVER, EVER, NO_TIMES, sight.seesEchoes());
    overlaps.settle(slices, selected, sight.seesEchoes());
    long newest = newestAmong(keepVisible(selected));
    return newest >= wholeFrom ? newest : newestIn(table, entity, wholeFrom, sight);
  }

  /** The same among a range of event times. */
  public long newestTime(StoreTable table, EntityKey entity, long from, long to, Sight sight) {
    return newestAmong(find(table, entity, from, to, sight));
  }

  /** Looks ever further back from a time, since each archived run costs calls. */
  private long newestIn(StoreTable table, EntityKey entity, long before, Sight sight) {
    long start = Math.min(before, sight.acceptedBy());
    for (long reach = Times.DAY;
        start > Times.BEGINNING + reach && reach < 4_000 * Times.DAY;
        reach *= 4) {
      long newest = newestTime(table, entity, start - reach, NEVER, sight);
      if (newest >= start - reach) {
        return newest;
      }
    }
    return newestTime(table, entity, Times.BEGINNING, NEVER, sight);
  }

  private long newestAmong(int found) {
    long newest = Times.BEGINNING;
    for (int i = 0; i < found; i++) {
      Slice slice = slice(i);
      if (slice.block().maxTime() > newest) {
        newest =
            Math.max(
                newest,
                slice.isWhole() ? slice.block().maxTime() : slice.block().time(slice.to() - 1));
      }
    }
    return newest;
  }

  /** See {@link BlockSet#release}. */
  public long release() {
    count = 0;
    return blocks.release() + overlaps.heldBytes() + visibility.heldBytes();
  }

  public BlockSlice winners(int index) {
    return slices[index];
  }

  /** Drops the retractions among the winners, and returns the number of slices that are left. */
  public int keepVisible(int winners) {
    for (int i = 0; i < winners; i++) {
      slices[i].dropRetractions();
      if (slices[i].trim()) {
        visible[count++] = i;
      }
    }
    return count;
  }

  public Slice slice(int index) {
    return slices[visible[Objects.checkIndex(index, count)]];
  }

  /** Has the slices that were last found show their rows without some keys, and counts the rest. */
  public int nullKeys(NulledKeys nulled) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      if (slices[visible[i]].nullKeys(nulled)) {
        visible[left++] = visible[i];
      }
    }
    count = left;
    return count;
  }

  private int select(long from, long to, long since, TimeSet orAt, boolean seesEchoes) {
    if (slices.length < blocks.size()) {
      slices = Arrays.copyOf(slices, 2 * blocks.size());
      visible = new int[slices.length];
    }
    int selected = 0;
    for (int i = 0; i < blocks.size(); i++) {
      if (slices[selected] == null) {
        slices[selected] = new BlockSlice(visibility, blocks.get(i));
      }
      BlockView block = blocks.get(i);
      if (block.isRedundant() && visibility.skips(block, seesEchoes) && !mayRetract(block, since)) {
        continue;
      }
      BlockSlice slice = slices[selected];
      boolean isSelected =
          (since == EVER || hasNewsSince(block, since))
              ? slice.select(block, block.ordinal() < 0 ? from : Times.BEGINNING, to)
              : orAt.overlaps(block.minTime, block.maxTime)
                  && slice.select(block, orAt.firstInside(block.minTime), orAt.end());
      if (isSelected && since != EVER) {
        slice.keepNewerThan(since, orAt);
      }
      selected += isSelected ? 1 : 0;
    }
    return selected;
  }

  private boolean hasNewsSince(BlockView block, long time) {
    LoadState load = visibility.load(block.loadId);
    return (load == null ? block.maxAccepted : load.publishedAt()) > time;
  }

  /** A run that spans a time may have put away a retraction with a row that was visible then. */
  private static boolean mayRetract(BlockView block, long since) {
    return since != EVER
        && since != NEVER
        && block.role() == BlockHeader.SUPERSEDED
        && block.earliestAccepted() <= since;
  }
}
