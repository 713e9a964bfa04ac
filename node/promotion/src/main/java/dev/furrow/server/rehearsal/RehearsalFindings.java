package dev.furrow.server.rehearsal;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.furrow.catalog.models.Alias;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.registry.Rehearsal;
import dev.furrow.server.rehearsal.RehearsalRun.Refusal;
import dev.furrow.server.rehearsal.RehearsalRun.Take;
import dev.furrow.server.serving.RecentCalls;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Sums up all nodes' takes of one alias, with one line for each kind of trouble. */
final class RehearsalFindings {
  /** A way of calling is given up once the caller has gone on for this long without it. */
  private static final long WAY_KEPT = Times.MINUTE;

  private static final int MAX_LINES = 10;

  private final RehearsalRun.Cast cast;
  private final Map<String, String> holderRefusals = new LinkedHashMap<>();
  private final Map<String, String> refusals = new LinkedHashMap<>();
  private final Map<String, String> warnings = new LinkedHashMap<>();

  /** The target's own refusals of what the holder can't answer for now, as for lag or a gap. */
  private final Map<String, String> hidden = new LinkedHashMap<>();

  private final Set<String> untriedCallers = new TreeSet<>();
  private Set<Integer> triedShards = Set.of();
  private boolean called;
  private boolean awaitsCallers;

  RehearsalFindings(RehearsalRun.Cast cast) {
    this.cast = cast;
  }

  void weigh(List<Take> takes, long now) {
    // Any copy may answer for a shard, so the best one stands for it.
    Map<Integer, Take> shards = new TreeMap<>();
    List<Take> requests = new ArrayList<>();
    for (Take take : takes) {
      if (take.shard() != null) {
        shards.merge(
            take.shard(),
            take,
            BinaryOperator.minBy(
                Comparator.comparing((Take one) -> !one.tried())
                    .thenComparingLong(RehearsalFindings::refusalsIn)));
      } else if (take.way() == null) {
        note(take, "loading", "", true);
      } else if (now - take.time() < RecentCalls.KEPT) {
        requests.add(take);
      }
    }
    shards.values().forEach(take -> note(take, "shards", "", true));

    shards.values().removeIf(take -> !take.tried());
    triedShards = shards.keySet();
    weighRequests(requests, now);
  }

  private void weighRequests(List<Take> requests, long now) {
    called = !requests.isEmpty();
    Map<String, Long> lastHeard =
        requests.stream().collect(toMap(RehearsalFindings::callerOf, Take::time, Math::max));
    Map<RehearsalRun.Way, Long> lastUsed =
        requests.stream().collect(toMap(Take::way, Take::time, Math::max));
    // A request that the holder refuses can't stand for another that there was no time for.
    Set<RehearsalRun.Way> tried =
        requests.stream()
            .filter(take -> take.tried() && take.holder() == null)
            .map(Take::way)
            .collect(toSet());
    Map<RehearsalRun.Way, Long> lastAnswered =
        requests.stream()
            .filter(take -> take.holder() == null)
            .collect(toMap(Take::way, Take::time, Math::max));
    Set<String> answeredLately =
        requests.stream()
            .filter(take -> take.tried() && take.holder() == null && now - take.time() < WAY_KEPT)
            .map(RehearsalFindings::callerOf)
            .collect(toSet());
    // Among a caller's sound requests, a faulty one says nothing of either version.
    requests.removeIf(
        take ->
            take.holder() instanceof Refusal refusal
                && isAboutInputs(refusal)
                && answeredLately.contains(callerOf(take)));
    requests.sort(Comparator.comparingLong(Take::time).reversed());
    for (Take take : requests) {
      String caller = callerOf(take);
      // Each node has a last request of its own, but only the last of all lasts as its way does.
      boolean standsForWay = Objects.equals(lastAnswered.get(take.way()), take.time());
      long used = standsForWay ? lastUsed.getOrDefault(take.way(), now) : take.time();
      if (lastHeard.getOrDefault(caller, now) - used < WAY_KEPT) {
        String whose = " like that of %s at %s".formatted(caller, Times.format(take.time()));
        note(take, "caller " + caller, whose, now - take.time() < WAY_KEPT);
        if (!take.tried() && !tried.contains(take.way())) {
          untriedCallers.add(caller);
        }
      }
    }
    if (!untriedCallers.isEmpty()) {
      warnings.put(
          "untried callers",
          "version %d was not tried in time on the requests of %.300s"
              .formatted(cast.target(), String.join(", ", untriedCallers)));
    }
  }

