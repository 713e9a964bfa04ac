package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static dev.furrow.acceptance.ingest.Accounts.lines;

import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The registry hears from every node, but writes don't get through to one of the primaries. */
class BrokenLinkTest {
  private static final String SOURCE =
      """
      sources:
        - {name: events, team: cards, entity: borrower, id: id, time: at,
           fields: {amount: decimal(2)}, complete_from: 2020-01-01T00:00:00Z, watermark: event_time}
      """;

  private static CabledCluster cluster;

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    cluster = new CabledCluster(dir);
    cluster.awaitHealth();
    cluster.client.apply(Map.of("events.yaml", SOURCE));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void awaitThatEveryNodeIsAPrimary() {
    eventually()
        .until(
            () ->
                cluster.client.topology().placement().stream()
                        .map(List::getFirst)
                        .distinct()
                        .count()
                    == CabledCluster.NAMES.size());
  }

  @Test
  void writesGoAroundALinkBetweenTwoFollowers() throws IOException {
    String one = CabledCluster.after(cluster.leader());
    String other = CabledCluster.after(one);
    cluster.peerCable(one).cutFrom(other);
    cluster.peerCable(other).cutFrom(one);
    try {
      awaitWriteAt(one, 100);
      awaitWriteAt(other, 100);
    } finally {
      cluster.peerCable(one).mend();
      cluster.peerCable(other).mend();
    }
  }

  @Test
  void aLeaderThatGetsNoLargePacketsGivesUpItsShards() {
    String leader = cluster.leader();
    cluster.peerCable(leader).hold(bytes -> bytes.length() > 8_000);
    try {
      awaitWriteAt(CabledCluster.after(leader), 20_000);
    } finally {
      cluster.peerCable(leader).release();
    }
  }

  private static void awaitWriteAt(String node, int rows) {
    long time = Times.wallClock() - Times.MINUTE;
    Request write =
        Request.post(
                "/v1/sources/events/events",
                lines(
                    IntStream.range(0, rows).mapToObj(i -> new Event(i, i, time - i, i)).toList()))
            .onlyTo(cluster.url(node))
            .withTimeout(Duration.ofSeconds(5));
    eventually().until(() -> cluster.client.send(write).succeeded());
  }
}
