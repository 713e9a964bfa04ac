package dev.furrow.bench;

import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.Topology;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Counts what the nodes, the broker and this driver use, from its creation on. */
final class Meter {
  private static final String CPU_METRIC = "process_cpu_seconds_total";
  private static final long IDLE_LIMIT = 2 * Times.MINUTE;
  private static final double IDLE_CORES_PER_NODE = 0.5;
  private static final Duration SCRAPE_LIMIT = Duration.ofSeconds(1);

  /** A busy node that missed the first reading would be counted only from a later one. */
  private static final Duration FIRST_SCRAPE_LIMIT = Duration.ofSeconds(30);

  private static final String UPKEEP_CPU = "furrow_upkeep_cpu_seconds_total";
  private static final String UPKEEP_BYTES = "furrow_upkeep_written_bytes_total";
  private static final String STREAM_CPU = "furrow_stream_upkeep_cpu_seconds_total";
  private static final String STREAM_BYTES = "furrow_stream_upkeep_written_bytes_total";
  private static final String FORWARDED = "furrow_forwarded_scores_total";
  private static final String DISK_REQUESTS = "furrow_disk_requests_total";
  private static final String OWN_READ_BYTES = "process_disk_read_bytes_total";
  private static final String DEVICE_READS = "disk_reads_total";
  private static final String DEVICE_READ_BYTES = "disk_read_bytes_total";
  private static final Set<String> COUNTERS =
      Set.of(
          CPU_METRIC,
          UPKEEP_CPU,
          UPKEEP_BYTES,
          STREAM_CPU,
          STREAM_BYTES,
          FORWARDED,
          DISK_REQUESTS,
          OWN_READ_BYTES,
          DEVICE_READS,
          DEVICE_READ_BYTES);

  /** History that a node holds in memory of its own. One that has only the page cache omits it. */
  private static final String CACHE_GAUGE = "furrow_cache_bytes";

  private static final String BUSY_GAUGE = "furrow_busy_bytes";

  private static final String MEMORY_TABLE_GAUGE = "furrow_memory_table_bytes";
  private static final Set<String> GAUGES = Set.of(CACHE_GAUGE, BUSY_GAUGE, MEMORY_TABLE_GAUGE);

  private final Testbed testbed;
  private final List<URI> nodes;
  private final Map<URI, Map<String, Double>> lastReading = new ConcurrentHashMap<>();
  private final Map<String, Double> counted = new ConcurrentHashMap<>();
  private final Usage atStart;

  /**
   * CPU seconds, and how much the nodes' counters grew in all. What cannot be known from here is
   * not a number.
   */
  record Usage(Map<String, Double> counters, double broker, double driver, double interrupts) {
    double server() {
      return counter(CPU_METRIC);
    }

    /** The part of {@link #server} that went to flushes, merges and checkpoints. */
    double upkeep() {
      return counter(UPKEEP_CPU);
    }

    double upkeepBytes() {
      return counter(UPKEEP_BYTES);
    }

    /** The part of {@link #upkeep} that went to rewriting events. */
    double streamUpkeep() {
      return counter(STREAM_CPU);
    }

    double streamUpkeepBytes() {
      return counter(STREAM_BYTES);
    }

    double forwarded() {
      return counter(FORWARDED);
    }

    double diskRequests() {
      return counter(DISK_REQUESTS);
    }

    double diskBytes() {
      return counter(OWN_READ_BYTES);
    }

    /** A device may serve others too, so its reads are shared out by their bytes. */
    double diskReads() {
      return diskBytes() == 0
          ? 0
          : counter(DEVICE_READS) * diskBytes() / counter(DEVICE_READ_BYTES);
    }

    Usage minus(Usage earlier) {
      Map<String, Double> grown = new HashMap<>(counters);
      grown.replaceAll((name, value) -> value - earlier.counters.getOrDefault(name, 0.0));
      return new Usage(
          grown, broker - earlier.broker, driver - earlier.driver, interrupts - earlier.interrupts);
    }

    private double counter(String name) {
      return counters.getOrDefault(name, Double.NaN);
    }
  }

