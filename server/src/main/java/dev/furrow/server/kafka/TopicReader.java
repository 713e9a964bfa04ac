package dev.furrow.server.kafka;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Futures;
import dev.furrow.registry.Command;
import dev.furrow.server.ingest.Heartbeat;
import dev.furrow.server.node.NodeContext;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;

/** The thread that reads one table's topic on one node, for as long as it has an assignment. */
final class TopicReader {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private final NodeContext node;
  private final int tableId;
  private final FeedOpener opener;
  private final Quarantine quarantine;
  private final ReaderStatus status;
  private final Map<Integer, Long> relayedBySlot = new ConcurrentHashMap<>();
  private final Thread thread;
  private volatile boolean stopped;

  TopicReader(NodeContext node, Table table, FeedOpener opener, Quarantine quarantine) {
    this.node = node;
    this.tableId = table.id();
    this.opener = opener;
    this.quarantine = quarantine;
    status = new ReaderStatus(table.name());
    thread = Thread.ofPlatform().name("kafka-" + table.name()).daemon().unstarted(this::run);
  }

  TopicReader start() {
    thread.start();
    return this;
  }

  boolean isRunning() {
    return thread.isAlive();
  }

  void stop() {
    stopped = true;
  }

  StreamReport report() {
    return status.report();
  }

  void relay(Heartbeat beat) {
    relayedBySlot.merge(beat.slot(), beat.time(), Math::max);
  }

  private void run() {
    while (!stopped) {
      Assignment assignment = Assignment.of(node, tableId);
      if (assignment == null) {
        return;
      }
      try {
        read(assignment);
      } catch (RuntimeException e) {
        status.failed(e);
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  private void read(Assignment assignment) {
    Map<String, String> properties =
        Secrets.ofNode(node.dataFolder())
            .resolve(assignment.table().team(), assignment.kafka().properties());
    Clients clients = new Clients(assignment.kafka(), properties);
    Admin admin = clients.admin();
    try (RecordDecoder decoder = new RecordDecoder(assignment, properties)) {
      TopicWatch watch = new TopicWatch(assignment, admin, node.timeline()::time, status);
      reportPartitions(watch.topic().partitionCount());
      status.restart();
      Trial trial = assignment.onTrial() ? new Trial(node, assignment, watch, opener) : null;
      Destination destination =
          trial != null ? trial : new Storing(node, assignment.table(), watch, opener, quarantine);
      Cursor.Context context =
          new Cursor.Context(assignment, watch.topic(), decoder, destination, status);
      try (Session session = new Session(node, context, clients, watch)) {
        while (!stopped
            && assignment.equals(Assignment.of(node, tableId))
            && watch.advance()
            && session.round()) {
          relayedBySlot.forEach((slot, time) -> watch.relay(new Heartbeat(slot, time)));
          if (trial != null && trial.isPassed()) {
            submit(new Command.ReportTrialPassed(tableId, node.self().name()));
          }
          if (trial == null
              && status.sawMisKeying()
              && node.catalog().isKeyedByEntity(assignment.table(), node.timeline().time())) {
            submit(new Command.ReportMisKeying(tableId));
          }
        }
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private void reportPartitions(int count) {
    Partitions known = node.catalog().findPartitions(tableId);
    if (known == null || known.count() < count) {
      submit(new Command.ReportPartitions(tableId, count));
    }
  }

  private void submit(Command command) {
    Futures.await(node.timeline().submit(Actor.CLUSTER, null, command));
  }
}
