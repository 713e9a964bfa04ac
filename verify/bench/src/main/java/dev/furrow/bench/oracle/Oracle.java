package dev.furrow.bench.oracle;

import static java.util.Comparator.comparingLong;

import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Event;
import dev.furrow.bench.workload.Feature;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Run;
import dev.furrow.bench.workload.Run.Correction;
import dev.furrow.bench.workload.Run.Reload;
import dev.furrow.client.Score;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges answers from the generator alone. It shares no code with the evaluator, and asks the store
 * nothing.
 *
 * <p>A driver cannot know exactly which events in flight were accepted by {@code as_of}, but it can
 * bound them. A borrower's events travel in order through one partition, so the accepted ones are a
 * prefix. That prefix holds every event sent before the watermark that the answer claims, {@code
 * as_of - lag_ms}, and none that was sent after the answer came. An answer is right only if one
 * such prefix explains all its values at once.
 */
public final class Oracle {
  private final Dataset data;
  private final Forests forests;
  private final List<Reload> reloads;
  private final List<Correction> corrections;
  private final Map<Integer, List<Sent>> streamed;

  /** Can judge answers about the given borrowers, after the given runs. */
  public Oracle(Dataset data, List<Run> runs, Set<Integer> borrowers) {
    this.data = data;
    this.forests = new Forests(data);
    this.reloads = runs.stream().flatMap(run -> run.reloads().stream()).toList();
    this.corrections = runs.stream().map(Run::correction).filter(Objects::nonNull).toList();
    this.streamed =
        runs.stream()
            .map(Run::stream)
            .sorted(comparingLong(LiveStream::start))
            .flatMap(stream -> sentTo(borrowers, stream).stream())
            .collect(Collectors.groupingBy(Sent::borrower));
    // An event that is delivered again counts from its first delivery, and once, unless it was
    // retracted in between.
    for (List<Sent> deliveries : streamed.values()) {
      Set<Event> seen = new HashSet<>();
      deliveries.removeIf(
          sent -> sent.retracts() ? !seen.remove(sent.event()) : !seen.add(sent.event()));
    }
  }

  private record Sent(int borrower, long time, Event event, boolean retracts) {}

  private List<Sent> sentTo(Set<Integer> borrowers, LiveStream stream) {
    return LongStream.range(0, stream.count())
        .parallel()
        .filter(
            number -> {
              int borrower = stream.borrower(data, number);
              return stream.writes(data.partition(borrower)) && borrowers.contains(borrower);
            })
        .mapToObj(
            number ->
                new Sent(
                    stream.borrower(data, number),
                    stream.time(number),
                    stream.event(data, number),
                    stream.retracts(data, number)))
        .toList();
  }

  /**
   * Says what is wrong with an answer, if anything.
   *
   * @param replay the same request made later, at the answer's {@code as_of} and with features
   */
  public Optional<String> judge(Answer answer, Score replay) {
    List<String> faults = replayFaults(answer.score(), replay);
    if (faults.isEmpty()) {
      faults = valueFaults(answer, replay);
    }
    return faults.stream()
        .findFirst()
        .map(
            fault ->
                "%s for borrower %d as of %s: %s"
                    .formatted(
                        answer.model().name(),
                        data.id(answer.borrower()),
                        Times.format(answer.score().asOf()),
                        fault));
  }

  private static List<String> replayFaults(Score first, Score replay) {
    boolean same =
        first.asOf() == replay.asOf()
            && first.version() == replay.version()
            && Objects.equals(first.score(), replay.score())
            && (first.features() == null || first.features().equals(replay.features()));
    return same
        ? List.of()
        : List.of("its replay differs; it scored " + first.score() + ", then " + replay.score());
  }

  /** Nothing if some possible prefix fits, else the differences from the one that fits best. */
  private List<String> valueFaults(Answer answer, Score replay) {
    int borrower = answer.borrower();
    long asOf = answer.score().asOf();
    Supplier<Expectation> blank =
        () ->
            new Expectation(
                answer.model(), forests, asOf, column -> stored(borrower, column, asOf));
    Expectation lasting = blank.get();
    data.history(borrower).forEach(lasting::add);

    List<Sent> deliveries = streamed.getOrDefault(borrower, List.of());
    Set<Event> everRetracted =
        deliveries.stream().filter(Sent::retracts).map(Sent::event).collect(Collectors.toSet());
    Prefix prefix = new Prefix(blank, lasting, everRetracted);
    long watermark = watermarkOf(answer.score());
    List<Sent> inFlight = new ArrayList<>();
    for (Sent sent : deliveries) {
      Optional<Correction> owner =
          corrections.stream().filter(load -> load.owns(sent.event(), asOf)).findFirst();
      if (owner.isPresent()) {
        if (sent.time() <= owner.get().sentBy()) {
          lasting.add(sent.event().corrected());
        }
      } else if (sent.time() < watermark) {
        prefix.extend(sent.event(), sent.retracts());
      } else if (sent.time() <= answer.receivedAt() && sent.event().time() <= asOf) {
        inFlight.add(sent);
      }
    }
    List<String> fewest = prefix.expectation().differences(replay);
    for (int i = 0; i < inFlight.size() && !fewest.isEmpty(); i++) {
      prefix.extend(inFlight.get(i).event(), inFlight.get(i).retracts());
      List<String> differences = prefix.expectation().differences(replay);
      fewest = differences.size() < fewest.size() ? differences : fewest;
    }
    return fewest;
  }

  /** Less one more millisecond, since the lag may have been rounded down. */
  static long watermarkOf(Score answer) {
    return answer.asOf() - (long) ((answer.lagMs() + 1) * Times.MILLISECOND);
  }

  private @Nullable Number stored(int borrower, Feature.Stored column, long asOf) {
    long edition =
        reloads.stream()
            .filter(reload -> reload.view().equals(column.view().name()))
            .filter(reload -> reload.publishedAt() <= asOf)
            .max(comparingLong(Reload::publishedAt))
            .map(Reload::edition)
            .orElse(Reload.IMPORTED);
    return column.view().values(data.seed(), borrower, edition)[column.column()];
  }
}
