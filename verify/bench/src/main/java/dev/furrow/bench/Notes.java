package dev.furrow.bench;

import dev.furrow.bench.oracle.ClockLead;
import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Run;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What was set up and what has been sent since, kept in the cluster itself so that drivers on other
 * machines, and later runs, can tell the oracle.
 */
final class Notes {
  private static final int FORMAT = 4;
  private static final String VIEW = "bench_notes";
  private static final String TARGET = VIEW + "@v1";
  private static final String SET_UP = "set-up";
  private static final int MAX_DRIVERS = 256;
  private static final int TIMED_WRITES = 5;

  /** Every note has this event time, so each write corrects the one before, whatever the clocks. */
  private static final String TIME = "2020-01-01T00:00:00Z";

  /** The dataset, and whether all of it is in place. Only a slice of Harrow has the rest. */
  record SetUpNote(int format, Dataset data, boolean complete, @Nullable Costs costs) {}

  /**
   * What a slice's set-up measured.
   *
   * @param day null after a quick set-up, whose upkeep per borrower also has the stores' fixed cost
   * @param storedBytesPerEvent on all copies together
   */
  record Costs(DailyUpkeep perBorrower, WholeDay.@Nullable Cost day, double storedBytesPerEvent) {}

  private record Runs(List<Run> runs) {}

  private final FurrowClient client;

  /** Reads wait for this instant, so that they see this driver's own writes on any node. */
  private long knownUpTo;

  Notes(FurrowClient client) {
    this.client = client;
    Map<String, ?> settings =
        Map.of(
            "entity", "note",
            "time", "event_time",
            "feed", "stream",
            "complete_from", TIME,
            "watermark", "caught_up",
            "features", Map.of("text", "string"));
    SetUp.apply(client, Map.of("views", List.of(Definitions.view(VIEW, settings))));
    write("opened", FORMAT);
  }

  Optional<SetUpNote> setUp() {
    Optional<SetUpNote> note = read(SET_UP, SetUpNote.class);
    if (note.isPresent() && note.get().format() != FORMAT) {
      throw FurrowException.refused("another version of the benchmark set this cluster up");
    }
    return note;
  }

  void recordSetUp(Dataset data, boolean complete, @Nullable Costs costs) {
    write(SET_UP, new SetUpNote(FORMAT, data, complete, costs));
  }

  /** Adds a run, or replaces the earlier record of it. */
  void record(Run run) {
    int driver = run.stream().driver();
    List<Run> runs = new ArrayList<>(runsOf(driver));
    runs.removeIf(other -> other.stream().equals(run.stream()));
    runs.add(run);
    write("driver-" + driver, new Runs(runs));
  }

  List<Run> runsOf(int driver) {
    return read("driver-" + driver, Runs.class).map(Runs::runs).orElse(List.of());
  }

  List<Run> allRuns() {
    List<Run> runs = new ArrayList<>();
    for (int driver = 0; driver < MAX_DRIVERS; driver++) {
      runs.addAll(runsOf(driver));
    }
    return runs;
  }

  /** Times a few writes, and keeps the one that bounds this driver's clock most closely. */
  ClockLead measureClock() {
    return Stream.generate(this::timeWrite)
        .limit(TIMED_WRITES)
        .min(Comparator.comparingLong(ClockLead::width))
        .orElseThrow();
  }

  private ClockLead timeWrite() {
    long sentAt = Clock.now();
    refresh();
    return ClockLead.ofWrite(sentAt, knownUpTo, Clock.now());
  }

  void recordClock(int driver, ClockLead lead) {
    write("clock-" + driver, lead);
  }

  /** As each of a run's other drivers last measured it. One that never began sent nothing. */
  List<ClockLead> clocksBeside(LiveStream own) {
    return IntStream.range(0, own.drivers())
        .filter(driver -> driver != own.driver())
        .mapToObj(driver -> read("clock-" + driver, ClockLead.class))
        .flatMap(Optional::stream)
        .toList();
  }

  /** A time that the cluster has reached. */
  long knownUpTo() {
    return knownUpTo;
  }

  /** Lets later reads see what other drivers have written by now. */
  void refresh() {
    write("opened", FORMAT);
  }

  private void write(String name, Object note) {
    Map<String, String> row =
        Map.of("note", name, "event_time", TIME, "text", Json.MAPPER.writeValueAsString(note));
    knownUpTo = client.write(TARGET, Body.json(List.of(row))).acceptedAt();
  }

  private <T> Optional<T> read(String name, Class<T> type) {
    ReadRequest request = ReadRequest.of(EntityKey.of(name), List.of(TARGET + ":text"));
    JsonNode text = client.read(request.withAsOf(knownUpTo)).values().getFirst().value();
    return text.isNull()
        ? Optional.empty()
        : Optional.of(Json.MAPPER.readValue(text.stringValue(), type));
  }
}