  private static String callerOf(Take take) {
    return Objects.requireNonNull(take.way()).caller();
  }

  /** Whether the target was tried on every shard, and on each caller's requests. */
  boolean isThorough(ShardMap map) {
    return map.outside(triedShards).isEmpty() && untriedCallers.isEmpty();
  }

  /** The target needs new inputs, and no node has run long enough to know the holder's callers. */
  void callersForgotten() {
    awaitsCallers = true;
    warnings.put(
        "forgotten callers",
        "version %d needs other inputs, and the nodes have only just started, so some callers may not have been heard"
            .formatted(cast.target()));
  }

  boolean awaitsCallers() {
    return awaitsCallers;
  }

  void untriedShards(long count) {
    if (count > 0) {
      String why = "no current copy of %d shards answered (see `furrow status`)".formatted(count);
      holderRefusals.put("untried shards", why);
      warnings.put(
          "untried shards",
          "version %d was not tried everywhere: %s".formatted(cast.target(), why));
    }
  }

  void silentNodes(List<String> names) {
    if (!names.isEmpty()) {
      warnings.put(
          "silent nodes",
          "version %d was not tried on the requests of %s, which did not answer in time"
              .formatted(cast.target(), String.join(", ", names)));
    }
  }

  /**
   * @param down the nodes that were not asked
   */
  void untriedInputs(List<String> names, List<String> down) {
    if (!names.isEmpty() && (!called || !down.isEmpty())) {
      warnings.put(
          "untried inputs",
          "version %d needs the inputs %s, and %s"
              .formatted(
                  cast.target(),
                  String.join(", ", names),
                  called
                      ? "any request that only %s knew of was not tried"
                          .formatted(String.join(", ", down))
                      : "no recent request shows whether callers send them"));
    }
  }

  /** A rollback may be the way off such a holder, so what that hides is only a warning. */
  Rehearsal rehearsal() {
    return rehearsal(lines(refusals), lines(warnings, hidden));
  }

  Rehearsal ofPromotion() {
    return rehearsal(lines(refusals, hidden), lines(warnings));
  }

  private Rehearsal rehearsal(List<String> refused, List<String> warned) {
    return new Rehearsal(
        cast.holder(),
        cast.target(),
        lines(holderRefusals),
        refused,
        cast.target() == Alias.NONE ? List.of() : warned);
  }

  /**
   * @param current whether such requests still come
   */
  private void note(Take take, String subject, String whose, boolean current) {
    if (take.holder() instanceof Refusal refusal && current) {
      add(
          holderRefusals,
          subject,
          refusal,
          "version %d refuses requests%s".formatted(cast.holder(), whose));
    }
    if (take.target() instanceof Refusal refusal
        && !(cast.feedsMissing() && isAboutFeeds(refusal))) {
      String line = "version %d would refuse requests%s".formatted(cast.target(), whose);
      if (take.holder() == null || (isAboutInputs(refusal) && !isAboutInputs(take.holder()))) {
        add(refusals, subject, refusal, line);
      } else if (take.holder().passes() && !refusal.resembles(take.holder())) {
        add(hidden, subject, refusal, line + ", which the holder can't answer for now");
      } else {
        add(warnings, subject, refusal, line + ", as the holder does");
      }
    }
  }

  /** What stops a whole shard stops its callers too, and is said once. */
  private static void add(Map<String, String> lines, String subject, Refusal refusal, String line) {
    if (!lines.containsKey("shards " + refusal.code())) {
      lines.putIfAbsent(subject + " " + refusal.code(), line + ": " + refusal.message());
    }
  }

  /** Inputs are judged first, so a version that refuses for another reason has taken them. */
  private static boolean isAboutInputs(Refusal refusal) {
    return refusal.code() == ErrorCode.BAD_INPUT;
  }

  private static boolean isAboutFeeds(Refusal refusal) {
    return refusal.code() == ErrorCode.STALE || refusal.code() == ErrorCode.REFUSED;
  }

  private static long refusalsIn(Take take) {
    return Stream.of(take.holder(), take.target()).filter(Objects::nonNull).count();
  }

  private static List<String> lines(Map<String, String> lines) {
    return lines(lines, Map.of());
  }

  private static List<String> lines(Map<String, String> lines, Map<String, String> more) {
    return Stream.concat(lines.values().stream(), more.values().stream()).limit(MAX_LINES).toList();
  }
}
