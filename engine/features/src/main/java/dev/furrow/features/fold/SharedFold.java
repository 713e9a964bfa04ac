package dev.furrow.features.fold;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.read.EntityEvents;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Has threads take turns at a {@link LiveFold}, which it starts at the first read, and anew when
 * one is of no more use.
 */
public final class SharedFold {
  /** As long as another read's turn takes as a rule. A longer wait is long work. */
  private static final long TURN_MICROS = 300;

  private static final long CHECK_MICROS = 20_000;
  private static final long REST_WHEN_TOO_LARGE = 10 * Times.MINUTE;

  private static final long REFUSAL_HOLDS = 10 * Times.SECOND;

  private final FoldPlan plan;
  private final LiveFold.Sizes sizes;
  private final ReentrantLock turn = new ReentrantLock();
  private @Nullable LiveFold live;
  private volatile long restsUntil = Times.BEGINNING;
  private volatile boolean isReady;
  private volatile boolean isWorthWaitingFor = true;
  private volatile long bytes;
  private volatile boolean buildsAtOnce;
  private volatile @Nullable Refusal refusal;

  private record Refusal(long asOf, FurrowException cause) {}

  public SharedFold(FoldPlan plan, LiveFold.Sizes sizes) {
    this.plan = plan;
    this.sizes = sizes;
  }

  /** Whether the last read got its results. */
  public boolean isReady() {
    return isReady;
  }

  public long bytes() {
    return bytes;
  }

  /** Says that no checkpoint has the plan's groups, so that folding is no faster than building. */
  public void buildAtOnce() {
    buildsAtOnce = true;
  }

  /**
   * Has the reads of the next seconds refused as one was, without their finding the cause again.
   */
  public void refuseAfter(long asOf, FurrowException cause) {
    refusal = new Refusal(asOf, cause);
  }

  /** Returns whether the fold has its results. */
  public boolean finish(Fold fold, EntityEvents events, ChangeLog log, long time, long asOf) {
    Effort effort = fold.partials().effort();
    if (refusal instanceof Refusal(long since, FurrowException cause)
        && asOf >= since
        && asOf < since + REFUSAL_HOLDS) {
      throw new FurrowException(cause.code(), String.valueOf(cause.getMessage()));
    }
    if (isTooLarge(asOf, effort)) {
      return false;
    }
    if (!isReady) {
      effort.expectLong();
    }
    if (!takeTurn(effort)) {
      return false;
    }
    try {
      // All of the key's scores wait for a fold that is being built.
      return isReady
          ? finishInTurn(fold, events, log, time, asOf)
          : Background.UPKEEP.call(() -> true, () -> finishInTurn(fold, events, log, time, asOf));
    } finally {
      bytes = live == null ? 0 : live.bytes();
      turn.unlock();
    }
  }

  private boolean finishInTurn(
      Fold fold, EntityEvents events, ChangeLog log, long time, long asOf) {
    if (live == null) {
      if (isTooLarge(asOf, fold.partials().effort())) {
        return false;
      }
      live = new LiveFold(plan, sizes, events, time, asOf);
      isWorthWaitingFor = live.isWorthWaitingFor();
    }
    LiveFold.Result result;
    do {
      result = live.finish(fold, events, log, time, asOf);
    } while (result == LiveFold.Result.BUILDING && buildsAtOnce);
    if (result == LiveFold.Result.SPOILT || result == LiveFold.Result.TOO_LARGE) {
      live = null;
      restsUntil = result == LiveFold.Result.SPOILT ? restsUntil : asOf + REST_WHEN_TOO_LARGE;
    }
    isReady = result == LiveFold.Result.FINISHED;
    return isReady;
  }

  /** Finding that out again the usual way would take a tenth of a second for each read. */
  private boolean isTooLarge(long asOf, Effort effort) {
    if (asOf >= restsUntil) {
      return false;
    }
    effort.expectHeavy();
    return true;
  }

  private boolean takeTurn(Effort effort) {
    try {
      if (!isReady && !isWorthWaitingFor && !buildsAtOnce) {
        return turn.tryLock();
      }
      for (long wait = TURN_MICROS;
          !turn.tryLock(wait, TimeUnit.MICROSECONDS);
          wait = CHECK_MICROS) {
        effort.expectLong();
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
