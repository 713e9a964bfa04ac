package dev.furrow.server.scheduling;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes with a request's work from thread to thread and from node to node. It says which team pays
 * for the work, and whether anyone still wants it.
 */
public final class Ticket {
  /** Longer than any caller waits, and short enough to add to a {@code nanoTime}. */
  public static final Duration FOREVER = Duration.ofDays(365);

  /** For the nodes' own work. */
  public static final Ticket CLUSTER =
      forChange(new Account("team", Actor.CLUSTER.team(), new SimpleMeterRegistry()));

  private static final ScopedValue<Ticket> CURRENT = ScopedValue.newInstance();

  private enum End {
    CANCELLED,
    SHED
  }

  private final Account team;
  private final @Nullable Ticket parent;
  private final @Nullable Rival rival;
  private final boolean onlyReads;
  private final long deadline;
  private volatile @Nullable Account model;
  private volatile @Nullable End end;
  private volatile boolean callerLeft;

  /** It is set before the work begins, and its attempts have the same. */
  private @Nullable Claim claim;

  /** Threads race on this, and may lose a figure, which only steers a {@link DoorWindow}. */
  private long longestQueueNanos;

  /** A pool's threads see it, since the loop hands them the work afterwards. */
  private boolean hadATurnOnALoop;

  /** Threads race on this, harmlessly. */
  private @Nullable String lastCalled;

  private Ticket(
      Account team,
      @Nullable Ticket parent,
      @Nullable Rival rival,
      boolean onlyReads,
      long deadline) {
    this.team = team;
    this.parent = parent;
    this.rival = rival;
    this.onlyReads = onlyReads;
    this.deadline = deadline;
    claim = parent == null ? null : parent.claim;
  }

  /** Work that may be dropped at any point, and is once the {@code nanoTime} has passed. */
  public static Ticket forRead(Account team, long deadline) {
    return new Ticket(team, null, null, true, deadline);
  }

  /** Work that runs to its end, so that its caller can be told what it did. */
  public static Ticket forChange(Account team) {
    return new Ticket(team, null, null, false, System.nanoTime() + FOREVER.toNanos());
  }

  /** The ticket that this thread works for. */
  public static Ticket current() {
    return CURRENT.orElse(CLUSTER);
  }

  /** For one of several attempts, which can be cancelled alone. */
  public Ticket forAttempt() {
    return new Ticket(team, this, null, onlyReads, deadline);
  }

  /** The same, for one that gives way if it waits long for the disk. */
  public Ticket forAttemptAgainst(Rival other) {
    return new Ticket(team, this, other, onlyReads, deadline);
  }

  /** For starting the work over. */
  public Ticket afresh() {
    return new Ticket(team, null, null, onlyReads, deadline);
  }

  Claim claimFor(Runnable restart) {
    claim = new Claim(restart);
    return claim;
  }

  /** The work may be taken away until the result runs, whose task must begin with a check. */
  Runnable waitingFor(Runnable task) {
    if (!(claim instanceof Claim own)) {
      return task;
    }
    own.beginWait();
    return () -> {
      var _ = own.endWait();
      task.run();
    };
  }

  /** Whether another loop has started the work over, so that this outcome reaches nobody. */
  public boolean wasTakenAway() {
    return claim != null && claim.wasTakenAway();
  }

  /** Returns whether this outcome is the one that counts. */
  public boolean finish() {
    return claim == null || claim.finish();
  }

  public @Nullable Rival rival() {
    return rival;
  }

  public void writeTo(Bytes.Writer out) {
    out.string(team.name()).int8(onlyReads ? 1 : 0);
    if (onlyReads) {
      out.int64(deadline - System.nanoTime());
    }
  }

  public static Ticket readFrom(Bytes.Reader in, Accounts accounts) {
    Account team = accounts.ofTeam(in.string());
    return in.int8() == 1 ? forRead(team, System.nanoTime() + in.int64()) : forChange(team);
  }

  public boolean onlyReads() {
    return onlyReads;
  }

  public Account team() {
    return team;
  }

  /** Has the work count as a model's too. */
  public void alsoCharge(Account account) {
    model = account;
    if (parent != null) {
      parent.alsoCharge(account);
    }
  }

  public void cancel() {
    end = End.CANCELLED;
  }

  /** Unlike {@link #cancel}, this ends only the work that asks. */
  public void noteCallerLeft() {
    callerLeft = true;
  }

  public boolean hasCallerLeft() {
    return callerLeft || end == End.CANCELLED;
  }

  /** Throws if the work should end. */
  public void check() {
    if (whyEnded() instanceof FurrowException ended) {
      throw ended;
    }
  }

  /** The same without a throw, which costs too much where most requests are refused. */
  public @Nullable FurrowException whyEnded() {
    End why = end;
    if (why == End.SHED) {
      return new FurrowException(
          ErrorCode.OVERLOADED,
          "this node gets more requests than it can answer, and team "
              + team.name()
              + " has had its share; try another");
    } else if (why == End.CANCELLED || wasTakenAway()) {
      return FurrowException.unavailable("the call was given up; try again");
    } else if (parent != null) {
      return parent.whyEnded();
    } else if (onlyReads && System.nanoTime() - deadline > 0) {
      return new FurrowException(ErrorCode.EXPIRED, "the call's Furrow-Timeout has passed");
    }
    return null;
  }

  public void run(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  public <T> T call(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** How much longer the caller said that it would wait, or 0 if it did not say. */
  public long statedTimeoutAt(long nanos) {
    long left = deadline - nanos;
    return left > FOREVER.toNanos() / 2 ? 0 : left;
  }

  /** Some of the work has waited so long for an event loop, on this node or another. */
  public void noteQueued(long nanos) {
    longestQueueNanos = Math.max(longestQueueNanos, nanos);
    if (parent != null) {
      parent.noteQueued(nanos);
    }
  }

  public long longestQueueNanos() {
    return longestQueueNanos;
  }

  void noteTurnOnALoop() {
    hadATurnOnALoop = true;
  }

  /** If so, a door has let it in, and only what takes long in it is background work. */
  boolean hasHadATurnOnALoop() {
    return hadATurnOnALoop || (parent != null && parent.hasHadATurnOnALoop());
  }

  public void noteCallTo(String node) {
    lastCalled = node;
  }

  /** The node that this work last called, if any. */
  public @Nullable String lastCalled() {
    return lastCalled;
  }

  /** Whether it was refused for being one too many. */
  public boolean wasShed() {
    return end == End.SHED;
  }

  /** Makes the next {@link #check} refuse the work, if it may be dropped. Says whether. */
  boolean shed() {
    if (onlyReads) {
      end = End.SHED;
    }
    return onlyReads;
  }

  void charge(long nanos) {
    team.charge(nanos);
    if (model instanceof Account account) {
      account.charge(nanos);
    }
  }

  public void countDiskWait() {
    team.countDiskWait();
    if (model instanceof Account account) {
      account.countDiskWait();
    }
  }
}
