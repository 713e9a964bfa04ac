package dev.furrow.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a {@link Pool} that wait for a connection, oldest first. Under lasting overload that
 * order would answer every score late, so the newest then go first.
 */
final class WaitingRuns {
  /** A score that has this small a part of its time left is about to be given up. */
  private static final int LAST_PART = 4;

  /** One that has waited this long is late, whatever goes before it. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private record Run(List<Exchange> exchanges, long nanosAtFirst) {
    boolean isOfScores() {
      return exchanges.get(0).request().isScore();
    }

    boolean isLate() {
      return exchanges.get(0).nanosLeft()
          < Math.max(nanosAtFirst / LAST_PART, nanosAtFirst - LATE_NANOS);
    }
  }

  private final Deque<Run> runs = new ArrayDeque<>();

  void add(List<Exchange> run) {
    runs.addLast(new Run(new ArrayList<>(run), run.get(0).nanosLeft()));
  }

  int size() {
    return runs.size();
  }

  /** It may be added to. */
  @Nullable List<Exchange> newest() {
    return runs.isEmpty() ? null : runs.getLast().exchanges();
  }

  /** The oldest that anyone still wants. */
  @Nullable List<Exchange> oldest() {
    while (!runs.isEmpty() && runs.getFirst().exchanges().stream().noneMatch(Exchange::wanted)) {
      runs.removeFirst();
    }
    return runs.isEmpty() ? null : runs.getFirst().exchanges();
  }

  @Nullable List<Exchange> take() {
    if (oldest() == null) {
      return null;
    }
    Run first = runs.getFirst();
    Run last = runs.getLast();
    boolean isHopeless =
        first.isOfScores()
            && first.isLate()
            && !last.isLate()
            && last.exchanges().stream().anyMatch(Exchange::wanted);
    return (isHopeless ? runs.removeLast() : runs.removeFirst()).exchanges();
  }

  List<Exchange> takeAll() {
    List<Exchange> all = runs.stream().flatMap(run -> run.exchanges().stream()).toList();
    runs.clear();
    return all;
  }
}
