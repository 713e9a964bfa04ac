package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Erasure;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What no restore takes back, although it followed the restored instant.
 *
 * @param time the restored instant
 * @param own the newest catalog of the same cluster
 * @param served others that share some of its history, and whose changes hold too: of relatives, or
 *     its own from before a recovery
 */
public record LastingChanges(Catalog restored, long time, Catalog own, List<Catalog> served) {
  /** The restored catalog, with the changes that no restore undoes. */
  public Catalog applied() {
    Catalog amended = restored.with(changes());
    return amended
        .with(firstPosts(amended))
        .with(List.of(new Change.PutPurges(KeyFieldRules.purgesAfter(restored, amended))));
  }

  public List<Change> changes() {
    List<Change> all = new ArrayList<>(erasures());
    all.addAll(signOn());
    for (Catalog later : Stream.concat(Stream.of(own), served.stream()).toList()) {
      Catalog amended = restored.with(all);
      all.addAll(revocations(amended, later));
      all.addAll(LaterKeyFields.changes(amended, later, later.equals(own)));
      if (hasNewReaders(later)) {
        all.addAll(restrictions(amended, later));
      }
    }
    return all;
  }

  /** In words, what would differ if one more cluster had served. */
  public List<String> furtherIn(List<Catalog> relative) {
    List<Catalog> more = Stream.concat(served.stream(), relative.stream()).toList();
    Map<String, Object> with =
        withdrawalsOf(new LastingChanges(restored, time, own, more).applied());
    Map<String, Object> without = withdrawalsOf(applied());
    return with.keySet().stream()
        .filter(kind -> !Objects.equals(with.get(kind), without.get(kind)))
        .sorted()
        .toList();
  }

  private static Map<String, Object> withdrawalsOf(Catalog catalog) {
    return Map.of(
        "erasures", List.copyOf(catalog.allErasures()),
        "revocations", catalog.tokens().stream().filter(Token::active).collect(Collectors.toSet()),
        "fewer `readers`", catalog.readers().teams(),
        "another `key_of`", LaterKeyFields.declarationsOf(catalog),
        "another `oidc`", Optional.ofNullable(catalog.signOn()));
  }

  /** Whether {@link #applied} reads what a change sets. Each of these stands without the others. */
  public static boolean restsOn(Change change) {
    return change instanceof Change.PutToken
        || (change instanceof Change.PutTable(var table)
            && (table.httpBesideKafka()
                || table.schema().fields().stream().anyMatch(field -> field.keyOf() != null)))
        || change instanceof Change.PutReaders
        || change instanceof Change.AddErasure
        || change instanceof Change.PutSignOn
        || (change instanceof Change.AddAudit(var entry)
            && entry.subject().equals(SignOnDefinition.SUBJECT));
  }

  /** The restore then opens a gap in the Kafka tables that were posted rows only later. */
  private List<Change> firstPosts(Catalog amended) {
    return amended.tables().stream()
        .filter(table -> table.kafka() != null && !table.takesHttpRows())
        .filter(
            table ->
                Stream.concat(Stream.of(own), served.stream())
                    .anyMatch(
                        later ->
                            later.findTable(table.name()) instanceof Table since
                                && since.takesHttpRows()))
        .<Change>map(table -> new Change.PutTable(table.withHttpBesideKafka()))
        .toList();
  }

  private static List<Change> revocations(Catalog restored, Catalog later) {
    List<Change> changes = new ArrayList<>();
    for (Token token : restored.tokens()) {
      if (token.active()
          && later.findToken(token.name()) instanceof Token since
          && since.hash().equals(token.hash())
          && !since.active()) {
        changes.add(new Change.PutToken(token.revoked(since.revokedAt())));
        changes.add(audit(since.revokedAt(), "revoke_token", token.name()));
      }
    }
    return changes;
  }

