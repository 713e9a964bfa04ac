package dev.furrow.client;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.furrow.client.RetryBudget.Purpose;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Patience;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One request's attempts, until a node settles it or time runs out.
 *
 * <p>A round asks each candidate at most once. The next one is asked as soon as an attempt fails,
 * or beside it when it takes too long: for a lookup as the {@link Patience} says, for any other
 * call once its node fails a probe. Another round follows after a pause if waiting can help. A
 * write of rows ends at its first attempt that is left in doubt, and {@link RowWrite} carries on.
 *
 * <p>The {@link RetryBudget} pays for every attempt but the first, unless it leaves a node that is
 * down for one that is not. If it can't, a lookup ends and any other call waits. A lookup also
 * passes over a node whose {@link Throttle} holds it back.
 *
 * <p>A {@linkplain Request#isLongJob long job} with no timeout of its own outlasts the client's, as
 * long as a node that has it answers probes. Another attempt would only start the work over.
 */
final class Call {
  static final String DEADLINE = "furrow-deadline";
  static final String CLOSED = "the client was closed";

  private static final long FIRST_PAUSE = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PAUSE = MILLISECONDS.toNanos(500);
  private static final long PROBE_AFTER = MILLISECONDS.toNanos(500);
  private static final long SILENCE = MILLISECONDS.toNanos(250);

  /** A losing attempt usually ends soon, which saves its connection and clears its node. */
  private static final long LOSER_GRACE = SECONDS.toNanos(1);

  /** How long to keep trying when nothing listens at any address. */
  private static final long UNREACHABLE_PATIENCE = SECONDS.toNanos(1);

  private static final long LONGEST_JOB = HOURS.toNanos(12);

  /** What the budget was asked for an attempt, and gave. */
  private enum Payment {
    FREE,
    HEDGE,
    RETRY,
    REFUSED
  }

  final CompletableFuture<Response> result = new CompletableFuture<>();

  private final Dispatcher dispatcher;
  private final Loop loop;
  private final Request request;
  private final long startedAt = System.nanoTime();
  private final long timeoutNanos;
  private final boolean outlastsTimeout;
  private final long deadline;
  private final Map<String, String> headers;
  private final @Nullable Endpoint askFirst;
  private final List<Attempt> pending = new ArrayList<>(2);
  private List<Endpoint> untried = List.of();
  private long pause = FIRST_PAUSE;
  private @Nullable Future<?> timer;
  private @Nullable Response refusal;
  private @Nullable Endpoint refusedBy;
  private @Nullable Endpoint heldBackFrom;
  private @Nullable Attempt latest;
  private @Nullable Long firstSetbackAt;
  private int retriesPaid;
  private String trouble = "no node answered";
  private boolean reachedNode;
  private boolean maybeStored;
  private boolean waitingMayHelp;
  private boolean setBack;
  private boolean ended;

  Call(
      Dispatcher dispatcher,
      Loop loop,
      Request request,
      long timeoutNanos,
      Map<String, String> headers,
      @Nullable Endpoint askFirst) {
    this.dispatcher = dispatcher;
    this.loop = loop;
    this.request = request;
    this.timeoutNanos = timeoutNanos;
    this.outlastsTimeout = request.timeout() == null && request.isLongJob();
    this.deadline =
        startedAt + (outlastsTimeout ? Math.max(timeoutNanos, LONGEST_JOB) : timeoutNanos);
    this.headers = headers;
    this.askFirst = askFirst;
  }

  void start() {
    guarded(this::startRound);
  }

  /** The loop would only log what a step throws, and the call would wait on, perhaps for good. */
  private void guarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      breakOff(e);
    }
  }

  /** This process is at fault, as when it has no memory for the answer, so no node can help. */
  private void breakOff(Throwable cause) {
    if (!ended) {
      end();
    }
    result.completeExceptionally(
        maybeStored && request.mayChangeState()
            ? outcomeUnknown(cause.toString())
            : FurrowException.of(cause));
  }

  private void startRound() {
    untried = new ArrayList<>(dispatcher.route(request));
    if (askFirst != null && untried.remove(askFirst)) {
      untried.add(0, askFirst);
    }
    pending.forEach(attempt -> untried.remove(attempt.node));
    waitingMayHelp = false;
    setBack = false;
    heldBackFrom = null;
    wakeAfter(request.isLookup() ? dispatcher.patience.nanos() : PROBE_AFTER, this::onSlow);
    askNext();
  }

  boolean isLookup() {
    return request.isLookup();
  }

  void cancel() {
    trouble = CLOSED;
    refusal = null;
    giveUp();
  }

  /** From any thread. */
  void cancelSoon() {
    loop.thread.execute(
        () -> {
          if (!result.isDone()) {
            cancel();
          }
        });
  }

  /** Once the call has ended: whether a node may have an attempt that it has not settled. */
  boolean leftInDoubt() {
    return maybeStored;
  }

  static FurrowException outcomeUnknown(String why) {
    return new FurrowException(
        ErrorCode.OUTCOME_UNKNOWN, why + "; the change may or may not have been made");
  }

  private void askNext() {
    if (request.writesRows() && (maybeStored || anyPendingWasSent())) {
      // An abandoned write has to wait out its deadline.
      if (pending.stream().allMatch(attempt -> attempt.node.seemsDown(attempt.beganAt))) {
        timeOut();
      }
      return;
    }
    if (untried.isEmpty()) {
      return;
    }
    int choice = 0;
    while (choice < untried.size() && untried.get(choice).avoided()) {
      choice++;
    }
    if (choice > 0) {
      dispatcher.probeOneOf(untried.subList(0, choice));
    }
    choice %= untried.size();
    if (request.isLookup() && request.node() == null && isHeldBackFrom(untried.get(choice))) {
      holdBackFrom(untried.remove(choice));
      return;
    }
    Payment payment = latest == null ? Payment.FREE : payToFollow(latest, untried.get(choice));
    if (payment == Payment.REFUSED) {
      if (pending.isEmpty() || (refusal != null && !awaitsAnswer())) {
        waitForBudget();
      }
      return;
    }
    Attempt attempt = new Attempt(untried.remove(choice), payment);
    retriesPaid += payment == Payment.RETRY ? 1 : 0;
    if (latest != null && request.isLookup()) {
      wakeAfter(dispatcher.patience.nanos(), this::onSlow);
    }
    latest = attempt;
    pending.add(attempt);
    loop.pool(attempt.node, request).send(attempt);
  }

  /** A node that sheds gets only the calls that are its own, or that a dead node has left. */
  private boolean isHeldBackFrom(Endpoint node) {
    long now = System.nanoTime();
    if (heldBackFrom != null) {
      return node.throttle.isOn(now) || node.avoided();
    }
    return (latest == null || latest.node.avoided())
        ? !node.throttle.take(now)
        : node.throttle.isOn(now);
  }

  private void holdBackFrom(Endpoint node) {
    heldBackFrom = node;
    if (!untried.isEmpty()) {
      askNext();
    } else if (pending.isEmpty()) {
      giveUp();
    }
  }

  private Payment payToFollow(Attempt previous, Endpoint next) {
    boolean isHedge = request.isLookup() && pending.contains(previous);
    long waited = System.nanoTime() - previous.beganAt;
    boolean isDown =
        previous.node.avoided() && (!isHedge || waited > Endpoint.FROZEN_AFTER.toNanos());
    if (isDown && !next.avoided()) {
      return Payment.FREE;
    }
    if (isHedge) {
      boolean paid =
          waited >= dispatcher.patience.nanosWith(dispatcher.budget.leftForHedges())
              && dispatcher.budget.spend(Purpose.HEDGE);
      return paid ? Payment.HEDGE : Payment.REFUSED;
    }
    boolean paid = dispatcher.budget.spend(request.isLookup() ? Purpose.LOOKUP : Purpose.OTHER);
    return paid ? Payment.RETRY : Payment.REFUSED;
  }

  private void waitForBudget() {
    if (request.isLookup() || isHopeless() || isStalled()) {
      giveUp();
    } else {
      startOverSoon();
    }
  }

  private void onSlow() {
    if (isStalled()) {
      timeOut();
      return;
    }
    if (outlastsTimeout) {
      pending.forEach(attempt -> dispatcher.probeSometimes(attempt.node));
    }
    wakeAfter(untilNextLook(), this::onSlow);
    if (pending.isEmpty() || request.node() != null) {
      return;
    }
    Attempt newest = pending.get(pending.size() - 1);
    if (request.isLookup()) {
      newest.judgeIfLate();
      if (newest.node.silentSince(newest.beganAt)) {
        newest.node.avoid();
      }
    } else {
      dispatcher.probeSometimes(newest.node);
    }
    if (newest.node.avoided() || request.isLookup()) {
      moveOn();
    }
  }

  private long untilNextLook() {
    if (!request.isLookup() || untried.isEmpty() || latest == null) {
      return PROBE_AFTER;
    }
    long waited = System.nanoTime() - latest.beganAt;
    return Math.min(
        PROBE_AFTER, dispatcher.patience.nextLook(waited, dispatcher.budget.leftForHedges()));
  }

  private void onAnswer(Attempt attempt, Response response) {
    reachedNode = true;
    FurrowException error = response.succeeded() ? null : response.error();
    if (error != null
        && error.code() == ErrorCode.EXPIRED
        && !request.mayChangeState()
        && request.node() == null) {
      trouble = attempt.node.url + " did not answer in time";
      giveUp();
      return;
    }
    boolean elsewhere = error != null && anotherNodeMayAnswer(error);
    attempt.judge(elsewhere);
    if (error == null) {
      succeeded(attempt);
    }
    if (error == null
        || request.node() != null
        || !(elsewhere || (error.code().retryable() && !request.isLookup()))) {
      end();
      result.complete(response);
      return;
    }
    ErrorCode code = error.code();
    refusal = response;
    refusedBy = code == ErrorCode.OVERLOADED ? null : attempt.node;
    maybeStored |= code == ErrorCode.OUTCOME_UNKNOWN;
    // A scorer wants to hear of lag or overload at once, and its retries would deepen the overload.
    waitingMayHelp |=
        !request.isLookup() || code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN;
    if (!elsewhere) {
      untried.clear();
    }
    afterSetback(attempt);
  }

  private void succeeded(Attempt winner) {
    for (Attempt loser : pending) {
      if (loser.beganAt - winner.beganAt < 0) {
        loser.judge(true);
      }
    }
    if (retriesPaid > 0) {
      dispatcher.budget.refund(retriesPaid);
    }
    if (refusedBy != null && refusedBy != winner.node && request.isLookup()) {
      refusedBy.avoid();
    }
  }

  /** One copy's internal error, such as a damaged file, need not be another's. */
  private boolean anotherNodeMayAnswer(FurrowException error) {
    return error.anotherNodeMayDoBetter()
        || (error.code() == ErrorCode.INTERNAL && request.isLookup());
  }

  private void onFailure(Attempt attempt, Throwable cause) {
    attempt.node.avoid();
    boolean untrusted = cause instanceof SSLException || cause.getCause() instanceof SSLException;
    boolean absent = cause instanceof ConnectException || cause instanceof UnknownHostException;
    reachedNode |= !absent && !untrusted;
    maybeStored |= attempt.abort != null && !untrusted;
    waitingMayHelp |= refusal == null && !untrusted;
    trouble = "could not reach " + attempt.node.url + ": " + cause.getMessage();
    if (untrusted) {
      trouble += "; FURROW_CA must name the cluster's CA certificate";
    } else if (!absent && attempt.node.url.toString().startsWith("http:")) {
      trouble += "; if the cluster uses TLS, its URLs start with https";
    }
    afterSetback(attempt);
  }

  /** The timeout counts from the first of a row of setbacks, so a job survives nodes' deaths. */
  private boolean isStalled() {
    if (!outlastsTimeout) {
      return false;
    }
    long oneTimeoutAgo = System.nanoTime() - timeoutNanos;
    return (firstSetbackAt == null ? startedAt : firstSetbackAt) - oneTimeoutAgo < 0
        && pending.stream()
            .allMatch(attempt -> attempt.abort == null || attempt.node.silentSince(oneTimeoutAgo));
  }

  private void afterSetback(Attempt failed) {
    setBack = true;
    long now = System.nanoTime();
    if (firstSetbackAt == null || now - failed.beganAt > timeoutNanos) {
      firstSetbackAt = now;
    }
    if (isStalled()) {
      giveUp();
    } else if (!untried.isEmpty()
        || pending.stream().anyMatch(attempt -> !attempt.node.avoided())) {
      askNext();
    } else if (request.node() != null || isHopeless()) {
      giveUp();
    } else {
      moveOn();
    }
  }

  private boolean isHopeless() {
    boolean listening = reachedNode || anyPendingWasSent();
    return !listening && System.nanoTime() - startedAt > UNREACHABLE_PATIENCE;
  }

  /** Asks the next candidate. With none left, those that failed may get another round. */
  private void moveOn() {
    if (!untried.isEmpty()) {
      askNext();
    } else if (setBack && pending.stream().allMatch(attempt -> attempt.node.avoided())) {
      if (waitingMayHelp) {
        startOverSoon();
      } else if (!awaitsAnswer()) {
        giveUp();
      }
    }
  }

  /** A node is avoided after a moment's silence, which is too little to settle for a refusal. */
  private boolean awaitsAnswer() {
    long now = System.nanoTime();
    return pending.stream()
        .anyMatch(attempt -> !attempt.node.avoided() || now - attempt.beganAt < SILENCE);
  }

  private void startOverSoon() {
    wakeAfter(ThreadLocalRandom.current().nextLong(pause / 2, pause), this::start);
    pause = Math.min(pause * 2, LONGEST_PAUSE);
  }

  /** Replaces the call's one timer, which never runs past the deadline. */
  private void wakeAfter(long nanos, Runnable task) {
    if (timer != null) {
      timer.cancel(false);
    }
    long left = deadline - System.nanoTime();
    Runnable step = nanos < left ? task : this::timeOut;
    timer = loop.after(Math.min(nanos, left), () -> guarded(step));
  }

  private void timeOut() {
    if (!pending.isEmpty()) {
      long millis = NANOSECONDS.toMillis(Math.min(deadline, System.nanoTime()) - startedAt);
      trouble = pending.get(0).node.url + " did not answer within " + millis + " ms";
    }
    giveUp();
  }

  private void giveUp() {
    end();
    if (maybeStored && request.mayChangeState()) {
      String why = refusal == null ? trouble : refusal.error().getMessage();
      result.completeExceptionally(outcomeUnknown(String.valueOf(why)));
    } else if (refusal != null) {
      result.complete(refusal);
    } else if (heldBackFrom != null && latest == null) {
      String why =
          heldBackFrom.url + " gets more requests than it can answer, so this one was not sent";
      Futures.refuse(result, new FurrowException(ErrorCode.OVERLOADED, why));
    } else {
      result.completeExceptionally(FurrowException.unavailable(trouble));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void end() {
    ended = true;
    loop.ended(this);
    if (timer != null) {
      timer.cancel(false);
    }
    if (!pending.isEmpty()) {
      maybeStored |= anyPendingWasSent();
      loop.after(LOSER_GRACE, () -> List.copyOf(pending).forEach(Attempt::abort));
    }
  }

  private boolean anyPendingWasSent() {
    return pending.stream().anyMatch(attempt -> attempt.abort != null);
  }

  private final class Attempt implements Exchange {
    final Endpoint node;
    final long beganAt = System.nanoTime();
    @Nullable Runnable abort;
    private final Payment payment;
    private boolean judged;

    Attempt(Endpoint node, Payment payment) {
      this.node = node;
      this.payment = payment;
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public Map<String, String> headers() {
      return headers;
    }

    @Override
    public long nanosLeft() {
      return deadline - System.nanoTime();
    }

    @Override
    public boolean wanted() {
      return !ended;
    }

    @Override
    public void sent(Runnable abort) {
      this.abort = abort;
    }

    @Override
    public void answered(Response response) {
      try {
        take(response);
      } catch (RuntimeException | Error e) {
        maybeStored = true;
        breakOff(e);
      }
    }

    private void take(Response response) {
      pending.remove(this);
      if (response.wasShed()) {
        node.throttle.shed(System.nanoTime());
      } else if (request.isLookup()) {
        node.throttle.answered(System.nanoTime());
      }
      if (request.isLookup() && response.succeeded()) {
        learnFromAnswer();
      }
      if (heldInVain(response)) {
        node.lapsed();
      }
      if (ended) {
        judge(false);
      } else {
        onAnswer(this, response);
      }
    }

    private void learnFromAnswer() {
      long took = System.nanoTime() - beganAt;
      dispatcher.patience.answeredAfter(took);
      if (payment == Payment.HEDGE && dispatcher.patience.isPrompt(took)) {
        dispatcher.budget.refund(Patience.REFUND);
      }
    }

    void judgeIfLate() {
      if (isLate(System.nanoTime())) {
        judge(true);
      }
    }

    void judge(boolean failed) {
      if (!judged && request.isLookup() && request.node() == null) {
        judged = true;
        long now = System.nanoTime();
        node.standing.attempted(beganAt, now, failed || isLate(now));
      }
    }

    /** So late that it would have lost a race. */
    private boolean isLate(long now) {
      return now - beganAt >= 2 * dispatcher.patience.nanos();
    }

    /** A quick refusal costs nothing, and may be of a deadline that another node used up. */
    private boolean heldInVain(Response response) {
      return request.writesRows()
          && !response.succeeded()
          && System.nanoTime() - beganAt > PROBE_AFTER
          && (response.status() == ErrorCode.EXPIRED.httpStatus()
              || response.status() == ErrorCode.UNAVAILABLE.httpStatus());
    }

    @Override
    public void failed(Throwable cause) {
      pending.remove(this);
      if (ended) {
        return;
      }
      if (cause instanceof IllegalArgumentException) {
        end();
        result.completeExceptionally(FurrowException.badInput(String.valueOf(cause.getMessage())));
      } else if (cause instanceof Error || cause.getCause() instanceof OutOfMemoryError) {
        maybeStored |= abort != null;
        breakOff(cause);
      } else {
        guarded(() -> onFailure(this, cause));
      }
    }

    void abort() {
      if (abort != null) {
        abort.run();
      }
    }
  }
}
