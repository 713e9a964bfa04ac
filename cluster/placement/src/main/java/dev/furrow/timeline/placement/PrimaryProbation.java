package dev.furrow.timeline.placement;

import static java.util.Collections.min;

import dev.furrow.catalog.shards.Epoch;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says when a process that failed as a primary may have one back. One whose link is slow keeps up
 * for as long as it leads nothing, so it must first pass a test of its link. While it fails that,
 * or if it soon fails as a primary again, it is found {@linkplain SlowNodes slow}. Each such try
 * stops a shard's writes, so the tries become ever rarer. The node serves requests meanwhile.
 */
final class PrimaryProbation {
  private static final Duration SOON = Duration.ofSeconds(30);
  private static final Duration BETWEEN_TESTS = Duration.ofSeconds(15);

  private static final Duration FIRST_REST = Duration.ofSeconds(2);
  private static final Duration LONGEST_REST = Duration.ofSeconds(512);

  private static final class Suspect {
    final long process;
    boolean isProven;
    Duration rest = Duration.ZERO;
    Duration failedAt = Duration.ZERO;
    @Nullable CompletableFuture<?> test;
    @Nullable Duration testFailedAt;
    @Nullable Duration triedAt;

    Suspect(long process) {
      this.process = process;
    }
  }

  private final Roster roster;
  private final Function<String, CompletableFuture<?>> linkTest;
  private final Map<String, Suspect> suspects = new HashMap<>();
  private CompletableFuture<?> lastTest = CompletableFuture.completedFuture(null);

  PrimaryProbation(Roster roster, Function<String, CompletableFuture<?>> linkTest) {
    this.roster = roster;
    this.linkTest = linkTest;
  }

  void noteFailed(Epoch epoch) {
    String node = epoch.primary();
    if (roster.processId(node) != 0 && roster.processId(node) != epoch.processId()) {
      return; // It has restarted.
    }
    Suspect suspect = suspects.computeIfAbsent(node, _ -> new Suspect(epoch.processId()));
    if (suspect.triedAt != null && isWithin(SOON, suspect.triedAt)) {
      roster.blameLink(node);
      suspect.rest =
          suspect.rest.isZero()
              ? FIRST_REST
              : min(List.of(suspect.rest.multipliedBy(4), LONGEST_REST));
      suspect.failedAt = roster.now();
    } else if (suspect.triedAt != null) {
      suspect.rest = Duration.ZERO;
    }
    suspect.isProven = false;
    suspect.triedAt = null;
  }

  void noteTried(String node) {
    if (suspects.get(node) instanceof Suspect suspect) {
      suspect.triedAt = roster.now();
    }
  }

  /** Ask only of a node that is due a primary: it may start a test, one at a time. */
  boolean isOver(String node) {
    Suspect suspect = suspects.get(node);
    if (suspect == null || suspect.isProven) {
      return true;
    }
    if (!isWithin(suspect.rest, suspect.failedAt)) {
      testIfDue(node, suspect);
    }
    return false;
  }

  /**
   * Call it before each round. It takes in the tests that have ended, and repeats those that
   * failed.
   */
  void review() {
    suspects
        .entrySet()
        .removeIf(
            one ->
                roster.isLive(one.getKey())
                    && roster.processId(one.getKey()) != one.getValue().process);
    suspects.forEach(
        (node, suspect) -> {
          if (suspect.test instanceof CompletableFuture<?> test && test.isDone()) {
            suspect.test = null;
            suspect.isProven = !test.isCompletedExceptionally();
            suspect.testFailedAt = suspect.isProven ? null : roster.now();
          }
          if (suspect.testFailedAt != null && roster.isLive(node)) {
            roster.blameLink(node);
            testIfDue(node, suspect);
          }
        });
  }

  private void testIfDue(String node, Suspect suspect) {
    if (suspect.test == null
        && lastTest.isDone()
        && (suspect.testFailedAt == null || !isWithin(BETWEEN_TESTS, suspect.testFailedAt))) {
      suspect.test = lastTest = linkTest.apply(node);
    }
  }

  private boolean isWithin(Duration span, Duration since) {
    return roster.now().minus(since).compareTo(span) < 0;
  }
}
