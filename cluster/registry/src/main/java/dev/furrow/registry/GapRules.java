package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A gap's life: opened and ended by the node that finds it, then closed or accepted by a team. */
final class GapRules {
  private static final int MAX_DETAIL = 1_000;

  /** Bounds one entry's work. Any older holes are recorded with the next load. */
  private static final int MAX_NEW_HOLES = 100;

  private GapRules() {}

  static Result open(Deliberation deliberation, Command.OpenGap command) {
    Table table = deliberation.catalog.table(command.tableId());
    StreamSettings stream = table.stream();
    if (stream == null) {
      throw FurrowException.badInput(table.name() + " has no stream to have a gap in");
    }
    // The stream never claimed to have anything earlier, but a deletion may be meant for such a
    // row.
    boolean reachesBack = command.key().startsWith(Gap.UNTRACED) && deliberation.since(Level.V0_5);
    long oldest = reachesBack ? table.origin() : Math.max(stream.completeFrom(), table.origin());
    long from = Math.max(command.range().from(), oldest);
    long to = command.range().to();
    long lostAfter = Math.min(command.lostAfter(), deliberation.time - 1);
    Gap known = deliberation.catalog.history(table.id()).findGap(command.key());
    if (known != null) {
      TimeRange before = known.latest().range();
      long end = to == Times.NEVER ? before.to() : Math.max(before.to(), to);
      resize(
          deliberation,
          known,
          new TimeRange(Math.min(before.from(), from), end),
          Math.min(known.latest().lostAfter(), lostAfter),
          command.detail());
    } else if (from < to && !isForOptionalField(table, command.key())) {
      add(
          deliberation,
          nextId(deliberation),
          table,
          command.key(),
          command.cause(),
          new TimeRange(from, to),
          lostAfter,
          command.detail());
    }
    return deliberation.done();
  }

  static long nextId(Deliberation deliberation) {
    return deliberation.catalog.cluster().numberAfter(deliberation.catalog.lastGapId());
  }

  static void add(
      Deliberation deliberation,
      long id,
      Table table,
      String key,
      Gap.Cause cause,
      TimeRange range,
      long lostAfter,
      String detail) {
    Gap.Acceptance acceptance =
        Gap.isDoubt(cause, key)
            ? new Gap.Acceptance(
                deliberation.time, range, Actor.CLUSTER.name(), "its rows may be right")
            : null;
    Gap.Version first =
        new Gap.Version(
            deliberation.time,
            range,
            lostAfter,
            shortened(detail),
            acceptance,
            ahead(deliberation, table, cause, range));
    save(
        deliberation,
        new Gap(id, table.id(), key, cause, List.of(first), Times.NEVER),
        "open_gap",
        null);
  }

  /**
   * Earlier releases put no marks for their rejects, and the catalog can't tell which tables have
   * any. So each table with a topic is in doubt until a node has marked them and closed this gap.
   */
  static void openForOldRejects(Deliberation deliberation) {
    long id = nextId(deliberation);
    for (Table table : deliberation.catalog.tables()) {
      if (table.kafka() != null) {
        long start = deliberation.catalog.history(table.id()).start(deliberation.time);
        TimeRange range = new TimeRange(Math.min(start, table.createdAt()), Times.NEVER);
        String detail = "see: furrow rejects " + table.name();
        add(
            deliberation,
            id++,
            table,
            Gap.UPGRADE_KEY,
            Gap.Cause.UPGRADE,
            range,
            deliberation.time - 1,
            detail);
      }
    }
  }

  /**
   * Earlier releases took a change feed's updates without {@code fixed_entity}. The line shows that
   * the table has such a feed, which may only just have been mended to keep it.
   */
  static void openForOldMoves(Deliberation deliberation, Table before, Table table) {
    long upgradedAt = deliberation.catalog.cluster().levels().beganAt(Level.V0_4);
    TableHistory history = deliberation.catalog.history(table.id());
    String key = Gap.Cause.MOVED.code();
    if (before.createdAt() < upgradedAt && history.findGap(key) == null) {
      add(
          deliberation,
          deliberation.catalog.cluster().numberAfter(deliberation.soFar().lastGapId()),
          table,
          key,
          Gap.Cause.MOVED,
          new TimeRange(
              Math.min(history.start(deliberation.time), table.createdAt()),
              upgradedAt + Times.of(before.greatestMaxFuture())),
          deliberation.time - 1,
          "found with `fixed_entity: true`");
    }
  }

