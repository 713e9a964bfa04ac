package dev.furrow.faults.workload;

import dev.furrow.faults.history.Feature;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Backfills, nightly runs and stopped views, none of which may change an answer. */
final class Chores {
  /** A version of {@link Feature#BACKFILLED}; 0 before the first. */
  record Backfill(int version, long definedAt) {}

  private final Session session;
  private final boolean runsNightly;
  private volatile Backfill newest = new Backfill(0, 0);

  Chores(Session session, boolean runsNightly) {
    this.runsNightly = runsNightly;
    this.session = session;
  }

  Backfill newestBackfill() {
    return newest;
  }

  /** For one thread only. */
  void next(RandomGenerator random) {
    switch (random.nextInt(3)) {
      case 0 -> {
        if (runsNightly) {
          session.insist("nightly", Session.post("/v1/nightly", Map.of()), random);
        }
      }
      case 1 ->
          stopForAWhile(Session.pick(List.of(Feature.COUNT, Feature.PEAK), random).view, random);
      default -> defineNextVersion(random);
    }
  }

  private void stopForAWhile(String view, RandomGenerator random) {
    String path = "/v1/views/" + session.run + "_" + view;
    session.insist("stop", Session.post(path + "/stop", Map.of()), random);
    Pace.sleep(Duration.ofMillis(random.nextInt(1000)));
    session.insist("resume", Session.post(path + "/resume", Map.of()), random);
  }

  private void defineNextVersion(RandomGenerator random) {
    int version = newest.version() + 1;
    String view =
        SetUp.view(session.run, Feature.BACKFILLED.view + version, List.of(Feature.BACKFILLED));
    long definedAt = session.apply("late.yaml", "views: [" + view + "]", random);
    if (definedAt != 0) {

      newest = new Backfill(version, definedAt);
    }
  }
}
