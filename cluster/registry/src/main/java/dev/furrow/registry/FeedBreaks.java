package dev.furrow.registry;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.shards.FeedKey;
import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TimeRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the proof that a mirror follows its database, and each break in it as a gap. */
final class FeedBreaks {
  private FeedBreaks() {}

  static Result report(Deliberation deliberation, Command.ReportFeedProof command) {
    requireMirror(deliberation, command.tableId());
    Partitions topic = topicOf(deliberation, command.tableId());
    // A former owner of the first partition may report late.
    if (!(topic.proof() instanceof FeedProof known)
        || known.snapshotAt() <= command.proof().snapshotAt()) {
      deliberation.change(new Change.PutPartitions(topic.withProof(command.proof())));
    }
    return deliberation.done();
  }

  static Result report(Deliberation deliberation, Command.ReportFeedBreak command) {
    Table table = requireMirror(deliberation, command.tableId());
    record(deliberation, table, command.found(), command.lostAfter());
    return deliberation.done();
  }

  /** A change can't find a row that was stored under other columns. */
  static Result report(Deliberation deliberation, Command.ReportFeedKey command) {
    Table table = requireMirror(deliberation, command.tableId());
    Partitions topic = topicOf(deliberation, table.id());
    FeedKey known = topic.key();
    FeedKey seen = command.key();
    if (known != null && known.columns().equals(seen.columns())) {
      return deliberation.done();
    }
    FeedKey later = known == null || known.since() <= seen.since() ? seen : known;
    deliberation.change(new Change.PutPartitions(topic.withKey(later)));
    if (later.cameWithSnapshot()) {
      return deliberation.done();
    }
    if (known != null) {
      String detail = "its primary key has other columns than its stored rows had";
      record(
          deliberation,
          table,
          new FeedBreak(FeedBreak.Kind.KEY, later.since(), detail),
          later.since());
    } else if (!seen.columns().isEmpty()
        && !deliberation
            .catalog
            .cluster()
            .follows(Level.V0_7, requireNonNull(table.connector()).since())) {
      String detail =
          "an earlier release kept only one of the rows that differed just in %s"
              .formatted(String.join(", ", seen.columns()));
      record(
          deliberation,
          table,
          new FeedBreak(FeedBreak.Kind.OLD_KEY, seen.since(), detail),
          deliberation.time - 1);
    }
    return deliberation.done();
  }

  private static Partitions topicOf(Deliberation deliberation, int tableId) {
    if (deliberation.catalog.findPartitions(tableId) instanceof Partitions topic) {
      return topic;
    }
    throw FurrowException.unavailable("the topic's partitions are not known yet");
  }

  private static Table requireMirror(Deliberation deliberation, int tableId) {
    Table table = deliberation.catalog.table(tableId);
    if (!table.isMirror() || !deliberation.since(Level.V0_7)) {
      throw FurrowException.refused(table.name() + " keeps no proof of a change feed");
    }
    return table;
  }

  /** Finding a break again changes nothing, even if its gap has been closed since. */
  private static void record(
      Deliberation deliberation, Table table, FeedBreak found, long lostAfter) {
    List<Gap> ofKind =
        deliberation.catalog.history(table.id()).gaps().stream()
            .filter(gap -> gap.key().startsWith(found.kind().prefix()))
            .toList();
    boolean isKnown =
        found.kind() != FeedBreak.Kind.DEFINITION
            && found.kind() != FeedBreak.Kind.ZONE
            && ofKind.stream().anyMatch(gap -> gap.sentAt() >= found.sentAt());
    if (isKnown || found.sentAt() < requireNonNull(table.connector()).sweptAt()) {
      return;
    }
    Gap open = ofKind.stream().filter(gap -> !gap.closed()).findAny().orElse(null);
    TimeRange range = new TimeRange(LostTimes.firstOf(table), deliberation.time);
    Gap.Acceptance acceptance = open == null ? null : open.latest().acceptance();
    if (found.kind() == FeedBreak.Kind.OLD_KEY || found.kind() == FeedBreak.Kind.ZONE) {
      acceptance =
          new Gap.Acceptance(
              deliberation.time, range, Actor.CLUSTER.name(), "its rows may be right");
    }
    Gap.Version version =
        new Gap.Version(
            deliberation.time,
            range,
            Math.min(open == null ? lostAfter : open.latest().lostAfter(), deliberation.time - 1),
            GapRules.shortened(found.detail()),
            acceptance,
            LostTimes.aheadOf(table, Gap.Cause.BROKEN, range));
    if (open != null) {
      GapRules.save(deliberation, open.with(version).sentAt(found.sentAt()), "resize_gap", null);
      return;
    }
    long id = deliberation.catalog.cluster().numberAfter(deliberation.soFar().lastGapId());
    String key = found.kind().prefix() + id;
    Gap gap = new Gap(id, table.id(), key, Gap.Cause.BROKEN, List.of(version), Times.NEVER);
    GapRules.save(deliberation, gap.sentAt(found.sentAt()), "open_gap", null);
  }