  /**
   * Records the holes that a batch table's loads leave once this one is published or reverted. A
   * day that has no rows looks like one that was lost, so they start accepted and stop no score.
   */
  static void openBetweenLoads(Deliberation deliberation, Load changed) {
    TableHistory history = deliberation.catalog.history(changed.tableId());
    Table table = history.table();
    if (table.stream() != null
        || !changed.state().ownsRange()
        || !deliberation.since(Level.V0_2_LATE)) {
      return;
    }
    Coverage known = history.with(List.of(changed)).standing();
    // In training, imported rows count from long before they were published.
    boolean isOld = changed.state().kind() == LoadState.Kind.IMPORT;
    openHoles(
        deliberation,
        history,
        known,
        nextId(deliberation),
        isOld,
        "found with load " + changed.id());
  }

  /** The same for the holes that a source's stream had covered, as it is declared batch. */
  static void openWhereStreamEnds(Deliberation deliberation, Table source) {
    TableHistory history = deliberation.catalog.history(source.id());
    // One apply may declare several.
    long id = deliberation.catalog.cluster().numberAfter(deliberation.soFar().lastGapId());
    Coverage loaded = history.at(deliberation.time).loaded();
    openHoles(
        deliberation, history, loaded, id, source.awaitsFirstPost(), "found with `feed: batch`");
  }

  /**
   * @param isOld whether earlier instants lacked a hole's rows too
   */
  private static void openHoles(
      Deliberation deliberation,
      TableHistory history,
      Coverage loaded,
      long firstId,
      boolean isOld,
      String detail) {
    TimeRange span = new TimeRange(loaded.start(), loaded.end());
    Coverage known = loaded;
    for (Gap gap : history.gaps()) {
      if (gap.cause() == Gap.Cause.UNLOADED) {
        known =
            gap.closed() ? known.plus(history.saidEmpty(gap)) : known.plus(gap.latest().range());
      }
    }
    long id = firstId;
    for (TimeRange hole : known.gaps(span).reversed().stream().limit(MAX_NEW_HOLES).toList()) {
      long lostAfter = isOld ? hole.to() : deliberation.time - 1;
      Gap.Acceptance acceptance =
          new Gap.Acceptance(
              deliberation.time, hole, Actor.CLUSTER.name(), "it may have had no rows");
      Gap.Version first = new Gap.Version(deliberation.time, hole, lostAfter, detail, acceptance);
      Gap gap =
          new Gap(
              id++,
              history.table().id(),
              "unloaded " + hole,
              Gap.Cause.UNLOADED,
              List.of(first),
              Times.NEVER);
      save(deliberation, gap, "open_gap", null);
    }
  }

  static Result report(Deliberation deliberation, Command.ReportSparseField command) {
    Table table = deliberation.catalog.table(command.tableId());
    if (table.stream() instanceof StreamSettings stream
        && !mayLack(table, stream, command.field())) {
      Table next = table.withStream(stream.withSparse(command.field()));
      deliberation.change(new Change.PutTable(next));
      closeForOptionalFields(deliberation, next);
    }
    return deliberation.done();
  }

  /** Where a field is optional, the rows that lack it are right. */
  static void closeForOptionalFields(Deliberation deliberation, Table table) {
    for (Gap gap : deliberation.catalog.history(table.id()).gaps()) {
      if (gap.cause() == Gap.Cause.DROPPED
          && !gap.closed()
          && isForOptionalField(table, gap.key())) {
        save(deliberation, gap.closed(deliberation.time), "close_gap", "its field is optional");
      }
    }
  }

  private static boolean isForOptionalField(Table table, String key) {
    return table.stream() instanceof StreamSettings stream
        && table.schema().fields().stream()
            .map(Field::name)
            .anyMatch(
                field ->
                    (key.startsWith(Gap.droppedKey(field)) && mayLack(table, stream, field))
                        || (key.startsWith(Gap.vanishedKey(field))
                            && FieldRules.isCalledOptional(table, field)));
  }

  private static boolean mayLack(Table table, StreamSettings stream, String field) {
    return FieldRules.isCalledOptional(table, field) || stream.sparse().contains(field);
  }

  static Result end(Deliberation deliberation, Command.EndGap command) {
    Gap gap = deliberation.catalog.history(command.tableId()).findGap(command.key());
    if (gap != null) {
      TimeRange before = gap.latest().range();
      long least = before.to() == Times.NEVER ? before.from() + 1 : before.to();
      if (command.to() != Times.NEVER) {
        resize(
            deliberation,
            gap,
            new TimeRange(before.from(), Math.max(least, command.to())),
            gap.latest().lostAfter(),
            command.detail());
      }
    }
    return deliberation.done();
  }

