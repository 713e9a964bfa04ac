package dev.furrow.server.kafka.client;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.net.LocalNode;
import dev.furrow.server.kafka.reader.TakeoverTrial;
import dev.furrow.server.scheduling.Job;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What one node is to read of one table's topic. Reading starts afresh whenever this changes,
 * unless it {@link #onlyAdds} partitions.
 *
 * @param onTrial whether the partitions are still another node's, and this one runs a {@link
 *     TakeoverTrial}
 * @param isRanged whether each partition is trusted to have only its range of hashes
 * @param level the cluster's
 */
public record Assignment(
    Table table,
    KafkaSettings kafka,
    Watermark rule,
    List<Integer> partitions,
    boolean onTrial,
    boolean isRanged,
    Level level) {
  private static final long SCOUTS_TURN = 10 * Times.SECOND;

  /** In a cluster that is not being upgraded. */
  public Assignment(
      Table table,
      KafkaSettings kafka,
      Watermark rule,
      List<Integer> partitions,
      boolean onTrial,
      boolean isRanged) {
    this(table, kafka, rule, partitions, onTrial, isRanged, Level.NEWEST);
  }

  /** Null if the node has no business with the table's topic. */
  public static @Nullable Assignment of(LocalNode self, Timeline timeline, int tableId) {
    Catalog catalog = timeline.catalog();
    Table table = catalog.table(tableId);
    StreamSettings stream = table.stream();
    if (stream == null || stream.kafka() == null || catalog.isRetired(table.name())) {
      return null;
    }
    // The backlog may have been written for definitions that the operator has yet to repeat.
    if (catalog.restores().awaitConfirmation()) {
      return null;
    }
    Partitions all = catalog.findPartitions(tableId);
    List<Integer> own = all == null ? List.of() : all.ownedBy(self.name());
    List<Integer> tried = all == null ? List.of() : all.triedBy(self.name());
    if (own.isEmpty() && !tried.isEmpty()) {
      // Under this rule a watermark says how far behind the reader is, whatever the producers do.
      return new Assignment(
          table,
          stream.kafka(),
          Watermark.CAUGHT_UP,
          tried,
          true,
          catalog.isRanged(table),
          catalog.cluster().level());
    }
    boolean scout = (all == null || all.owners().isEmpty()) && scouts(self, timeline, table);
    return own.isEmpty() && !scout
        ? null
        : new Assignment(
            table,
            stream.kafka(),
            stream.watermark(),
            own,
            false,
            catalog.isRanged(table),
            catalog.cluster().level());
  }

  /**
   * Until the registry knows a topic's partitions, its leader looks for them. That may have no
   * route to the brokers, so the others soon take turns too.
   */
  private static boolean scouts(LocalNode self, Timeline timeline, Table table) {
    long turn = (timeline.time() - table.createdAt()) / SCOUTS_TURN;
    List<NodeRecord> nodes = timeline.catalog().nodes();
    return timeline.isLeader()
        || (turn > 0 && nodes.get((int) (turn % nodes.size())).name().equals(self.name()));
  }

  /**
   * Whether a reader of {@code before} may take further partitions on and read on. Ranges and
   * mirrors tie a reader's partitions together, so they start afresh.
   */
  public boolean onlyAdds(Assignment before) {
    return !onTrial
        && !table.everHadRanges()
        && !table.isMirror()
        && !before.partitions.isEmpty()
        && partitions.containsAll(before.partitions)
        && before.equals(
            new Assignment(table, kafka, rule, before.partitions, onTrial, isRanged, level));
  }

  /** Whether its table is defined as another's, whichever snapshots have been swept since. */
  public boolean isDefinedAs(Assignment other) {
    return unswept(table).equals(unswept(other.table));
  }

  private static Table unswept(Table table) {
    return table.connector() instanceof Connector connector
        ? table.withStream(
            Objects.requireNonNull(table.stream())
                .with(connector.with(connector.since(), 0, connector.formerTopicId())))
        : table;
  }

  /** The earliest event time that a record may have, if it was written after this watermark. */
  public long earliestEventAfter(long watermark) {
    long completeFrom = Objects.requireNonNull(table.stream()).completeFrom();
    Duration lateness = kafka.maxLateness();
    // A change may be of a row of any age, whatever its own time.
    return lateness == null || table.hasFixedEntity() || watermark <= completeFrom
        ? completeFrom
        : Math.max(completeFrom, watermark - Times.of(lateness));
  }

  /** One for each partition, since a record that ends its reader is in only one. */
  public List<Job> jobs() {
    String name = "topic of " + table.name();
    return partitions.isEmpty()
        ? List.of(Job.named(name))
        : partitions.stream().map(partition -> new Job(name, partition)).toList();
  }

  /** Whether its shards get {@link dev.furrow.core.rows.Unlinkings}. */
  public boolean sendsUnlinkings() {
    return table.mayUnlinkRows() && level.isAtLeast(Level.V0_5);
  }

  public TopicPartition topicPartition(int partition) {
    return new TopicPartition(kafka.topic(), partition);
  }
}
