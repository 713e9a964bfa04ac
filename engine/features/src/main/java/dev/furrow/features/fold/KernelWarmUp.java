package dev.furrow.features.fold;

import com.sun.management.ThreadMXBean;
import dev.furrow.store.NarrowColumns;
import dev.furrow.store.block.Vectors;
import dev.furrow.store.pacing.Background;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.slf4j.LoggerFactory;

/**
 * Keeps folds away from the vector kernels until those are compiled. Before that, the Vector API
 * allocates an object for every operation and is many times slower than an ordinary loop, which is
 * enough to sink a node that starts under load. So one thread runs each kernel on made-up rows,
 * until it has stopped allocating.
 */
public final class KernelWarmUp {
  private static final int CALLS_PER_ROUND = 256;
  private static final int MOST_STEPS = 12;
  private static final Duration PAUSE = Duration.ofMillis(2);

  /** A kernel that still allocates after so many rounds is reported, and then tried rarely. */
  private static final int USUAL_ROUNDS = 2_000;

  /** After so many, the compiler has been asked, and more would only take its time. */
  private static final int BUSY_ROUNDS = 40;

  /** A busy compiler drops from its queue a method that has not run for 50 ms. */
  private static final Duration LONG_PAUSE = Duration.ofMillis(30);

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

  private static final CompletableFuture<Boolean> OUTCOME = new CompletableFuture<>();
  private static volatile boolean vectorsAreFast;

  static {
    if (Vectors.ENABLED) {
      // It yields, since until the compiler gets to the kernels it only burns what that needs.
      Background.BULK.threads("rehearsal").newThread(KernelWarmUp::rehearseAll).start();
    } else {
      OUTCOME.complete(false);
    }
  }

  private final SplittableRandom random = new SplittableRandom(0);
  private final NarrowColumns narrow = new NarrowColumns();
  private final FoldColumn column =
      new FoldColumn(new UncodedTexts(new FoldAllowance()), narrow, 0);
  private final Selection rows = new Selection();
  private final Selection[] scopes = {rows, new Selection()};
  private final Wires wires = new Wires();
  private final long[] cells = new long[2];
  private final int[] keys = new int[CALLS_PER_ROUND];
  private final List<int[]> outputs = new ArrayList<>();
  private final int[] steps = new int[MOST_STEPS * NarrowSteps.STRIDE];

  private KernelWarmUp() {
    for (int length : new int[] {1, 2, 3, 9}) {
      outputs.add(new int[length]);
    }
    steps[3 * NarrowSteps.STRIDE + NarrowSteps.SCOPE] = 1; // It has no rows.
    narrow.reset(new int[1], new int[1]);
    wires.reset(2);
  }

  static boolean vectorsAreFast() {
    return vectorsAreFast;
  }

  /** Waits until folds use vectors, or returns false once it is unlikely that they will. */
  public static boolean await() {
    return OUTCOME.join();
  }

  private static void rehearseAll() {
    try {
      new KernelWarmUp().kernels().forEach(KernelWarmUp::runUntilFast);
      vectorsAreFast = true;
    } finally {
      OUTCOME.complete(vectorsAreFast);
    }
  }

  private List<IntConsumer> kernels() {
    int[] values = column.ints();
    byte[] packed = new byte[Batch.CAPACITY];
    return List.of(
        call -> Vectors.rehearseUnpacking(packed, 1 + call % 70, values),
        call -> VectorKernels.over(vary(call), keys, pick(outputs, call), wires),
        call -> VectorKernels.equal(vary(call), keys, pick(outputs, call), wires),
        call -> VectorKernels.addSums(steps, 0, end(call), vary(call).ints(), wires, scopes, cells),
        call ->
            VectorKernels.addSquares(steps, 0, end(call), vary(call).ints(), wires, scopes, cells),
        call ->
            VectorKernels.raiseExtremes(
                steps, 0, end(call / 2), end(call), vary(call).ints(), wires, scopes, cells),
        call -> cells[0] = VectorKernels.smallValues(vary(call), rows));
  }

  private static int end(int call) {
    return call % MOST_STEPS * NarrowSteps.STRIDE;
  }

  /** Makes up a batch of one to three words. */
  private FoldColumn vary(int call) {
    int size = 1 + call % 150;
    column.pretend(size, call % 3 == 0);
    column.ints()[call % size] = random.nextInt(-8, 40);
    rows.clear();
    rows.add(0, size);
    wires.set(0, 0, random.nextLong() & -(call & 1));
    cells[0] = random.nextInt(-64, 64);
    return column;
  }

  private static <T> T pick(List<T> choices, int call) {
    return choices.get(call / 2 % choices.size());
  }

  private static void runUntilFast(IntConsumer kernel) {
    for (long round = 0; allocates(kernel); round++) {
      if (round == USUAL_ROUNDS && OUTCOME.complete(false)) {
        LoggerFactory.getLogger(KernelWarmUp.class)
            .warn(
                "The vector kernels are not compiled yet, so aggregates cost more until they are");
      }
      Duration pause =
          round < BUSY_ROUNDS ? PAUSE : round < USUAL_ROUNDS ? LONG_PAUSE : LONGEST_PAUSE;
      LockSupport.parkNanos(pause.toNanos());
    }
  }

  private static boolean allocates(IntConsumer kernel) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long allocated = threads.getCurrentThreadAllocatedBytes();
    for (int call = 0; call < CALLS_PER_ROUND; call++) {
      kernel.accept(call);
    }
    return threads.getCurrentThreadAllocatedBytes() - allocated >= CALLS_PER_ROUND;
  }
}
