package dev.furrow.acceptance.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.local.Cable;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** PostgreSQL, Debezium, Kafka and Furrow as real processes, shared by the tests of one class. */
final class Pipeline implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  private static final String TRANSACTIONAL_ID = "producer.override.transactional.id";

  final TestCluster cluster;
  Postgres database;
  KafkaBroker broker;
  KafkaConnect connect;
  FurrowClient client;

  private final KafkaConnect.Delivery delivery;
  private final Deque<AutoCloseable> started = new ArrayDeque<>();

  Pipeline(TestCluster cluster, KafkaConnect.Delivery delivery) {
    this.cluster = cluster;
    this.delivery = delivery;
  }

  /** The limit only ends a test that would hang. */
  static ConditionFactory eventually() {
    return await()
        .atMost(Duration.ofMinutes(2))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(200))
        .ignoreExceptionsInstanceOf(FurrowException.class);
  }

  /** Those of the guide, for a connector whose topics start with its name. */
  Map<String, String> settings(String name, String schema) {
    Map<String, String> all = new HashMap<>(address(name, schema));
    all.put("heartbeat.interval.ms", "1000");
    all.put("heartbeat.action.query", "SELECT furrow.heartbeat()");
    all.put("exactly.once.support", "required");
    all.put(TRANSACTIONAL_ID, "furrow");
    all.put("notification.enabled.channels", "sink");
    all.put("notification.sink.topic.name", name + ".notifications");
    all.put("skipped.operations", "none");
    all.put("event.converting.failure.handling.mode", "fail");
    all.put("decimal.handling.mode", "string");
    all.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    all.put("value.converter.replace.null.with.default", "false");
    return all;
  }

  /** The least with which a connector follows a schema's tables. */
  Map<String, String> address(String name, String schema) {
    return Map.of(
        "connector.class",
        "io.debezium.connector.postgresql.PostgresConnector",
        "plugin.name",
        "pgoutput",
        "database.hostname",
        "127.0.0.1",
        "database.port",
        String.valueOf(database.port),
        "database.user",
        Postgres.USER,
        "database.dbname",
        "postgres",
        "slot.name",
        name,
        "topic.prefix",
        name,
        "schema.include.list",
        schema);
  }

  /** Returns once it has taken any snapshot, and follows the database's log. */
  void run(Map<String, String> settings) {
    String name = settings.get("slot.name");
    Map<String, String> taken = new HashMap<>(settings);
    if (delivery == KafkaConnect.Delivery.AT_LEAST_ONCE) {
      taken.remove(TRANSACTIONAL_ID);
    }
    connect.callUntilTaken("PUT", "/connectors/" + name + "/config", taken);
    awaitStreaming(name);
  }

  void stop(String name) {
    connect.callUntilTaken("PUT", "/connectors/" + name + "/stop", Map.of());
    awaitRow("SELECT 1 FROM pg_replication_slots WHERE slot_name = '%s' AND NOT active", name);
  }

  /** The stopped connector has lost its offsets and its slot, and so takes another snapshot. */
  void resumeFromNothing(String name) {
    connect.callUntilTaken("DELETE", "/connectors/" + name + "/offsets", Map.of());
    database.sql("SELECT pg_drop_replication_slot('%s')".formatted(name));
    connect.callUntilTaken("PUT", "/connectors/" + name + "/resume", Map.of());
    awaitStreaming(name);
  }

  /** Creates a topic of signals, and returns the settings with which a connector reads it. */
  Map<String, String> openSignals() {
    broker.createTopic("signals", 1);
    return Map.of(
        "signal.enabled.channels", "kafka",
        "signal.kafka.topic", "signals",
        "signal.kafka.bootstrap.servers", broker.address(),
        "signal.poll.interval.ms", "200");
  }

  /** Asks the connector {@code db} for a blocking one of the schema {@code bank}. */
  void snapshot(String more) {
    String signal =
        "{'type': 'execute-snapshot', 'data': {'data-collections': ['bank.*'], 'type': 'blocking'%s}}"
            .formatted(more)
            .replace('\'', '"');
    send("signals", signal);
  }

  void send(String topic, String value) {
    try (var producer = broker.producer(Map.of())) {
      Futures.await(
          producer.send(new ProducerRecord<>(topic, "db".getBytes(UTF_8), value.getBytes(UTF_8))));
    }
  }

  /** Starts a second broker for a topic, and returns the cable through which clients reach it. */
  Cable createOnSecondBroker(String topic) throws IOException {
    int port = Ports.freeRange(KafkaBroker.PORTS + 1);
    int cablePort = port + KafkaBroker.PORTS;
    Cable cable = keep(new Cable(cablePort, port));
    int controllerPort = Integer.parseInt(broker.address().replaceFirst(".*:", "")) + 1;
    KafkaBroker second =
        broker.addSecond(
            cluster.dir().resolve("second-broker"),
            port,
            controllerPort,
            Map.of("advertised.listeners", "PLAINTEXT://127.0.0.1:" + cablePort));
    started.push(() -> second.process().kill());
    try (Admin admin = broker.admin()) {
      NewTopic placed = new NewTopic(topic, Map.of(0, List.of(KafkaBroker.SECOND_ID)));
      Futures.await(admin.createTopics(List.of(placed)).all());
    }
    return cable;
  }

  long recordsIn(String topic) {
    Map<String, Object> address = Map.of("bootstrap.servers", broker.address());
    try (var reader =
        new KafkaConsumer<>(address, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions =
          reader.partitionsFor(topic).stream()
              .map(one -> new TopicPartition(topic, one.partition()))
              .toList();
      return reader.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private void awaitStreaming(String name) {
    awaitRow(
        "SELECT 1 FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE slot_name = '%s' AND state = 'streaming'",
        name);
  }

  private void awaitRow(String query, String name) {
    String text = query.replace("%s", name);
    eventually().alias(text).until(() -> !database.sql(text).isEmpty());
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    database = keep(new Postgres());
    database.sql(
        "CREATE PUBLICATION dbz_publication FOR ALL TABLES WITH (publish_via_partition_root)");
    database.sql(Files.readString(Path.of("../../deploy/postgres-heartbeat.sql")));
    cluster.beforeAll(context);
    client =
        keep(
            FurrowClient.connect(
                String.join(",", cluster.nodes().urls()), cluster.nodes().token()));
    broker = keep(KafkaBroker.creatingTopics(cluster.dir().resolve("broker")));
    connect = keep(new KafkaConnect(cluster.dir().resolve("connect"), broker.address(), delivery));
  }

  private <T extends AutoCloseable> T keep(T part) {
    started.push(part);
    return part;
  }

  @Override
  public void afterEach(ExtensionContext context) {
    cluster.afterEach(context);
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    for (AutoCloseable part : started) {
      part.close();
    }
    cluster.afterAll(context);
  }
}
