package dev.furrow.features.fold;

import static dev.furrow.features.fold.LiveMeasure.GAINED;
import static dev.furrow.features.fold.LiveMeasure.LOST;

import dev.furrow.core.Times;
import dev.furrow.features.exact.Limbs;
import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import dev.furrow.store.block.RowCopy;
import dev.furrow.store.read.EntityEvents;
import dev.furrow.store.read.EntityEvents.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One plan's measures of one busy key, which each read moves to its own two times, forward or back.
 * So a read costs only the rows that came, went or crossed a window's edge since the last. One
 * thread uses it at a time, within one {@link EntityEvents.Era}.
 *
 * <p><b>Invariant.</b> Each window's measures are of the rows that are visible at {@code asOf},
 * from the later of its start and {@code builtFrom}, and before {@code end}. A step moves one of
 * those. It first finds its rows, which may throw, and only then changes anything, so a read that
 * is ended keeps its progress. If a step throws halfway even so, the fold is {@link Result#SPOILT}.
 */
public final class LiveFold {
  /** How a read fared. After the last two, the live fold is of no more use. */
  public enum Result {
    FINISHED,

    /** It has taken in some more of the past, and later reads will go on. */
    BUILDING,

    /** A new one will do better. */
    SPOILT,

    TOO_LARGE
  }

  /**
   * The bounds of a fold's work and memory.
   *
   * @param stretchRows about the least that are read again to make up for a lost row
   * @param buildRows how many one read takes in, besides as many as it would have to fold anyway
   */
  public record Sizes(int stretchRows, int buildRows, long maxBytes) {
    private static final long MOST_FOR_GROUPS = 32 << 20;

    /** For a plan with a {@code latest_per}, which copies a row for each group. */
    public Sizes forGroups(long room) {
      return new Sizes(stretchRows, buildRows, Math.min(room, MOST_FOR_GROUPS));
    }
  }

  /** Where a fold learns what acceptance time does to its rows. */
  public interface Changes {
    /** The first change on the way from one instant to another, or null if it is too large. */
    @Nullable Change next(long from, long to, EntityEvents events, Effort effort);
  }

  private final FoldPlan plan;
  private final Sizes sizes;
  private final boolean seesEchoes;
  private final Stretches stretches;
  private final LiveMeasures measures;
  private final Edge[] starts;
  private final Edge end;

  /** Those that no checkpoint could cover when it began. */
  private final long looseRows;

  private long asOf;
  private long builtFrom;
  private long rowsTaken;
  private boolean isTorn;

  /** The earliest start of a window since it was last found to hold no expired row. */
  private long uncheckedFrom;

  /** Lists the key's blocks, and has none of their rows yet. */
  public LiveFold(FoldPlan plan, Sizes sizes, EntityEvents events, long time, long asOf) {
    this.plan = plan;
    this.sizes = sizes;
    this.asOf = asOf;
    seesEchoes = plan.has(Measure.Kind.ACCEPTED);
    stretches = new Stretches(sizes.stretchRows);
    measures = new LiveMeasures(plan, stretches, sizes.maxBytes);
    starts = Stream.of(plan.windows()).map(one -> new Edge(one.start(time))).toArray(Edge[]::new);
    end = new Edge(time + 1);
    builtFrom = end.at();
    uncheckedFrom = plan.start(time);
    List<Block> blocks =
        events.between(plan.start(time), end.at(), asOf, false).stream().map(Slice::block).toList();
    looseRows = blocks.stream().filter(block -> block.ordinal() < 0).mapToLong(Block::rows).sum();
    blocks.stream()
        .sorted(Comparator.comparingLong(Block::maxTime))
        .forEach(block -> stretches.extend(block.rows(), Math.min(time, block.maxTime()) + 1));
  }

  /** If the result is {@link Result#FINISHED}, the fold is as if it had had all the rows. */
  Result finish(Fold fold, EntityEvents events, Changes log, long time, long acceptedBy) {
    try {
      return isTorn ? Result.SPOILT : new Visit(fold, events).finish(log, time, acceptedBy);
    } catch (FoldAllowance.Exceeded _) {
      return Result.TOO_LARGE;
    }
  }

  /** Whether a read without it takes longer than another's turn at building. */
  boolean isWorthWaitingFor() {
    return looseRows > sizes.buildRows;
  }

  public long bytes() {
    return measures.bytes() + (long) Long.BYTES * stretches.size();
  }

  private long startOf(int window) {
    return Math.max(builtFrom, starts[window].at());
  }

  static int rowsIn(List<? extends Slice> slices) {
    int rows = 0;
    for (Slice slice : slices) {
      rows += slice.to() - slice.from();
    }
    return rows;
  }

  /** One read's steps. Those that return false have met too many rows to copy. */
  private final class Visit {
    private final Fold fold;
    private final EntityEvents events;
    private final Effort effort;

    Visit(Fold fold, EntityEvents events) {
      this.fold = fold;
      this.events = events;
      effort = fold.partials().effort();
    }

    Result finish(Changes log, long time, long acceptedBy) {
      uncheckedFrom = Math.min(uncheckedFrom, plan.start(time));
      boolean isSound =
          move(end, time + 1, LiveFold.this::startOf, GAINED) && accept(log, acceptedBy);
      for (int i = 0; i < starts.length && isSound; i++) {
        int window = i;
        long start = plan.windows()[window].start(time);
        isSound = move(starts[window], start, any -> any == window ? builtFrom : Times.NEVER, LOST);
      }
      if (isSound && !build(plan.start(time))) {
        return Result.BUILDING;
      }
      if (!isSound || rowsTaken > Limbs.MAX_ADDITIONS || !measures.repair(fold, this::rowsOf)) {
        return Result.SPOILT;
      }
      // It can't take out the rows that a purge has deleted meanwhile.
      if (uncheckedFrom < events.expiredBefore()) {
        return Result.SPOILT;
      }
      uncheckedFrom = plan.start(time);
      fold.begin(plan, time);
      measures.writeTo(fold);
      return Result.FINISHED;
    }

    /**
     * Goes a stretch at a time, since a window that hops may pass very many rows.
     *
     * @param sign what becomes of the rows that it passes going forward
     */
    private boolean move(Edge edge, long target, IntToLongFunction takers, int sign) {
      while (edge.at() != target) {
        boolean isForward = target > edge.at();
        long to =
            isForward
                ? Math.min(target, stretches.to(stretches.at(edge.at())))
                : Math.max(target, stretches.from(stretches.at(edge.at() - 1)));
        Edge.Move move = edge.plan(to, this::between);
        if (move == null) {
          return false;
        }
        List<RowCopy> rows = edge.equals(end) ? move.passed() : beforeEnd(move.passed());
        take(rows, takers, isForward ? sign : -sign);
        edge.make(move);
      }
      return true;
    }

    private boolean accept(Changes log, long target) {
      while (asOf != target) {
        boolean isForward = target > asOf;
        Change change = log.next(asOf, target, events, effort);
        if (change == null) {
          return false;
        }
        effort.add(rowsIn(change.lost()) + rowsIn(change.gained()), plan);
        List<RowCopy> gained = isForward ? change.gained() : change.lost();
        take(beforeEnd(isForward ? change.lost() : change.gained()), LiveFold.this::startOf, LOST);
        take(beforeEnd(gained), LiveFold.this::startOf, GAINED);
        for (RowCopy rows : gained) {
          end.notice(rows.block());
          for (Edge start : starts) {
            start.notice(rows.block());
          }
        }
        stretches.extend(rowsIn(gained), end.at());
        asOf = isForward ? change.by() : change.after();
      }
      return true;
    }

    private List<RowCopy> beforeEnd(List<RowCopy> all) {
      List<RowCopy> before = new ArrayList<>(all.size());
      for (RowCopy rows : all) {
        if (rows.block().minTime() < end.at()) {
          before.add(rows.before(end.at()));
        }
      }
      return before;
    }

    /** Takes in some more of the past, and returns whether it now has all. */
    private boolean build(long earliest) {
      for (long left = sizes.buildRows + looseRows; builtFrom > earliest; ) {
        if (left <= 0) {
          return false;
        }
        effort.expectLong();
        int first = stretches.at(builtFrom - 1) - sizes.buildRows / sizes.stretchRows;
        long from = Math.max(earliest, stretches.from(Math.max(0, first)));
        List<Slice> rows = between(from, Math.min(builtFrom, end.at()));
        // With the newest first, a measure that seeks those copies no others.
        take(rows.reversed(), window -> starts[window].at(), GAINED);
        builtFrom = from;
        left -= rowsIn(rows);
      }
      builtFrom = Times.BEGINNING;
      return true;
    }

    private void take(List<? extends Slice> rows, IntToLongFunction takers, int sign) {
      if (rows.isEmpty()) {
        return;
      }
      isTorn = true;
      measures.take(fold, rows, takers, sign);
      rowsTaken += rowsIn(rows);
      if (bytes() > sizes.maxBytes) {
        throw new FoldAllowance.Exceeded();
      }
      isTorn = false;
    }

    private List<Slice> rowsOf(int window, long from, long to) {
      return between(Math.max(from, startOf(window)), Math.min(to, end.at()));
    }

    private List<Slice> between(long from, long to) {
      List<Slice> rows = from < to ? events.between(from, to, asOf, seesEchoes) : List.of();
      effort.add(rowsIn(rows), plan);
      return rows;
    }
  }
}
