package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.core.Json;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Needs root, to mount a disk that is small enough to fill. */
class FullDiskTest {
  private static final Predicate<String> FAILING_COPY =
      Pattern.compile("furrow_copies.*\"failing\".* 1.0").asMatchPredicate();

  @Test
  void loadsThenStreamsThenTheNightlyJobAreRefusedUntilThereIsRoom(@TempDir Path disk)
      throws Exception {
    assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk.toString()));
    try {
      LocalCluster.Options options =
          LocalCluster.Options.defaults().nodes(1).shards(1).jvmOptions(List.of("-Xmx256m"));
      LocalCluster cluster = LocalCluster.start(disk.resolve("cluster"), options);
      try (FurrowClient client = FurrowClient.connect(cluster.urls().getFirst(), cluster.token())) {
        new Owner(client)
            .apply(
                """
                sources:
                  - {name: logins, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
                     complete_from: 2020-01-01T00:00:00Z, fields: {device: string}}
                """);
        Object row = Map.of("borrower", 1, "id", 1, "at", "2021-01-01T00:00:00Z", "device", "a");
        client.write("logins", Body.json(List.of(row)));
        Path filler = disk.resolve("filler");
        Body rows = Body.json(List.of(row));
        Load patch = client.begin(LoadRequest.patch("logins"));
        String staging = "/v1/loads/" + patch.id() + "/rows";
        String json = Json.MAPPER.writeValueAsString(List.of(row));

        fill(filler, 100 << 20);
        awaitDisk(client, "low");
        assertThat(post(cluster, staging, json).body()).contains("too full for loads");
        client.write("logins", rows);

        fill(filler, 40 << 20);
        awaitDisk(client, "full");
        HttpResponse<String> streamed = post(cluster, "/v1/sources/logins/events", json);
        assertThat(streamed.statusCode()).isEqualTo(503);
        assertThat(streamed.body()).contains("too full for more rows");
        assertThat(client.get("/v1/status").toString()).contains("most of its disks are full");

        assertThatIOException().isThrownBy(() -> fill(filler, -1));

        HttpResponse<String> refused = post(cluster, "/v1/nightly", "{}");
        Files.delete(filler);

        assertThat(refused.statusCode()).as(refused.body()).isEqualTo(503);
        assertThat(refused.body()).contains("disk");
        assertThat(post(cluster, "/v1/nightly", "{}").statusCode()).isEqualTo(200);
        awaitDisk(client, "ample");
        patch.stage(rows);
      } finally {
        cluster.stop();
      }
    } finally {
      succeeds("umount", disk.toString());
    }
  }

  @Test
  void refusedRowsMoveNoShardsWatermark(@TempDir Path disk) throws Exception {
    assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk.toString()));
    try {
      LocalCluster.Options options =
          LocalCluster.Options.defaults().nodes(1).shards(4).jvmOptions(List.of("-Xmx256m"));
      LocalCluster cluster = LocalCluster.start(disk.resolve("cluster"), options);
      try (FurrowClient client = FurrowClient.connect(cluster.urls().getFirst(), cluster.token())) {
        new Owner(client)
            .apply(
                """
                sources:
                  - {name: logins, team: cards, entity: borrower, id: id, time: at, watermark: event_time,
                     complete_from: 2020-01-01T00:00:00Z, fields: {device: string}}
                """);
        String path = "/v1/sources/logins/events";
        String row =
            "{\"borrower\": %d, \"id\": 1, \"at\": \"%d-01-01T00:00:00Z\", \"device\": \"a\"}";
        assertThat(post(cluster, path, row.formatted(0, 2021)).statusCode()).isEqualTo(200);
        Callable<String> watermark =
            () -> client.get("/v1/tables/logins").path("watermark").asString();
        await().until(watermark, time -> time.startsWith("2021"));
        fill(disk.resolve("filler"), 40 << 20);
        awaitDisk(client, "full");

        for (int borrower = 10; borrower < 40; borrower++) {
          String later = row.formatted(borrower, 2022).replace(":00Z", ":" + borrower + "Z");
          assertThat(post(cluster, path, later).statusCode()).isEqualTo(503);
        }

        await().during(Duration.ofSeconds(2)).until(watermark, time -> time.startsWith("2021"));
      } finally {
        cluster.stop();
      }
    } finally {
      succeeds("umount", disk.toString());
    }
  }

  @Test
  void aNodeThatCannotWriteIsNotReadyUntilItCan(@TempDir Path dir) throws Exception {
    LocalCluster.Options options =
        LocalCluster.Options.defaults().shards(1).jvmOptions(List.of("-Xmx256m"));
    LocalCluster cluster = LocalCluster.start(dir.resolve("cluster"), options);
    Path disk = Path.of(cluster.node("n3").dataDir());
    try (FurrowClient client = FurrowClient.connect(cluster.urls().getFirst(), cluster.token())) {
      cluster.kill("n3");
      assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk.toString()));
      cluster.startMissing();
      new Owner(client)
          .apply(
              """
              sources:
                - {name: logins, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
                   complete_from: 2020-01-01T00:00:00Z, fields: {device: string}}
              """);
      Object row =
          Map.of("borrower", 1, "id", 1, "at", "2021-01-01T00:00:00Z", "device", "a".repeat(900));
      Body rows = Body.json(Collections.nCopies(200, row));

      assertThatIOException().isThrownBy(() -> fill(disk.resolve("filler"), -1));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                client.write("logins", rows);
                return askLastNode(cluster, "/metrics").body().lines().anyMatch(FAILING_COPY);
              });

      assertThat(askLastNode(cluster, "/ready").statusCode()).isEqualTo(503);
      Files.delete(disk.resolve("filler"));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> askLastNode(cluster, "/ready").statusCode() == 200);
    } finally {
      cluster.stop();
      succeeds("umount", disk.toString());
    }
  }

  private static HttpResponse<String> askLastNode(LocalCluster cluster, String path)
      throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(cluster.urls().getLast() + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static void awaitDisk(FurrowClient client, String room) {
    await().until(() -> client.get("/v1/status").at("/nodes/0/disk").asString(), room::equals);
  }

  private static HttpResponse<String> post(LocalCluster cluster, String path, String body)
      throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(cluster.urls().getFirst() + path))
              .header("Authorization", "Bearer " + cluster.token())
              .timeout(Duration.ofMinutes(1))
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static void fill(Path file, long bytesToLeave) throws IOException {
    try (OutputStream out =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      while (file.toFile().getUsableSpace() > bytesToLeave) {
        out.write(new byte[1 << 16]);
      }
    }
  }

  private static boolean succeeds(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
  }
}