  private static void resize(
      Deliberation deliberation, Gap gap, TimeRange range, long lostAfter, String detail) {
    Gap.Version latest = gap.latest();
    if (!gap.closed() && (!range.equals(latest.range()) || lostAfter < latest.lostAfter())) {
      Gap.Acceptance acceptance = latest.acceptance();
      if (acceptance != null && Gap.isDoubt(gap.cause(), gap.key())) {
        acceptance =
            new Gap.Acceptance(acceptance.at(), range, acceptance.author(), acceptance.reason());
      }
      long ahead =
          ahead(deliberation, deliberation.catalog.table(gap.tableId()), gap.cause(), range);
      Gap.Version next =
          new Gap.Version(
              deliberation.time, range, lostAfter, shortened(detail), acceptance, ahead);
      save(deliberation, gap.with(next), "resize_gap", null);
    }
  }

  private static long ahead(
      Deliberation deliberation, Table table, Gap.Cause cause, TimeRange range) {
    return deliberation.since(Level.V0_5) ? LostTimes.aheadOf(table, cause, range) : 0;
  }

  static Result settle(Deliberation deliberation, Command.OnGap command) {
    Gap gap = deliberation.catalog.gap(command.id());
    Table table = deliberation.catalog.table(gap.tableId());
    deliberation.actor.require(Role.WRITER, table.team(), table.name());
    String reason = command.reason();
    if (reason.isBlank()) {
      throw FurrowException.badInput("give a reason, for the audit log");
    }
    if (gap.cause() == Gap.Cause.UPGRADE && !deliberation.actor.equals(Actor.CLUSTER)) {
      throw FurrowException.refused(
          "gap %d closes by itself, once the rejects of %s are marked or discarded"
              .formatted(gap.id(), table.name()));
    }
    Gap.Version latest = gap.latest();
    switch (command) {
      case Command.CloseGap close -> close(deliberation, gap, close);
      case Command.AcceptGap _ -> {
        if (!latest.accepted().equals(latest.range())) {
          Gap.Acceptance acceptance =
              new Gap.Acceptance(
                  deliberation.time, latest.range(), deliberation.actor.name(), reason);
          save(deliberation, with(deliberation, gap, acceptance), "accept_gap", reason);
        }
      }
      case Command.ReopenGap _ -> {
        if (latest.acceptance() != null) {
          save(deliberation, with(deliberation, gap, null), "reopen_gap", reason);
        }
      }
    }
    return deliberation.done();
  }

  private static void close(Deliberation deliberation, Gap gap, Command.CloseGap command) {
    if (gap.closed()) {
      return;
    }
    TimeRange range = gap.latest().range();
    if (gap.cause() == Gap.Cause.FLATTENED) {
      FlattenedRules.requireUndeclared(deliberation.catalog.table(gap.tableId()), gap);
    } else if (range.to() == Times.NEVER
        && gap.cause() != Gap.Cause.UPGRADE
        && gap.cause() != Gap.Cause.UNTRIED) {
      throw FurrowException.refused(
          "gap %d can't be closed while its cause lasts: %s"
              .formatted(gap.id(), gap.cause().words()));
    }
    if (!range.equals(command.range())) {
      throw FurrowException.refused(
          "gap %d has changed, and now runs from %s; send those rows too"
              .formatted(gap.id(), range));
    }
    Gap.Version latest = gap.latest();
    if (!isClosedOnlyAhead(deliberation, gap)) {
      save(deliberation, gap.closed(deliberation.time), "close_gap", command.reason());
    } else if (latest.ahead() > 0) {
      var noneAhead =
          new Gap.Version(
              deliberation.time, range, latest.lostAfter(), latest.detail(), latest.acceptance());
      save(deliberation, gap.with(noneAhead), "close_gap", command.reason());
    }
  }

  /**
   * Where loads fill the range, the word is only for the times past it, however often it is given,
   * so that a revert still brings the gap back.
   */
  private static boolean isClosedOnlyAhead(Deliberation deliberation, Gap gap) {
    Coverage loaded = deliberation.catalog.history(gap.tableId()).at(deliberation.time).hidden();
    return gap.versions().stream().anyMatch(version -> version.ahead() > 0)
        && loaded.lacking(gap.latest().range()).isEmpty();
  }

  private static Gap with(Deliberation deliberation, Gap gap, Gap.@Nullable Acceptance acceptance) {
    Gap.Version latest = gap.latest();
    return gap.with(
        new Gap.Version(
            deliberation.time,
            latest.range(),
            latest.lostAfter(),
            latest.detail(),
            acceptance,
            latest.ahead()));
  }

  /** A long detail is no reason to leave a loss unrecorded. */
  static String shortened(String detail) {
    return detail.substring(0, Math.min(detail.length(), MAX_DETAIL));
  }

  static void save(Deliberation deliberation, Gap gap, String action, @Nullable String reason) {
    deliberation.change(new Change.PutGap(gap));
    deliberation.audit(
        action,
        deliberation.catalog.table(gap.tableId()).name(),
        "gap %d (%s) from %s: %s"
            .formatted(gap.id(), gap.cause().code(), gap.latest().range(), gap.latest().detail()),
        reason);
  }
}
