package dev.furrow.acceptance.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.local.Daemon;
import dev.furrow.testing.TestPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A real Kafka Connect worker on loopback, with Debezium's connector for PostgreSQL. */
final class KafkaConnect implements AutoCloseable {
  enum Delivery {
    /** A distributed worker with transactions, as the guide asks. */
    EXACTLY_ONCE(
        "ConnectDistributed",
        """
        group.id=connect
        exactly.once.source.support=enabled
        config.storage.topic=connect-settings
        config.storage.replication.factor=1
        offset.storage.topic=connect-offsets
        offset.storage.replication.factor=1
        offset.storage.partitions=1
        status.storage.topic=connect-status
        status.storage.replication.factor=1
        status.storage.partitions=1
        scheduled.rebalance.max.delay.ms=0
        session.timeout.ms=300000
        producer.transaction.timeout.ms=900000
        """),
    /** It saves offsets only when it stops, so that a crash repeats all that came since. */
    AT_LEAST_ONCE(
        "ConnectStandalone",
        "offset.storage.file.filename=FOLDER/offsets\noffset.flush.interval.ms=3600000");

    private final String program;
    private final String settings;

    Delivery(String program, String settings) {
      this.program = program;
      this.settings = settings;
    }
  }

  private final int port = TestPorts.claim();
  private final HttpClient http = HttpClient.newHttpClient();
  private final Path folder;
  private final List<String> command;
  private final Thread killOnExit = new Thread(this::kill);
  private volatile Daemon worker;

  KafkaConnect(Path folder, String brokers, Delivery delivery) throws IOException {
    this.folder = Files.createDirectories(folder);
    Path settings =
        Files.writeString(
            folder.resolve("connect.properties"),
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            plugin.discovery=service_load
            %s
            """
                .formatted(brokers, port, delivery.settings.replace("FOLDER", folder.toString())));
    command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            jars() + "/*",
            "org.apache.kafka.connect.cli." + delivery.program,
            settings.toString());
    start();
    Runtime.getRuntime().addShutdownHook(killOnExit);
  }

  private static String jars() throws IOException {
    Process fetch =
        new ProcessBuilder("../../scripts/debezium")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String jars = new String(fetch.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(fetch.onExit().join().exitValue()).as("the exit code of scripts/debezium").isZero();
    return jars;
  }

  /** A standalone worker keeps its offsets over a restart, but not its connectors. */
  void start() {
    worker = Daemon.start(command, folder.resolve("log"));
    await()
        .atMost(Duration.ofMinutes(3))
        .ignoreExceptions()
        .untilAsserted(() -> call("GET", "/health", Map.of()));
  }

  void stop() {
    worker.stop();
  }

  void kill() {
    worker.kill();
  }

  /** A worker refuses calls while it starts or ends tasks. */
  void callUntilTaken(String method, String path, Map<String, String> body) {
    Pipeline.eventually().untilAsserted(() -> call(method, path, body));
  }

  private void call(String method, String path, Map<String, String> body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("Content-Type", "application/json")
            .method(
                method,
                body.isEmpty()
                    ? BodyPublishers.noBody()
                    : BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
            .build();
    HttpResponse<String> answer = Futures.await(http.sendAsync(request, BodyHandlers.ofString()));
    assertThat(answer.statusCode()).as("%s %s: %s", method, path, answer.body()).isLessThan(300);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(killOnExit);
    kill();
    http.close();
  }
}
