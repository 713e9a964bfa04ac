package dev.furrow.bench;

import dev.furrow.bench.workload.BusySpell;
import dev.furrow.bench.workload.Sales;
import dev.furrow.bench.workload.Shape;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code furrow bench} that bring {@link Trouble}. */
final class TroubleOptions {
  private static final Duration USUAL_LENGTH = Duration.ofSeconds(20);

  /** What a trouble may use. */
  record Stage(Options options, Testbed testbed, SideCalls sideCalls, Progress progress) {}

  /** One of a run's troubles, which is set up before the run. */
  record Turn(
      String name,
      Duration length,
      Demand demand,
      boolean strikesNodes,
      Function<Stage, Trouble> setUp) {}

  // All are off by default, since trouble spoils the steady figures. They gain no speed: turn
  // one on to see how serving holds. See journal/overload.md, restart.md, fair-shares.md,
  // busy-keys.md and splits.md.
  @Option(names = "--burst", paramLabel = "RATE", description = "Trouble: requests at this rate.")
  private @Nullable Double burstRate;

  @Option(
      names = "--overload",
      paramLabel = "TIMES",
      split = ",",
      description = "Trouble: requests at so many times the capacity.")
  private List<Double> overloads = new ArrayList<>();

  @Option(
      names = "--sick-node",
      paramLabel = "KIND",
      split = ",",
      converter = Sickness.Name.class,
      description = "Trouble: node --victim has one of ${COMPLETION-CANDIDATES}, and returns.")
  List<Sickness> sicknesses = new ArrayList<>();

  @Option(
      names = "--restart-all",
      fallbackValue = "true",
      description = "Trouble: kill and start every node, under callers that retry at once.")
  boolean restartAll;

  @Option(
      names = "--neighbour",
      paramLabel = "KIND",
      split = ",",
      converter = Nuisance.Name.class,
      description = "Trouble: another team does one of ${COMPLETION-CANDIDATES}.")
  private List<Nuisance> neighbours = new ArrayList<>();

  @Option(
      names = "--busy-keys",
      fallbackValue = "true",
      description = "Trouble: a borrower takes a quarter of all requests and events, then another.")
  boolean busyKeys;

  @Option(
      names = "--merchant",
      paramLabel = "SALES",
      arity = "0..1",
      fallbackValue = "10000000",
      description = "Trouble: models count the cards of a merchant with 10 M sales, or so many.")
  int merchantSales;

  @Option(
      names = "--shared-disk",
      fallbackValue = "true",
      description = "Trouble: another program writes to the nodes' disk.")
  private boolean sharesDisk;

  @Option(
      names = "--drain",
      fallbackValue = "true",
      description = "Trouble: drain half of the nodes.")
  private boolean drains;

  @Option(names = "--split", fallbackValue = "true", description = "Trouble: double the shards.")
  private boolean splits;

  @Option(names = "--grow", description = "Trouble: double the shards, and then the nodes.")
  boolean grows;

  @Option(
      names = "--trouble-at",
      converter = Options.Length.class,
      description = "The calm time before each trouble. Default: 10s.")
  private Duration at = Duration.ofSeconds(10);

  @Option(
      names = "--trouble-for",
      converter = Options.Length.class,
      description = "How long each lasts. Default: 20s, or 1s for --restart-all.")
  private @Nullable Duration length;

  boolean bringsBusyKeys() {
    return busyKeys || merchantSales > 0 || !neighbours.isEmpty();
  }

  boolean takesNodesAway() {
    return drains || !sicknesses.isEmpty();
  }

