package dev.furrow.net;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Event loops that share their connections, so that one that stalls or is behind holds up next to
 * nothing. Each connection is a {@link Strand}, and the {@link Rota} says which loop serves those
 * that are ready. Without epoll, each stays on one loop.
 */
public final class Crew implements EventExecutorChooserFactory {
  /** How a loop's last spell of work ended. */
  public enum Load {
    FREE,

    /** Its jobs wait for something that another loop would wait for too, such as the disk. */
    BLOCKED,

    /** Its jobs wait for the loop itself. */
    BEHIND
  }

  /** One of a crew's loops. Only that loop may call its public methods. */
  public static final class Member {
    private static final FastThreadLocal<Member> OF_THREAD = new FastThreadLocal<>();

    private final Crew crew;
    private final IoEventLoop loop;
    private final Rota.Post post;
    private final Rounds rounds;
    private final Runnable answer;
    private volatile Runnable onStall = () -> {};

    private Member(Crew crew, IoEventLoop loop, Rota.Post post, IoHandler handler) {
      this.crew = crew;
      this.loop = loop;
      this.post = post;
      answer = post::answer;
      rounds = new Rounds(handler, this, post, crew.sockets);
    }

    public static @Nullable Member ofThisThread() {
      return OF_THREAD.getIfExists();
    }

    /** With the number of jobs that await their first turn. */
    public void report(Load load, int waiting, long now) {
      post.report(load, waiting, now);
    }

    public void noteJobs(boolean hasAny) {
      post.noteJobs(hasAny);
    }

    /** A free loop runs this when it finds that this one has jobs, and has stalled. */
    public void onStall(Runnable takeJobs) {
      onStall = takeJobs;
    }

    void relieveStalled(long now) {
      for (Member other : crew.members) {
        switch (other.equals(this) ? Rota.Finding.NOTHING : post.examine(other.post, now)) {
          case NOTHING -> {}
          case SILENT -> other.rounds.wakeup();
          case STALLED -> other.onStall.run();
        }
      }
    }

    /** For work that came in here: this loop, unless it is behind and another is free. */
    public EventLoop loopForWork() {
      return isBehind() && helper() instanceof Member free ? free.loop : loop;
    }

    /** A free loop for one of this loop's jobs, if there is any and it would help. */
    public @Nullable EventLoop spare() {
      return post.load() != Load.BLOCKED && helper() instanceof Member free ? free.loop : null;
    }

    /** Whether another loop has lately had time to spare. */
    public boolean hasReserves() {
      return post.hasReserves(System.nanoTime());
    }

    /** Lets only that share of the crew's loops take work, and at least one. */
    public void allowShareOfLoops(double share) {
      crew.rota.allow(share);
    }

    boolean isBehind() {
      return post.load() == Load.BEHIND;
    }

    @Nullable Member helper() {
      return wake(post.callForAJob());
    }

    /** Null if none was called, or it has shut down. */
    @SuppressWarnings("CanIgnoreReturnValueSuggester")
    @Nullable Member wake(Rota.@Nullable Post called) {
      if (called == null) {
        return null;
      }
      Member other = crew.memberAt(called.place);
      try {
        other.loop.execute(other.answer);
        return other;
      } catch (RejectedExecutionException _) {
        return null;
      }
    }

    void adoptThread() {
      OF_THREAD.set(this);
    }

    void noteAtWork() {
      if (crew.lastAtWork != post.place) {
        crew.lastAtWork = post.place;
      }
    }

    IoRegistration ownRegistration() {
      return rounds.signal();
    }

    IoEventLoop loop() {
      return loop;
    }

    int place() {
      return post.place;
    }
  }

  private final int size;
  private final Rota rota;
  private final @Nullable SharedSockets sockets = Epoll.isAvailable() ? new SharedSockets() : null;
  private final List<Member> members = new ArrayList<>();
  private final AtomicInteger strands = new AtomicInteger();

  /** The place of the loop that last took a socket, and so is likely to be running. */
  private volatile int lastAtWork;

  public Crew(int size) {
    this.size = size;
    rota = new Rota(size, System.nanoTime());
  }

  Strand newStrand() {
    Strand strand = new Strand(this);
    if (sockets == null) {
      var _ = strand.holdFor(memberAt(Math.floorMod(strands.getAndIncrement(), size)));
    }
    return strand;
  }

  IoEventLoop loopAt(int place) {
    return memberAt(place % size).loop;
  }

  Member memberAt(int place) {
    return members.get(place);
  }

  /** This thread's loop, if it is one of the crew's, and otherwise one that is at work. */
  Member nearest() {
    return Member.ofThisThread() instanceof Member here && here.crew.equals(this)
        ? here
        : memberAt(lastAtWork);
  }

  @Nullable SharedSockets sockets() {
    return sockets;
  }

  EventLoopGroup group() {
    return requireNonNull(loopAt(0).parent());
  }

  int size() {
    return size;
  }

  IoHandlerFactory sharing(IoHandlerFactory handlers) {
    return loop -> {
      Member member =
          new Member(
              this, (IoEventLoop) loop, rota.post(members.size()), handlers.newHandler(loop));
      members.add(member);
      return member.rounds;
    };
  }

  /** Netty starts a loop's thread only for its first task, and each must keep watch. */
  void start() {
    members.forEach(member -> member.loop.execute(() -> {}));
  }

  @Override
  public EventExecutorChooser newChooser(EventExecutor[] loops) {
    return () -> memberAt(lastAtWork).loop;
  }
}
