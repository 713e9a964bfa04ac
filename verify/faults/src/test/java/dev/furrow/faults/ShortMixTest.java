package dev.furrow.faults;

import static dev.furrow.faults.nemesis.FaultKind.BROKER_KILL;
import static dev.furrow.faults.nemesis.FaultKind.EMPTY_DISK;
import static dev.furrow.faults.nemesis.FaultKind.KILL;
import static dev.furrow.faults.nemesis.FaultKind.KILL_ALL;
import static dev.furrow.faults.nemesis.FaultKind.PAUSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Checker;
import dev.furrow.faults.check.Verdict;
import dev.furrow.faults.history.History;
import dev.furrow.faults.nemesis.FaultKind;
import dev.furrow.faults.workload.Intensity;
import dev.furrow.testing.OwnCores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@OwnCores
class ShortMixTest {
  private static final List<FaultKind> MIX =
      List.of(KILL, PAUSE, EMPTY_DISK, KILL_ALL, BROKER_KILL);

  private static final Intensity INTENSITY = new Intensity(1, 0);

  @Test
  void everyPromiseHoldsThroughAShortMixOfFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    Path file = dir.resolve("history.jsonl");
    new LocalRun(dir, 1, 3, 0, MIX, MIX.size(), INTENSITY).record(file, System.err::println);
    History history = History.read(file);

    var checker = Checker.ofCopies(history);
    Verdict verdict = checker.apply(history);

    System.err.println(verdict);
    assertThat(verdict.examples()).as("violations; the history and logs are in " + dir).isEmpty();
    assertThat(verdict.faults()).hasSameSizeAs(MIX);
    for (Forgery forgery : Forgery.values()) {
      assertThat(checker.apply(forgery.of(history)).violations())
          .as("what the checker makes of " + forgery)
          .containsKey(forgery.breaks);
    }
  }
}
