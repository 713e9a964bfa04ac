package dev.furrow.faults;

import static dev.furrow.faults.nemesis.FaultKind.BROKER_PAUSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Checker;
import dev.furrow.faults.history.History;
import dev.furrow.faults.workload.Intensity;
import dev.furrow.testing.OwnCores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@OwnCores
class WideWorkloadTest {
  /** One node is enough to try the checks themselves, and keeps the test short. */
  @Test
  void aSoundHistoryPassesAndNoForgeryOfItDoes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    Path file = dir.resolve("history.jsonl");
    new LocalRun(dir, 1, 1, 0, List.of(BROKER_PAUSE), 2, new Intensity(3, 0, true, false, false))
        .record(file, WideForgery.premises(), System.err::println);
    History history = History.read(file);

    var checker = Checker.ofCopies(history);
    assertThat(checker.apply(history).examples()).as("violations; see " + dir).isEmpty();
    for (WideForgery forgery : WideForgery.values()) {
      assertThat(checker.apply(forgery.of(history)).examples())
          .as("what the checker makes of " + forgery)
          .anyMatch(example -> example.matches(forgery.complaint + ".*"));
    }
  }
}
