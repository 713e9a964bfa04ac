package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import dev.furrow.local.Trust;
import dev.furrow.testing.OutsideAuthority;
import dev.furrow.testing.OutsideAuthority.Issued;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The steps of docs/guides/certificates.md, under a client that retries nothing by hand. */
class CertificateRotationTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .tls(true)
              .shards(3)
              // No process lives long enough for the optimizing compiler to pay.
              .jvmOptions(List.of("-Xmx1g", "-XX:TieredStopAtLevel=1")));

  private static final int BORROWERS = 24;
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final String EVENT_TIME = Times.format(Times.wallClock() - Times.MINUTE);
  private static final String COUNT = "visits@v1:count";
  private static final String DEFINITIONS =
      """
      sources:
        - {name: logins, team: web, entity: borrower, id: id, time: time, fields: {pages: long},
           complete_from: 2020-01-01T00:00:00Z, watermark: caught_up}
      views:
        - {name: visits, version: 1, team: web, source: logins,
           features: {count: {agg: count, window: 1d}}}
      """;

  private final LocalCluster nodes = CLUSTER.nodes();
  private final List<FurrowClient> clients = new CopyOnWriteArrayList<>();
  private final AtomicInteger writes = new AtomicInteger();
  private final AtomicInteger reads = new AtomicInteger();
  private List<CompletableFuture<Void>> load = List.of();
  private volatile boolean ended;

  @AfterEach
  void disconnect() {
    ended = true;
    clients.forEach(FurrowClient::close);
  }

  @Test
  void theAuthorityIsRotatedAndThenReplacedFromOutsideWithNoMiss() throws IOException {
    connectWithTodaysCaFile();
    client().apply(Map.of("logins.yaml", DEFINITIONS));
    await().atMost(PATIENCE).until(() -> client().get("/v1/backfills").path("pending").isEmpty());
    load = List.of(keep(this::write), keep(this::read));
    Path firstCa = Files.copy(nodes.caFile(), CLUSTER.dir().resolve("first.pem"));
    Path identity = nodes.identityFolder().resolve("identity.json");
    LocalNode last = nodes.nodes().getLast();

    step("trust");
    connectWithTodaysCaFile();
    restartEach();
    byte[] issuingFromTheOld = Files.readAllBytes(identity);
    assertThat(daysLeft(last, firstCa)).isGreaterThan(7000);
    step("reissue");
    restartEach();
    step("finish");
    // One round of restarts ends this move and starts the next.
    OutsideAuthority company = new OutsideAuthority(CLUSTER.dir().resolve("company"));
    step("trust", "--ca", company.root());
    connectWithTodaysCaFile();
    restartEach();
    assertThatThrownBy(() -> daysLeft(last, firstCa)).isInstanceOf(SSLHandshakeException.class);

    // It has the secret and trusts the others, so only its certificate is at fault.
    byte[] current = Files.readAllBytes(identity);
    nodes.process(last.name()).stop();
    Path peersLog = Path.of(nodes.nodes().getFirst().log());
    assertThat(peersLog).content().doesNotContain("certification path");
    Files.write(identity, issuingFromTheOld);
    nodes.launch(last.name());
    await().atMost(PATIENCE).until(() -> Files.readString(peersLog).contains("certification path"));
    Files.write(identity, current);

    for (LocalNode node : nodes.nodes().reversed()) {
      Issued issued = company.issueForLoopback(node.name());
      step("supply", "--name", node.name(), "--cert", issued.chain(), "--key", issued.key());
      restart(node);
      assertThat(daysLeft(node, company.root())).isBetween(29.0, 30.0);
    }
    assertThat(step("finish")).contains("CN=root", "CN=n1").doesNotContain("Furrow cluster");
    assertThat(nodes.caFile()).hasSameTextualContentAs(company.root());
    connectWithTodaysCaFile();
    restartEach();

    ended = true;
    load.forEach(CompletableFuture::join);
    System.out.printf("%s writes and %s reads%n", writes, reads);
  }

  private String step(Object... words) {
    Stream<Object> command = Stream.of("certificates", "--identity", nodes.identityFolder());
    return CLUSTER.cli().text(Stream.concat(command, Stream.of(words)).toArray());
  }

  private void restartEach() {
    nodes.nodes().forEach(this::restart);
  }

  private void restart(LocalNode node) {
    nodes.process(node.name()).stop();
    nodes.startMissing();
    int written = writes.get();
    int read = reads.get();
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              load.forEach(caller -> caller.getNow(null));
              return writes.get() > written + 2 && reads.get() > read + 2;
            });
  }

  private void connectWithTodaysCaFile() {
    ClientConfig config = ClientConfig.of(String.join(",", nodes.urls()), nodes.token());
    clients.add(new FurrowClient(config.withCaFile(nodes.caFile())));
  }

  private FurrowClient client() {
    return clients.getLast();
  }

  private CompletableFuture<Void> keep(Runnable call) {
    return CompletableFuture.runAsync(
        () -> {
          while (!ended) {
            call.run();
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
          }
        },
        Thread::startVirtualThread);
  }

  private void write() {
    int batch = writes.get();
    String event = "{\"borrower\":%d,\"id\":%d,\"time\":\"%s\",\"pages\":1}\n";
    String lines =
        IntStream.range(0, BORROWERS)
            .mapToObj(borrower -> event.formatted(borrower, batch, EVENT_TIME))
            .collect(joining());
    long accepted = client().write("logins", Body.jsonLines(lines.getBytes(UTF_8))).acceptedAt();
    assertThat(count(readOf(batch).withAsOf(accepted))).isEqualTo(batch + 1);
    writes.incrementAndGet();
  }

  private void read() {
    int counted = count(readOf(reads.get()));
    assertThat(counted).isLessThanOrEqualTo(writes.get() + 1);
    reads.incrementAndGet();
  }

  private static ReadRequest readOf(int turn) {
    return ReadRequest.of(EntityKey.of(turn % BORROWERS), List.of(COUNT));
  }

  private int count(ReadRequest read) {
    return client().read(read).get(COUNT).value().intValue();
  }

  private static double daysLeft(LocalNode node, Path ca) throws IOException {
    String name = "furrow_certificate_remaining_seconds ";
    String line =
        get(node, "/metrics", ca).lines().filter(l -> l.startsWith(name)).findAny().orElseThrow();
    return Double.parseDouble(line.substring(name.length())) / Duration.ofDays(1).toSeconds();
  }

  private static String get(LocalNode node, String path, Path ca) throws IOException {
    var connection =
        (HttpsURLConnection) URI.create(node.url() + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(Trust.of(ca));
    try (var body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
