package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.GAPS;
import static dev.furrow.faults.check.ScoreCheck.MOST_STALE;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Holds answers over a topic that loses records against what its broker had acknowledged. */
final class GapCheck {
  private static final Fact REFUSED_FEED_SCORE = new Fact.Call("feed score");

  private final History history;
  private final Findings findings;
  private final Oracle oracle;
  private final Map<Integer, List<Op<Fact.Emit>>> acknowledged;
  private final Map<Integer, List<Fact.StreamedVersion>> streamed;
  private final NavigableMap<Long, Op<Fact.Loss>> lossesByStart = new TreeMap<>();
  private final List<Op<Fact.GapAccepted>> acceptances;
  private final TimesPastGaps timesPastGaps;

  GapCheck(History history, Findings findings, Oracle oracle) {
    this.history = history;
    this.findings = findings;
    this.oracle = oracle;
    acknowledged =
        history.succeeded(Fact.Emit.class).stream()
            .collect(Collectors.groupingBy(op -> op.fact().row().entity()));
    streamed =
        history.facts(Fact.StoredRows.class).stream()
            .filter(rows -> rows.table() == Table.LOSSY)
            .collect(Collectors.toMap(Fact.StoredRows::entity, Fact.StoredRows::versions));
    history.all(Fact.Loss.class).forEach(loss -> lossesByStart.put(loss.start(), loss));
    acceptances = history.all(Fact.GapAccepted.class);
    timesPastGaps = new TimesPastGaps(history);
  }

  void run() {
    for (Op<Fact.Tally> op : history.succeeded(Fact.Tally.class)) {
      if (op.fact().value() instanceof Long value) {
        addsUp(op, value);
      }
      if (op.fact().claimsToBeWhole()) {
        lacksNothing(op);
        if (timesPastGaps.mustMark(op.fact())) {
          fail(op, "passes as whole, though a lost row may be dated past its gap");
        }
      } else if (timesPastGaps.explain(op.fact()) && !lacksALostRow(op.fact())) {
        lacksNothing(op);
      } else {
        hasAnExcuse(op);
      }
    }
    history.succeeded(Fact.TallyRow.class).forEach(this::trainingAdmitsWhatServingDid);
    history.all(Fact.GapMove.class).forEach(this::moveHeedsTheGap);
    loneBadRecordsStopNothing();
  }

  private void addsUp(Op<Fact.Tally> op, long value) {
    Fact.Tally tally = op.fact();
    long right = oracle.number(tally.feature(), tally.entity(), tally.instant(), tally.instant());
    if (value != right) {
      fail(op, "the rows that were there add up to " + right);
    }
  }

  /**
   * A read admits no lag, but its shard may pass no lost record before its gap or mark is there.
   */
  private void lacksNothing(Op<Fact.Tally> op) {
    Fact.Tally tally = op.fact();
    long instant = tally.instant();
    long newestIdRead =
        streamed.getOrDefault(tally.entity(), List.of()).stream()
            .filter(version -> version.acceptedAt() <= instant)
            .mapToLong(version -> version.row().id())
            .max()
            .orElse(0);
    for (Op<Fact.Emit> emit : acknowledged.getOrDefault(tally.entity(), List.of())) {
      Row row = emit.fact().row();
      boolean due = tally.scored() && emit.end() < op.start() - MOST_STALE;
      boolean passedOver = row.id() < newestIdRead;
      if ((due || passedOver) && isMissed(row, tally)) {
        fail(op, "passes as whole, but lacks " + row + (due ? ", which was due" : ""));
        return;
      }
    }
  }

  private void hasAnExcuse(Op<Fact.Tally> op) {
    var newest = lossesByStart.floorEntry(op.end());
    if (newest == null || isMendedFor(op, newest.getValue())) {
      fail(op, "is not whole, though every loss had been made up for");
    } else if (newest.getValue().fact().cause() == Fact.Loss.Cause.REJECTS) {
      var earlier = lossesByStart.lowerEntry(newest.getKey());
      if ((earlier == null || isMendedFor(op, earlier.getValue()))
          && !(op.fact().degraded() && hasReject(op.fact().entity(), newest.getKey(), op.end()))) {
        fail(op, "is not whole, though rejects only mark their own entities");
      }
    } else if (op.fact().degraded()
        && acceptances.stream().noneMatch(newest.getValue()::overlaps)) {
      fail(op, "does without rows, though nobody accepted that");
    }
  }

