package dev.furrow.timeline.placement;

import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's one verdict of which nodes are slow. A slow node loses the lead of the registry and
 * {@code /ready}, and is asked last. {@link Bottlenecks} says when its partitions and primaries
 * follow. This class reads no clock and does no I/O.
 *
 * <ul>
 *   <li>A node is slow if its <em>usual</em> wait is far above the <em>high</em> waits of most
 *       nodes. So noise that they share, as on one busy machine, convicts nobody.
 *   <li>The slow and the dead together are a minority, or else nobody is slow.
 *   <li>A node that does the work of a slow or cold one may only seem slow, and would have nobody
 *       to pass that on to. So the waits that requests add to don't convict it.
 *   <li>A node that has lost its work may only seem well. So it must stay so for a while, and for
 *       longer after each relapse.
 * </ul>
 */
final class SlowNodes {
  private static final int TIMES_THE_PEERS = 3;

  /** Longer than between heartbeats, so every peer has its say on a moment that all shared. */
  private static final Duration CONFIRMED_AFTER = Duration.ofMillis(300);

  /** A peer that has missed a heartbeat may be doing worse than it last said. */
  private static final Duration OUTDATED_AFTER = Duration.ofMillis(400);

  /** For callers to go back to a node, and for the others' waits to show it. */
  private static final Duration EVEN_AFTER = Duration.ofSeconds(2);

  private static final Duration UNKNOWN = Duration.ofDays(1);
  private static final Duration FIRST_REST = Duration.ofSeconds(2);

  /** With the wait for its primaries, a node that is well is back within half a minute. */
  private static final Duration LONGEST_REST = Duration.ofSeconds(15);

  private static final int GROWTH = 4;

  /** Long enough for a node to have got all of its work back. */
  private static final Duration RELAPSE_WITHIN = Duration.ofMinutes(1);

  private static final class Case {
    @Nullable Symptom verdict;
    @Nullable Duration ailingSince;
    Duration ailedAt = Duration.ZERO;
    Duration rest = Duration.ZERO;
    Duration releasedAt = Duration.ZERO;

    /** Until then the other nodes have some of its requests. */
    Duration awayUntil = Duration.ZERO;
  }

  private final Map<String, Case> cases = new HashMap<>();
  private Map<String, Symptom> verdicts = Map.of();

  Map<String, Symptom> verdicts() {
    return verdicts;
  }

  /** Takes over an earlier leader's verdict. */
  void inherit(String node, Symptom verdict, Duration now) {
    Case its = cases.computeIfAbsent(node, _ -> new Case());
    convict(its, Set.of(verdict), now);
    its.ailedAt = now;
  }

  /** A new process starts with a clean record. */
  void forget(String node) {
    cases.remove(node);
  }

  /**
   * Call this several times a second.
   *
   * @param waits of every node of the cluster. It is no peer for a symptom that it lacks.
   */
  void review(Duration now, Map<String, Map<Symptom, Wait>> waits, Set<String> dead) {
    cases.keySet().retainAll(waits.keySet());
    Map<Symptom, Duration> limits =
        limits(waits.keySet().stream().filter(n -> !dead.contains(n)).map(waits::get).toList());
    Map<String, Set<Symptom>> ailing = new HashMap<>();
    waits.forEach(
        (node, own) -> {
          Case its = cases.computeIfAbsent(node, _ -> new Case());
          Set<Symptom> symptoms = symptoms(own, limits);
          if (!symptoms.isEmpty()) {
            ailing.put(node, symptoms);
            its.ailingSince = Objects.requireNonNullElse(its.ailingSince, now);
            its.ailedAt = now;
          } else {
            its.ailingSince = null;
          }
        });

    int minority = (waits.size() - 1) / 2;
    Set<String> away = away(now, waits);
    Set<String> out = new HashSet<>(dead);
    ailing.keySet().stream().filter(node -> isConfirmed(node, now)).forEach(out::add);
    boolean areTooMany = out.size() > minority;
    out.addAll(standing().keySet());
    boolean restingAreNeeded = out.size() > minority;
    cases.forEach(
        (node, its) -> {
          Set<Symptom> symptoms = ailing.getOrDefault(node, Set.of());
          boolean mayOnlyBeBusy =
              its.verdict == null
                  && away.size() - (away.contains(node) ? 1 : 0) >= minority
                  && symptoms.stream().allMatch(Symptom::growsWithRequests);
          if (!areTooMany && !mayOnlyBeBusy && isConfirmed(node, now)) {
            convict(its, symptoms, now);
          } else if (restingAreNeeded || now.minus(its.ailedAt).compareTo(its.rest) >= 0) {
            release(its, now);
          }
        });
    verdicts = Map.copyOf(standing());
  }

