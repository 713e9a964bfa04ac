package dev.furrow.net;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has each round of a {@link Crew}'s loop end with the shared sockets, as its {@link Rota} says.
 */
final class Rounds implements IoHandler {
  private final IoHandler own;
  private final Crew.Member member;
  private final Rota.Post post;
  private final @Nullable SharedSockets sockets;
  private EpollSet.@Nullable Events room;
  private @Nullable IoRegistration signal;
  private long examinedAt = System.nanoTime();

  Rounds(IoHandler own, Crew.Member member, Rota.Post post, @Nullable SharedSockets sockets) {
    this.own = own;
    this.member = member;
    this.post = post;
    this.sockets = sockets;
  }

  IoRegistration signal() {
    return requireNonNull(signal);
  }

  @Override
  public void initialize() {
    own.initialize();
    member.adoptThread();
    if (sockets == null) {
      return;
    }
    TimeSlice.shorten();
    room = new EpollSet.Events(Rota.MOST_TAKEN);
    try {
      signal = own.register(new Signal(sockets.signal(), post));
    } catch (Exception e) {
      throw new IllegalStateException("cannot watch the shared sockets", e);
    }
    if (post.listens()) {
      signal.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
    } else {
      nap();
    }
  }

  /** The timer only has to end the loop's sleep. */
  private void nap() {
    var _ =
        member.loop().schedule(this::nap, post.nextNap(System.nanoTime()), TimeUnit.NANOSECONDS);
  }

  @Override
  public int run(IoHandlerContext context) {
    if (sockets == null) {
      return own.run(context);
    }
    int events = own.run(post.maySleep() ? context : Awake.CONTEXT);
    long now = System.nanoTime();
    int most = post.toTake(now);
    if (most > 0) {
      int taken = sockets.serve(member, requireNonNull(room), most);
      post.took(taken, now);
      events += taken;
      if (taken > 0) {
        member.noteAtWork();
      }
    }
    member.wake(post.callForSockets(now));
    if (now - examinedAt >= Rota.SILENCE_NANOS) {
      examinedAt = now;
      member.relieveStalled(now);
    }
    return events;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return own.register(handle);
  }

  @Override
  public void wakeup() {
    own.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return own.isCompatible(type);
  }

  @Override
  public void prepareToDestroy() {
    own.prepareToDestroy();
  }

  @Override
  public void destroy() {
    own.destroy();
  }

  private record Signal(FileDescriptor fd, Rota.Post post) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      post.hearOfASocket();
    }

    @Override
    public void close() {}
  }

  private enum Awake implements IoHandlerContext {
    CONTEXT;

    @Override
    public boolean canBlock() {
      return false;
    }

    @Override
    public long delayNanos(long now) {
      return 0;
    }

    @Override
    public long deadlineNanos() {
      return 0;
    }
  }
}
