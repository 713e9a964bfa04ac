package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.List;
import java.util.Set;

/** Holds what the files had against what was called purged, by docs/guides/erasure.md. */
final class PurgeCheck {
  /** These leave or bring back a folder that the cluster did not have when it purged. */
  private static final Set<String> STRAY_FOLDERS =
      Set.of("OLD_DISK", "LOST_NODES", "JOIN_AND_LEAVE");

  private PurgeCheck() {}

  static void run(History history, Findings findings) {
    List<Op<Fact.FileSearch>> searches =
        history.all(Fact.FileSearch.class).stream()
            .filter(op -> !mayMeetStrayFolder(op, history))
            .toList();
    for (Op<Fact.FileSearch> op : searches) {
      for (Fact.PurgedText purged : op.fact().purged()) {
        if (op.fact().found().get(purged.text()) instanceof List<String> files) {
          findings.add(Promise.PURGED_BYTES, op, purged.text() + " is purged, but in " + files);
        }
      }
    }
    for (Fact.KeptText kept : history.facts(Fact.KeptText.class)) {
      if (searches.stream().noneMatch(op -> op.fact().found().containsKey(kept.text()))) {
        findings.add(Promise.COVERAGE, "no search after a purge found the text that was kept");
      }
    }
  }

  /** Such a folder is excused until a later erasure is purged. */
  private static boolean mayMeetStrayFolder(Op<Fact.FileSearch> search, History history) {
    long newest =
        search.fact().purged().stream().mapToLong(Fact.PurgedText::erasedAt).max().orElse(0);
    return history.all(Fact.Fault.class).stream()
        .filter(fault -> STRAY_FOLDERS.contains(fault.fact().kind()))
        .anyMatch(
            fault ->
                fault.overlaps(search)
                    || (fault.end() < search.start()
                        && newest <= history.knownBefore(fault.end())));
  }
}
