package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.RESTORE;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Holds what a restored cluster has in the end against the original, by docs/guides/backup.md. */
record RestoreCheck(History history, Findings findings, Fact.Restore restore) {
  void run() {
    if (restore.answersLostTime()) {
      findings.add(RESTORE, "it did not refuse an instant between the backup and the restore");
    }
    for (Fact.Restored restored : history.facts(Fact.Restored.class)) {
      switch (restored.held()) {
        case Fact.StoredRows rows -> compareRows(rows);
        case Fact.StoredRejects rejects ->
            compare(
                "bad records",
                history.facts(Fact.StoredRejects.class).stream().flatMap(r -> r.values().stream()),
                rejects.values().stream());
        case Fact.AuditLog log ->
            compare(
                "the audit log",
                history.facts(Fact.AuditLog.class).stream()
                    .filter(Fact.AuditLog::whole)
                    .flatMap(this::backedUp),
                backedUp(log));
        default -> throw new IllegalArgumentException("no check for " + restored);
      }
    }
  }

  private void compareRows(Fact.StoredRows restored) {
    String what = restored.table() + " of entity " + restored.entity();
    List<Fact.StreamedVersion> original =
        history.facts(Fact.StoredRows.class).stream()
            .filter(rows -> rows.table() == restored.table() && rows.entity() == restored.entity())
            .flatMap(rows -> rows.versions().stream())
            .toList();
    compare(
        what + " up to the backup", versions(original, true), versions(restored.versions(), true));
    Stream<Row> expected =
        switch (restored.table()) {
          case TOPIC, LEDGER -> versions(original, false).map(Fact.StreamedVersion::row);
          case EVENTS ->
              restore.written().stream().filter(row -> row.entity() == restored.entity());
          default -> Stream.empty();
        };
    compare(
        what + " since",
        expected,
        versions(restored.versions(), false).map(Fact.StreamedVersion::row));
  }

  private Stream<Fact.StreamedVersion> versions(List<Fact.StreamedVersion> all, boolean backedUp) {
    return all.stream()
        .filter(version -> (version.acceptedAt() <= restore.backedUpAt()) == backedUp);
  }

  private Stream<Fact.AuditEntry> backedUp(Fact.AuditLog log) {
    return log.entries().stream().filter(entry -> entry.time() <= restore.backedUpAt());
  }

  private void compare(String what, Stream<?> expected, Stream<?> found) {
    Map<Object, Integer> surplus = new HashMap<>();
    found.forEach(item -> surplus.merge(item, 1, Integer::sum));
    expected.forEach(item -> surplus.merge(item, -1, Integer::sum));
    surplus.forEach(
        (item, count) -> {
          if (count != 0) {
            findings.add(RESTORE, what + (count < 0 ? " lacks " : " has too often ") + item);
          }
        });
  }
}
