package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** From instant to instant, an entity's values must follow its records in the view's topic. */
final class DeletionCheck {
  private DeletionCheck() {}

  static void run(History history, Promise promise, Findings findings) {
    history.succeeded(Fact.AccountRead.class).stream()
        .sorted(Comparator.comparingLong(op -> op.fact().instant()))
        .collect(Collectors.groupingBy(op -> op.fact().entity()))
        .forEach((entity, reads) -> follow(reads, records(history, entity), promise, findings));
  }

  /** An entity starts as if it had been deleted. */
  private static List<Op<Fact.AccountChange>> records(History history, int entity) {
    return Stream.concat(
            Stream.of(new Op<>(0, 0, null, null, null, new Fact.AccountChange(entity, null))),
            history.all(Fact.AccountChange.class).stream()
                .filter(op -> op.fact().entity() == entity))
        .toList();
  }

  /** Explains each read by the earliest record that can, which leaves most room for the next. */
  private static void follow(
      List<Op<Fact.AccountRead>> reads,
      List<Op<Fact.AccountChange>> records,
      Promise promise,
      Findings findings) {
    int reached = 0;
    Fact.AccountRead before = reads.getFirst().fact();
    for (Op<Fact.AccountRead> op : reads) {
      Fact.AccountRead read = op.fact();
      if (read.instant() == before.instant() && !Objects.equals(read.amount(), before.amount())) {
        findings.add(promise, op, read + " was once " + before.amount());
      }
      before = read;
      int due = Math.max(reached, lastDue(op, records));
      int source =
          IntStream.range(due, records.size())
              .filter(i -> records.get(i).start() <= op.end())
              .filter(i -> Objects.equals(records.get(i).fact().amount(), read.amount()))
              .findFirst()
              .orElse(-1);
      if (source < 0) {
        findings.add(
            promise, op, read + " fits no record from " + records.get(due).label() + " on");
      }
      reached = Math.max(reached, source);
    }
  }

  private static int lastDue(Op<Fact.AccountRead> read, List<Op<Fact.AccountChange>> records) {
    return read.fact().fresh() && !read.fact().degraded()
        ? (int)
            records.stream()
                .skip(1)
                .filter(sent -> sent.end() < read.start() - ScoreCheck.MOST_STALE)
                .count()
        : 0;
  }
}
