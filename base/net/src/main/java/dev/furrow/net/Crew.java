package dev.furrow.net;

import dev.furrow.core.Repeated;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps as few of a group's event loops at work as its load allows. A loop that mostly sleeps finds
 * the processor's caches cold for every request, and shares no system call between two.
 */
public final class Crew implements EventExecutorChooserFactory {
  private static final Duration REVIEW_PAUSE = Duration.ofMillis(100);

  /** One of a crew's loops. */
  public static final class Member {
    private static final FastThreadLocal<Member> OF_THREAD = new FastThreadLocal<>();

    private final Crew crew;
    private final int place;
    private final TimedIo timer;
    private volatile boolean isPressed;

    private Member(Crew crew, int place, IoHandler handler) {
      this.crew = crew;
      this.place = place;
      timer = new TimedIo(handler, () -> OF_THREAD.set(this));
    }

    public static @Nullable Member ofThisThread() {
      return OF_THREAD.getIfExists();
    }

    /** For work that came in here: this loop, unless it has too much or should have none. */
    public EventLoop loopForWork() {
      return place < crew.working && !isPressed ? crew.loopAt(place) : crew.anyLoop();
    }

    /** Whether more loops would be put to work if these were pressed. */
    public boolean hasReserves() {
      return crew.working < crew.size();
    }

    /** A loop that is not at work and could help this one out, if there is any. */
    public @Nullable EventLoop spare() {
      int working = crew.working;
      int spares = crew.size() - working;
      return place < working && spares > 0 ? crew.loopAt(working + place % spares) : null;
    }

    int place() {
      return place;
    }

    private double takeBusyShare(double elapsed) {
      double share = timer.takeBusyNanos() / elapsed;
      isPressed = share > Staffing.COMFORTABLE;
      return share;
    }
  }

  private final List<Member> members = new ArrayList<>();
  private final Staffing staffing;
  private List<EventLoop> loops = List.of();
  private long reviewedAt = System.nanoTime();
  private volatile int working;

  public Crew(int size) {
    staffing = new Staffing(size);
    working = size;
  }

  /** Where a connection belongs just now. Consecutive numbers are spread evenly. */
  public EventLoop loopOf(int number) {
    return loops.get(Math.floorMod(number, working));
  }

  /** Whether it is at work or not. */
  EventLoop loopAt(int place) {
    return loops.get(place % loops.size());
  }

  private EventLoop anyLoop() {
    return loopOf(ThreadLocalRandom.current().nextInt());
  }

  int size() {
    return staffing.size();
  }

  IoHandlerFactory timing(IoHandlerFactory handlers) {
    return executor -> {
      Member member = new Member(this, members.size(), handlers.newHandler(executor));
      members.add(member);
      return member.timer;
    };
  }

  /** The group calls this once it has made its loops. */
  @Override
  public EventExecutorChooser newChooser(EventExecutor[] executors) {
    loops = Arrays.stream(executors).map(EventLoop.class::cast).toList();
    var _ = Repeated.on(loops.getFirst(), "staffing", REVIEW_PAUSE, this::review);
    return this::anyLoop;
  }

  private void review() {
    long now = System.nanoTime();
    double elapsed = now - reviewedAt;
    reviewedAt = now;
    DoubleSummaryStatistics busy =
        members.stream().mapToDouble(member -> member.takeBusyShare(elapsed)).summaryStatistics();
    working = staffing.review(busy.getSum(), busy.getMax());
  }
}
