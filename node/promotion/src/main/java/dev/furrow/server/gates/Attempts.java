package dev.furrow.server.gates;

import dev.furrow.server.decisions.Decision;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Picks one decision of each request from the log's pages, which have every hedge and retry. */
final class Attempts {
  /** Attempts lie close together, so older requests can be forgotten. */
  private static final int REMEMBERED = 50_000;

  private final SequencedSet<Long> seen = new LinkedHashSet<>();

  /** An answer is preferred, since the caller got that. */
  List<Decision> distinct(List<Decision> page) {
    Set<Long> answered =
        page.stream()
            .filter(one -> one.refusal() == null)
            .map(one -> one.id().call())
            .collect(Collectors.toSet());
    List<Decision> picked = new ArrayList<>();
    for (Decision one : page) {
      long call = one.id().call();
      if ((one.refusal() == null || !answered.contains(call)) && seen.add(call)) {
        picked.add(one);
      }
    }
    while (seen.size() > REMEMBERED) {
      seen.removeFirst();
    }
    return picked;
  }
}
