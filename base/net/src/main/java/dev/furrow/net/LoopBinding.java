package dev.furrow.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Keeps one connection on the loop where its {@link Crew} wants it. Netty lets a channel change
 * loops, but not whatever is under way on it, so it moves only while it is idle. Use it on the
 * channel's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel that it cannot register.
public final class LoopBinding {
  /** For a connection that turned out to be busy, such as one whose client is slow to read. */
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);

  private final Crew crew;
  private final Channel channel;
  private final int number;
  private long staysUntil = System.nanoTime();
  private boolean isMoving;

  public LoopBinding(Crew crew, Channel channel, int number) {
    this.crew = crew;
    this.channel = channel;
    this.number = number;
  }

  public boolean isDueToMove() {
    return isMoving || (!crew.loopOf(number).inEventLoop() && System.nanoTime() - staysUntil >= 0);
  }

  /**
   * Moves the channel, if it is idle once its loop has finished the present round.
   *
   * @param then runs on whichever loop has it afterwards
   */
  public void move(BooleanSupplier isIdle, Runnable then) {
    if (!isMoving) {
      isMoving = true;
      channel.eventLoop().execute(() -> leave(isIdle, then));
    }
  }

  private void leave(BooleanSupplier isIdle, Runnable then) {
    ChannelPromise settled = channel.newPromise().addListener(_ -> settle(then));
    if (!channel.isActive() || !isIdle.getAsBoolean()) {
      settled.setSuccess();
      return;
    }
    channel
        .deregister()
        .addListener(
            _ -> {
              // Netty deregisters in a later task, so a read may have come first.
              EventLoop next = isIdle.getAsBoolean() ? crew.loopOf(number) : channel.eventLoop();
              next.register(settled);
            });
  }

  private void settle(Runnable then) {
    isMoving = false;
    staysUntil = System.nanoTime() + RETRY_AFTER.toNanos();
    if (channel.isActive()) {
      channel.flush();
      then.run();
    }
  }
}
