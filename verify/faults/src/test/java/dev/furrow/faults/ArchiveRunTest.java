package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.nemesis.FaultKind;
import dev.furrow.faults.workload.Intensity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ArchiveRunTest {
  @Test
  void aRunThatNeverTookItsArchiveAwayStillRestoresFromIt(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    Path file = dir.resolve("history.jsonl");
    new LocalRun(dir, 1, 1, 0, List.of(FaultKind.ARCHIVE_AWAY), 0, new Intensity(4, 0))
        .record(file, System.err::println);

    History history = History.read(file);
    assertThat(history.facts(Fact.Restore.class))
        .as("the restores, beside %s", history.facts(Fact.Incident.class))
        .hasSize(1);
  }
}
