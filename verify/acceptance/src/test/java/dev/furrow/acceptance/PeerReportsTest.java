package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Faults that users of other feature stores reported, each tried by read, score and training. */
class PeerReportsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final long NOW = Times.wallClock();
  private static final String STREAM =
      "complete_from: 2020-01-01T00:00:00Z, team: cards, entity: k, time: t";

  private static Owner owner;
  private static FurrowClient client;

  @BeforeAll
  static void connect() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
  }

  @AfterAll
  static void disconnect() {
    client.close();
  }

  @Test
  void feast6615And2795_aCorrectionWinsFromItsAcceptanceOnAndNotBefore() {
    storedView("corrected", "");
    long first = client.write("corrected@v1", rows(value(NOW - Times.HOUR, 1))).acceptedAt();
    long second = client.write("corrected@v1", rows(value(NOW - Times.HOUR, 2))).acceptedAt();

    assertEveryPathSees("corrected", first, 1.0);
    assertEveryPathSees("corrected", second - 1, 1.0);
    assertEveryPathSees("corrected", second, 2.0);
  }

  @Test
  void feast2980_theSameSnapshotGivesTheSameRowsAfterLateRowsCompactionAndARestart() {
    summedSource("rebuilt", "caught_up");
    long snapshot = client.write("rebuilt", rows(event(1, NOW - Times.DAY, 5))).acceptedAt();

    client.write("rebuilt", rows(event(2, NOW - 2 * Times.DAY, 7)));
    long corrected = publish(LoadRequest.patch("rebuilt"), event(1, NOW - Times.DAY, 6));
    client.post("/v1/nightly", Map.of());
    CLUSTER.nodes().nodes().forEach(node -> CLUSTER.nodes().kill(node.name()));
    CLUSTER.nodes().startMissing();

    assertThat(trained("rebuilt", snapshot, snapshot)).isEqualTo(5.0);
    assertEveryPathSees("rebuilt", snapshot, 5.0);
    assertEveryPathSees("rebuilt", corrected, 13.0);
  }

  @Test
  void feast6821_anExpiredValueIsNeverPresent() {
    storedView("aging", ", ttl: 1h");
    long accepted = client.write("aging@v1", rows(value(NOW - 2 * Times.HOUR, 1))).acceptedAt();

    assertEveryPathSees("aging", accepted, null);
    assertThat(read("aging", accepted).status()).isEqualTo(Reading.Status.EXPIRED);
    ReadRequest atTheLimit = request("aging").withEventTime(NOW - Times.HOUR).withAsOf(accepted);
    assertThat(client.read(atTheLimit).values().getFirst().status())
        .isEqualTo(Reading.Status.PRESENT);
  }

  @Test
  void feast4222_aFutureDateNeitherStallsLoadsNorMasksLag() {
    summedSource("postdated", "event_time");
    client.write("postdated", rows(event(1, Times.wallClock() + 50 * Times.MINUTE, 100)));
    long loaded =
        publish(
            LoadRequest.load("postdated", new TimeRange(NOW - Times.DAY, NOW - Times.HOUR)),
            event(2, NOW - Times.DAY, 3));

    assertEveryPathSees("postdated", loaded, 3.0);
    assertThat(Times.parse(client.get("/v1/tables/postdated").get("watermark").asString()))
        .isLessThan(loaded);
    assertThatThrownBy(() -> client.write("postdated", rows(event(3, NOW + Times.DAY, 1))))
        .hasMessageContaining("max_future");
  }

  @Test
  void chronon905And527_eventsOnTheBatchBoundaryCountOnce() {
    summedSource("bordered", "caught_up");
    long boundary = NOW - Times.HOUR;
    Map<String, Object> before = event(1, boundary - 1, 1);
    Map<String, Object> on = event(2, boundary, 10);
    client.write("bordered", rows(before, on));
    long loaded =
        publish(
            LoadRequest.load("bordered", new TimeRange(boundary - Times.DAY, boundary)), before);
    long updated =
        client
            .write("bordered", rows(event(1, boundary - 1, 1_000), event(2, boundary, 20)))
            .acceptedAt();

    assertEveryPathSees("bordered", loaded, 11.0);
    assertEveryPathSees("bordered", updated, 21.0);
  }

  @Test
  void chronon870_aStoppedVersionNeverGivesALowCount() {
    summedSource("paused", "caught_up");
    client.write(
        "paused",
        Body.json(
            IntStream.range(0, 500)
                .mapToObj(id -> event(id, NOW - 9 * Times.DAY + id, 1))
                .toList()));
    client.post("/v1/nightly", Map.of());
    client.post("/v1/views/paused@v1/stop", Map.of("force", true));
    long whileStopped =
        client
            .write(
                "paused",
                Body.json(
                    IntStream.range(0, 800)
                        .mapToObj(id -> event(id, NOW - id * 15L * Times.MINUTE, 1))
                        .toList()))
            .acceptedAt();
    client.post("/v1/nightly", Map.of());
    long resumed =
        Times.parse(
            client.post("/v1/views/paused@v1/resume", Map.of()).get("accepted_at").asString());

    assertEveryPathSees("paused", whileStopped, 1_300.0);
    assertEveryPathSees("paused", resumed, 1_300.0);
  }

  @Test
  void hopsworks789_nodesInDifferentTimeZonesAgree() {
    summedSource("zoned", "caught_up");
    long edge =
        Math.floorDiv(Times.wallClock() + Times.HOUR - 30 * Times.DAY, Times.DAY) * Times.DAY;
    long accepted =
        client
            .write(
                "zoned",
                Body.json(
                    IntStream.range(-48, 24)
                        .mapToObj(hour -> event(hour, edge + hour * Times.HOUR, 1))
                        .toList()))
            .acceptedAt();
    double expected =
        24 + (edge - Math.floorDiv(accepted - 30 * Times.DAY, Times.DAY) * Times.DAY) / Times.HOUR;
    Map<String, String> zones = Map.of("n1", "Pacific/Kiritimati", "n2", "America/St_Johns");
    zones.forEach(
        (name, zone) -> {
          CLUSTER.nodes().kill(name);
          CLUSTER.nodes().launch(name, "-Duser.timezone=" + zone);
          CLUSTER.nodes().startMissing();
          assertThat(CommandLines.of(CLUSTER.nodes().process(name).pid())).contains(zone);
        });

    assertEveryPathSees("zoned", accepted, expected);
  }

  @Test
  void feast3442_featuresMayComeFromAsManyViews() {
    summedSource("scattered", "caught_up");
    owner.apply(
        IntStream.range(0, 200)
            .mapToObj(
                "- {name: part%1$d, version: 1, team: cards, source: scattered, features: {n: {agg: count, where: 'v > %1$d', window: 1d}}}"
                    ::formatted)
            .collect(Collectors.joining("\n", "views:\n", "")));
    client.write("scattered", rows(event(1, NOW, 120)));

    Reading reading =
        client.read(
            ReadRequest.of(
                EntityKey.of(1),
                IntStream.range(0, 200).mapToObj("part%d@v1:n"::formatted).toList()));

    assertThat(reading.values().stream().map(value -> value.value().asInt()))
        .containsExactlyElementsOf(
            IntStream.range(0, 200).mapToObj(limit -> limit < 120 ? 1 : 0).toList());
  }

  /** The feature of the view, and model, of this name, on every node. */
  private static void assertEveryPathSees(String name, long time, Double expected) {
    List<Double> seen = new ArrayList<>();
    seen.add(number(read(name, time).value()));
    for (String url : CLUSTER.nodes().urls()) {
      Request replay =
          Request.score(ScoreRequest.of(name, EntityKey.of(1)).replaying(time))
              .onlyTo(URI.create(url));
      seen.add(number(client.call(replay, Score.class).join().features().get("v")));
    }
    long newest =
        Times.parse(
            client
                .post("/v1/training-sets", Map.of("model", name, "version", 1))
                .get("snapshot")
                .asString());
    seen.add(trained(name, time, newest));
    assertThat(seen).containsOnly(expected);
  }

  private static Double trained(String name, long time, long snapshot) {
    Map<String, Object> order =
        Map.of(
            "model",
            name,
            "version",
            1,
            "snapshot",
            Times.format(snapshot),
            "labels",
            List.of(Map.of("k", 1, "event_time", Times.format(time))));
    byte[] stream =
        client.send(Request.post("/v1/training-sets/rows", Body.json(order))).orThrow().body();
    try (RootAllocator memory = new RootAllocator();
        ArrowStreamReader reader =
            new ArrowStreamReader(new ByteArrayInputStream(stream), memory)) {
      reader.loadNextBatch();
      return reader.getVectorSchemaRoot().getVector("v").getObject(0) instanceof Number value
          ? value.doubleValue()
          : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Reading.Value read(String name, long time) {
    return client.read(request(name).withAsOf(time)).values().getFirst();
  }

  private static ReadRequest request(String name) {
    return ReadRequest.of(EntityKey.of(1), List.of(name + "@v1:v"));
  }

  private static Double number(JsonNode value) {
    return value.isNull() ? null : value.asDouble();
  }

  private static void storedView(String name, String extra) {
    owner.apply(
        "views: [{name: %s, version: 1, feed: stream, watermark: caught_up, features: {v: long}, %s%s}]"
            .formatted(name, STREAM, extra));
    serve(name);
  }

  private static void summedSource(String name, String watermark) {
    owner.apply(
        """
        sources: [{name: %1$s, id: id, watermark: %2$s, fields: {v: long}, %3$s}]
        views: [{name: %1$s, version: 1, team: cards, source: %1$s, features: {v: {agg: sum, of: v, window: 30d, hop: 1d}}}]
        """
            .formatted(name, watermark, STREAM));
    if (watermark.equals("event_time")) {
      client.heartbeat(name, Times.wallClock() - Times.MINUTE);
    }
    serve(name);
  }

  private static void serve(String name) {
    owner.promote(
        name,
        "features: [{name: v, ref: '%s@v1:v'}]\ntolerate_lag: 1h\nmodel: {kind: external}"
            .formatted(name));
  }

  private static long publish(LoadRequest request, Map<String, Object> row) {
    Load load = client.begin(request);
    load.stage(rows(row));
    return load.publish().acceptedAt();
  }

  private static Body rows(Map<?, ?>... rows) {
    return Body.json(rows);
  }

  private static Map<String, Object> value(long time, int value) {
    return Map.of("k", 1, "t", Times.format(time), "v", value);
  }

  private static Map<String, Object> event(int id, long time, int value) {
    return Map.of("k", 1, "id", id, "t", Times.format(time), "v", value);
  }
}
