package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Checker;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.check.Verdict;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.nemesis.FaultKind;
import dev.furrow.faults.nemesis.RestoreFault;
import dev.furrow.faults.workload.Intensity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class GovernanceRunTest {
  private static final List<FaultKind> KINDS =
      List.of(FaultKind.KILL_ALL, FaultKind.OLD_DISK, FaultKind.PAUSE);

  @Test
  void whatMustGoIsGoneInSpiteOfFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    Path file = dir.resolve("history.jsonl");
    new LocalRun(dir, 1, 3, 0, KINDS, KINDS.size(), new Intensity(4, 0, false, false, false, true))
        .record(file, System.err::println);

    History history = History.read(file);
    Verdict verdict = Checker.check(history);

    System.err.println(verdict);
    // ShortMixTest holds pauses to their limit.
    assertThat(verdict.examples())
        .as("violations; the history and logs are in " + dir)
        .filteredOn(line -> !line.startsWith(Promise.AVAILABILITY.name()))
        .isEmpty();
    assertThat(verdict.faults()).containsKey(RestoreFault.KIND);
    assertThat(verdict.answered())
        .containsKeys(
            "peek",
            "fleetingread",
            "accountread",
            "mirrorread",
            "monitoredmoves",
            "restored",
            "filesearch");
    History forged =
        new History(history.all().stream().map(GovernanceRunTest::withoutRestoredRows).toList());
    assertThat(Checker.check(forged).violations()).containsKey(Promise.RESTORE);
    History misplaced = new History(history.all().stream().map(GovernanceRunTest::moved).toList());
    assertThat(Checker.check(misplaced).violations()).containsKey(Promise.CHANGE_FEEDS);
  }

  /** As if a mirror had stored the database's rows for other entities. */
  private static Op<?> moved(Op<?> op) {
    return op.fact() instanceof Fact.MirrorChange change
        ? op.with(new Fact.MirrorChange(change.entity() ^ 1, change.id(), change.amount()))
        : op;
  }

  /** As if a node had taken a shard that it had only begun to fetch for a whole one. */
  private static Op<?> withoutRestoredRows(Op<?> op) {
    return op.fact() instanceof Fact.Restored(Fact.StoredRows rows) && rows.entity() == 0
        ? new Op<>(
            op.start(),
            op.end(),
            op.node(),
            null,
            null,
            new Fact.Restored(new Fact.StoredRows(rows.table(), 0, List.of())))
        : op;
  }
}
