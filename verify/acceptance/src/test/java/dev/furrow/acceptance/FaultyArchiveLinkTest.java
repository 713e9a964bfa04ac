package dev.furrow.acceptance;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.local.LocalCluster;
import dev.furrow.testing.FaultyLink;
import dev.furrow.testing.S3Server;
import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A node backs up, purges, heals marks and is restored through a link to a real S3 server that
 * cuts, drops, delays and repeats calls. What the long listings name is on their second pages.
 */
class FaultyArchiveLinkTest {
  private static final S3Server S3 = S3Server.inScratchFolder();
  private static final FaultyLink LINK = new FaultyLink(S3);
  private static final String ERASED_TEXT = "QZXJ-7741-WVKP";
  private static final int PAGE = 1_000;
  private static final int BORROWERS = 8;
  private static final String DEFINITIONS =
      """
      sources:
        - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, fields: {memo: string}}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private LocalCluster nodes;
  private FurrowClient client;

  @AfterEach
  void stop() {
    client.close();
    nodes.stop();
  }

  @Test
  void allIsRightAlthoughCallsFail() {
    fillFirstPages();
    LINK.falter(68, 0.1);
    start("original", options().archive(ArchiveSettings.parse(S3.url("prod"), "20s")));
    client.apply(Map.of("all.yaml", DEFINITIONS));
    write(1);
    eventually(() -> !holders("prod/files/").isEmpty());
    assertThat(LINK.heal()).isPositive();

    // As a cut listing left them under 0.6.0.
    List<String> marks =
        keys("prod/files/").map(key -> key.replace("/files/", "/condemned/") + "/1").toList();
    marks.forEach(mark -> S3.put(mark, ""));
    LINK.falter(69, 0.1);
    client.post("/v1/erasures", Map.of("entity_type", "borrower", "entity", 0, "reason", "asked"));
    eventually(
        () -> {
          client.send(Request.post("/v1/nightly", Body.json(Map.of())));
          return client.get("/v1/erasures").at("/erasures/0/state").asString().equals("purged");
        });
    assertThat(holders("prod/")).isEmpty();
    eventually(() -> S3.keys("prod/condemned/").stream().noneMatch(marks::contains));

    long last = write(2);
    List<JsonNode> rows = rows();
    eventually(
        () -> Times.parse(client.get("/v1/status").at("/restore_point/as_of").asString()) >= last);
    stop();

    start("restored", options().restore(new RestoreOptions(S3.url("prod"), null, null, "all")));
    assertThat(rows()).isEqualTo(rows).allSatisfy(ofOne -> assertThat(ofOne).hasSize(2));
    assertThat(client.get("/v1/erasures").required("erasures")).hasSize(1);
    assertThat(client.get("/v1/status").has("restore_problem")).isFalse();
    assertThat(LINK.heal()).isGreaterThan(20);
  }

  /** With hidden files, which sort first and which the archive passes over. */
  private static void fillFirstPages() {
    for (String folder : List.of("roots", "files", "backup/chapters")) {
      IntStream.range(0, PAGE).parallel().forEach(n -> S3.put("prod/" + folder + "/." + n, ""));
    }
  }

  private static Stream<String> keys(String folder) {
    return S3.keys(folder).stream().filter(key -> !key.contains("/."));
  }

  private long write(int id) {
    String now = Times.format(Times.wallClock());
    List<Map<String, Object>> taps =
        IntStream.range(id == 1 ? 0 : 1, BORROWERS)
            .mapToObj(
                key ->
                    Map.<String, Object>of(
                        "borrower", key, "id", id, "at", now, "memo", key == 0 ? ERASED_TEXT : "a"))
            .toList();
    return client.write("taps", Body.json(taps)).acceptedAt();
  }

  private List<JsonNode> rows() {
    return IntStream.range(1, BORROWERS)
        .mapToObj(key -> client.post("/v1/history", Map.of("entity", key, "target", "taps")))
        .map(answer -> answer.required("rows"))
        .toList();
  }

  private static List<String> holders(String folder) {
    return keys(folder).filter(FaultyArchiveLinkTest::holdsTheText).toList();
  }

  private static boolean holdsTheText(String key) {
    try {
      return S3.text(key).contains(ERASED_TEXT);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof FileNotFoundException) {
        return false; // It was pruned meanwhile.
      }
      throw e;
    }
  }

  /** A round takes a minute, so the archive is collected every four. */
  private static LocalCluster.Options options() {
    List<String> jvm = new ArrayList<>(LINK.jvmOptions());
    jvm.addAll(List.of("-Xmx512m", "-Dfurrow.fasterRounds=360"));
    return LocalCluster.Options.defaults().nodes(1).shards(1).jvmOptions(jvm);
  }

  private void start(String name, LocalCluster.Options options) {
    nodes = LocalCluster.start(dir.resolve(name), options);
    client = FurrowClient.connect(nodes.urls().getFirst(), nodes.token());
  }

  private static void eventually(Callable<Boolean> condition) {
    await()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(4, MINUTES)
        .ignoreExceptions()
        .until(condition);
  }
}
