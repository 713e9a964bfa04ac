package dev.furrow.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The reading side of a connection, with a pause and with bounds on silence and on a head's time.
 * Without the pause, one read makes thousands of requests, whether or not there is room for them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close has no failure to act on.
abstract class RequestReader extends ChannelInboundHandlerAdapter {
  static final int READ_BYTES = 32 << 10;
  private static final long PATIENCE_NANOS = BodyWatch.PATIENCE.toNanos();
  private static final Duration SILENCE = Duration.ofMinutes(2);

  private final RequestDecoder decoder = new RequestDecoder();
  private @Nullable Future<?> headAlarm;
  private @Nullable Future<?> silenceAlarm;
  private long activeAt = System.nanoTime();
  private long decodedAt = activeAt;
  private boolean paused;
  private boolean ended;

  @SuppressWarnings("NullAway.Init") // Netty calls handlerAdded before anything else.
  ChannelHandlerContext context;

  /** A request begins, at this {@code nanoTime}. */
  abstract void onHead(Head head, long now);

  /** Must read the body from the decoder, and return whether it can go on without more bytes. */
  abstract boolean onBody(RequestDecoder body);

  /** Nothing is read afterwards. */
  abstract void onMalformed(Head.Malformed failure);

  /** A body goes on after a long stop, so whatever was sent behind it may be as old. */
  abstract void onHeldUp();

  abstract void onSilence();

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object bytes) {
    decoder.add((ByteBuf) bytes);
    decode();
  }

  private void decode() {
    noteActivity();
    if (activeAt - decodedAt > PATIENCE_NANOS && decoder.isInBody() && !paused) {
      onHeldUp();
    }
    decodedAt = activeAt;
    try {
      boolean goesOn = true;
      while (goesOn && !ended) {
        goesOn = decoder.isInBody() ? onBody(decoder) : readHead();
      }
    } catch (Head.Malformed failure) {
      readNoMore();
      onMalformed(failure);
    }
    if (ended || !decoder.hasUnread()) {
      decoder.release();
    }
  }

  private boolean readHead() {
    if (paused || !decoder.hasUnread() || !(decoder.readHead() instanceof Head head)) {
      return false;
    }
    cancelHeadAlarm();
    onHead(head, activeAt);
    return true;
  }

  /** Most heads come whole, and need no timer. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (decoder.hasUnread() && !decoder.isInBody() && !paused && headAlarm == null) {
      headAlarm = after(PATIENCE_NANOS, context::close);
    }
  }

  final boolean isPaused() {
    return paused;
  }

  /** Reads nothing, and begins no request, until {@link #resume}. */
  final void pause() {
    paused = true;
    context.channel().config().setAutoRead(false);
    cancelHeadAlarm();
  }

  final void resume() {
    paused = false;
    decodedAt = System.nanoTime();
    // In the next round, or a connection whose requests are all refused at once would fill this
    // one.
    after(0, this::catchUp);
  }

  /** What was read comes first, so that no more than one read ever waits here. */
  private void catchUp() {
    if (!paused && !context.isRemoved()) {
      decode();
      channelReadComplete(context);
      context.channel().config().setAutoRead(!paused);
    }
  }

  /** Whatever else the client sends is dropped. */
  final void readNoMore() {
    ended = true;
    cancelHeadAlarm();
  }

  final void noteActivity() {
    activeAt = System.nanoTime();
  }

  /** Comes again each time that the connection moves to another loop. */
  @Override
  public final void channelRegistered(ChannelHandlerContext context) {
    watchForSilence();
  }

  @Override
  public final void channelUnregistered(ChannelHandlerContext context) {
    if (silenceAlarm != null) {
      silenceAlarm.cancel(false);
    }
  }

  private void watchForSilence() {
    long left = activeAt + SILENCE.toNanos() - System.nanoTime();
    silenceAlarm = after(left > 0 ? left : SILENCE.toNanos(), this::watchForSilence);
    if (left <= 0) {
      onSilence();
    }
  }

  /** Unlike {@code channelInactive}, this also comes if the channel closes between two loops. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    channelUnregistered(context);
    readNoMore();
    decoder.release();
  }

  private void cancelHeadAlarm() {
    if (headAlarm != null) {
      headAlarm.cancel(false);
      headAlarm = null;
    }
  }

  /** Netty hears of a failure only in its own calls, and not in a future's or a timer's. */
  final void guard(Runnable step) {
    try {
      step.run();
    } catch (Throwable failure) {
      exceptionCaught(context, failure);
    }
  }

  final Future<?> after(long nanos, Runnable step) {
    return context.executor().schedule(() -> guard(step), nanos, NANOSECONDS);
  }

  @Override
  public abstract void exceptionCaught(ChannelHandlerContext context, Throwable cause);
}
