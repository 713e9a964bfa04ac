package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.catalog.access.Token;
import dev.furrow.core.Erasure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What no restore takes back, although it followed the restored instant. */
public final class LastingChanges {
  private LastingChanges() {}

  /**
   * The restored catalog, with the changes that no restore undoes.
   *
   * @param later the newest catalog of the same cluster, or of one that shares its history
   */
  public static Catalog applied(Catalog restored, Catalog later) {
    List<Change> changes = new ArrayList<>();
    addRevocations(restored, later, changes);
    addRestrictions(restored, later, changes);
    addSignOn(restored, later, changes);
    addErasures(restored, later, changes);
    return restored.with(changes);
  }

  /** Whether {@link #applied} reads what a change sets. Each of these stands without the others. */
  public static boolean restsOn(Change change) {
    return change instanceof Change.PutToken
        || change instanceof Change.PutReaders
        || change instanceof Change.AddErasure;
  }

  private static void addRevocations(Catalog restored, Catalog later, List<Change> changes) {
    for (Token token : restored.tokens()) {
      if (token.active()
          && later.findToken(token.name()) instanceof Token since
          && since.hash().equals(token.hash())
          && !since.active()) {
        changes.add(new Change.PutToken(token.revoked(since.revokedAt())));
        changes.add(audit(since.revokedAt(), "revoke_token", token.name()));
      }
    }
  }

  private static void addErasures(Catalog restored, Catalog later, List<Change> changes) {
    Set<Erasure> known = new HashSet<>(restored.allErasures());
    for (Erasure erasure : later.allErasures()) {
      if (known.add(erasure)) {
        changes.add(new Change.AddErasure(erasure));
        changes.add(audit(erasure.at(), ErasureRules.ACTION, ErasureRules.SUBJECT));
      }
    }
  }

  /** A team that has lost the right to read does not get it back. */
  private static void addRestrictions(Catalog restored, Catalog later, List<Change> changes) {
    Map<String, List<String>> teams = new HashMap<>(restored.readers().teams());
    Set<String> targets = new HashSet<>();
    restored.tables().forEach(table -> targets.add(table.name()));
    restored.views().forEach(view -> targets.add(view.id().toString()));
    long changedAt = later.readers().changedAt();
    later
        .readers()
        .teams()
        .forEach(
            (target, allowed) -> {
              List<String> left =
                  teams.getOrDefault(target, allowed).stream().filter(allowed::contains).toList();
              if (targets.contains(target) && !left.equals(teams.put(target, left))) {
                changes.add(audit(changedAt, "restrict_readers", target));
              }
            });
    if (!teams.equals(restored.readers().teams())) {
      changes.add(new Change.PutReaders(new Readers(teams, changedAt)));
    }
  }

  /** The later groups and issuer hold, and are in doubt as long as the restored ones would be. */
  private static void addSignOn(Catalog restored, Catalog later, List<Change> changes) {
    if (restored.signOn() instanceof SignOn old) {
      SignOn kept =
          later.signOn() instanceof SignOn newer
              ? new SignOn(newer.definition(), old.appliedAt())
              : null;
      if (!old.equals(kept)) {
        changes.add(new Change.PutSignOn(kept));
        long changedAt =
            later.audit().stream()
                .filter(entry -> entry.subject().equals(SignOnDefinition.SUBJECT))
                .mapToLong(AuditEntry::time)
                .max()
                .orElse(old.appliedAt());
        changes.add(audit(changedAt, "apply", SignOnDefinition.SUBJECT));
      }
    }
  }

  private static Change audit(long time, String action, String subject) {
    return new Change.AddAudit(
        new AuditEntry(
            time,
            Actor.CLUSTER.name(),
            Actor.CLUSTER.team(),
            action,
            subject,
            "kept from after the restored instant",
            null));
  }
}
