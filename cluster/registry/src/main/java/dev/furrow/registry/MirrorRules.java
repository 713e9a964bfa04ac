package dev.furrow.registry;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import org.jspecify.annotations.Nullable;

/** How a table becomes a mirror of its database, and what a whole snapshot makes up for. */
final class MirrorRules {
  private static final String AWAITS_SNAPSHOT = Gap.UNTRACED + "until the first snapshot";

  private MirrorRules() {}

  /** The one case in which a table's topic may change. */
  static boolean becomesMirror(Table before, StreamSettings declared) {
    return !before.isMirror()
        && declared.kafka() instanceof KafkaSettings kafka
        && kafka.connector() != null;
  }

  /** The declared settings, with what only the registry knows of their connector. */
  static StreamSettings completed(
      ApplyPlan plan, Table table, @Nullable Table before, StreamSettings declared) {
    Deliberation deliberation = plan.deliberation;
    Connector old = before == null ? null : before.connector();
    if (!(declared.kafka() instanceof KafkaSettings kafka)) {
      if (old != null) {
        plan.conflicts(table.name(), "it follows its database, so it needs its `kafka` block");
      }
      return declared;
    }
    if (!(kafka.connector() instanceof Connector connector)) {
      if (old != null) {
        plan.conflicts(
            table.name(), "its format can't change from debezium (declare a new name or version)");
      }
      return declared;
    }
    if (old != null) {
      plan.requireSame(table.name(), "id", old.viewId(), connector.viewId());
      return declared.with(connector.with(old.since(), old.sweptAt(), old.formerTopicId()));
    }
    if (!deliberation.since(Level.V0_6)) {
      plan.conflicts(
          table.name(),
          "`format: debezium` can't be set during an upgrade; run `furrow upgrade finish` first");
    }
    if (before != null
        && before.kafka() instanceof KafkaSettings former
        && former.topic().equals(kafka.topic())) {
      plan.conflicts(
          table.name(),
          "`format: debezium` needs a new topic, which starts with a snapshot (start a connector with another `topic.prefix`)");
    }
    Partitions formerTopic =
        before == null ? null : deliberation.catalog.findPartitions(before.id());
    return declared.with(
        connector.with(deliberation.time, 0, formerTopic == null ? null : formerTopic.topicId()));
  }

  /** Its earlier rows count until a snapshot has replaced them, and may be any mix meanwhile. */
  static Table begin(Deliberation deliberation, Table table) {
    GapRules.add(
        deliberation,
        deliberation.catalog.cluster().numberAfter(deliberation.soFar().lastGapId()),
        table,
        AWAITS_SNAPSHOT,
        Gap.Cause.SNAPSHOT,
        new TimeRange(
            LostTimes.firstDeletable(deliberation.catalog.history(table.id()), deliberation.time),
            Times.NEVER),
        deliberation.time - 1,
        "it closes once the new topic's snapshot has replaced the rows");
    return table.with(
        table.schema().withWholeDeletions(null),
        requireNonNull(table.stream()).withFixedEntity(null));
  }

  static Result report(Deliberation deliberation, Command.ReportSwept command) {
    Table table = deliberation.catalog.table(command.tableId());
    if (table.connector() instanceof Connector connector) {
      if (command.resetAt() > connector.sweptAt()) {
        Connector whole =
            connector.with(connector.since(), command.resetAt(), connector.formerTopicId());
        deliberation.change(
            new Change.PutTable(table.withStream(requireNonNull(table.stream()).with(whole))));
      }
      for (Gap gap : deliberation.catalog.history(table.id()).gapsEndedByReset(command.resetAt())) {
        GapRules.save(
            deliberation,
            gap.closed(deliberation.time),
            "close_gap",
            "the feed has given the whole table since");
      }
    }
    return deliberation.done();
  }
}
