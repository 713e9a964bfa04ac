package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.models.ScoreSet;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * When an attempt at a change may still take effect. A caller that gives up waits out the deadline.
 * One that is killed can't, so its attempt must also give way to whatever is done next.
 *
 * @param sentAt a time of the cluster's from before the attempt left its caller
 * @param deadline the last time at which it may change anything
 */
public record Validity(long sentAt, long deadline) {
  public static final Validity UNLIMITED = new Validity(Times.NEVER, Times.NEVER);

  /** These only add something of their own, so they neither undo nor can be undone. */
  private static final Set<String> ADDITIONS =
      Set.of(
          "register_model",
          "begin_load",
          "count_load",
          "monitor_failed",
          ErasureRules.ACTION,
          ScoreSet.AUDITED_AS);

  /** Whether something that the changes are about has changed since the attempt was sent. */
  boolean isOvertaken(Catalog catalog, List<Change> changes) {
    if (sentAt == Times.NEVER) {
      return false;
    }
    Set<String> changedSince =
        catalog.audit().reversed().stream()
            .takeWhile(entry -> entry.time() > sentAt)
            .filter(Validity::alters)
            .map(AuditEntry::subject)
            .collect(Collectors.toSet());
    return changes.stream()
        .anyMatch(
            change ->
                change instanceof Change.AddAudit(AuditEntry entry)
                    && alters(entry)
                    && changedSince.contains(entry.subject()));
  }

  private static boolean alters(AuditEntry entry) {
    return !ADDITIONS.contains(entry.action());
  }
}
