package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.net.Strand;
import dev.furrow.server.node.DiskFailure;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.LoopQueue;
import dev.furrow.server.scheduling.Ticket;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Refuses a request before reading its body, and makes changes in order.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Connection extends RequestReader implements AnswerOutbox.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_PIPELINED = 1_024;
  private static final int MAX_OFF_LOOP = 8;
  private static final int MAX_SEATLESS = 4;

  private final Routes routes;
  private final Authenticator authenticator;
  private final Admission admission;
  private final Accounts accounts;
  private final Freezes freezes;
  private final Strand strand;
  private final HttpServer.Observer observer;
  private final RequestOrder order = new RequestOrder();
  private @Nullable Backoff backoff;
  private @Nullable Exchange reading;
  private boolean isStarting;

  /** Whether the request that is being read waits for its JWT, with its body unread. */
  private boolean isVerifying;

  private long pausedAt;

  /** Whether it was not being read at a thaw, so that any request may be from before that. */
  private boolean hasOldBacklog;

  @SuppressWarnings("NullAway.Init") // Netty calls handlerAdded before anything else.
  private AnswerOutbox outbox;

  Connection(
      Routes routes,
      Authenticator authenticator,
      Admission admission,
      Accounts accounts,
      Freezes freezes,
      Strand strand,
      HttpServer.Observer observer) {

    this.routes = routes;
    this.authenticator = authenticator;
    this.admission = admission;
    this.accounts = accounts;
    this.freezes = freezes;
    this.strand = strand;
    this.observer = observer;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    outbox = new AnswerOutbox(context, this);
  }

  @Override
  void onHead(Head head, long now) {
    if (outbox.isClosed()) {
      readNoMore();
      return;
    }
    admitOrRefuse(begin(head, now));
  }

  private void admitOrRefuse(Exchange exchange) {
    try {
      admit(exchange);
    } catch (Tokens.Unverified jwt) {
      isVerifying = true;
      pace();
      jwt.verification.whenCompleteAsync(
          (_, failure) -> guard(() -> afterVerifying(exchange, failure)), context.executor());
    } catch (Tokens.Unknown unknown) {
      refuseOnceSure(exchange, unknown);
    } catch (RuntimeException failure) {
      refuseUnread(exchange, failure);
    }
  }

  private void afterVerifying(Exchange exchange, @Nullable Throwable failure) {
    isVerifying = false;
    if (reading == null || outbox.isClosed()) {
      return; // The connection ends before this request.
    }
    if (failure == null) {
      admitOrRefuse(exchange);
    } else {
      outbox.count(exchange);
      refuseUnread(exchange, FurrowException.of(failure));
    }
    pace();
  }

  private Exchange begin(Head head, long now) {
    Exchange exchange = new Exchange(head, now);
    reading = exchange;
    outbox.expect(exchange);
    outbox.send(); // A refusal that is being held must not hold up this one.
    return exchange;
  }

  @Override
  boolean onBody(RequestDecoder body) {
    if (isVerifying) {
      return false;
    }
    if (!(reading instanceof Exchange exchange)) {
      return body.readBody(RequestDecoder.Sink.NOWHERE); // Its request was refused.
    }
    try {
      if (!body.readBody(exchange) || outbox.isClosed()) {
        return false;
      }
    } catch (Head.Malformed failure) {
      throw failure;
    } catch (RuntimeException failure) {
      refuseUnread(exchange, failure);
      return true;
    }
    stopReading(exchange);
    order.add(exchange);
    startWhatMay();
    pace();
    return true;
  }

  @Override
  void onMalformed(Head.Malformed failure) {
    if (outbox.isClosed()) {
      return;
    }
    Exchange exchange = reading;
    if (exchange == null) {
      exchange = begin(Head.NONE, System.nanoTime());
      outbox.count(exchange);
    }
    exchange.keepAlive = false;
    refuseUnread(exchange, failure);
  }

  @Override
  void onHeldUp() {
    outbox.endAfterNewest();
    if (reading == null) {
      readNoMore();
    }
  }

  /** Most bodies come whole, and need no timer. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (reading != null && reading.watch != null && reading.alarm == null) {
      watchBody(reading, reading.watch);
    }
    super.channelReadComplete(context);
  }

  private void watchBody(Exchange exchange, BodyWatch watch) {
    long now = System.nanoTime();
    if (isPaused()) {
      watch.restart(now);
    }
    if (watch.hasStalled(now)) {
      refuseUnread(exchange, BodyWatch.refusal());
    } else {
      exchange.alarm = after(watch.nanosLeft(now), () -> watchBody(exchange, watch));
    }
  }

  private void refuseUnread(Exchange exchange, RuntimeException failure) {
    exchange.keepAlive &= exchange.watch == null || !exchange.watch.hasStalled(System.nanoTime());
    stopReading(exchange);
    finish(exchange, refusal(exchange, failure));
  }

  private void refuseOnceSure(Exchange exchange, Tokens.Unknown unknown) {
    stopReading(exchange);
    authenticator
        .confirm(unknown)
        .thenAcceptAsync(
            sure -> guard(() -> finish(exchange, refusal(exchange, sure))), context.executor());
    pace();
  }

  private void stopReading(Exchange exchange) {
    reading = null;
    exchange.awaitsGoAhead = false;
    exchange.cancelAlarm();
    if (!exchange.keepAlive) {
      readNoMore();
    }
  }

  private void admit(Exchange exchange) {
    boolean holdsBack = exchange.head.holdsBodyBack();
    // A client that holds its body back never sends it after a refusal, so the stream is lost.
    exchange.keepAlive &= !holdsBack;
    try {

      seat(exchange);
    } catch (RuntimeException failure) {
      if (!(failure instanceof Tokens.Unverified)) {
        outbox.count(exchange);
      }
      throw failure;
    }
    outbox.count(exchange);
    if (holdsBack) {
      exchange.keepAlive = exchange.head.keepsAlive();
      exchange.awaitsGoAhead = true;
      outbox.send();
    }
  }

  private void seat(Exchange exchange) {
    Head head = exchange.head;
    try {
      exchange.match = routes.find(head.method, head.uri);
    } catch (IllegalArgumentException e) {
      throw FurrowException.badInput("the URL has a malformed % escape");
    }
    Account team = accounts.ofTeam(authenticate(exchange).team());
    exchange.pass =
        new Exchange.Pass(exchange.ticketFor(team), admission.seat(team, exchange.route(), head));
    exchange.watch = exchange.route().changes ? new BodyWatch(exchange.startedAt) : null;
    exchange.reserve(head.bodyLength == Head.CHUNKED ? 0 : head.bodyLength);
    exchange.isSeated = !exchange.route().isVital;
  }

  private Actor authenticate(Exchange exchange) {
    return authenticator.admit(exchange.route(), exchange.authorization);
  }

  private void startWhatMay() {
    if (isStarting) {
      return; // A request ended as it started, and the loop below goes on.
    }
    isStarting = true;
    try {
      while (order.takeNext() instanceof Exchange next) {
        start(next);
      }
    } finally {
      isStarting = false;
    }
  }

  private void start(Exchange exchange) {
    if (exchange.route().runsOnLoop) {
      queue(exchange);
    } else {
      Futures.attempt(() -> dispatch(exchange))
          .whenComplete(
              (answer, failure) ->
                  strand.dispatch(() -> guard(() -> end(exchange, answer, failure))));
    }
  }

  /** From here until it ends, the request is off the strand, and so holds up no other loop. */
  private void queue(Exchange exchange) {
    LoopQueue queue = LoopQueue.ofThisLoop();
    Ticket ticket = exchange.pass().ticket();
    Runnable turn = () -> enter(queue, exchange, ticket);
    if (exchange.mayStartOver()) {
      queue.add(ticket, turn, () -> startOver(exchange));
    } else {
      queue.add(ticket, turn);
    }
  }

  private void startOver(Exchange exchange) {
    exchange.renewTicket();
    queue(exchange);
  }

  private void enter(LoopQueue queue, Exchange exchange, Ticket ticket) {
    if (ticket.wasShed()) {
      conclude(ticket, () -> end(exchange, shedding(exchange), null));
    } else if (ticket.whyEnded() instanceof FurrowException ended) {
      conclude(ticket, () -> end(exchange, null, ended));
    } else {
      long place = queue.enter();
      exchange.hasBegun = true;
      Futures.attempt(() -> dispatch(exchange))
          .whenComplete(
              (answer, failure) -> {
                conclude(ticket, () -> end(exchange, answer, failure));
                queue.leave(place, ticket);
              });
    }
  }

  private void conclude(Ticket ticket, Runnable ending) {
    if (ticket.finish()) {
      strand.dispatch(() -> guard(ending));
    }
  }

  private CompletableFuture<Response> dispatch(Exchange exchange) {
    Exchange.Pass pass = exchange.pass();
    if (pass.ticket().whyEnded() instanceof FurrowException ended) {
      return Futures.refusal(ended);
    }
    // Its token may have been revoked while its body came, or while it waited.
    Actor actor;
    try {
      actor = authenticate(exchange);
    } catch (Tokens.Unverified jwt) {
      return jwt.verification.thenComposeAsync(
          _ -> pass.ticket().call(() -> dispatch(exchange)), context.executor());
    }
    boolean mayBeOld = hasOldBacklog && exchange.route().changes;
    Request request =
        exchange.requestOf(
            actor,
            () -> {
              exchange.wasFoundOld = mayBeOld || freezes.mayHaveHeld(exchange.startedAt);
              return exchange.wasFoundOld;
            });
    Routes.Route route = exchange.route();
    return route.runsOnLoop
        ? LoopQueue.ofThisLoop().startAnywhere(pass.ticket(), () -> route.handler.handle(request))
        : route.handler.handle(request);
  }

  private void end(Exchange exchange, @Nullable Response answer, @Nullable Throwable failure) {
    Throwable problem = failure;
    Response response =
        failure == null ? Objects.requireNonNull(answer) : refusal(exchange, failure);
    try {
      exchange.pass().seat().holdAnswer(response);
    } catch (FurrowException full) {
      problem = exchange.route().changes ? answerLost() : full;
      response = refusal(exchange, problem);
    }
    if (problem != null && exchange.route().changes && spoilsWhatFollows(exchange, problem)) {
      exchange.keepAlive = false;
      dropUnstarted();
    }
    finish(exchange, response);
    order.ended();
    startWhatMay();
    pace();
  }

  /** What was sent behind it may be as old, or can't be sure of taking effect later than it. */
  private boolean spoilsWhatFollows(Exchange change, Throwable problem) {
    ErrorCode code = FurrowException.of(problem).code();
    return change.wasFoundOld
        || code == ErrorCode.OUTCOME_UNKNOWN
        || (code == ErrorCode.UNAVAILABLE && order.hasWaiting());
  }

  private static FurrowException answerLost() {
    return new FurrowException(
        ErrorCode.OUTCOME_UNKNOWN,
        "too many answers wait for their clients, so this change's was dropped; send it again");
  }

  private void dropUnstarted() {
    readNoMore();
    order.dropWaiting();
    if (reading != null) {
      reading.releaseAll();
      stopReading(reading);
    }
  }

  private void finish(Exchange exchange, Response response) {
    outbox.put(exchange, response);
    exchange.releaseRequest();
    long took = System.nanoTime() - exchange.startedAt;
    if (exchange.match != null) {
      observer.answered(exchange.route(), response.status(), took);
    }
    if (exchange.pass != null) {
      exchange.pass.ticket().team().record(response.status() < 400, took);
    }
    long hold = holdFor(exchange, response);
    if (hold > 0) {
      exchange.alarm = after(hold, this::release);
    } else {
      release();
    }
  }

  /** Changes and health checks are never held. */
  @SuppressWarnings("ReferenceEquality")
  private long holdFor(Exchange exchange, Response response) {
    boolean isOverloaded = response.status() == ErrorCode.OVERLOADED.httpStatus();
    boolean isRead =
        exchange.match != null
            && !exchange.route().changes
            && exchange.route().access != Access.PUBLIC;
    if ((isOverloaded || response.status() == ErrorCode.UNAVAILABLE.httpStatus())
        && outbox.unanswered() == 1
        && isRead) {
      boolean hindersOthers =
          isOverloaded
              ? exchange.pass instanceof Exchange.Pass pass
                  && LoopQueue.ofThisLoop().isHinderedByRefusing(pass.ticket().team())
              : LoopQueue.ofThisLoop().isHinderedByUnavailable();
      backoff = backoff == null ? new Backoff() : backoff;
      return backoff.refused(exchange.startedAt, System.nanoTime(), hindersOthers);
    }
    if (isRead && response.status() < 400) {
      LoopQueue.ofThisLoop().countAnswered();
    }
    if (backoff != null) {
      backoff.answered();
    }
    return 0;
  }

  private void release() {
    outbox.send();
    pace();
  }

  /** Stops reading from a client that asks faster than it is served, or takes its answers. */
  private void pace() {
    if (outbox.isClosed()) {
      return;
    }
    // A body has its room already, and the answer that would end the pause may be its own.
    boolean hasRoom =
        reading != null
            || (outbox.unanswered() < MAX_PIPELINED
                && outbox.offLoop() < MAX_OFF_LOOP
                && outbox.seatless() < MAX_SEATLESS);
    boolean keepsUp =
        hasRoom && !isVerifying && !addsToACrowd() && !order.hasWaiting() && !outbox.isBackedUp();
    if (keepsUp == isPaused()) {
      if (reading != null && reading.watch != null) {
        reading.watch.restart(System.nanoTime());
      }
      if (keepsUp) {
        hasOldBacklog |= freezes.mayHaveHeld(pausedAt);
        resume();
      } else {
        pausedAt = System.nanoTime();
        pause();
      }
    }
  }

  /** Reading and refusing take time too, which a team could otherwise have without limit. */
  private boolean addsToACrowd() {
    return outbox.unanswered() > 1
        && outbox.oldest() instanceof Exchange oldest
        && oldest.pass instanceof Exchange.Pass first
        && LoopQueue.ofThisLoop().isCrowdedBy(first.ticket().team());
  }

  private static Response shedding(Exchange exchange) {
    Ticket ticket = exchange.pass().ticket();
    return exchange
        .route()
        .sheddings
        .computeIfAbsent(
            ticket.team(), _ -> refusal(exchange, Objects.requireNonNull(ticket.whyEnded())));
  }

  private static Response refusal(Exchange exchange, Throwable thrown) {
    boolean changes = exchange.match != null && exchange.route().changes;
    FurrowException failure =
        DiskFailure.explain(thrown, changes ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE);
    if (failure.code() == ErrorCode.INTERNAL) {
      LOG.error("A request failed", failure);
    }
    Response response =
        exchange.match == null ? Response.error(failure) : exchange.route().errors.apply(failure);
    return exchange.pass != null && exchange.pass.ticket().wasShed() ? response.asShed() : response;
  }

  @Override
  public void onSent() {
    noteActivity();
    pace();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    super.handlerRemoved(context);
    dropUnstarted();
    outbox.close();
  }

  /** The connection was silent for long. Only a wait for this node's answer excuses that. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  void onSilence() {
    if (outbox.oldest() == reading) {
      outbox.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    dropUnstarted();
    outbox.close();
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.warn("Closing a client's connection", cause);
    }
  }
}
