package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.LoadRequest;
import dev.furrow.files.InputFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A load that is resumed publishes what its first command asked for. */
class ResumeTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final String LISTED = "/v1/loads?target=limits@v1";

  @Test
  void itsFilesAreReadAsTheyWere() throws IOException {
    Owner owner = Owner.of(CLUSTER);
    Cli cli = CLUSTER.cli();
    try (FurrowClient client = owner.client()) {
      owner.apply(
          """
          views:
            - {name: limits, version: 1, team: cards, entity: borrower, time: at, time_zone: UTC,
               features: {amount: long, desk: string}}
          """);
      Files.createDirectory(CLUSTER.dir().resolve("desk=east"));
      cli.write(
          "desk=east/a.csv",
          IntStream.range(0, 200_000)
              .mapToObj(borrower -> borrower + ",2026-03-01 09:00,-1\n")
              .collect(Collectors.joining("", "borrower,at,amount\n", "")));
      Process loader =
          cli.command(
                  "load",
                  "limits@v1",
                  "desk=east",
                  "--from=2026-03-01T00:00:00Z",
                  "--to=2026-03-02T00:00:00Z",
                  "--null=-1",
                  "--time-zone=Asia/Tokyo",
                  "--encoding=windows-1252")
              .start();
      try {
        await()
            .atMost(Duration.ofMinutes(3))
            .pollInterval(Duration.ofMillis(5))
            .until(() -> !client.get(LISTED).path("loads").isEmpty());
      } finally {
        loader.destroyForcibly().onExit().join();
      }
      long id = client.get(LISTED).at("/loads/0/id").asLong();
      Files.copy(CLUSTER.dir().resolve("desk=east/a.csv"), CLUSTER.dir().resolve("a.csv"));

      assertThat(cli.refusal("loads", "resume", id, "a.csv")).contains("under other folders");
      assertThat(cli.refusal("loads", "resume", id, "desk=east", "--time-zone=UTC"))
          .contains("began with --time-zone Asia/Tokyo");
      cli.text("loads", "resume", id, "desk=east", "--null=-1");

      Object asked =
          Map.of(
              "entity",
              199_999,
              "features",
              List.of("limits@v1:amount", "limits@v1:desk"),
              "event_time",
              "2026-03-01T12:00:00Z");
      JsonNode values = client.post("/v1/read", asked).path("values");
      assertThat(values.at("/0/value").asString("")).isEmpty();
      assertThat(values.at("/1/value").asString()).isEqualTo("east");
      assertThat(values.at("/1/event_time").asString()).startsWith("2026-03-01T00:00");
    }
  }

  @Test
  void aChunkThatCameTwiceStandsInForNoneThatNeverCame() {
    Owner owner = Owner.of(CLUSTER);
    Cli cli = CLUSTER.cli();
    try (FurrowClient client = owner.client()) {
      owner.apply(
          "views: [{name: ranks, version: 1, team: cards, entity: borrower, time: at, features: {rank: long}}]");
      String chunk = "borrower,at,rank\n1,2026-03-01T09:00:00Z,4\n";
      Path file = cli.write("c.csv", chunk + "2,2026-03-01T09:00:00Z,5\n");
      var named = new LoadRequest.File("c.csv", InputFile.list(List.of(file)).getFirst().sha256());
      long id = client.begin(LoadRequest.patch("ranks@v1").withFiles(List.of(named))).id();
      for (int run = 0; run < 2; run++) {
        cli.text("loads", "stage", id, cli.write("chunk.csv", chunk));
      }

      for (int stated : List.of(2, 3)) {
        cli.refusal("loads", "publish", id, "--rows", stated);
        assertThat(cli.refusal("loads", "resume", id, file)).contains("a chunk never arrived");
      }
    }
  }

  /** An earlier release sealed loads with no count at all. */
  @Test
  void aSealedLoadGetsItsCountFromItsFiles() {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client()) {
      owner.apply(
          "views: [{name: grades, version: 1, team: cards, entity: borrower, time: at, features: {grade: long}}]");
      Path file = CLUSTER.cli().write("b.csv", "borrower,at,grade\n1,2026-03-01T09:00:00Z,4\n");
      var named = new LoadRequest.File("b.csv", InputFile.list(List.of(file)).getFirst().sha256());
      long id = client.begin(LoadRequest.patch("grades@v1").withFiles(List.of(named))).id();
      CLUSTER.cli().text("loads", "stage", id, file);
      CLUSTER.cli().refusal("loads", "publish", id, "--rows", 2);
      assertThat(client.get("/v1/loads/" + id).path("status").asString()).isEqualTo("sealed");

      assertThat(CLUSTER.cli().json("loads", "resume", id, file).path("added").asInt()).isOne();
    }
  }
}
