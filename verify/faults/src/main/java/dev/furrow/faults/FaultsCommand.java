package dev.furrow.faults;

import dev.furrow.client.ClientConfig;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.faults.check.Checker;
import dev.furrow.faults.check.Verdict;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Recorder;
import dev.furrow.faults.nemesis.FaultKind;
import dev.furrow.faults.workload.Intensity;
import dev.furrow.faults.workload.Pace;
import dev.furrow.faults.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code furrow faults}. Each subcommand ends with the verdict, and exits with 1 on a violation.
 */
@Command(
    name = "faults",
    description = "Record what clients get while faults strike, and check every promise.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  furrow faults local --dir run-7 --seed 7 --nodes 5 --faults 50",
      "  furrow faults watch --dir run-8 --for 10m --brokers kafka-1:9092",
      "  furrow faults check run-8 --fault-log faults.jsonl"
    })
public final class FaultsCommand {
  private static final String HISTORY = "history.jsonl";
  private static final int NODES_FOR_MOVES = 4;
  private static final int NODES_TO_LOSE_TWO = 5;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  /** The options of every command that records. */
  static final class Recording {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "A new folder for the history and logs.")
    Path dir = Path.of("");

    @Option(
        names = "--seed",
        paramLabel = "N",
        description = "Seeds the clients and the faults. Default: 1.")
    long seed = 1;

    @Option(
        names = "--ballast",
        paramLabel = "ROWS",
        description = "Unchecked rows a second, to make stores flush and compact. Default: 2000.")
    int ballast = 2000;

    @Option(
        names = "--ease",
        paramLabel = "N",
        description = "Send about 1/N of the calls, for a small machine. Default: 1.")
    int ease = 1;

    // Off by default, since it checks fewer promises. It spares CPU, by how much was not measured.
    // Turn it on for a small machine or many nodes. See journal/history-checker.md.
    @Option(
        names = "--narrow",
        description = "Leave out the wide workload: lagging feeds, imports, other protocols.")
    boolean narrow;

    @Option(
        names = "--ranged",
        description = "Give topics `partitioner: furrow`, and now and then a misplaced record.")
    boolean ranged;

    @Option(names = "--erasures", description = "Erase some entities again and again.")
    boolean erasures;

    @Option(
        names = "--governance",
        description = "Also check what must be deleted, withheld or rolled back.")
    boolean governance;

    Intensity intensity() {
      // The wide workload's many nightly runs would queue behind the purges.
      boolean wide = !narrow && !governance;
      return new Intensity(Math.max(1, ease), ballast, wide, ranged, erasures, governance);
    }

    Path newHistory() throws IOException {
      Path history = Files.createDirectories(dir).resolve(HISTORY);
      if (Files.exists(history)) {
        throw FurrowException.badInput(dir + " holds a run already; name a new folder");
      }
      return history;
    }
  }

  @Command(description = "Start a cluster and a broker on this machine, and strike them.")
  int local(
      @Mixin Recording recording,
      @Option(
              names = "--nodes",
              defaultValue = "4",
              paramLabel = "N",
              description = "At least 3. Default: 4.")
          int nodes,
      @Option(
              names = "--port",
              defaultValue = "0",
              paramLabel = "PORT",
              description = "The first port. Default: free ones.")
          int port,
      @Option(
              names = "--faults",
              defaultValue = "30",
              paramLabel = "N",
              description = "How many. Default: 30.")
          int faults,
      @Option(
              names = "--kinds",
              split = ",",
              paramLabel = "KIND",
              description = "Of ${COMPLETION-CANDIDATES}. Default: all up to OVERLOAD.")
          @Nullable List<FaultKind> kinds,
      @Option(
              names = "--archive",
              description = "Send old runs to an archive, and add ARCHIVE_AWAY.")
          boolean archive)
      throws IOException {
    if (nodes < 3) {
      throw FurrowException.badInput("a cluster needs 3 nodes to outlive one");
    }
    Set<FaultKind> chosen = kinds == null ? FaultKind.usual() : EnumSet.copyOf(kinds);
    if (archive) {
      chosen.add(FaultKind.ARCHIVE_AWAY);
    }
    if (nodes < NODES_FOR_MOVES && kinds == null) {
      chosen.removeAll(Set.of(FaultKind.KILL_DURING_MOVE, FaultKind.LONG_OUTAGE));
    }
    if (nodes < NODES_TO_LOSE_TWO && kinds == null) {
      chosen.remove(FaultKind.LOST_NODES);
    }
    if (chosen.contains(FaultKind.LOST_NODES)
        && (nodes < NODES_TO_LOSE_TWO || chosen.contains(FaultKind.FULL_DISK))) {
      throw FurrowException.badInput("LOST_NODES needs 5 nodes, and a run without FULL_DISK");
    }
    Path dir = recording.dir.toAbsolutePath();
    new LocalRun(
            dir, recording.seed, nodes, port, List.copyOf(chosen), faults, recording.intensity())
        .record(recording.newHistory(), this::note);
    return check(dir, null);
  }

  @Command(
      description = {
        "Run the clients against the cluster in FURROW_URL, while someone else strikes it.",
        "Needs an administrator's token, and leaves its tables behind: use a test cluster."
      })
  int watch(
      @Mixin Recording recording,
      @Option(
              names = "--for",
              required = true,
              paramLabel = "DURATION",
              description = "Heal every fault before this is over.")
          String duration,
      @Option(
              names = "--brokers",
              paramLabel = "HOST:PORT",
              description = "Kafka, if it is to be tested.")
          @Nullable String brokers,
      @Option(names = "--storm", description = "Also roll back and promote again without a pause.")
          boolean storm)
      throws IOException {
    Duration length = Durations.parse(duration);
    ClientConfig config = ClientConfig.fromEnvironment(System.getenv());
    Intensity intensity = recording.intensity();
    String run = "faults" + Long.toString(Times.wallClock(), Character.MAX_RADIX);
    try (var recorder =
            new Recorder(
                recording.newHistory(), run, recording.seed, brokers != null, intensity.wide());
        var workload = new Workload(run, config, brokers, recording.seed, intensity, recorder)) {
      workload.startGovernance(null);
      workload.start();
      if (storm) {
        workload.startRollbackStorm();
      }
      note(Instant.now() + " The clients are running; faults may begin.");
      Pace.sleep(length);
      workload.finishGovernance();
      workload.finish();
    }
    return check(recording.dir, null);
  }

  @Command(description = "Check a recorded run again.")
  int check(
      @Parameters(paramLabel = "DIR") Path dir,
      @Option(
              names = "--fault-log",
              paramLabel = "FILE",
              description = "JSON Lines of {kind, from, to, one_node}, to measure availability by.")
          @Nullable Path faultLog)
      throws IOException {
    History history = History.read(dir.resolve(HISTORY));
    Verdict verdict = Checker.check(faultLog == null ? history : history.withFaults(faultLog));
    verdict.examples().forEach(this::note);
    String json = Json.MAPPER.writeValueAsString(verdict);
    Files.writeString(dir.resolve("verdict.json"), json + "\n");
    spec.commandLine().getOut().println(json);
    spec.commandLine().getOut().flush();
    return verdict.passed() ? 0 : 1;
  }

  private void note(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}
