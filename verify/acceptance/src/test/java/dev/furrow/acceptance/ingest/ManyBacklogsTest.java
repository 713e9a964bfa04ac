package dev.furrow.acceptance.ingest;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** After an outage every team's topic is behind at once. */
class ManyBacklogsTest {
  private static final int TABLES = 30;
  private static final int PARTITIONS = 8;
  private static final int EVENTS = 1_000;

  @RegisterExtension
  static final KafkaCluster KAFKA =
      new KafkaCluster(
          TestCluster.of(
              LocalCluster.Options.defaults().nodes(1).shards(4).jvmOptions(List.of("-Xmx384m"))));

  @Test
  void theBacklogsOfManyTablesFitTheHeapTogether() {
    Owner owner = Owner.of(KAFKA.cluster);
    try (TestTopic topic = KAFKA.topic("scans", PARTITIONS);
        FurrowClient client = owner.client()) {
      Random random = new Random(1);
      byte[] noise = new byte[40_000];
      for (int id = 0; id < EVENTS; id++) {
        random.nextBytes(noise);
        String scan = ",\"scan\":\"" + Base64.getEncoder().encodeToString(noise) + "\"}";
        Event event = new Event(7, id, Times.wallClock() - Times.HOUR, 1);
        topic.send(id % PARTITIONS, event.json().replace("}", scan));
      }
      String source =
          "{name: NAME, team: cards, entity: borrower, id: id, time: at, fields: {}, complete_from: 2020-01-01T00:00:00Z, %s}"
              .formatted(topic.stream("caught_up", ""));
      String view =
          "{name: NAME, version: 1, team: cards, source: NAME, features: {n: {agg: count, window: 1d}}}";
      owner.apply("{sources: %s, views: %s}".formatted(ofEachTable(source), ofEachTable(view)));

      ReadRequest read = ReadRequest.of(EntityKey.of(7), ofEachTable("NAME@v1:n"));
      Accounts.eventually()
          .atMost(Duration.ofMinutes(4))
          .failFast("the node died", () -> !KAFKA.cluster.nodes().process("n1").isAlive())
          .until(
              () ->
                  client.read(read).values().stream()
                      .allMatch(one -> one.value() != null && one.value().asInt(0) == EVENTS));
    }
  }

  private static List<String> ofEachTable(String text) {
    return IntStream.range(0, TABLES).mapToObj(table -> text.replace("NAME", "t" + table)).toList();
  }
}