  /** Those that the cluster takes longest to get over come last. */
  List<Turn> turns() {
    List<Turn> turns = new ArrayList<>();
    if (busyKeys) {
      turns.add(traffic("busy-keys", lengthOr(USUAL_LENGTH), Demand.USUAL));
    }
    if (burstRate instanceof Double rate) {
      turns.add(traffic("burst", lengthOr(USUAL_LENGTH), _ -> rate));
    }
    for (double times : overloads) {
      turns.add(
          traffic("overload-" + times, lengthOr(USUAL_LENGTH), run -> times * run.capacity()));
    }
    if (merchantSales > 0) {
      turns.add(work("merchant", this::merchant));
    }
    for (Nuisance kind : neighbours) {
      turns.add(work(kind.toString(), on -> new Neighbour(kind, on.testbed, on.progress)));
    }
    if (sharesDisk) {
      turns.add(work("shared-disk", on -> new DiskWriter(on.testbed.ownCluster().dir())));
    }
    for (Sickness kind : sicknesses) {
      Function<Stage, Trouble> setUp = on -> end -> kind.inflict(on.testbed, on.options, end);
      turns.add(new Turn(kind.toString(), lengthOr(USUAL_LENGTH), Demand.USUAL, true, setUp));
    }
    if (restartAll) {
      Duration down = lengthOr(Duration.ofSeconds(1));
      turns.add(new Turn("restart-all", down, Demand.USUAL, true, on -> on.testbed::restartAll));
    }
    if (splits) {
      turns.add(work("split", on -> new Split(on.testbed.client(), on.sideCalls, on.progress)));
    }
    if (drains) {
      turns.add(work("drain", on -> new Drain(on.testbed.client(), on.progress)));
    }
    if (grows) {
      turns.add(work("grow", on -> new Growth(on.testbed, on.sideCalls, on.progress)));
    }
    return turns;
  }

  private static Turn traffic(String name, Duration length, Demand demand) {
    return new Turn(name, length, demand, false, _ -> _ -> {});
  }

  private Turn work(String name, Function<Stage, Trouble> setUp) {
    return new Turn(name, lengthOr(USUAL_LENGTH), Demand.USUAL, false, setUp);
  }

  private Merchant merchant(Stage on) {
    Sales sales = new Sales(on.options.seed, merchantSales);
    return new Merchant(on.testbed.client(), sales, on.options.timeout, on.progress);
  }

  private Duration lengthOr(Duration usual) {
    return Objects.requireNonNullElse(length, usual);
  }

  /** Of each turn. */
  List<TimeRange> ranges(long measuredFrom) {
    List<TimeRange> ranges = new ArrayList<>();
    for (Turn turn : turns()) {
      long from = (ranges.isEmpty() ? measuredFrom : ranges.getLast().to()) + Times.of(at);
      ranges.add(new TimeRange(from, from + Times.of(turn.length)));
    }
    return ranges;
  }

  @Nullable BusySpell busySpell(long measuredFrom) {
    if (!busyKeys) {
      return null;
    }
    TimeRange range = ranges(measuredFrom).getFirst();
    return new BusySpell(range.from(), range.to());
  }

  /** The most that the driver may have to send. */
  double peakRate(Options run) {
    return turns().stream()
        .mapToDouble(turn -> turn.demand.rate(run))
        .reduce(run.rate(), Math::max);
  }

  void validate(Options run) {
    List<TimeRange> ranges = ranges(0);
    if (!ranges.isEmpty() && ranges.getLast().to() >= Times.of(run.duration)) {
      throw FurrowException.badInput(
          "give a --duration that outlasts the trouble, which ends after %.0f s"
              .formatted(Clock.seconds(ranges.getLast().to())));
    }
    if (turns().stream().map(Turn::name).distinct().count() < ranges.size()) {
      throw FurrowException.badInput("name each trouble once");
    }
    if (busyKeys && (run.shape != Shape.HARROW || run.lagAt != null)) {
      throw FurrowException.badInput("--busy-keys is for the harrow shape, without --lag-at");
    }
    if (sicknesses.contains(Sickness.CUT_OFF) && !run.shape.isSlice()) {
      throw FurrowException.badInput("--sick-node cut-off is for the harrow and fraud shapes");
    }
    if (burstRate != null && burstRate < run.rate()) {
      throw FurrowException.badInput("--burst takes at least --rate");
    }
    if (overloads.stream().anyMatch(times -> times <= 0)) {
      throw FurrowException.badInput("--overload takes numbers above zero");
    }
    if (drains && run.nodes < 6) {
      throw FurrowException.badInput("--drain takes --nodes 6 or more, since three must be left");
    }
    if ((restartAll || grows || sharesDisk || takesNodesAway()) && run.url != null) {
      throw FurrowException.badInput(
          "--sick-node, --restart-all, --shared-disk, --drain and --grow are for the benchmark's own cluster");
    }
  }
}
