package dev.furrow.catalog.parse;

import java.util.List;
import java.util.Locale;

/**
 * The settings of Kafka Connect and Debezium 3 that neither drop nor alter a change, whatever their
 * values. Any other must be one that {@link ConnectorChecks} or {@link ConnectorScope} looks at.
 */
final class HarmlessSettings {
  /** A star stands for any ending. */
  private static final List<String> ALL =
      List.of(
          """
          name connector.class tasks.max* config.action.reload errors.* offsets.storage.topic
          transforms* predicates* key.converter* value.converter* header.converter* producer.override.*
          consumer.override.* admin.override.* connector.plugin.version topic.* notification.* signal.*
          heartbeat.* openlineage.* custom.metric.tags custom.sanitize.pattern statistics.* guardrail.*
          extended.headers.enabled retriable.restart.connector.wait.ms executor.shutdown.timeout.ms
          connection.validation.timeout.ms max.batch.size max.queue.size* queue.provider.type poll.*
          query.fetch.size streaming.delay.ms streaming.fetch.size tombstones.on.delete
          provide.transaction.metadata message.key.columns skip.messages.without.change read.only

          database.hostname database.port database.user database.password database.dbname database.names
          database.instance database.pdb.name database.url database.server.id* database.ssl* database.encrypt
          database.trust* database.tcpkeepalive database.query.timeout.ms database.protocol database.jdbc.driver
          database.connectiontimezone database.servertimezone database.allowpublickeyretrieval
          database.applicationintent database.shutdown.drain.timeout.ms database.connection.adapter
          driver.ssl* driver.encrypt driver.trust* driver.connectiontimezone connect.* rac.nodes

          snapshot.delay.ms snapshot.fetch.size snapshot.max.threads* snapshot.lock.timeout.ms
          snapshot.locking.mode snapshot.tables.order.by.row.count legacy.snapshot.max.threads
          incremental.snapshot.* min.row.count.to.stream.results table.ignore.builtin

          binary.handling.mode bigint.unsigned.handling.mode hstore.handling.mode interval.handling.mode
          money.fraction.digits enable.time.adjuster include.unknown.datatypes include.query
          include.schema.changes include.schema.comments schema.name.adjustment.mode
          field.name.adjustment.mode column.propagate.source.type datatype.propagate.source.type

          plugin.name slot.name slot.failover slot.max.retries slot.retry.delay.ms publication.name
          publication.autocreate.mode publish.via.partition.root replica.identity.autoset.values
          status.update.interval.ms xmin.fetch.interval.ms flush.lsn.source lsn.flush.timeout.*
          message.prefix.* schema.refresh.mode

          schema.history.internal* binlog.buffer.size binlog.net.* use.nongraceful.disconnect
          gtid.source.filter.dml.events

          lob.enabled archive.destination.name log.mining.strategy log.mining.batch.* log.mining.sleep.*
          log.mining.buffer.type log.mining.buffer.infinispan.* log.mining.buffer.ehcache.*
          log.mining.session.max.ms log.mining.restart.connection log.mining.query.filter.mode
          log.mining.flush.table.name log.mining.log.count.* log.mining.poll.interval.ms
          max.iteration.transactions data.query.mode"""
              .split("\\s+"));

  private HarmlessSettings() {}

  static boolean have(String key) {
    String name = key.toLowerCase(Locale.ROOT);
    return ALL.stream()
        .anyMatch(
            one ->
                one.endsWith("*")
                    ? name.startsWith(one.substring(0, one.length() - 1))
                    : name.equals(one));
  }
}
