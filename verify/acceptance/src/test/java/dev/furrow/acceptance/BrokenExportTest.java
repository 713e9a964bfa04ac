package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.local.LocalCluster;
import dev.furrow.testing.FaultyLink;
import dev.furrow.testing.FaultyLink.Fault;
import dev.furrow.testing.S3Server;
import dev.furrow.testing.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export that meets a fault is whole, or nothing takes it for whole. */
class BrokenExportTest {
  private static final int SHARDS = 4;

  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().nodes(1).shards(SHARDS));

  @AutoClose private static final S3Server S3 = S3Server.inScratchFolder();
  @AutoClose private static final FaultyLink LINK = new FaultyLink(S3);

  private static final int FEW = 100;
  private static final int MANY = 12_000;
  private static final int LONG_NOTE = 10_000;

  @AutoClose private static FurrowClient client;
  @AutoClose private static Gateway gateway;
  private static Cli cli;
  private static Cli throughGateway;

  @TempDir Path folder;

  @BeforeAll
  static void fill() throws IOException {
    Owner owner = Owner.of(CLUSTER);
    client = owner.client();
    for (String name : List.of("few", "many", "copy")) {
      owner.apply(
          """
          sources:
            - {name: %s, team: cards, entity: borrower, id: id, time: dated, watermark: caught_up,
               complete_from: 2026-01-01T00:00:00Z, fields: {note: string}}
          """
              .formatted(name));
    }
    write("few", 0, FEW, 4);
    for (int first = 0; first < MANY; first += 500) {
      write("many", first, first + 500, LONG_NOTE);
    }
    cli = CLUSTER.cli();
    LINK.environment().forEach((name, value) -> cli = cli.with(name, value));
    gateway = new Gateway();
    throughGateway = cli.with("FURROW_URL", gateway.url());
  }

  private static void write(String table, int first, int end, int noteLength) {
    Random random = new Random(first);
    List<?> rows =
        IntStream.range(first, end)
            .mapToObj(
                id -> {
                  byte[] noise = new byte[noteLength * 3 / 4];
                  random.nextBytes(noise);
                  String note = Base64.getEncoder().encodeToString(noise);
                  return Map.of(
                      "borrower", id, "id", id, "dated", "2026-02-01T00:00:00Z", "note", note);
                })
            .toList();
    client.write(table, Body.json(rows));
  }

  @BeforeEach
  void heal() {
    LINK.heal();
    gateway.pagesLeft.set(Integer.MAX_VALUE);
  }

  @Test
  void aSmallContainerIsEnoughAndLessMemoryIsAPlainFailure() {
    Cli small = cli.with("JAVA_TOOL_OPTIONS", "-XX:MaxRAM=512m");
    assertThat(small.json("export", "many", "--out", S3.url("small")).get("rows").asInt())
        .isEqualTo(MANY);
    assertThat(rowsAt(S3.url("small"))).isEqualTo(MANY);

    Path out = folder.resolve("starved");
    assertThat(
            cli.with("JAVA_TOOL_OPTIONS", "-XX:MaxDirectMemorySize=5m")
                .refusal("export", "many", "--out", out))
        .contains("ran out of memory");
    assertThat(out).isEmptyDirectory();
  }

  @Test
  void aGatewayThatDropsHeadersEndsNoCursor() throws SQLException {
    throughGateway.text("export", "many", "--out", folder.resolve("out"));

    assertThat(countBySql(folder.resolve("out"))).isEqualTo(MANY);
  }

  @Test
  void aBackupWhoseChunksAreCutFailsToo() {
    assertThat(throughGateway.refusal("backup", folder.resolve("backup"))).contains("cut short");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "existing", "bucket"})
  void aStoppedExportLeavesNothing(String kind) throws IOException, InterruptedException {
    String out = placeOf(kind, "stopped");
    Process export = halfDone(out);
    export.destroy();

    assertThat(export.waitFor()).isNotZero();
    assertThat(filesIn(out)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "existing", "bucket"})
  void aKilledExportIsReadByNothing(String kind) throws IOException, InterruptedException {
    String out = placeOf(kind, "killed");
    Process export = halfDone(out);
    assertThat(cli.refusal("export", "few", "--out", out)).contains("is not empty");
    export.destroyForcibly().waitFor();

    List<String> left = filesIn(out);
    String part = left.stream().filter(name -> name.contains("part-")).findFirst().orElseThrow();
    assertThat(left).noneMatch(name -> name.contains("_SUCCESS"));
    assertThat(cli.refusal("patch", "copy", out)).contains("has not finished");
    assertThat(cli.refusal("patch", "copy", part)).contains("has not finished");
    if (!kind.equals("bucket")) {
      assertThatThrownBy(() -> countBySql(Path.of(out))).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void cutAndRepeatedCallsOfAStoreAreRiddenOut() {
    for (int seed = 1; seed <= 3; seed++) {
      String out = S3.url("faltering-" + seed);
      LINK.falter(seed, 0.4);
      cli.text("export", "few", "--out", out);

      assertThat(rowsAt(out)).isEqualTo(FEW);
      assertThat(LINK.heal()).isPositive();
      assertThat(filesIn(out)).hasSize(SHARDS + 1);
    }
  }

  @Test
  void aSummaryWhoseAnswersAreAllLostGoesWithTheParts() {
    LINK.follow(
        call ->
            (call.head().contains("_SUCCESS?uploadId") && call.verb().equals("POST"))
                    || call.verb().equals("HEAD")
                ? Fault.ANSWER_LOST
                : Fault.NONE);

    assertThat(cli.refusal("export", "few", "--out", S3.url("lost"))).contains("_SUCCESS");
    assertThat(filesIn(S3.url("lost"))).isEmpty();
  }

  @Test
  void aPartThatCannotBeDeletedKeepsTheMark() {
    LINK.follow(
        call ->
            call.key().endsWith("_SUCCESS")
                    || (call.verb().equals("DELETE") && call.key().contains("part-00001"))
                ? new Fault.Torn(0)
                : Fault.NONE);
    cli.refusal("export", "few", "--out", S3.url("stuck"));
    LINK.heal();

    assertThat(cli.refusal("patch", "copy", S3.url("stuck"))).contains("has not finished");
  }

  private String placeOf(String kind, String name) throws IOException {
    return switch (kind) {
      case "bucket" -> S3.url(name);
      case "existing" -> Files.createDirectory(folder.resolve(name)).toString();
      default -> folder.resolve(name).toString();
    };
  }

  /** It has written some parts, and waits for the last. */
  private static Process halfDone(String out) throws IOException {
    gateway.pagesLeft.set(SHARDS - 1);
    Process export = throughGateway.command("export", "few", "--out", out).inheritIO().start();
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> filesIn(out).stream().anyMatch(name -> name.contains("part-")));
    return export;
  }

  private static List<String> filesIn(String out) {
    if (out.startsWith("s3://")) {
      return S3.keys(out.substring(S3.url("").length()) + "/").stream().map(S3::url).toList();
    }
    try (Stream<Path> paths = Files.walk(Path.of(out))) {
      return paths.filter(Files::isRegularFile).map(Path::toString).toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static int rowsAt(String out) {
    return cli.json("patch", "copy", out, "--dry-run").get("added").asInt();
  }

  private static long countBySql(Path out) throws SQLException {
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement();
        ResultSet rows = sql.executeQuery("SELECT count(*) FROM '%s/*.parquet'".formatted(out))) {
      rows.next();
      return rows.getLong(1);
    }
  }

  /** Passes on none of the node's headers, and not the last byte of a backup's chunk. */
  private static final class Gateway implements AutoCloseable {
    final AtomicInteger pagesLeft = new AtomicInteger();
    private final HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.claim()), 0);

    Gateway() throws IOException {
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      for (String path : List.of("/v1/exports", "/v1/gaps", "/v1/backups", "/v1/nodes")) {
        server.createContext(path, this::relay);
      }
      server.start();
    }

    String url() {
      return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void relay(HttpExchange call) throws IOException {
      String path = call.getRequestURI().getPath();
      Body order = new Body("application/json", call.getRequestBody().readAllBytes());
      if (path.endsWith("/rows") && pagesLeft.getAndDecrement() <= 0) {
        return; // It is never answered.
      }
      try (call) {
        Response answer =
            client.send(
                call.getRequestMethod().equals("GET")
                    ? Request.get(path)
                    : Request.post(path, order));
        int length = answer.body().length - (path.endsWith("/read") ? 1 : 0);
        call.sendResponseHeaders(answer.status(), length);
        call.getResponseBody().write(answer.body(), 0, length);
      }
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
