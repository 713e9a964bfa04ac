package dev.furrow.net;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One lane to one node. It connects when needed, and all its state stays on one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Link {
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final long RECONNECT_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Calls that expire one after another would otherwise each cost a look at all the others. */
  private static final long LEAST_ALARM_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Call(CompletableFuture<byte[]> reply, long deadline) {}

  private final NodeAddress to;
  private final EventLoop loop;
  private final Consumer<Link> connector;
  private final Map<Long, Call> calls = new HashMap<>();
  private final List<Frame> unsent = new ArrayList<>();
  private long unsentBytes;
  private long lastCall;
  private long failedAt = System.nanoTime() - RECONNECT_PAUSE_NANOS;

  /** One for all calls, since nearly all are answered. It rings no later than any is due. */
  private @Nullable Future<?> alarm;

  private long alarmAt;
  private boolean connecting;
  private boolean wasUsed;
  private boolean isHangingUp;
  private @Nullable FrameWriter writer;

  Link(NodeAddress to, EventLoop loop, Consumer<Link> connector) {
    this.to = to;
    this.loop = loop;
    this.connector = connector;
  }

  void send(int type, byte[] body) {
    loop.execute(() -> write(new Frame(type, Frame.NO_REPLY, body)));
  }

  CompletableFuture<byte[]> call(int type, byte[] body, Duration timeout) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    loop.execute(
        () -> {
          long id = ++lastCall;
          long deadline = System.nanoTime() + timeout.toNanos();
          calls.put(id, new Call(reply, deadline));
          ringBy(deadline);
          write(new Frame(type, id, body));
        });
    return reply;
  }

  private void ringBy(long deadline) {
    if (alarm != null) {
      if (alarmAt - deadline <= 0) {
        return;
      }
      alarm.cancel(false);
    }
    alarmAt = deadline;
    long delay = Math.max(LEAST_ALARM_NANOS, deadline - System.nanoTime());
    alarm = loop.schedule(this::expire, delay, TimeUnit.NANOSECONDS);
  }

  private void expire() {
    alarm = null;
    long now = System.nanoTime();
    new HashMap<>(calls)
        .forEach(
            (id, call) -> {
              if (call.deadline() - now <= 0) {
                fail(id, ErrorCode.OUTCOME_UNKNOWN, "did not answer in time");
              } else {
                ringBy(call.deadline());
              }
            });
  }

  void onTrusted(FrameWriter trusted) {
    connecting = false;
    writer = trusted;
    takeUnsent().forEach(trusted::write);
  }

  void onReply(Frame frame) {
    Call call = calls.remove(frame.call());
    if (call == null) {
      return;
    }
    if (frame.type() == Frame.REPLY) {
      call.reply().complete(frame.body());
    } else {
      call.reply().completeExceptionally(frame.asFailure());
    }
  }

  /** Hangs up if nothing was sent since the last call of this. The next message connects again. */
  void closeIfIdle() {
    loop.execute(
        () -> {
          if (!wasUsed && calls.isEmpty() && writer instanceof FrameWriter idle) {
            writer = null;
            connecting = isHangingUp = true;
            idle.close();
          }
          wasUsed = false;
        });
  }

  private void write(Frame frame) {
    wasUsed = true;
    if (writer != null ? !writer.isWritable() : unsentBytes > MAX_QUEUED_BYTES) {
      fail(frame.call(), ErrorCode.OVERLOADED, "is not keeping up");
    } else if (writer != null) {
      writer.write(frame);
    } else if (System.nanoTime() - failedAt < RECONNECT_PAUSE_NANOS) {
      fail(frame.call(), ErrorCode.UNAVAILABLE, "is unreachable");
    } else {
      unsent.add(frame);
      unsentBytes += frame.body().length;
      connectIfNeeded();
    }
  }

  private void connectIfNeeded() {
    if (!connecting && !unsent.isEmpty()) {
      connecting = true;
      connector.accept(this);
    }
  }

  void onClosed() {
    connecting = false;
    if (isHangingUp) {
      isHangingUp = false;
      connectIfNeeded();
      return;
    }
    if (writer == null) {
      // The end of a connection that worked says nothing of the next, so only this one pauses.
      failedAt = System.nanoTime();
    }
    writer = null;
    takeUnsent().forEach(frame -> fail(frame.call(), ErrorCode.UNAVAILABLE, "is unreachable"));
    List.copyOf(calls.keySet())
        .forEach(id -> fail(id, ErrorCode.OUTCOME_UNKNOWN, "hung up before it answered"));
  }

  private List<Frame> takeUnsent() {
    List<Frame> frames = List.copyOf(unsent);
    unsent.clear();
    unsentBytes = 0;
    return frames;
  }

  private void fail(long id, ErrorCode code, String what) {
    Call call = calls.remove(id);
    if (call != null) {
      call.reply()
          .completeExceptionally(new FurrowException(code, "the node at " + to + " " + what));
    }
  }
}
