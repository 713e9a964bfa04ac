package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Ticket;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A request on a {@link Connection}, from its head to its answer. */
final class Exchange implements RequestDecoder.Sink {

  private static final String TIMEOUT = "Furrow-Timeout";
  private static final byte[] NO_BODY = {};

  /** What a request gets once its caller is known. */
  record Pass(Ticket ticket, Admission.Seat seat) {}

  Head head;
  @Nullable String authorization;

  /** The {@code nanoTime} when its head was read. */
  final long startedAt;

  boolean keepAlive;
  boolean awaitsGoAhead;
  Routes.@Nullable Match match;
  volatile @Nullable Pass pass;
  boolean isSeated;
  boolean hasBegun;
  volatile boolean wasFoundOld;
  @Nullable BodyWatch watch;
  @Nullable Future<?> alarm;
  @Nullable Response response;
  @Nullable EncodedResponse encoded;

  // Its links in the chains of its connection's Outbox and RequestOrder.
  @Nullable Exchange next;
  @Nullable Exchange nextToStart;

  private byte[] body = NO_BODY;
  private int length;

  /** It is the same if the request starts over, so that its decisions count as one call's. */
  private final int serial = ThreadLocalRandom.current().nextInt();

  Exchange(Head head, long startedAt) {
    this.head = head;
    this.startedAt = startedAt;
    authorization = head.header("authorization");
    keepAlive = head.keepsAlive();
  }

  Routes.Match match() {
    if (match == null) {
      throw new IllegalStateException("the request has no route");
    }
    return match;
  }

  Routes.Route route() {
    return match().route();
  }

  Pass pass() {
    if (pass == null) {
      throw new IllegalStateException("the request was not admitted");
    }
    return pass;
  }

  /**
   * Only one beginning is thrown away, or a node whose loops all stall might never finish it. A
   * large body is parsed within its seat, which two threads can't share.
   */
  boolean mayStartOver() {
    return !hasBegun && length <= JsonMemory.UNCOUNTED_BYTES;
  }

  void renewTicket() {
    pass = new Pass(pass().ticket().afresh(), pass().seat());
  }

  Ticket ticketFor(Account team) {
    return route().changes
        ? Ticket.forChange(team)
        : Ticket.forRead(team, startedAt + timeoutNanos());
  }

  /** Makes room for a body of this size. Throws TOO_LARGE or OVERLOADED. */
  void reserve(long capacity) {
    int limit = route().bodyLimit;
    if (capacity > limit) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE, "the body is over this call's limit of " + limit + " bytes");
    }
    pass().seat().holdBody(capacity);
    body = Arrays.copyOf(body, (int) capacity);
  }

  @Override
  public void append(ByteBuf bytes, int from, int size) {
    if (watch != null) {
      watch.received(size, System.nanoTime());
    }
    int needed = length + size;
    if (needed > body.length) {
      reserve(Math.max(needed, Math.min(2L * needed, route().bodyLimit)));
    }
    bytes.getBytes(from, body, length, size);
    length = needed;
  }

  Request requestOf(Actor actor, BooleanSupplier mayPredateAThaw) {
    return new Request(
        actor,
        head.uri,
        match().parameters(),
        head::header,
        length == body.length ? body : Arrays.copyOf(body, length),
        pass().seat().parsed,
        pass().ticket(),
        mayPredateAThaw,
        serial);
  }

  void cancelAlarm() {
    if (alarm != null) {
      alarm.cancel(false);
    }
  }

  /** Its caller has gone. A change that has begun goes on. */
  void abandon() {
    if (response != null) {
      releaseAll();
    } else if (pass != null && (!route().changes || route().endsWithItsCaller)) {
      pass.ticket().cancel();
    } else if (pass != null) {
      pass.ticket().noteCallerLeft();
    }
  }

  /** It has its answer, which keeps the rest of its room until it has left. */
  void releaseRequest() {
    body = NO_BODY;

    if (pass != null) {
      pass.seat().releaseBody();
    }
  }

  /**
   * Returns its length. The head goes, since a refusal that nobody reads counts against no room.
   */
  int encode(Response answer) {
    encoded = EncodedResponse.of(answer, head, keepAlive);
    head = Head.NONE;
    authorization = null;
    return encoded.length();
  }

  void releaseAll() {
    if (pass != null) {
      pass.seat().release();
    }
  }

  private long timeoutNanos() {
    String given = head.header(TIMEOUT);
    if (given == null) {
      return Ticket.FOREVER.toNanos();
    }
    try {
      return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(Integer.parseUnsignedInt(given)));
    } catch (NumberFormatException _) {
      throw FurrowException.badInput(TIMEOUT + " must be a whole number of milliseconds");
    }
  }
}
