package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static dev.furrow.acceptance.ingest.Accounts.lines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.Cli;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.BackupPlan;
import dev.furrow.core.backup.Lease;
import dev.furrow.files.Folders;
import dev.furrow.local.Cable;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A backup outlasts what happens to the copies that it reads. */
class BackupFaultsTest {
  private static final LocalCluster.Options SMALL =
      LocalCluster.Options.defaults().jvmOptions(List.of("-Xmx1g"));

  @RegisterExtension
  static final TestCluster SINGLE_COPIES = TestCluster.of(SMALL.nodes(2).copies(1).shards(4));

  private static final Pattern LEASE_CALL = Pattern.compile("/v1/nodes/(\\w+)/leases/");
  private static final int BORROWERS = 60;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aBackupGoesOnFromAnotherCopyWhenItsLenderDies() throws IOException {
    assertBackupIsWholeDespite(
        BackupFaultsTest::fill, (cluster, lender) -> cluster.node(lender).kill());
  }

  @Test
  void aDamagedCopyIsNotBackedUp() throws IOException {
    assertBackupIsWholeDespite(
        BackupFaultsTest::load, (_, lender) -> damage(dir.resolve(lender), ".seg"));
  }

  @Test
  void norIsOneWithADamagedSpill() throws IOException {
    assertBackupIsWholeDespite(
        BackupFaultsTest::fill, (_, lender) -> damage(dir.resolve(lender), ".spill"));
  }

  @Test
  void aLeaseOutlivesTheCopyThatWasLent() {
    try (FurrowClient client = connect(SINGLE_COPIES.nodes())) {
      fill(client);
      Request begin = Request.post("/v1/backups", Body.json(Map.of()));
      Lease lease =
          client.send(begin).orThrow().as(BackupPlan.class).leases().stream()
              .filter(any -> any.node().equals("n2"))
              .findFirst()
              .orElseThrow();
      String path = "/v1/nodes/n2/leases/" + lease.id();
      List<byte[]> before = download(client, path, lease);
      Path copy = Path.of(SINGLE_COPIES.nodes().node("n2").dataDir(), "shards", "" + lease.shard());
      assertThat(copy).exists();

      client.post("/v1/nodes/n2/drain", Map.of());
      eventually()
          .until(
              () -> {
                client.post(path + "/renew", Map.of());
                return !Files.exists(copy);
              });

      assertThat(download(client, path, lease)).containsExactlyElementsOf(before);
      client.post(path + "/scrub", Map.of());
    }
  }

  /**
   * The fault strikes after the instant is pinned, at the first node that is asked for its files.
   */
  private void assertBackupIsWholeDespite(
      Consumer<FurrowClient> filling, BiConsumer<CabledCluster, String> fault) throws IOException {
    try (CabledCluster cluster = new CabledCluster(dir)) {
      cluster.awaitHealth();
      filling.accept(cluster.client);
      CompletableFuture<String> lender = new CompletableFuture<>();
      cluster.clientCables().forEach(cable -> cable.hold(bytes -> namesLender(bytes, lender)));
      Cli cli = Cli.in(dir).with("FURROW_URL", cluster.urls()).with("FURROW_TOKEN", cluster.token);

      CompletableFuture<JsonNode> backup =
          CompletableFuture.supplyAsync(
              () -> cli.json("backup", "backup"), Thread::startVirtualThread);
      fault.accept(cluster, Futures.await(lender.orTimeout(2, TimeUnit.MINUTES)));
      cluster.clientCables().forEach(Cable::release);
      Futures.await(backup);
    }

    LocalCluster restored =
        LocalCluster.start(dir.resolve("restored"), SMALL.nodes(1).restore(dir.resolve("backup")));
    try (FurrowClient client = connect(restored)) {
      for (int borrower = 0; borrower < BORROWERS; borrower++) {
        Object query = Map.of("target", "payments", "entity", borrower);
        assertThat(client.post("/v1/history", query).path("rows")).hasSize(1);
      }
    } finally {
      restored.stop();
    }
  }

  private static void damage(Path data, String ending) {
    List<Path> paths =
        Folders.visibleFiles(data.resolve("shards")).stream()
            .filter(file -> file.toString().endsWith(ending))
            .toList();
    assertThat(paths).isNotEmpty();
    for (Path path : paths) {
      try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
        file.write(ByteBuffer.wrap("damage".getBytes(UTF_8)), file.size() / 4);
      } catch (NoSuchFileException e) {
        // The node has found the damage under another of the file's names.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static boolean namesLender(String bytes, CompletableFuture<String> lender) {
    Matcher call = LEASE_CALL.matcher(bytes);
    if (!call.find()) {
      return false;
    }
    lender.complete(call.group(1));
    return true;
  }

  private static List<byte[]> download(FurrowClient client, String path, Lease lease) {
    return IntStream.range(0, lease.files().size())
        .mapToObj(
            file -> Request.post(path + "/read", Body.json(Map.of("file", file, "offset", 0))))
        .map(read -> client.send(read).orThrow().body())
        .toList();
  }

  private static void fill(FurrowClient client) {
    define(client);
    client.write("payments", eventsAt(Times.wallClock() - Times.HOUR));
  }

  private static void load(FurrowClient client) {
    define(client);
    long time = Times.wallClock() - Times.HOUR;
    Load load = client.begin(LoadRequest.load("payments", new TimeRange(time, time + 1)));
    load.stage(eventsAt(time));
    load.publish();
  }

  private static void define(FurrowClient client) {
    client.apply(Map.of("payments.yaml", new Payments("payments").definition("caught_up")));
  }

  private static Body eventsAt(long time) {
    return lines(
        IntStream.range(0, BORROWERS).mapToObj(key -> new Event(key, 1, time, 100)).toList());
  }

  private static FurrowClient connect(LocalCluster nodes) {
    return FurrowClient.connect(String.join(",", nodes.urls()), nodes.token());
  }
}
