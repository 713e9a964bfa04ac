package dev.furrow.faults.check;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The one mark of a gap that nobody accepts: that of the {@code max_future} after its end. A gap
 * grows as shards meet it, so its range at each instant is taken from the audit log, but only until
 * the workload has loaded it. From then on the workload's own record counts.
 */
final class TimesPastGaps {
  private static final long MAX_FUTURE = Times.HOUR;
  private static final Pattern GAP =
      Pattern.compile("gap (\\d+) \\(\\w+\\) from (\\S+) (?:to (\\S+)|onward):");

  private record State(long since, long gap, TimeRange range, boolean closed) {}

  private final List<State> states = new ArrayList<>();
  private final List<Fact.Batch> loads;
  private final List<Fact.Revert> reverts;
  private final List<Fact.GapClosed> closes;

  TimesPastGaps(History history) {
    String lossy = Table.LOSSY.targetIn(history.began().run());
    history.facts(Fact.AuditLog.class).stream()
        .flatMap(log -> log.entries().stream())
        .filter(entry -> entry.subject().equals(lossy) && entry.action().endsWith("_gap"))
        .distinct()
        .sorted(Comparator.comparingLong(Fact.AuditEntry::time))
        .forEach(this::note);
    loads =
        history.facts(Fact.Batch.class).stream()
            .filter(load -> load.table() == Table.LOSSY && !load.patch() && load.instant() != 0)
            .sorted(Comparator.comparingLong(Fact.Batch::from))
            .toList();
    reverts = history.facts(Fact.Revert.class);
    closes = history.facts(Fact.GapClosed.class);
  }

  private void note(Fact.AuditEntry entry) {
    Matcher gap = GAP.matcher(entry.detail());
    if (gap.lookingAt()) {
      long to = gap.group(3) == null ? Times.NEVER : Times.parse(gap.group(3));
      TimeRange range = new TimeRange(Times.parse(gap.group(2)), to);
      boolean closed = entry.action().equals("close_gap");
      states.add(new State(entry.time(), Long.parseLong(gap.group(1)), range, closed));
    }
  }

  boolean mustMark(Fact.Tally tally) {
    return closes.stream()
        .filter(gap -> gap.loadedBy() <= tally.instant() && tally.instant() < gap.instant())
        .anyMatch(gap -> needsUnloaded(tally, gap.to(), gap.to() + MAX_FUTURE));
  }

  /**
   * Whether a marked answer needs such times, and none in a gap itself, which would have refused
   * it.
   */
  boolean explain(Fact.Tally tally) {
    long instant = tally.instant();
    Map<Long, State> gaps = new HashMap<>();
    states.stream().filter(one -> one.since() <= instant).forEach(one -> gaps.put(one.gap(), one));
    List<TimeRange> ranges =
        gaps.values().stream()
            .filter(gap -> !gap.closed() && standsAt(gap, instant))
            .map(State::range)
            .toList();
    return tally.degraded()
        && tally.value() != null
        && ranges.stream().noneMatch(gap -> needsUnloaded(tally, gap.from(), gap.to()))
        && ranges.stream()
            .filter(gap -> gap.to() != Times.NEVER)
            .anyMatch(gap -> needsUnloaded(tally, gap.to(), gap.to() + MAX_FUTURE));
  }

  /** A later loss opens a closed gap again, under the same id. */
  private boolean standsAt(State logged, long instant) {
    return closes.stream()
        .filter(close -> close.id() == logged.gap() && close.instant() >= logged.since())
        .min(Comparator.comparingLong(Fact.GapClosed::instant))
        .map(close -> agrees(logged.range(), close, instant))
        .orElse(true);
  }

  private static boolean agrees(TimeRange logged, Fact.GapClosed close, long instant) {
    return instant < close.loadedBy()
        ? logged.to() <= close.to() || logged.to() == Times.NEVER
        : logged.to() == close.to() && instant < close.instant();
  }

  private boolean needsUnloaded(Fact.Tally tally, long from, long to) {
    long instant = tally.instant();
    long first = Math.max(from, Oracle.windowStart(tally.feature(), instant));
    for (Fact.Batch load : loads) {
      if (load.from() <= first && first < load.to() && countsAt(load, instant)) {
        first = load.to();
      }
    }
    return first < to && first <= instant;
  }

  private boolean countsAt(Fact.Batch load, long instant) {
    return load.instant() <= instant
        && reverts.stream().noneMatch(one -> one.id() == load.id() && one.instant() <= instant);
  }
}
