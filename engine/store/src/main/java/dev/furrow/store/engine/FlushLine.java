package dev.furrow.store.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The order in which a node's flushes and saves get a thread: first those that a split or a move
 * waits for, and then the oldest. On a busy node the line may never be empty.
 */
final class FlushLine {
  private record Waiting(Runnable job, BooleanSupplier isAwaited) {}

  private final Executor threads;

  /** A store has one at a time. */
  private final List<Waiting> line = new ArrayList<>();

  FlushLine(Executor threads) {
    this.threads = threads;
  }

  /** For one store, which may come to be awaited while its job is in the line. */
  Executor entrance(BooleanSupplier isAwaited) {
    return job -> {
      add(new Waiting(job, isAwaited));
      threads.execute(() -> next().run());
    };
  }

  private synchronized void add(Waiting waiting) {
    line.add(waiting);
  }

  private synchronized Runnable next() {
    for (int i = 0; i < line.size(); i++) {
      if (line.get(i).isAwaited().getAsBoolean()) {
        return line.remove(i).job();
      }
    }
    return line.removeFirst().job();
  }
}
