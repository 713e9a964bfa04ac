package dev.furrow.server.serving;

import dev.furrow.catalog.models.Staleness;
import dev.furrow.features.Plan;
import dev.furrow.features.PlanPart;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts whose streams were just found too stale for a score. The next scores ask those first,
 * so that a refusal computes nothing. Only a part's own shard can say how far it lags.
 */
final class LaggingParts {
  private static final long COUNTS_FOR_NANOS = Duration.ofSeconds(1).toNanos();

  private record Finding(long lag, long at) {}

  /** By the part's spec. It is nearly always empty. */
  private final Map<String, Finding> findings = new ConcurrentHashMap<>();

  /** Hears a part's answer to a score that tolerates so much lag. */
  void note(PlanPart part, long lag, long tolerated) {
    if (Staleness.isTooStale(lag, tolerated)) {
      findings.put(part.spec(), new Finding(lag, System.nanoTime()));
    } else if (!findings.isEmpty()) {
      findings.computeIfPresent(part.spec(), (_, old) -> new Finding(lag, old.at()));
    }
  }

  /**
   * The places of one part that will probably refuse the score and of its links, if there is one.
   */
  @Nullable BitSet toAskFirst(Plan plan, long tolerated) {
    if (findings.isEmpty()) {
      return null;
    }
    long now = System.nanoTime();
    findings.values().removeIf(finding -> now - finding.at() > COUNTS_FOR_NANOS);
    List<PlanPart> parts = plan.parts();
    for (int place = 0; place < parts.size(); place++) {
      if (findings.get(parts.get(place).spec()) instanceof Finding last
          && Staleness.isTooStale(last.lag(), tolerated)) {
        return withLinks(parts, place);
      }
    }
    return null;
  }

  private static BitSet withLinks(List<PlanPart> parts, int place) {
    BitSet places =
        parts.get(place).link() instanceof PlanPart.Link link
            ? withLinks(parts, link.part())
            : new BitSet();
    places.set(place);
    return places;
  }
}
