package dev.furrow.bench;

import dev.furrow.bench.workload.BusySpell;
import dev.furrow.bench.workload.Shape;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code furrow bench} that bring {@link Trouble}. */
final class TroubleOptions {
  // All are off by default, since trouble spoils the steady figures. They gain no speed: turn
  // one on to see how serving holds. See journal/overload.md, restart.md, fair-shares.md,
  // busy-keys.md and splits.md.
  @Option(names = "--burst", paramLabel = "RATE", description = "Trouble: requests at this rate.")
  @Nullable Double burstRate;

  @Option(
      names = "--restart-all",
      description = "Trouble: kill and start every node, under callers that retry at once.")
  boolean restartAll;

  @Option(
      names = "--neighbour",
      paramLabel = "KIND",
      converter = Nuisance.Name.class,
      description = "Trouble: another team does one of ${COMPLETION-CANDIDATES}.")
  @Nullable Nuisance neighbour;

  @Option(
      names = "--busy-keys",
      description = "Trouble: a borrower takes a quarter of all requests and events, then another.")
  boolean busyKeys;

  @Option(
      names = "--merchant",
      paramLabel = "SALES",
      arity = "0..1",
      fallbackValue = "10000000",
      description = "Trouble: models count the cards of a merchant with 10 M sales, or so many.")
  int merchantSales;

  @Option(names = "--grow", description = "Trouble: double the shards, and then the nodes.")
  boolean grows;

  @Option(
      names = "--trouble-at",
      converter = Options.Length.class,
      description = "How far into the measured time it begins. Default: 10s.")
  private Duration at = Duration.ofSeconds(10);

  @Option(
      names = "--trouble-for",
      converter = Options.Length.class,
      description = "How long it lasts. Default: 20s, or 1s for --restart-all.")
  private @Nullable Duration length;

  boolean any() {
    return count() > 0;
  }

  boolean bringsBusyKeys() {
    return busyKeys || merchantSales > 0 || neighbour != null;
  }

  private long count() {
    return Stream.of(
            burstRate != null, restartAll, neighbour != null, busyKeys, merchantSales > 0, grows)
        .filter(is -> is)
        .count();
  }

  TimeRange range(long measuredFrom) {
    long from = measuredFrom + Times.of(at);
    Duration usual = Duration.ofSeconds(restartAll ? 1 : 20);
    return new TimeRange(from, from + Times.of(Objects.requireNonNullElse(length, usual)));
  }

  @Nullable BusySpell busySpell(long measuredFrom) {
    TimeRange range = range(measuredFrom);
    return busyKeys ? new BusySpell(range.from(), range.to()) : null;
  }

  double peakRate(double usualRate) {
    return Objects.requireNonNullElse(burstRate, usualRate);
  }

  void validate(Options run) {
    if (count() > 1 || (any() && range(0).to() >= Times.of(run.duration))) {
      throw FurrowException.badInput(
          "give one of --burst, --restart-all, --neighbour, --busy-keys, --merchant and --grow,"
              + " and a --duration that outlasts it");
    }
    if (busyKeys && (run.shape != Shape.HARROW || run.lagAt != null)) {
      throw FurrowException.badInput("--busy-keys is for the harrow shape, without --lag-at");
    }
    if (peakRate(run.rate) < run.rate || ((restartAll || grows) && run.url != null)) {
      throw FurrowException.badInput(
          "--burst takes at least --rate, and --restart-all and --grow the benchmark's own cluster");
    }
  }
}