  Meter(Testbed testbed, Topology topology) {
    this.testbed = testbed;
    this.nodes = topology.nodes().stream().map(Topology.Member::url).toList();
    this.atStart = totals(FIRST_SCRAPE_LIMIT);
    if (lastReading.isEmpty()) {
      throw FurrowException.unavailable("no node's /metrics has " + CPU_METRIC);
    }
  }

  /** Reads once a second, so that a node which dies is counted almost up to its end. */
  Usage readUntil(long end) {
    while (Clock.now() + 2 * Times.SECOND < end) {
      Clock.sleep(Times.SECOND);
      scrape(SCRAPE_LIMIT);
    }
    Clock.sleepUntil(end);
    return read();
  }

  Usage read() {
    return totals(SCRAPE_LIMIT).minus(atStart);
  }

  /** What the nodes cached by themselves at the last reading. */
  double cacheBytes() {
    return gauge(CACHE_GAUGE);
  }

  double busyBytes() {
    return gauge(BUSY_GAUGE);
  }

  double memoryTableBytes() {
    return gauge(MEMORY_TABLE_GAUGE);
  }

  private double gauge(String name) {
    return lastReading.values().stream()
        .mapToDouble(metrics -> metrics.getOrDefault(name, 0.0))
        .sum();
  }

  private Usage totals(Duration limit) {
    double broker =
        testbed.ownBroker().map(own -> seconds(own.process().cpuTime())).orElse(Double.NaN);
    double driver =
        ProcessHandle.current().info().totalCpuDuration().map(Meter::seconds).orElse(Double.NaN);
    scrape(limit);
    return new Usage(
        Map.copyOf(counted),
        broker,
        driver,
        testbed.ownNodes().isEmpty() ? Double.NaN : interruptSeconds());
  }

  /** The whole machine's, hard and soft, which Linux counts in hundredths. */
  private static double interruptSeconds() {
    try {
      String[] cpu = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
      return (Long.parseLong(cpu[6]) + Long.parseLong(cpu[7])) / 100.0;
    } catch (IOException notLinux) {
      return Double.NaN;
    }
  }

  private void scrape(Duration limit) {
    CompletableFuture.allOf(
            nodes.stream().map(node -> scrape(node, limit)).toArray(CompletableFuture<?>[]::new))
        .exceptionally(deadNode -> null)
        .join();
  }

  private CompletableFuture<Void> scrape(URI node, Duration limit) {
    return testbed
        .client()
        .sendAsync(Request.get("/metrics").onlyTo(node).withTimeout(limit))
        .thenAccept(response -> count(node, parse(response)));
  }

  /** Once a node's CPU time has fallen it is a new process, all of whose use counts. */
  private void count(URI node, Map<String, Double> now) {
    if (!now.containsKey(CPU_METRIC)) {
      return;
    }
    Map<String, Double> before = Objects.requireNonNullElse(lastReading.put(node, now), now);
    boolean restarted = now.getOrDefault(CPU_METRIC, 0.0) < before.getOrDefault(CPU_METRIC, 0.0);
    now.forEach(
        (name, value) -> {
          boolean ofDevice = name.equals(DEVICE_READS) || name.equals(DEVICE_READ_BYTES);
          double from = restarted && !ofDevice ? 0 : before.getOrDefault(name, value);
          if (COUNTERS.contains(name)) {
            counted.merge(name, value - from, Double::sum);
          }
        });
  }

  private static Map<String, Double> parse(Response metrics) {
    Map<String, Double> values = new HashMap<>();
    for (String line : metrics.text().lines().toList()) {
      String name = line.split("[ {]", 2)[0];
      if (COUNTERS.contains(name) || GAUGES.contains(name)) {
        values.merge(name, Double.valueOf(line.substring(line.lastIndexOf(' ') + 1)), Double::sum);
      }
    }
    return values;
  }

  private static double seconds(Duration length) {
    return Clock.seconds(Times.of(length));
  }

  /** Waits, within a limit, until the nodes have finished the work that a load left them. */
  void awaitIdle() {
    long deadline = Clock.now() + IDLE_LIMIT;
    double busyCores;
    do {
      double before = read().server();
      Clock.sleep(2 * Times.SECOND);
      busyCores = (read().server() - before) / 2;
    } while (busyCores > IDLE_CORES_PER_NODE * nodes.size() && Clock.now() < deadline);
  }
}
