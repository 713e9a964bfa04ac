package dev.furrow.server.node;

import dev.furrow.core.Repeated;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of one event loop. It looks at them as new ones begin, so a busy loop
 * notices a stalled node within a millisecond and is never woken for that. One alarm covers a quiet
 * loop.
 */
final class CallWatch {
  private static final long LOOK_EVERY = Duration.ofMillis(1).toNanos();

  private static final FastThreadLocal<@Nullable CallWatch> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected @Nullable CallWatch initialValue() {
          return ThreadExecutorMap.currentExecutor() instanceof EventExecutor loop
              ? new CallWatch(loop)
              : null;
        }
      };

  private final EventExecutor loop;
  private List<Hedge<?>> calls = new ArrayList<>();
  private long lookedAt = System.nanoTime();
  private @Nullable Future<?> alarm;
  private long alarmAt;

  private CallWatch(EventExecutor loop) {
    this.loop = loop;
  }

  /** Has the call {@linkplain Hedge#look looked at} until it ends, at the latest when it is due. */
  static void watch(Hedge<?> call, long now) {
    if (OF_LOOP.get() instanceof CallWatch own) {
      if (now - own.lookedAt >= LOOK_EVERY) {
        own.lookAtAll(now);
      }
      own.add(call, now);
      return;
    }
    Duration patience = Duration.ofNanos(call.dueAt() - now);
    Future<?> timer =
        Repeated.on(
            ForkJoinPool.commonPool(), "call-watch", patience, () -> call.look(System.nanoTime()));
    var _ = call.result().whenComplete((_, _) -> timer.cancel(false));
  }

  private void add(Hedge<?> call, long now) {
    calls.add(call);
    if (alarm == null || call.dueAt() - alarmAt < 0) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      alarmAt = call.dueAt();
      alarm = loop.schedule(this::ring, Math.max(LOOK_EVERY, alarmAt - now), TimeUnit.NANOSECONDS);
    }
  }

  private void ring() {
    alarm = null;
    lookAtAll(System.nanoTime());
  }

  /** A look may end a call, whose caller may then begin another. */
  private void lookAtAll(long now) {
    lookedAt = now;
    List<Hedge<?>> earlier = calls;
    calls = new ArrayList<>();
    for (Hedge<?> call : earlier) {
      if (!call.result().isDone()) {
        call.look(now);
        add(call, now);
      }
    }
  }
}
