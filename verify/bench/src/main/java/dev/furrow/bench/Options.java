package dev.furrow.bench;

import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.bench.workload.Harrow;
import dev.furrow.bench.workload.Outage;
import dev.furrow.bench.workload.Shape;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** What {@code furrow bench} was asked to do. */
final class Options implements Cloneable {
  static final double USUAL_RATE = 10_000;
  private static final double FIRST_RATE_TRIED_PER_CORE = 700;
  private static final int BYSTANDERS_PER_BORROWER = 150;
  private static final Path MEMORY_FOLDER = Path.of("/dev/shm");

  @Option(
      names = "--shape",
      converter = ShapeName.class,
      description =
          "standard (the default), harrow, fraud, stored, deep, cold, hot, load or crowd.")
  Shape shape = Shape.STANDARD;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      converter = Scenario.Name.class,
      description = "Default to the options of one of ${COMPLETION-CANDIDATES}.")
  @Nullable Scenario scenario;

  @Option(names = "--seed", description = "Decides all data and traffic. Default: 1.")
  long seed = 1;

  @Option(names = "--borrowers", description = "Default: 1,000,000 for standard, 1,500 for harrow.")
  private @Nullable Integer borrowers;

  @Option(names = "--events", description = "Events in the history. Default: 100 a borrower.")
  private @Nullable Long events;

  @Option(names = "--days", description = "For harrow: whole days of history. Default: 32.")
  private @Nullable Integer days;

  // Off by default, since it saturated the machines: 59% missed at 40,000 requests a second. Turn
  // it on to test one very busy borrower. See journal/cold-caches.md.
  @Option(
      names = "--hot",
      description = "For harrow: add a borrower with a million events and a tenth of the requests.")
  private boolean hot;

  // Off by default, since the other borrowers gain from it too: a tenth of the requests read the
  // disk,
  // against 85%. Turn it on to stand for a real node, which caches all of such a borrower (45 MB).
  // See journal/stricter-benchmark.md.
  @Option(
      names = "--hot-cache",
      paramLabel = "MB",
      description = "With --hot: let a copy cache so much more.")
  int hotCacheMb;

  @Option(names = "--tree-models", description = "For harrow: of its 60 models. Default: 20.")
  private int treeModels = Harrow.TREE_MODELS;

  @Option(
      names = "--live-bytes",
      description =
          "For harrow: how much of a borrower's 8,000 bytes holds recent events. Default: 3,600.")
  long liveBytes = Harrow.LIVE_BYTES_PER_BORROWER;

  @Option(
      names = "--bystanders",
      description =
          "For harrow: how many unscored borrowers have full tails. Default: 150,000, or 150 a borrower.")
  private @Nullable Integer bystanders;

  // Off by default, since it overstates the daily upkeep. It halves the set-up's time, so turn it
  // on
  // where only latencies count, as the scenarios do. See journal/truthful-benchmark.md.
  @Option(
      names = "--quick-set-up",
      fallbackValue = "true",
      description = "For harrow: do without the two clusters that price upkeep.")
  boolean quickSetUp;

  @Option(
      names = "--day-borrowers",
      description = "For harrow: on how many a whole day's spills are measured. Default: 10,000.")
  int dayBorrowers = 10_000;

  /** Whether these are the options of the cluster on which a {@link WholeDay} is measured. */
  boolean isWholeDay;

  /** Whether these are those of a {@link SmallerSlice}, whose nodes are sized but not pinned. */
  boolean isSmallerSlice;

  @Option(names = "--partitions", description = "Of the Kafka topic. Default: 12.")
  int partitions = 12;

  @Option(names = "--ranged", description = "Give that topic `partitioner: furrow`.")
  boolean ranged;

  @Option(names = "--archive", description = "Found the cluster with an archive, in a folder.")
  boolean archive;

  @Option(names = "--rate", description = "Requests a second, over all drivers. Default: 10,000.")
  private @Nullable Double rate;

  @Option(
      names = "--capacity",
      paramLabel = "RATE",
      description = "The highest rate that holds 15 ms. --rate defaults to --load of it.")
  private @Nullable Double capacity;

  @Option(
      names = "--find-capacity",
      fallbackValue = "true",
      description = "Search for it first, from --rate, and take no less than --capacity.")
  boolean findsCapacity;

  @Option(
      names = "--load",
      paramLabel = "SHARE",
      description = "The share of the capacity that --rate is. Default: 0.6.")
  private double load = 0.6;

  @Option(names = "--event-rate", description = "Events a second. Default: 7.5 a request.")
  private @Nullable Double eventRate;

  @Option(
      names = "--backfill-rate",
      description = "Rows of 20 values loaded a second; 0 for none. Default: 2 a request.")
  private @Nullable Double backfillRate;

  @Option(
      names = "--warmup",
      converter = Length.class,
      description = "Traffic before the measured time. Default: 20s.")
  Duration warmup = Duration.ofSeconds(20);

  // Off by default, since it takes up to seven minutes. Turn it on for the cost of a node that has
  // been up for a while. See journal/truthful-benchmark.md.
  @Option(names = "--warm", description = "First send traffic until the nodes' compilers are done.")
  boolean warms;

  @Option(
      names = "--ramp",
      converter = Length.class,
      description = "Raise the request rate from zero over this much of the warm-up.")
  Duration ramp = Duration.ZERO;

  @Option(
      names = "--duration",
      converter = Length.class,
      description = "The measured time. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--timeout",
      converter = Length.class,
      description = "A request that takes longer is a miss. Default: 1s.")
  Duration timeout = Duration.ofSeconds(1);

  @Option(names = "--teams", description = "How many teams call the 60 models. Default: 60.")
  int teams = Definitions.MODELS;

  @Option(
      names = "--connections",
      description =
          "Call over so many plain connections in all, with JSON. Default: 500 for harrow.")
  private @Nullable Integer connections;

  @Option(
      names = "--proxy",
      paramLabel = "URL",
      split = ",",
      description = "Have plain callers call this, in place of the nodes.")
  List<URI> proxies = new ArrayList<>();

  // Off by default, since the main figures are for plain callers. It adds hedging and retries, so
  // turn it on for runs with faults. Its gain alone was not measured. See journal/sick-nodes.md.
  @Option(
      names = "--java-client",
      fallbackValue = "true",
      description = "Call through it, as all shapes but harrow do.")
  private boolean javaClient;

  // Off by default, since JSON costs more: 27,338 requests per CPU-second against 30,464-40,198.
  // Turn it on to measure what other clients get. See journal/score-encoding.md.
  @Option(
      names = "--json-answers",
      description = "Have the Java client ask for scores in JSON, in place of CBOR.")
  boolean jsonAnswers;

  @Option(names = "--check-every", description = "Check one answer in so many. Default: 500.")
  int checkEvery = 500;

  @Option(
      names = "--progress-every",
      converter = Length.class,
      description = "Report the recent requests this often. Default: 5s.")
  Duration progressEvery = Duration.ofSeconds(5);

  @Option(names = "--rows", description = "For the load shape. Default: 30 a borrower.")
  private @Nullable Long rows;

  @Option(names = "--values", description = "For the load shape: values in a row. Default: 1.")
  int values = 1;

  @Option(names = "--tables", description = "For the crowd shape. Default: 2,000.")
  int tables = 2_000;

  @Option(names = "--loads", description = "For the crowd shape: of one table. Default: 10,000.")
  int loads = 10_000;

  @Option(
      names = "--nightly-at",
      converter = Length.class,
      description = "Run the nightly job this far into the measured time.")
  @Nullable Duration nightlyAt;

  @Option(
      names = "--train",
      paramLabel = "ROWS",
      description = "Measure a training set of this many rows, in place of scoring.")
  long trainingRows;

  @Option(
      names = "--train-at",
      converter = Length.class,
      description =
          "With --train: score as usual, and build the set this far into the measured time.")
  @Nullable Duration trainAt;

  @Option(
      names = "--kill-at",
      converter = Length.class,
      description = "Kill a node of the benchmark's own cluster this far into the measured time.")
  @Nullable Duration killAt;

  @Option(
      names = "--restart-at",
      converter = Length.class,
      description = "Start the killed node again this far into the measured time.")
  @Nullable Duration restartAt;

  @Option(
      names = "--freeze-at",
      converter = Length.class,
      description = "Freeze that node instead, until the run ends.")
  @Nullable Duration freezeAt;

  @Option(
      names = "--lag-at",
      converter = Length.class,
      description = "For harrow: hold the events back from then, catch up, and load a correction.")
  @Nullable Duration lagAt;

  @Option(names = "--lag-for", converter = Length.class, description = "How long. Default: 20m.")
  private Duration lagFor = Duration.ofMinutes(20);

  @Option(
      names = "--rollbacks-at",
      converter = Length.class,
      description =
          "For harrow: roll 15 models back in a minute from then, six onto stopped views.")
  @Nullable Duration rollbacksAt;

  @Mixin TroubleOptions trouble = new TroubleOptions();

  @Option(names = "--victim", description = "The node to kill, freeze or slow. Default: n1.")
  String victim = "n1";

  @Option(names = "--nodes", description = "Of the benchmark's own cluster. Default: 3.")
  int nodes = 3;

  @Option(names = "--shards", description = "Of that cluster. Default: the server's.")
  int shards;

  // Off by default, as on any loopback cluster. It gains no speed; turn it on to count what TLS
  // costs. See journal/cold-caches.md.
  @Option(names = "--tls", description = "Give that cluster TLS, as harrow always does.")
  private boolean tls;

  @Option(names = "--node-cores", description = "Pin each of its nodes to so many cores (Linux).")
  int nodeCores;

  @Option(names = "--first-core", description = "Where pinning starts, counting from 0.")
  int firstCore;

  @Option(
      names = "--node-memory",
      paramLabel = "GIB",
      description = "Size each node for this much.")
  double nodeMemoryGib;

  @Option(names = "--port", description = "The first port of that cluster. Default: free ones.")
  int port;

  @Option(
      names = "--dir",
      description = "Keep that cluster's data here. A later run on it skips the set-up.")
  @Nullable Path dir;

  @Option(
      names = "--broker-dir",
      description = "Where its broker keeps files while it runs. Default: /dev/shm.")
  private @Nullable Path brokerDir;

  @Option(
      names = "--url",
      description = "Use this cluster, with FURROW_TOKEN. What the run writes stays in it.")
  @Nullable String url;

  @Option(names = "--brokers", description = "Use this Kafka cluster, which the nodes must reach.")
  @Nullable String brokers;

  @Option(names = "--set-up-only", description = "Import and promote, and send no traffic.")
  boolean setUpOnly;

  @Option(names = "--drivers", description = "How many machines share the traffic. Default: 1.")
  int drivers = 1;

  @Option(names = "--driver", description = "Which of them this is, counting from 0.")
  int driver;

  @Option(names = "--start-at", description = "When all drivers begin, in RFC 3339.")
  private @Nullable String startAt;

  @Option(
      names = "--limit-cache-of",
      paramLabel = "PID",
      description = "For harrow with --url: only hold that node's page cache to its share.")
  long limitCacheOf;

  /** The data to set up. */
  Dataset dataset(long historyEnd) {
    int size = Objects.requireNonNullElse(borrowers, shape.borrowers);
    if (shape.isSlice()) {
      double length = days() + (double) Harrow.END_TIME_OF_DAY / Times.DAY;
      long history = (long) (length * size * Harrow.EVENTS_PER_DAY);
      return new Dataset(
          shape,
          seed,
          size,
          history,
          partitions,
          historyEnd,
          new Harrow(
              days(),
              hot,
              treeModels,
              Objects.requireNonNullElse(
                  bystanders,
                  (int) Math.min(Harrow.BYSTANDERS, (long) BYSTANDERS_PER_BORROWER * size))),
          ranged);
    }
    long history = Objects.requireNonNullElse(events, (long) size * shape.eventsPerBorrower);
    return new Dataset(shape, seed, size, history, partitions, historyEnd, null, ranged);
  }

  Options forWholeDay() {
    Options day = new Options();
    day.isWholeDay = true;
    day.shape = Shape.HARROW;
    day.seed = seed;
    day.borrowers = dayBorrowers;
    day.dayBorrowers = dayBorrowers;
    day.liveBytes = liveBytes;
    day.days = 1;
    day.nodes = Math.min(3, nodes);
    day.shards = 1;
    day.nodeMemoryGib = nodeMemoryGib;
    day.bystanders = 1;
    return day;
  }

  Options forSmallerSlice(int size) {
    Options smaller = new Options();
    smaller.shape = shape;
    smaller.seed = seed;
    smaller.borrowers = size;
    smaller.bystanders = 1;
    smaller.days = days;
    smaller.treeModels = treeModels;
    smaller.archive = archive;
    smaller.nodes = Math.min(3, nodes);
    smaller.nodeCores = nodeCores;
    smaller.nodeMemoryGib = nodeMemoryGib;
    smaller.brokerDir = brokerDir;
    smaller.quickSetUp = true;
    smaller.isSmallerSlice = true;
    return smaller;
  }

  /** A calm run of the same traffic. */
  Options forTrial(double trialRate, Duration trialWarmup, Duration trialRamp, Duration length) {
    Options trial = copy();
    trial.rate = trialRate;
    trial.warmup = trialWarmup;
    trial.ramp = trialRamp;
    trial.duration = length;
    trial.trouble = new TroubleOptions();
    trial.nightlyAt = trial.trainAt = trial.lagAt = trial.rollbacksAt = null;
    trial.killAt = trial.restartAt = trial.freezeAt = null;
    return trial;
  }

  Options withCapacity(double found) {
    Options run = copy();
    run.capacity = found;
    run.rate = null;
    return run;
  }

  private Options copy() {
    try {
      return (Options) clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  /** Requests a second, over all drivers. */
  double rate() {
    return Objects.requireNonNullElse(rate, capacity == null ? USUAL_RATE : load * capacity);
  }

  double capacity() {
    return Objects.requireNonNullElse(capacity, rate() / load);
  }

  boolean knowsCapacity() {
    return capacity != null;
  }

  double leastCapacity() {
    return Objects.requireNonNullElse(capacity, 0.0);
  }

  double firstRateTried() {
    return rate != null
        ? rate
        : Objects.requireNonNullElse(capacity, FIRST_RATE_TRIED_PER_CORE * nodes * coresPerNode());
  }

  int coresPerNode() {
    return nodeCores > 0
        ? nodeCores
        : Math.max(1, Runtime.getRuntime().availableProcessors() / nodes);
  }

  /** Only Linux has a folder in memory. */
  Path brokerDir(Path nodesData) {
    return Objects.requireNonNullElse(
        brokerDir, Files.isWritable(MEMORY_FOLDER) ? MEMORY_FOLDER : nodesData);
  }

  int days() {
    return Objects.requireNonNullElse(days, Harrow.FULL_DAYS);
  }

  long miniature(int shardCount) {
    return Harrow.miniature(dataset(0).borrowers(), shardCount);
  }

  long cacheBytesPerNode() {
    return (memoryPerBorrower() - liveBytes) * dataset(0).borrowers() * Math.min(3, nodes) / nodes;
  }

  /** For one copy. */
  long memoryPerBorrower() {
    return Harrow.MEMORY_PER_BORROWER + hotCacheMb * 1_000_000L / dataset(0).borrowers();
  }

  /**
   * The part of that for the node's own cache: two fifths of all the memory, as a node chooses for
   * itself, if recent events leave so much.
   */
  long ownCacheBytes() {
    long all = cacheBytesPerNode();
    return Math.min(
        all / (memoryPerBorrower() - liveBytes) * memoryPerBorrower() / 5 * 2, all / 5 * 4);
  }

  String ownCacheOption() {
    return "-Dfurrow.cacheBytes=" + ownCacheBytes();
  }

  boolean tls() {
    return tls || shape.isSlice();
  }

  /** Zero for the Java client. */
  int connections() {
    return javaClient
        ? 0
        : Objects.requireNonNullElse(
            connections, shape.isSlice() ? SliceAudit.LEAST_CONNECTIONS : 0);
  }

  boolean writesLessThanItsShape() {
    return streamRate() < shape.eventRate(rate()) || backfillRate() < shape.backfillRate(rate());
  }

  double eventRate() {
    return streamRate() + (hot ? Harrow.HOT_EVENTS_PER_SECOND : 0);
  }

  private double streamRate() {
    return shape.hasEvents() ? Objects.requireNonNullElse(eventRate, shape.eventRate(rate())) : 0;
  }

  double backfillRate() {
    return Objects.requireNonNullElse(backfillRate, shape.backfillRate(rate()));
  }

  Outage outage(long measuredFrom) {
    return lagAt == null
        ? Outage.NONE
        : new Outage(measuredFrom + Times.of(lagAt), Times.of(lagFor));
  }

  long rowsToLoad() {
    return Objects.requireNonNullElse(rows, 30L * dataset(0).borrowers());
  }

  long start() {
    long soonest = Clock.now() + Times.SECOND;
    long start = startAt == null ? soonest : Times.parse(startAt) - Clock.behind();
    require(
        start >= soonest, "--start-at has passed; allow for the time that drivers take to start");
    return start;
  }

  void validate() {
    Dataset data = dataset(0);
    require(data.borrowers() >= 100, "--borrowers takes 100 or more");
    require(data.events() >= 0 && rowsToLoad() > 0, "--events and --rows cannot be negative");
    require(
        shape.isSlice() || (days == null && !hot && limitCacheOf == 0),
        "--days, --hot and --limit-cache-of are for the harrow shape");
    require(
        shape == Shape.HARROW || (lagAt == null && rollbacksAt == null),
        "--lag-at and --rollbacks-at are for the harrow shape");
    require(
        lagAt == null || (lagFor.isPositive() && outage(0).caughtUpAt() < Times.of(duration)),
        "--duration must leave 1.5 times --lag-for after --lag-at, to catch up, and more to correct");
    require(
        !shape.isSlice() || (events == null && trainingRows == 0),
        "the harrow shape takes --days in place of --events, and no --train");
    require(hotCacheMb == 0 || (hot && hotCacheMb > 0), "--hot-cache needs --hot");
    require(treeModels >= 0 && treeModels <= Definitions.MODELS, "--tree-models takes 0 to 60");
    require(
        liveBytes > 0 && liveBytes < Harrow.MEMORY_PER_BORROWER, "--live-bytes takes 1 to 7999");
    require(teams >= 1 && teams <= Definitions.MODELS, "--teams takes 1 to 60");
    require(dayBorrowers >= 100, "--day-borrowers takes 100 or more");
    require(days() >= SimulatedDays.MEASURED_DAYS, "--days takes 2 or more");
    require(connections == null || connections > 0, "--connections takes 1 or more");
    require(bystanders == null || bystanders > 0, "--bystanders takes 1 or more");
    require(
        load > 0 && (capacity == null || capacity > 0), "--load and --capacity must be above zero");
    require(proxies.isEmpty() || connections() > 0, "--proxy is for plain callers");
    require(!warms || url == null, "--warm is for the benchmark's own cluster");
    require(!findsCapacity || drivers == 1, "--find-capacity takes one driver");
    require(rate() > 0 && duration.isPositive(), "--rate and --duration must be above zero");
    require(trainingRows > 0 || trainAt == null, "--train-at needs --train");
    require(ramp.compareTo(warmup) <= 0, "--ramp cannot be longer than --warmup");
    require(timeout.isPositive(), "--timeout must be above zero");
    require(!shape.hasEvents() || streamRate() > 0, "--event-rate must be above zero");
    require(backfillRate() <= 0 || shape.hasStoredViews(), "this shape has no view to backfill");
    require(checkEvery >= 1 && checkEvery <= 1_000, "--check-every takes 1 to 1000");
    require(progressEvery.isPositive(), "--progress-every must be above zero");
    require(values >= 1 && values <= 200, "--values takes 1 to 200");
    require(driver >= 0 && driver < drivers, "--driver counts from 0 to one less than --drivers");
    require(drivers <= partitions, "each driver needs a partition; raise --partitions");
    require(drivers == 1 || url != null, "several drivers need a cluster; give --url");
    require(
        shape != Shape.CROWD || (url == null && dir == null && tables > 0 && loads > 0),
        "the crowd shape takes a new cluster of its own, and --tables and --loads above zero");
    require(drivers == 1 || shape != Shape.LOAD, "the load shape takes one driver");
    require(
        url == null || (killAt == null && freezeAt == null && nodeCores == 0 && dir == null),
        "--kill-at, --freeze-at, --node-cores and --dir are for the benchmark's own cluster");
    require(
        !setUpOnly || dir != null || (url != null && (brokers != null || !shape.hasEvents())),
        "--set-up-only needs --dir, or --url and --brokers");
    require(
        restartAt == null || (killAt != null && killAt.compareTo(restartAt) < 0),
        "--restart-at needs an earlier --kill-at");
    trouble.validate(this);
    for (Duration moment :
        Arrays.asList(nightlyAt, trainAt, killAt, restartAt, freezeAt, rollbacksAt)) {
      require(
          moment == null || moment.compareTo(duration) < 0,
          "each option that ends in -at must be less than --duration");
    }
  }

  private static void require(boolean condition, String advice) {
    if (!condition) {
      throw FurrowException.badInput(advice);
    }
  }

  static final class Length implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      try {
        return Durations.parse(text);
      } catch (FurrowException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  static final class ShapeName extends EnumName<Shape> {
    ShapeName() {
      super(Shape.values());
    }
  }
}