  /**
   * A change finds its row by reading {@code before} as {@code after} was read then. So the stored
   * rows hold only while the rules stay, or are widened to take what they had rejected.
   */
  static void judgeEdit(ApplyPlan plan, Table before, Table table) {
    List<String> edits =
        before.isMirror() && table.isMirror() ? editsOfReading(before, table) : List.of();
    if (edits.isEmpty()) {
      return;
    }
    Deliberation deliberation = plan.deliberation;
    String what = String.join(", ", edits);
    if (!deliberation.since(Level.V0_7)) {
      plan.conflicts(
          table.name(),
          "its %s can't change during an upgrade; run `furrow upgrade finish` first"
              .formatted(what));
      return;
    }
    recordNow(
        deliberation,
        table,
        FeedBreak.Kind.DEFINITION,
        "its stored rows were read with another " + what);
  }

  /** A change of a row whose local time now means another instant would not find that row. */
  static void judgeLaw(Deliberation deliberation, Table table, LocalDays next) {
    TimeRange stored =
        new TimeRange(LostTimes.firstOf(table), LostTimes.lastDated(table, deliberation.time));
    if (table.isMirror()
        && deliberation.since(Level.V0_7)
        && table.days() instanceof LocalDays own
        && own.differsWithin(stored, next)) {
      String detail = "its stored rows were read by earlier rules of " + next.zone();
      recordNow(deliberation, table, FeedBreak.Kind.ZONE, detail);
    }
  }

  /** No snapshot that has been seen can make up for it, however fast the connector's clock is. */
  private static void recordNow(
      Deliberation deliberation, Table table, FeedBreak.Kind kind, String detail) {
    long after = Math.max(deliberation.time, requireNonNull(table.connector()).sweptAt());
    if (deliberation.catalog.findPartitions(table.id()) instanceof Partitions topic
        && topic.proof() instanceof FeedProof proof) {
      after = Math.max(after, Math.max(proof.sentAt(), proof.snapshotAt()));
    }
    record(deliberation, table, new FeedBreak(kind, after, detail), deliberation.time - 1);
  }

  private static List<String> editsOfReading(Table before, Table table) {
    List<String> edits = new ArrayList<>();
    TimeRules old = before.schema().timeRules();
    TimeRules rules = table.schema().timeRules();
    // Without a zone, a format's times were taken for UTC.
    noteReplaced(edits, "time_zone", old.lacksZone() ? "UTC" : old.zone(), rules.zone());
    noteReplaced(edits, "time_unit", old.unit(), rules.unit());
    noteReplaced(edits, "time_format", old.format(), rules.format());
    Connector former = requireNonNull(before.connector());
    before
        .schema()
        .columns()
        .filter(column -> !before.schema().stepsTo(column).equals(table.schema().stepsTo(column)))
        .forEach(column -> edits.add("path of " + column));
    if (former.viewId() instanceof String id
        && before.schema().columns().noneMatch(id::equals)
        && !before.schema().stepsTo(id).equals(table.schema().stepsTo(id))) {
      edits.add("path of " + id);
    }
    KafkaSettings kafka = requireNonNull(table.kafka());
    requireNonNull(before.kafka())
        .renamed()
        .forEach(
            (name, column) ->
                noteReplaced(edits, "meaning of " + name, column, kafka.renamed().get(name)));
    Connector connector = requireNonNull(kafka.connector());
    // Until a snapshot has gone by these names, they may only have been mistyped.
    if (former.hasSwept()) {
      noteReplaced(edits, "topic.prefix", former.name(), connector.name());
      if (!former.isOfTable(connector.table()) && !connector.isOfTable(former.table())) {
        edits.add("table");
      }
    }
    return edits;
  }

  private static void noteReplaced(
      List<String> edits, String what, @Nullable String old, @Nullable String next) {
    if (old != null && next != null && !old.equals(next)) {
      edits.add(what);
    }
  }
}
