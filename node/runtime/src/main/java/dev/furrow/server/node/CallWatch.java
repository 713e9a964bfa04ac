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

/** The unanswered calls of one event loop. They share one alarm, so that no call has a timer. */
final class CallWatch {
  private static final long LEAST_PAUSE = Duration.ofMillis(1).toNanos();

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
  private @Nullable Future<?> alarm;
  private long alarmAt;

  private CallWatch(EventExecutor loop) {
    this.loop = loop;
  }

  /** Has the call {@linkplain Hedge#look looked at} until it ends: on a loop, when it is due. */
  static void watch(Hedge<?> call, Duration elseEvery, long now) {
    if (OF_LOOP.get() instanceof CallWatch own) {
      own.add(call, now);
      return;
    }
    Future<?> timer =
        Repeated.on(
            ForkJoinPool.commonPool(), "call-watch", elseEvery, () -> call.look(System.nanoTime()));
    var _ = call.result().whenComplete((_, _) -> timer.cancel(false));
  }

  private void add(Hedge<?> call, long now) {
    calls.add(call);
    if (alarm == null || call.dueAt() - alarmAt < 0) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      alarmAt = call.dueAt();
      alarm = loop.schedule(this::ring, Math.max(LEAST_PAUSE, alarmAt - now), TimeUnit.NANOSECONDS);
    }
  }

  /** A look may end a call, whose caller may then begin another. */
  private void ring() {
    alarm = null;
    long now = System.nanoTime();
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
