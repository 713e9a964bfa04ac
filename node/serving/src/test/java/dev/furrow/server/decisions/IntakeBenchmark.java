package dev.furrow.server.decisions;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.replication.ShardBudget;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What eight loops pay to log 40,000 decisions a second, with a spool and without. */
class IntakeBenchmark {
  private static final int THREADS = 8;
  private static final int EACH = 5_000 * Integer.getInteger("furrow.seconds", 10);
  private static final String DIGEST = "0123456789abcdef".repeat(4);
  private static final ShardMap MAP = ShardMap.of(12);

  private final List<Intake> intakes = new ArrayList<>();

  @Test
  void withAndWithout(@TempDir Path folder) throws InterruptedException {
    for (int round = 0; round < 4; round++) {
      run(null);
      Spool spool = new Spool(folder, Decision.TABLE, new StoringAtOnce());
      spool.start();
      run(spool);
      spool.close(/* isAllSafe= */ true);
    }
  }

  private final class StoringAtOnce implements Spool.Backlog {
    @Override
    public CompletableFuture<Void> resend(int shard, ShardWrite write) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> secured() {
      intakes.forEach(Intake::takeAll);
      return CompletableFuture.completedFuture(null);
    }
  }

  private void run(@Nullable Spool spool) throws InterruptedException {
    ShardBudget budget = new ShardBudget(Long.MAX_VALUE, MAP::count);
    long[] nanos = new long[THREADS * EACH];
    List<Thread> loops = new ArrayList<>();
    intakes.clear();
    for (int thread = 0; thread < THREADS; thread++) {
      Intake intake = new Intake(Decision.TABLE, budget, spool == null ? null : spool.new Pen());
      intakes.add(intake);
      int first = thread * EACH;
      loops.add(new Thread(() -> add(intake, nanos, first)));
    }
    loops.forEach(Thread::start);
    for (Thread loop : loops) {
      loop.join();
    }
    long keeper =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("decision-spool"))
            .mapToLong(
                thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
            .sum();
    Arrays.sort(nanos);
    System.out.printf(
        "%-8s ns: p50 %d, p99 %d, p99.99 %d, most %d; the keeper's share %d%n",
        spool == null ? "without" : "with",
        nanos[nanos.length / 2],
        nanos[nanos.length / 100 * 99],
        nanos[nanos.length / 10_000 * 9_999],
        nanos[nanos.length - 1],
        keeper / nanos.length);
  }

  private static void add(Intake intake, long[] nanos, int first) {
    for (int i = 0; i < EACH; i++) {
      EntityKey entity = EntityKey.of(first + i);
      var decision = decisionAbout(entity, i);
      long began = System.nanoTime();
      var _ = intake.add(decision, MAP.shardOf(entity), /* spools= */ true);
      nanos[first + i] = System.nanoTime() - began;
      if (i % 320 == 0) {
        var _ = intake.takeAll();
      }
      if (i % 5 == 0) {
        LockSupport.parkNanos(950_000);
      }
    }
  }

  static Decision decisionAbout(EntityKey entity, long time) {
    return new Decision(
        DecisionId.next(entity, time),
        entity,
        null,
        time,
        Decision.Outcome.ANSWERED,
        "credit_risk",
        "champion",
        1,
        DIGEST,
        0.5,
        null,
        12,
        "checkout",
        null,
        null,
        null,
        null,
        null,
        true,
        false);
  }
}
