package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.serving.PartReader.Answer;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts' answers at the last few ticks. A part is a pure function of its plan, key and instant
 * (P2), so the scores of one tick need it only once. Invariants:
 *
 * <ul>
 *   <li>Any change of the catalog, such as an erasure, drops them all.
 *   <li>Of failures, only one that any caller would get reaches those who waited. Any other may
 *       come of one caller's deadline.
 *   <li>No team waits for work that stands in another's line.
 *   <li>They say nothing of rights, which are checked when a caller is answered.
 * </ul>
 */
final class SharedAnswers {
  /** Nodes hear of a tick at slightly different moments. */
  private static final int TICKS_KEPT = 3;

  private static final int BYTES_PER_ENTRY = 256;

  private record Entry(Account team, CompletableFuture<Answer> answer) {}

  private record Tick(Catalog catalog, long time, Map<Object, Entry> entries, AtomicLong bytes) {}

  private final Timeline timeline;
  private final long bytesPerTick;
  private volatile List<Tick> ticks = List.of();

  SharedAnswers(Timeline timeline, long bytesPerTick) {
    this.timeline = timeline;
    this.bytesPerTick = bytesPerTick;
    timeline.subscribe(this::hear);
  }

  @SuppressWarnings("ReferenceEquality")
  private void hear(TimelineUpdate update) {
    if (tickAt(update.time()) != null) {
      return;
    }
    Tick next =
        new Tick(update.catalog(), update.time(), new ConcurrentHashMap<>(), new AtomicLong());
    ticks =
        Stream.concat(Stream.of(next), ticks.stream())
            .filter(tick -> tick.catalog() == update.catalog())
            .limit(TICKS_KEPT)
            .toList();
  }

  /**
   * An earlier answer to the same question, or else what {@code find} gives on this thread.
   *
   * @param question all that the answer depends on, besides the instant
   * @param later runs {@code find} if the work that this call waited for has failed
   */
  CompletableFuture<Answer> get(
      long instant,
      Object question,
      Account team,
      Supplier<CompletableFuture<Answer>> find,
      Executor later) {
    Tick tick = tickAt(instant);
    if (tick == null) {
      return find.get();
    }
    Entry earlier = tick.entries().get(question);
    if (earlier == null && tick.bytes().get() < bytesPerTick) {
      Entry own = new Entry(team, new CompletableFuture<>());
      earlier = tick.entries().putIfAbsent(question, own);
      if (earlier == null) {
        return lead(tick, question, own, find);
      }
    }
    return earlier != null && (earlier.answer().isDone() || earlier.team().equals(team))
        ? earlier
            .answer()
            .exceptionallyComposeAsync(
                failure ->
                    isEveryCallers(FurrowException.of(failure))
                        ? Futures.refusal(FurrowException.of(failure))
                        : find.get(),
                later)
        : find.get();
  }

  private static boolean isEveryCallers(FurrowException failure) {
    return failure.code() == ErrorCode.REFUSED
        || (failure.code() == ErrorCode.UNAVAILABLE && !failure.anotherNodeMayDoBetter());
  }

  private static CompletableFuture<Answer> lead(
      Tick tick, Object question, Entry entry, Supplier<CompletableFuture<Answer>> find) {
    CompletableFuture<Answer> found = Futures.attempt(find);
    var _ =
        found.whenComplete(
            (answer, failure) -> {
              if (failure == null) {
                tick.bytes().addAndGet(BYTES_PER_ENTRY + answer.values().length);
                entry.answer().complete(answer);
              } else {
                tick.entries().remove(question);
                entry.answer().completeExceptionally(failure);
              }
            });
    return found;
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Tick tickAt(long instant) {
    for (Tick tick : ticks) {
      if (tick.time() == instant && tick.catalog() == timeline.catalog()) {
        return tick;
      }
    }
    return null;
  }
}
