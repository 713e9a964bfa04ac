package dev.furrow.features.fold;

import dev.furrow.store.Block;
import dev.furrow.store.bytes.Buffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Spares a fold the runs of blocks whose share of a window is {@link Remembered}, and remembers
 * those that are asked for often. For a borrower who is scored often, that is the block where the
 * window starts and every checkpoint after it. It belongs to one thread.
 */
public final class Recall {
  /** Fewer rows fold about as fast as what is remembered of them merges. */
  private static final int MIN_ROWS = 512;

  /** Blocks in memory are remembered in groups, which stay the same as their chain grows. */
  private static final int GROUP = 16;

  private final Fold inner;
  private final Page writer = new Page();
  private final Buffer written = new Buffer();

  // The run at hand: where it may be remembered, what it lies in, and what turns a slice's index
  // into its block's ordinal.
  private Memories memories = Memories.forRows(0);
  private long source;
  private int ordinalShift;

  // For each window, in that run.
  private final int[] firstSlices = new int[Cover.MAX_SETTLED_WINDOWS];
  private final long[] hashes = new long[Cover.MAX_SETTLED_WINDOWS];
  private final @Nullable Remembered[] found = new Remembered[Cover.MAX_SETTLED_WINDOWS];

  public Recall(Effort effort) {
    inner = new Fold(effort, /* isOnlySaved= */ true);
  }

  /** Merges what it can into a fold, and takes that out of the fold's cover. */
  void settle(Fold fold, Cover cover, Checkpoint.Source checkpoints) {
    memories = Memories.forRows(cover.rowCount());
    for (int first = 0; first < cover.size(); first += Math.max(1, cover.runLength(first))) {
      int end = first + cover.runLength(first);
      Block block = cover.block(first);
      if (cover.rowsIn(first, end) >= MIN_ROWS) {
        source = Objects.requireNonNull(block.segment()).uid();
        ordinalShift = block.ordinal() - first;
        settleRun(fold, cover, first, end, checkpoints);
      } else if (startsGroup(cover, first)) {
        source = block.serial();
        ordinalShift = -first - GROUP; // negative ordinals, which no segment has
        settleRun(fold, cover, first, first + GROUP, checkpoints);
      }
    }
  }

  private static boolean startsGroup(Cover cover, int first) {
    long serial = cover.block(first).serial();
    boolean starts = serial != 0 && serial % GROUP == 0 && first + GROUP <= cover.size();
    for (int i = 0; starts && i < GROUP; i++) {
      starts = cover.slice(first + i).isWhole() && cover.block(first + i).serial() == serial + i;
    }
    return starts;
  }

  private void settleRun(
      Fold fold, Cover cover, int first, int end, Checkpoint.Source checkpoints) {
    FoldPlan plan = fold.plan();

    long reaching = lookUp(plan, cover, first, end);
    long wanted = 0;
    for (long rest = reaching; rest != 0; rest &= rest - 1) {
      int window = Long.numberOfTrailingZeros(rest);
      int slice = firstSlices[window];
      Remembered held = found[window];
      boolean isKnown =
          held != null && held.isOf(source, slice + ordinalShift, end - slice, plan.idOf(window));
      if (held != null && isKnown && held.holdsFrom(cover.start(window))) {
        merge(fold, cover, window, held);
      } else if (isKnown || memories.missesOften(hashes[window])) {
        wanted |= 1L << window;
      }
    }
    if (wanted != 0) {
      try {
        remember(fold, cover, wanted, end, checkpoints);
      } finally {
        inner.release();
      }
    }
  }

  /** Returns the windows that reach enough of the run. Their look-ups wait for memory together. */
  private long lookUp(FoldPlan plan, Cover cover, int first, int end) {
    long reaching = 0;
    for (int window = 0; window < Math.min(plan.windows().length, found.length); window++) {
      int slice = cover.firstReached(window, first, end);
      firstSlices[window] = slice;
      hashes[window] = Remembered.hash(source, slice + ordinalShift, plan.idOf(window));
      reaching |= cover.rowsIn(slice, end) >= MIN_ROWS ? 1L << window : 0;
    }
    for (long rest = reaching; rest != 0; rest &= rest - 1) {
      int window = Long.numberOfTrailingZeros(rest);
      found[window] = memories.at(hashes[window]);
    }
    return reaching;
  }

  /** Folds the run apart, once for all the wanted windows. */
  private void remember(
      Fold fold, Cover cover, long wanted, int end, Checkpoint.Source checkpoints) {
    FoldPlan plan = fold.plan();
    inner.begin(plan, window -> Bits.has(wanted, window) ? cover.start(window) : Long.MAX_VALUE);
    int oldest = end;
    for (long rest = wanted; rest != 0; rest &= rest - 1) {
      oldest = Math.min(oldest, firstSlices[Long.numberOfTrailingZeros(rest)]);
    }
    for (int slice = oldest; slice < end; slice++) {
      inner.add(cover.slice(slice));
    }
    inner.finishAtOnce(checkpoints, null);
    for (long rest = wanted; rest != 0; rest &= rest - 1) {
      int window = Long.numberOfTrailingZeros(rest);
      int slice = firstSlices[window];
      Block edge = cover.block(slice);
      int row = edge.firstRowFrom(cover.start(window));
      long startsBy =
          Math.min(row == 0 ? edge.minTime() : edge.time(row), cover.minTime(slice + 1, end));
      byte[] page = cover.start(window) <= startsBy ? page(plan, window) : null;
      Remembered made =
          new Remembered(
              source,
              slice + ordinalShift,
              end - slice,
              plan.idOf(window),
              page == null || row == 0 ? Long.MIN_VALUE : edge.time(row - 1),
              page == null ? Long.MAX_VALUE : startsBy,
              oldest - slice,
              page);
      memories.keep(hashes[window], made);
      merge(fold, cover, window, made);
    }
  }

  private byte @Nullable [] page(FoldPlan plan, int window) {
    if (plan.steps(window).slots().size() > Page.MAX_WORDS) {
      return null;
    }
    written.truncate(0);
    writer.write(inner, plan.pageSteps(window), written);
    return memories.hasRoomFor(written.size()) ? written.toPaddedArray() : null;
  }

  private void merge(Fold fold, Cover cover, int window, Remembered held) {
    byte[] page = held.page();
    int slice = firstSlices[window];
    if (page != null
        && fold.pages().merge(page, window, Fold.place(slice + held.placeShift(), 0))) {
      cover.settle(window, slice, slice + held.span());
    }
  }
}