  private boolean hasReject(int entity, long sentFrom, long sentBy) {
    return history.all(Fact.Emit.class).stream()
        .filter(emit -> sentFrom <= emit.start() && emit.start() <= sentBy)
        .anyMatch(emit -> emit.fact().garbled() && emit.fact().row().entity() == entity);
  }

  /** An answer may be from 5 s before. A read's instant shows if it is older. */
  private boolean isMendedFor(Op<Fact.Tally> op, Op<Fact.Loss> loss) {
    return op.start() > loss.end() + MOST_STALE
        && (op.fact().scored() || op.fact().instant() > history.knownBefore(loss.end()));
  }

  /** Where serving had no value, a row has one only by an acceptance or if it lost nothing. */
  private void trainingAdmitsWhatServingDid(Op<Fact.TallyRow> op) {
    Fact.TallyRow row = op.fact();
    Fact.Tally served = row.served();
    long right =
        oracle.number(served.feature(), served.entity(), served.instant(), served.instant());
    if (row.value() == null) {
      if (served.value() != null) {
        fail(op, "is refused, though serving had a value");
      }
    } else if (row.value() != right) {
      fail(op, "the rows that were there add up to " + right);
    } else if (!row.degraded() && !served.claimsToBeWhole() && !wasSpared(served)) {
      fail(op, "passes as whole, though serving did not");
    } else if (row.degraded()
        && served.value() == null
        && acceptances.stream().noneMatch(a -> a.start() <= op.end())) {
      fail(op, "does without rows, though nobody accepted that");
    }
  }

  /** A gap that had no end yet may turn out to have ended before a window, which is then whole. */
  private boolean wasSpared(Fact.Tally tally) {
    return tally.feature().span != 0 && !lacksALostRow(tally);
  }

  private boolean lacksALostRow(Fact.Tally tally) {
    long instant = tally.instant();
    Set<Row> read =
        streamed.getOrDefault(tally.entity(), List.of()).stream()
            .map(Fact.StreamedVersion::row)
            .collect(Collectors.toSet());
    return acknowledged.getOrDefault(tally.entity(), List.of()).stream()
        .filter(emit -> history.knownBefore(emit.end()) < instant)
        .filter(emit -> emit.fact().garbled() || !read.contains(emit.fact().row()))
        .map(emit -> emit.fact().row())
        .anyMatch(lost -> isMissed(lost, tally));
  }

  private boolean isMissed(Row row, Fact.Tally tally) {
    return Oracle.windowStart(tally.feature(), tally.instant()) <= row.time()
        && row.time() <= tally.instant()
        && !oracle.shows(Table.LOSSY, row, tally.instant());
  }

  private void moveHeedsTheGap(Op<Fact.GapMove> op) {
    Fact.GapMove move = op.fact();
    if (op.succeeded() && !move.available() && !move.forced()) {
      fail(op, "went unforced across an open gap");
    } else if (op.error() == ErrorCode.REFUSED && move.forced()) {
      fail(op, "was refused in spite of its force: " + op.message());
    } else if (op.error() == ErrorCode.REFUSED && String.valueOf(op.message()).contains(" gap (")) {
      var newest = lossesByStart.floorEntry(op.end());
      if (newest == null || op.start() > newest.getValue().end() + MOST_STALE) {
        fail(op, "was refused for a gap, though every loss had been made up for");
      }
    }
  }

  /** The ledger has a bad record now and then, and the other streams lose nothing at all. */
  private void loneBadRecordsStopNothing() {
    String lossy = Table.LOSSY.targetIn(history.began().run());
    history.facts(Fact.StoredGaps.class).stream()
        .flatMap(gaps -> gaps.targets().stream())
        .filter(target -> !target.equals(lossy))
        .forEach(target -> findings.add(GAPS, target + " got a gap, though it lost nothing"));
    history.all().stream()
        .filter(op -> op.error() == ErrorCode.REFUSED && op.fact().equals(REFUSED_FEED_SCORE))
        .forEach(op -> findings.add(GAPS, op, "a whole stream was refused: " + op.message()));
  }

  private void fail(Op<?> op, String why) {
    findings.add(GAPS, op, op.fact() + ": " + why);
  }
}