  /** The nodes that callers avoid, or did a moment ago. */
  private Set<String> away(Duration now, Map<String, Map<Symptom, Wait>> waits) {
    Set<String> away = new HashSet<>();
    cases.forEach(
        (node, its) -> {
          if (its.verdict != null
              || Objects.requireNonNull(waits.get(node)).containsKey(Symptom.COLD)) {
            its.awayUntil = now.plus(EVEN_AFTER);
          }
          if (now.compareTo(its.awayUntil) < 0) {
            away.add(node);
          }
        });
    return away;
  }

  private boolean isConfirmed(String node, Duration now) {
    return cases.get(node) instanceof Case its
        && its.ailingSince != null
        && now.minus(its.ailingSince).compareTo(CONFIRMED_AFTER) >= 0;
  }

  private Map<String, Symptom> standing() {
    Map<String, Symptom> standing = new TreeMap<>();
    cases.forEach(
        (node, its) -> {
          if (its.verdict != null) {
            standing.put(node, its.verdict);
          }
        });
    return standing;
  }

  private static void convict(Case its, Set<Symptom> symptoms, Duration now) {
    if (its.verdict == null) {
      boolean isRelapse =
          its.rest.isPositive() && now.minus(its.releasedAt).compareTo(RELAPSE_WITHIN) < 0;
      Duration rest = isRelapse ? its.rest.multipliedBy(GROWTH) : FIRST_REST;
      its.rest = rest.compareTo(LONGEST_REST) < 0 ? rest : LONGEST_REST;
    }
    // Nodes act on the verdict, so it names what ails one now. A link shows only briefly.
    if (symptoms.contains(Symptom.LINK)) {
      its.verdict = Symptom.LINK;
    } else if (its.verdict == null || !symptoms.contains(its.verdict)) {
      its.verdict = symptoms.iterator().next();
    }
  }

  private static void release(Case its, Duration now) {
    if (its.verdict != null) {
      its.verdict = null;
      its.releasedAt = now;
    }
  }

  private static Set<Symptom> symptoms(Map<Symptom, Wait> own, Map<Symptom, Duration> limits) {
    Set<Symptom> symptoms = EnumSet.noneOf(Symptom.class);
    limits.forEach(
        (symptom, limit) -> {
          if (own.get(symptom) instanceof Wait wait && wait.usual().compareTo(limit) > 0) {
            // Both are the same want, which the node's trials of its cores then follow.
            symptoms.add(symptom == Symptom.CORES ? Symptom.CPU : symptom);
          }
        });
    return symptoms;
  }

  private static Map<Symptom, Duration> limits(Collection<Map<Symptom, Wait>> peers) {
    Map<Symptom, Duration> limits = new EnumMap<>(Symptom.class);
    for (Symptom symptom : Symptom.values()) {
      List<Duration> highs =
          peers.stream()
              .filter(peer -> peer.containsKey(symptom))
              .map(peer -> high(peer, symptom))
              .sorted()
              .toList();
      if (!highs.isEmpty()) {
        Duration limit = highs.get(highs.size() / 2).multipliedBy(TIMES_THE_PEERS);
        limits.put(symptom, limit.compareTo(symptom.floor()) > 0 ? limit : symptom.floor());
      }
    }
    return limits;
  }

  private static Duration high(Map<Symptom, Wait> peer, Symptom symptom) {
    boolean isOutdated =
        peer.get(Symptom.SILENCE) instanceof Wait silence
            && silence.usual().compareTo(OUTDATED_AFTER) > 0;
    return isOutdated ? UNKNOWN : Objects.requireNonNull(peer.get(symptom)).high();
  }
}