  private List<Change> erasures() {
    Set<Erasure> known = new HashSet<>();
    restored.allErasures().forEach(one -> known.add(identityOf(one)));
    List<Erasure> added =
        new ArrayList<>(
            own.allErasures().stream()
                .filter(one -> known.add(identityOf(one)))
                .map(one -> one.since() > time ? one : one.repeatedAt(time + 1))
                .toList());
    Map<Erasure, Long> lastOfKey = new HashMap<>();
    known.forEach(one -> lastOfKey.merge(keyOf(one), one.at(), Math::max));
    List<Erasure> others =
        served.stream()
            .flatMap(relative -> relative.allErasures().stream())
            .sorted(Comparator.comparingLong(Erasure::at).reversed())
            .toList();
    Set<Erasure> lostInRecovery =
        served.stream()
            .filter(this::isOfSameCluster)
            .flatMap(before -> before.allErasures().stream())
            .collect(Collectors.toSet());
    for (Erasure one : others) {
      if (one.at() > lastOfKey.getOrDefault(keyOf(one), Times.BEGINNING)) {
        // The restored instants were answered without it, and their purges have passed it by.
        long since = Math.max(one.since(), time + 1);
        long at = lostInRecovery.contains(one) ? one.at() : Math.max(one.at(), time + 1);
        lastOfKey.put(keyOf(one), at);
        long reach = Math.max(one.datedAhead(), one.through(Times.NEVER) - one.at());
        added.add(
            new Erasure(
                one.entityType(),
                one.place(),
                one.digest(),
                at,
                reach,
                one.takesStaged(),
                null,
                since - at));
      }
    }
    return added.stream()
        .sorted(Comparator.comparingLong(Erasure::since))
        .flatMap(
            one ->
                Stream.of(
                    new Change.AddErasure(one),
                    audit(one.since(), ErasureRules.ACTION, ErasureRules.SUBJECT)))
        .toList();
  }

  private boolean isOfSameCluster(Catalog other) {
    return other.cluster().id().equals(restored.cluster().id());
  }

  /** The same for an erasure and its repetition. */
  private static Erasure identityOf(Erasure one) {
    return new Erasure(one.entityType(), one.place(), one.digest(), one.at(), 0);
  }

  private static Erasure keyOf(Erasure one) {
    return new Erasure(one.entityType(), one.place(), one.digest(), 0, 0);
  }

  /**
   * A list is old if the cluster has had it, or was restored after it, and has changed it since.
   */
  private boolean hasNewReaders(Catalog later) {
    List<AuditEntry> ancestry = restored.auditLog().restores().toList();
    long begun = ancestry.isEmpty() ? 0 : ancestry.getFirst().time();
    long parted =
        later
            .auditLog()
            .restores()
            .filter(restore -> !ancestry.contains(restore))
            .mapToLong(AuditEntry::time)
            .min()
            .orElse(0);
    long changedAt = later.readers().changedAt();
    return isOfSameCluster(later)
        ? changedAt > time
            || restored.cluster().lost().stream().anyMatch(lost -> lost.contains(changedAt))
        : changedAt > Math.max(own.readers().changedAt(), restored.readers().changedAt())
            || changedAt > Math.max(begun, parted);
  }

  /** A team that has lost the right to read does not get it back. */
  private static List<Change> restrictions(Catalog restored, Catalog later) {
    List<Change> changes = new ArrayList<>();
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
      long newest = Math.max(changedAt, restored.readers().changedAt());
      changes.add(new Change.PutReaders(new Readers(teams, newest)));
    }
    return changes;
  }

  /** The newest groups and issuer hold, and are in doubt as long as the restored ones would be. */
  private List<Change> signOn() {
    if (!(restored.signOn() instanceof SignOn old)) {
      return List.of();
    }
    Catalog newest =
        Stream.concat(Stream.of(own), served.stream())
            .reduce(
                restored, (one, other) -> signOnChange(other) > signOnChange(one) ? other : one);
    SignOn kept =
        newest.lastSignOn() instanceof SignOn newer
            ? new SignOn(newer.definition(), old.appliedAt(), newer.firstIssuer())
            : null;
    long changedAt = signOnChange(newest) == Times.NEVER ? time + 1 : signOnChange(newest);
    return old.equals(kept)
        ? List.of()
        : List.of(new Change.PutSignOn(kept), audit(changedAt, "apply", SignOnDefinition.SUBJECT));
  }

  /** If it is off and only the annex can say since when, that counts as the newest change. */
  private static long signOnChange(Catalog catalog) {
    OptionalLong audited =
        catalog.audit().stream()
            .filter(entry -> entry.subject().equals(SignOnDefinition.SUBJECT))
            .mapToLong(AuditEntry::time)
            .max();
    if (catalog.signOn() instanceof SignOn inForce) {
      return Math.max(inForce.appliedAt(), audited.orElse(0));
    }
    boolean wasOn =
        catalog.auditLog().pages().stream()
            .anyMatch(page -> page.mayHave(SignOnDefinition.SUBJECT));
    return audited.orElse(wasOn ? Times.NEVER : 0);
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
