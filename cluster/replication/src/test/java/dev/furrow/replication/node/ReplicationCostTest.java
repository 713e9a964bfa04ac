package dev.furrow.replication.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.Futures;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.replication.simulation.Events;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints what replication and repair cost. Off by default, since timings need an idle machine: run
 * it with {@code -Dfurrow.measure=true} after changing replication. See
 * journal/shard-replication.md.
 */
@EnabledIfSystemProperty(named = "furrow.measure", matches = "true")
class ReplicationCostTest {
  private static final String[] NODES = {"a", "b", "c"};
  private static final int SHARDS = 12;
  private static final int WRITES_PER_SECOND = 600;
  private static final int ROWS_PER_WRITE = 500;
  private static final int FIELDS = 4;
  private static final int SECONDS = 15;

  @TempDir Path folder;

  private final SplittableRandom random = new SplittableRandom(1);
  private long lastEvent;

  /** A burst is what a consumer makes of one poll: a write to every shard at once. */
  @ParameterizedTest
  @ValueSource(ints = {1, SHARDS})
  void streaming(int burst) throws IOException {
    try (HostCluster cluster = new HostCluster(folder)) {
      cluster.found(SHARDS, 3, NODES);
      stream(cluster, burst);
      Map<String, Long> before = cpuNanosByThreadName();
      List<Long> millis = stream(cluster, burst);
      printCores("bursts of " + burst, before);
      System.out.printf(
          "%d bytes a write; acknowledged and readable after %d ms at p50, %d ms at p99%n",
          nextWrite(ROWS_PER_WRITE).encode().length,
          millis.get(millis.size() / 2),
          millis.get(millis.size() * 99 / 100));
      before = cpuNanosByThreadName();
      sleepUntil(System.nanoTime() + Duration.ofSeconds(SECONDS).toNanos());
      printCores("idle", before);
      assertThat(millis).hasSize(SECONDS * WRITES_PER_SECOND);
    }
  }

  @Test
  void rebuildingFromTheLogAndFromAStore() throws IOException {
    for (long retained : List.of(Long.MAX_VALUE, 0L)) {
      try (HostCluster cluster = new HostCluster(folder.resolve("retaining" + retained))) {
        cluster.retainedLogBytes = retained;
        cluster.found(1, 2, NODES);
        for (int i = 0; i < 100; i++) {
          Futures.await(cluster.host("a").write(0, nextWrite(100_000)));
        }
        Futures.await(cluster.host("a").local(0).compact());
        long start = System.nanoTime();
        cluster.addLearner(0, "c");
        long time = cluster.time();
        sleepUntil(start + Duration.ofMillis(50).toNanos());
        var copy = Futures.await(cluster.host("c").awaitReadable(0, time, Duration.ofMinutes(2)));
        double seconds = (System.nanoTime() - start) / 1e9;
        double megabytes =
            bytesUnder(cluster.dataOf("c").resolve(retained == 0 ? "shards" : "wal")) / 1e6;
        System.out.printf(
            "from %s: %.0f MB in %.2f s, %.0f MB/s%n",
            retained == 0 ? "a store" : "the log", megabytes, seconds, megabytes / seconds);
        assertThat(copy.digest(time)).isEqualTo(cluster.host("a").local(0).digest(time));
      }
    }
  }

  /** Returns each write's latency from when it was due, sorted. Two thirds are forwarded. */
  private List<Long> stream(HostCluster cluster, int burst) {
    List<CompletableFuture<Long>> millis = new ArrayList<>();
    long start = System.nanoTime();
    for (int i = 0; i < SECONDS * WRITES_PER_SECOND; i += burst) {
      List<ShardWrite> writes =
          Stream.generate(() -> nextWrite(ROWS_PER_WRITE)).limit(burst).toList();
      long due = start + i * 1_000_000_000L / WRITES_PER_SECOND;
      sleepUntil(due);
      ShardHost origin = cluster.host(NODES[i / SHARDS % NODES.length]);
      for (int j = 0; j < burst; j++) {
        var answer = origin.write((i + j) % SHARDS, writes.get(j));
        millis.add(answer.thenApply(_ -> (System.nanoTime() - due) / 1_000_000));
      }
    }
    return Futures.awaitAll(millis).stream().sorted().toList();
  }

  private ShardWrite nextWrite(int rows) {
    var batch = new RowBatch.Builder(Collections.nCopies(FIELDS, FieldType.LONG), rows);
    Row row = new Row(FIELDS);
    for (int i = 0; i < rows; i++) {
      row.clear().entity(EntityKey.of(random.nextInt(20_000))).time(++lastEvent).id(lastEvent);
      IntStream.range(0, FIELDS).forEach(field -> row.set(field, random.nextLong()));
      batch.add(row);
    }
    return ShardWrite.streamed(Events.SCHEMA.id(), batch.build(), List.of());
  }

  private static void printCores(String phase, Map<String, Long> before) {
    cpuNanosByThreadName()
        .forEach(
            (name, nanos) -> {
              double cores = (nanos - before.getOrDefault(name, 0L)) / 1e9 / SECONDS / NODES.length;
              if (cores >= 0.0005) {
                System.out.printf("%s: %.3f cores a node in %s%n", phase, cores, name);
              }
            });
  }

  private static Map<String, Long> cpuNanosByThreadName() {
    Map<String, Long> nanos = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long used = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      nanos.merge(thread.getName().replaceAll("[-\\d]+$", ""), used, Long::sum);
    }
    return nanos;
  }

  private static long bytesUnder(Path root) throws IOException {
    try (var paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }

  private static void sleepUntil(long nanos) {
    while (System.nanoTime() < nanos) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }
}
