package dev.furrow.acceptance.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.core.Times;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record is stored exactly once, whatever dies while it is on its way. */
class KafkaFaultsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final int BORROWERS = 200;
  private static final int REDELIVERED_BORROWER = 0;

  private final List<Event> sent = new ArrayList<>();
  private int badRecords;
  private volatile boolean done;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsLostOrStoredTwiceAcrossCrashesAndRedelivery(boolean ranged) {
    String name = ranged ? "ranged" : "events";
    String more = ranged ? TestTopic.RANGED : "";
    LocalCluster nodes = CLUSTER.nodes();
    try (KafkaBroker broker = KafkaBroker.start(CLUSTER.dir().resolve(name));
        TestTopic topic = new TestTopic(broker, name, 6, ranged);
        Accounts accounts = new Accounts(CLUSTER, name, topic.stream("caught_up", more))) {
      CompletableFuture<?> producing =
          CompletableFuture.runAsync(() -> produce(topic), Thread::startVirtualThread);
      try {
        awaitCaughtUp(accounts);
        nodes.kill("n1");
        awaitCaughtUp(accounts);
        nodes.startMissing();

        // A frozen reader wakes believing that it still owns its partitions.
        nodes.pause("n2");
        awaitCaughtUp(accounts);
        nodes.resume("n2");
        awaitCaughtUp(accounts);

        broker.restart();
        awaitCaughtUp(accounts);

        List.of("n1", "n2", "n3").forEach(nodes::kill);
        nodes.startMissing();
      } finally {
        done = true;
      }
      producing.join();
      awaitCaughtUp(accounts);

      assertThat(accounts.totalsOfAll(BORROWERS)).isEqualTo(Accounts.Totals.of(sent));
      assertThat(accounts.client.get("/v1/rejects?limit=10000&target=" + name).path("rejects"))
          .hasSize(badRecords);
      // Identities hide a second copy from a count, but not from the history.
      for (int borrower = REDELIVERED_BORROWER + 1; borrower < BORROWERS; borrower += 5) {
        int chosen = borrower;
        Map<String, ?> question = Map.of("entity", borrower, "target", name, "limit", 10_000);
        assertThat(accounts.client.post("/v1/history", question).path("rows").size())
            .isEqualTo(sent.stream().filter(event -> event.borrower() == chosen).count());
      }
    }
  }

  private static void awaitCaughtUp(Accounts accounts) {
    long moment = Times.wallClock();
    Accounts.eventually().until(() -> accounts.watermark() > moment);
  }

  private void produce(TestTopic topic) {
    Random random = new Random(7);
    long start = Times.wallClock() - Times.HOUR;
    while (!done) {
      List<Event> batch = new ArrayList<>();
      for (int i = 0; i < 50; i++) {
        long id = sent.size();
        sent.add(new Event(random.nextInt(BORROWERS), id, start + id, random.nextInt(100_000)));
        batch.add(sent.getLast());
      }
      topic.send(batch);
      topic.send(batch.stream().filter(event -> event.borrower() == REDELIVERED_BORROWER).toList());
      if (random.nextInt(10) == 0) {
        topic.send(random.nextInt(6), "bad record " + badRecords++);
      }
      LockSupport.parkNanos(10_000_000);
    }
  }
}
