package dev.furrow.server.node;

import dev.furrow.features.fold.Passes;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.pacing.Background;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/** The node's threads for work that waits for a disk or takes long. Teams take turns at each. */
public final class Workers implements AutoCloseable {
  private static final int LINE = 4_096;
  private static final int SLOW_LINE = 256;

  private final FairPool interactive;
  private final FairPool background;
  private final FairPool comparing;
  private final FairPool slow;
  private final FairPool heavy;
  private final FairPool planning;
  private final FairPool artifacts;
  private final AnswerMemory answers = new AnswerMemory();

  public Workers() {
    int cores = Runtime.getRuntime().availableProcessors();
    ThreadFactory readers = Thread.ofPlatform().name("read-", 1).daemon().factory();
    int size = Math.clamp(4L * cores, 8, 64);
    // They are many so as to wait for a disk. If they all compute, they crowd the loops out.
    FairPool excess = FairPool.prompt(size, LINE, Background.BULK.threads("excess"));
    interactive = FairPool.prompt(size, Math.max(2, cores / 2), readers, excess);
    background =
        FairPool.patient(cores, Math.max(2, cores / 2), LINE, Background.BULK.threads("batch"));
    comparing =
        FairPool.patient(Math.ceilDiv(cores, 4), 1, LINE, Background.BULK.threads("compare"));
    slow = apart("slow", Math.max(4, cores / 2));
    heavy = FairPool.patient(Passes.AT_ONCE, SLOW_LINE, Background.BULK.threads("heavy"));
    planning = FairPool.patient(2, 4, SLOW_LINE, Background.BULK.threads("plan"));
    artifacts =
        FairPool.patient(1, SLOW_LINE, Thread.ofPlatform().name("artifact-", 1).daemon().factory());
  }

  /** Threads of its own for something that may be slow, so that it holds up nothing else. */
  public static FairPool apart(String name, int threads) {
    return FairPool.prompt(threads, SLOW_LINE, Background.BULK.threads(name));
  }

  /** Runs {@code light}, and if that throws {@link HeavyWork}, {@code whole} as heavy work. */
  public <T> CompletableFuture<T> lightOrHeavy(
      FairPool first, Ticket ticket, Supplier<T> light, Supplier<T> whole) {
    return first
        .run(ticket, light)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof HeavyWork
                    ? heavy.run(ticket, whole)
                    : CompletableFuture.failedFuture(failure));
  }

  /** For work that a user waits for, but that would hold others up for milliseconds. */
  public FairPool slow() {
    return slow;
  }

  /** For work that takes much memory. Only one or two run at once. */
  public FairPool heavy() {
    return heavy;
  }

  /** For checking definitions, whose cost lies in what they rest on and not in their size. */
  public FairPool planning() {
    return planning;
  }

  /** For reading models' files. It does not yield, since scores and rollbacks wait for those. */
  public FairPool artifacts() {
    return artifacts;
  }

  public AnswerMemory answers() {
    return answers;
  }

  /** For short work that a user waits for. */
  public FairPool interactive() {
    return interactive;
  }

  /** For loads, training and checkpoints, which get the CPU that scoring leaves. */
  public FairPool background() {
    return background;
  }

  /** For comparing loads. That reads every shard at once, so a team gets a quarter of the cores. */
  public FairPool comparing() {
    return comparing;
  }

  @Override
  public void close() {
    interactive.close();
    background.close();
    comparing.close();
    slow.close();
    heavy.close();
    planning.close();
    artifacts.close();
  }
}
