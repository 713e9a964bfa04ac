package dev.furrow.acceptance.debezium;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Draws transactions and mishaps on a real PostgreSQL, which never rests for Furrow. Each value
 * that is read unmarked must be one that SQL gave after some commit. For a longer draw or another,
 * set {@code FURROW_STEPS} or {@code FURROW_SEED}.
 */
class DebeziumDrawTest {
  @RegisterExtension
  static final Pipeline PIPELINE =
      new Pipeline(
          TestCluster.of(
              LocalCluster.Options.defaults().nodes(1).shards(2).jvmOptions(List.of("-Xmx1g"))),
          KafkaConnect.Delivery.EXACTLY_ONCE);

  private static final int STEPS =
      Integer.parseInt(System.getenv().getOrDefault("FURROW_STEPS", "120"));

  private final Random random =
      new Random(Long.parseLong(System.getenv().getOrDefault("FURROW_SEED", "1")));
  private final Map<String, String> settings = PIPELINE.settings("db", "bank");
  private final Payments payments = new Payments(PIPELINE, "bank", "payments");
  private final Set<String> committed = new HashSet<>();
  private volatile boolean isOver;
  private int partitions = 3;
  private int lastId = 10;

  @Test
  void everyUnmarkedValueIsOneThatTheDatabaseHad() {
    settings.putAll(PIPELINE.openSignals());
    PIPELINE.broker.createTopic(payments.topic(settings), partitions);
    PIPELINE.run(settings);
    payments.apply(payments.following(settings));
    payments.assertEqualsSql(Times.wallClock());
    commit("SELECT 1");
    CompletableFuture<Set<String>> served =
        CompletableFuture.supplyAsync(this::readUntilOver, Thread::startVirtualThread);
    try {
      for (int step = 1; step <= STEPS; step++) {
        commit(transaction());
        if (step % 30 == 0) {
          suffer(step / 30 % 4);
        }
      }
      payments.assertEqualsSql(Times.wallClock());

      commit("ALTER TABLE @ ALTER amount TYPE numeric(12, 2) USING amount * 2");
      payments.sql("SELECT furrow.heartbeat()");
      commit(transaction());
      PIPELINE.snapshot("");
      payments.assertEqualsSql(Times.wallClock());
    } finally {
      isOver = true;
    }

    assertThat(Futures.await(served)).hasSizeGreaterThan(6).isSubsetOf(committed);
  }

  private void suffer(int kind) {
    switch (kind) {
      case 0 -> {
        PIPELINE.stop("db");
        growTopic();
        // A backlog has heartbeats and changes in the same millisecond.
        for (int i = 0; i < 10; i++) {
          commit(transaction());
          payments.sql("SELECT furrow.heartbeat()");
        }
        PIPELINE.connect.callUntilTaken("PUT", "/connectors/db/resume", Map.of());
      }
      case 1 -> {
        PIPELINE.cluster.nodes().kill("n1");
        commit(transaction());
        PIPELINE.cluster.nodes().startMissing();
      }
      case 2 -> PIPELINE.snapshot("");
      default -> commit("TRUNCATE @; " + insertion(2_000));
    }
  }

  private void growTopic() {
    try (Admin admin = PIPELINE.broker.admin()) {
      NewPartitions more = NewPartitions.increaseTo(++partitions);
      Futures.await(admin.createPartitions(Map.of(payments.topic(settings), more)).all());
    }
  }

  private String transaction() {
    return Stream.generate(this::statement).limit(random.nextInt(1, 5)).collect(joining("; "));
  }

  private String statement() {
    String some = "WHERE id %% %d = %d".formatted(random.nextInt(3, 12), random.nextInt(3));
    return switch (random.nextInt(6)) {
      case 0 -> "UPDATE @ SET borrower = borrower % 3 + 1 " + some;
      case 1 -> "UPDATE @ SET at = at - interval '1 second' " + some;
      case 2 -> "UPDATE @ SET amount = amount + %d %s".formatted(random.nextInt(1_000), some);
      case 3 -> "DELETE FROM @ " + some;
      default -> insertion(random.nextInt(1, 40));
    };
  }

  private String insertion(int rows) {
    lastId += rows;
    return """
        INSERT INTO @ SELECT id, id %% 3 + 1, now() - id * interval '1 ms', id * %d %% 9973
        FROM generate_series(%d, %d) id"""
        .formatted(random.nextInt(1, 9_973), lastId - rows + 1, lastId);
  }

  private void commit(String statements) {
    payments.sql("BEGIN; " + statements + "; COMMIT");
    committed.addAll(plainValuesOf(payments.truth()));
  }

  private Set<String> readUntilOver() {
    Set<String> served = new HashSet<>();
    while (!isOver) {
      try {
        served.addAll(plainValuesOf(payments.served()));
      } catch (FurrowException _) {
        // The node is down.
      }
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    return served;
  }

  /** The source and the view are read apart, so each may be at a commit of its own. */
  private static Set<String> plainValuesOf(List<String> borrowers) {
    Set<String> values = new HashSet<>();
    for (int borrower = 1; borrower <= borrowers.size(); borrower++) {
      String all = borrowers.get(borrower - 1);
      int last = all.lastIndexOf(' ');
      values.add("count and sum of %d: %s".formatted(borrower, all.substring(0, last)));
      values.add("last of %d:%s".formatted(borrower, all.substring(last)));
    }
    values.removeIf(value -> value.contains(Payments.MARKED));
    return values;
  }
}
