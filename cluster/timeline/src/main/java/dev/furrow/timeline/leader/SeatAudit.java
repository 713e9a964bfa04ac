package dev.furrow.timeline.leader;

import dev.furrow.catalog.AuditLog;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.registry.Command;
import dev.furrow.timeline.recovery.Voter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the audit log's list of members current, also where an earlier leader could not. */
final class SeatAudit {

  private final Proposer proposer;
  private @Nullable List<Voter> audited;
  private CompletableFuture<?> noting = CompletableFuture.completedFuture(null);

  SeatAudit(Proposer proposer) {
    this.proposer = proposer;
  }

  /** Starts from the audit log's last word, or with none from before this member was seated. */
  void begin(Catalog catalog, List<Voter> firstVoters) {
    if (audited == null) {
      audited = lastAudited(catalog).orElse(firstVoters);
    }
  }

  /** A note that is lost, or that would overtake another, is made at a later call. */
  void record(List<Voter> voters) {
    List<Voter> before = Objects.requireNonNull(audited);
    if (noting.isDone() && !Set.copyOf(before).equals(Set.copyOf(voters))) {
      var note =
          new Command.Note(AuditLog.CHANGE_MEMBERS, "registry", before + " to " + voters, null);
      noting = proposer.propose(note).thenRun(() -> audited = voters);
    }
  }

  /** What comes before a restore is about another cluster's members. */
  private static Optional<List<Voter>> lastAudited(Catalog catalog) {
    return catalog
        .auditLog()
        .landmarks()
        .takeWhile(entry -> !entry.action().equals(AuditLog.RESTORE))
        .findFirst()
        .map(AuditEntry::detail)
        .map(detail -> detail.substring(detail.lastIndexOf('[') + 1, detail.length() - 1))
        .map(names -> Stream.of(names.split(", ", -1)).map(Voter::parse).toList());
  }
}
