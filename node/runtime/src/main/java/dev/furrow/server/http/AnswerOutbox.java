package dev.furrow.server.http;

import dev.furrow.net.SocketWriter;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's answers in the order of its requests. HTTP pairs them by that order alone,
 * so once one can't be sent, the connection ends and no later one is.
 *
 * <p>The exchanges form one chain, whose stretches are, from the oldest: in the piece that is on
 * its way, due to be written, and unanswered. One piece is on its way at a time, or Netty would
 * encrypt everything at once, whether or not the client reads. The answers of a loop's round share
 * a piece.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"}) // A close can't fail.
final class AnswerOutbox implements Runnable {
  static final int PIECE_BYTES = SocketWriter.MOST_BYTES;

  /** Hears whenever a piece has left. */
  @FunctionalInterface
  interface Owner {
    void onSent();
  }

  private final ChannelHandlerContext context;
  private final SocketWriter writer;
  private final Owner owner;

  // The first of each stretch, or else of the next.
  private @Nullable Exchange leaving;
  private @Nullable Exchange due;
  private @Nullable Exchange oldest;
  private @Nullable Exchange newest;

  private long dueBytes;

  /** Of the first answer that is due. */
  private int bytesWritten;

  private int unanswered;
  private int seatless;
  private int offLoop;
  private boolean isSending;
  private boolean closed;

  AnswerOutbox(ChannelHandlerContext context, Owner owner) {
    this.context = context;
    writer = new SocketWriter(context);
    this.owner = owner;
  }

  /** Keeps the next place for a request's answer. */
  void expect(Exchange exchange) {
    if (newest != null) {
      newest.next = exchange;
    }
    newest = exchange;
    oldest = oldest == null ? exchange : oldest;
    due = due == null ? exchange : due;
    leaving = leaving == null ? exchange : leaving;
    unanswered++;
  }

  /** Counts a request, once it has been admitted or refused, until its answer has left. */
  void count(Exchange exchange) {
    tally(exchange, 1);
  }

  private void tally(Exchange exchange, int change) {
    seatless += exchange.isSeated ? 0 : change;
    offLoop += exchange.match == null || exchange.route().runsOnLoop ? 0 : change;
  }

  /** Requests whose memory counts against no room, and so is bounded only by their number. */
  int seatless() {
    return seatless;
  }

  int offLoop() {
    return offLoop;
  }

  int unanswered() {
    return unanswered;
  }

  /** The first that is unanswered. */
  @Nullable Exchange oldest() {
    return oldest;
  }

  boolean isEmpty() {
    return leaving == null && !isSending;
  }

  /** Whether the client has so much to take that no more should be read from it. */
  boolean isBackedUp() {
    return dueBytes > PIECE_BYTES;
  }

  /** Gives a request its answer, which goes with a later {@link #send}. */
  void put(Exchange exchange, Response response) {
    exchange.response = response;
    if (closed) {
      exchange.releaseAll();
    }
  }

  /** Sends the answers whose turn has come, once the loop has done its round. */
  void send() {
    while (oldest instanceof Exchange next && next.response instanceof Response ready) {
      next.cancelAlarm();
      try {
        dueBytes += next.encode(ready);
      } catch (Throwable failure) {
        close();
        throw failure;
      }

      oldest = next.next;
      unanswered--;
    }
    if (!isSending && hasWork()) {
      isSending = true;
      context.executor().execute(this);
    }
  }

  private boolean hasWork() {
    return dueBytes > 0 || (oldest != null && oldest.awaitsGoAhead);
  }

  /** Writes the next piece. */
  @Override
  public void run() {
    try {
      isSending = hasWork();
      if (isSending) {
        ChannelFuture rest = writer.send(dueBytes > 0 ? nextPiece() : goAhead());
        if (rest == null) {
          left(true);
        } else {
          rest.addListener(sent -> left(sent.isSuccess()));
        }
      }
    } catch (Throwable failure) {
      close();
      throw failure;
    }
  }

  private ByteBuffer goAhead() {
    Objects.requireNonNull(oldest).awaitsGoAhead = false;
    return EncodedResponse.goAhead();
  }

  private ByteBuffer nextPiece() {
    ByteBuffer piece = SocketWriter.begin((int) Math.min(dueBytes, PIECE_BYTES));
    while (piece.hasRemaining()) {
      Exchange exchange = Objects.requireNonNull(due);
      EncodedResponse answer = Objects.requireNonNull(exchange.encoded);
      bytesWritten = answer.writeTo(piece, bytesWritten);
      if (bytesWritten == answer.length()) {
        bytesWritten = 0;
        due = exchange.next;
        if (!exchange.keepAlive) {
          break;
        }
      }
    }
    dueBytes -= piece.position();
    return piece;
  }

  private void left(boolean isWhole) {
    boolean staysOpen = true;
    while (leaving instanceof Exchange gone && gone != due) {
      tally(gone, -1);
      gone.releaseAll();
      staysOpen &= gone.keepAlive;
      leaving = gone.next;
      gone.next = null; // Or one that grew old would keep all that follow from being collected.
    }
    newest = leaving == null ? null : newest;
    if (!isWhole) {
      close();
      return;
    } else if (!staysOpen) {
      closeGently();
      return;
    }
    isSending = hasWork();
    if (isSending) {
      // Unlike a plain task, this one waits until the loop has looked at its sockets.
      context.executor().schedule(this, 0, TimeUnit.NANOSECONDS);
    }
    owner.onSent();
  }

  /** Ends the connection once the requests so far have had their answers. */
  void endAfterNewest() {
    if (newest == null) {
      closeGently();
    } else {
      newest.keepAlive = false;
    }
  }

  /** Ends the connection, and gives up the requests whose answers have not left. */
  void close() {
    abandonAll();
    context.channel().close();
  }

  private void closeGently() {
    if (!closed) {
      abandonAll();
      LingeringClose.begin(context.channel());
    }
  }

  private void abandonAll() {
    if (!closed) {
      closed = true;
      for (Exchange exchange = leaving; exchange != null; exchange = exchange.next) {
        exchange.abandon();
      }
      leaving = null;
      due = null;
      oldest = null;
      dueBytes = 0;
      unanswered = 0;
    }
  }

  boolean isClosed() {
    return closed;
  }
}
