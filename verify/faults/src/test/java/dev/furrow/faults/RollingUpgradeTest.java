package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Checker;
import dev.furrow.faults.check.Verdict;
import dev.furrow.faults.history.Fact;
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
class RollingUpgradeTest {
  /** Three nodes go forward, one back and forward again, and one returns too late. */
  private static final int RESTARTS = 6;

  @Test
  void twoBuildsServeTogetherUntilTheUpgradeIsFinished(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    NextBuild.writeTo(dir.resolve("next-lib"));
    Path file = dir.resolve("history.jsonl");
    new LocalRun(
            dir,
            1,
            3,
            0,
            List.of(FaultKind.UPGRADE),
            RESTARTS,
            new Intensity(3, 0, true, false, false))
        .record(file, System.err::println);

    History history = History.read(file);
    Verdict verdict = Checker.check(history);

    assertThat(verdict.examples()).as("violations; the history and logs are in " + dir).isEmpty();
    assertThat(verdict.faults()).containsEntry("UPGRADE", (long) RESTARTS);
    List<Fact.AuditEntry> audit =
        history.facts(Fact.AuditLog.class).stream()
            .filter(Fact.AuditLog::whole)
            .findFirst()
            .orElseThrow()
            .entries();
    assertThat(audit)
        .map(Fact.AuditEntry::action)
        .containsOnlyOnce("raise_level", NextBuild.MIGRATED);
    assertThat(audit)
        .filteredOn(entry -> entry.action().equals("rollback"))
        .map(entry -> entry.detail().endsWith(NextBuild.OTHER_WORDS))
        .as("each build has led")
        .contains(true, false);
  }
}
