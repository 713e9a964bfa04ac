package dev.furrow.bench.oracle;

import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Dice;
import dev.furrow.bench.workload.Event;
import dev.furrow.bench.workload.Feature;
import dev.furrow.bench.workload.Forest;
import dev.furrow.bench.workload.FraudModel;
import dev.furrow.bench.workload.Model;
import dev.furrow.bench.workload.Party;
import dev.furrow.bench.workload.Payment;
import dev.furrow.bench.workload.Run;
import dev.furrow.bench.workload.Swipe;
import dev.furrow.client.Score;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Judges the fraud model's answers: each entity's values as the {@link Oracle} does a borrower's,
 * by a prefix of its own, and then the score of all those values.
 */
public final class FraudOracle {
  /** An answer that was kept for checking. */
  public record Scored(Swipe swipe, Score score, long receivedAt) {}

  private final Dataset data;
  private final FraudModel model;
  private final Forests forests;
  private final Oracle borrowers;
  private final Forest forest;

  /** By the id of a card, merchant or device, oldest first. */
  private final Map<Long, List<Event>> payments = new HashMap<>();

  /** Can judge answers about the given swipes, after the given runs. */
  public FraudOracle(Dataset data, List<Run> runs, List<Swipe> swipes) {
    this.data = data;
    model = new FraudModel(data);
    forests = new Forests(data);
    borrowers =
        new Oracle(data, runs, swipes.stream().map(Swipe::borrower).collect(Collectors.toSet()));
    SplittableRandom random = Dice.TREES.roll(data.seed(), FraudModel.NAME.hashCode(), 0);
    List<Swipe> samples =
        forests.samples().mapToObj(one -> Payment.scored(data, one, random)).toList();
    for (Party party : Party.values()) {
      Stream.concat(samples.stream(), swipes.stream())
          .forEach(swipe -> payments.put(swipe.id(party), new ArrayList<>()));
    }
    Payment.during(data, new TimeRange(data.requireHarrow().start(data), data.historyEnd()))
        .forEach(this::note);
    runs.forEach(run -> Payment.beside(data, run.stream()).forEach(this::note));
    // A card's payments are at many merchants, and so come from all of a run's drivers.
    payments.values().forEach(own -> own.sort(Comparator.comparingLong(Event::time)));
    forest =
        new Forest(
            FraudModel.TREES,
            samples.stream().map(this::rowAtHistoryEnd).toArray(float[][]::new),
            random);
  }

  private void note(Payment payment) {
    for (Party party : Party.values()) {
      if (payments.get(payment.swipe().id(party)) instanceof List<Event> own) {
        own.add(payment.event());
      }
    }
  }

  public Forest forest() {
    return forest;
  }

  private float[] rowAtHistoryEnd(Swipe swipe) {
    FloatBuffer row = FloatBuffer.allocate(model.labels().size());
    for (Party party : Party.values()) {
      row.put(before(data.historyEnd(), swipe, party, data.historyEnd()).row());
    }
    return row.put(forests.row(model.ofBorrower(), swipe.borrower())).array();
  }

  /**
   * Says what is wrong with an answer, if anything.
   *
   * @param replay the same request made later, at the answer's {@code as_of} and with features
   * @param skew how far another driver's clock, which times its payments, may be ahead of the one
   *     that timed the answer
   */
  public Optional<String> judge(Scored answer, Score replay, long skew) {
    Score ofBorrower = only(replay, model.ofBorrower(), FraudModel::linked);
    return Stream.of(Party.values())
        .flatMap(party -> valueFaults(answer, party, replay, skew).stream())
        .findFirst()
        .or(
            () ->
                borrowers.judge(
                    new Answer(
                        answer.swipe().borrower(),
                        model.ofBorrower(),
                        answer.score(),
                        answer.receivedAt()),
                    ofBorrower))
        .or(() -> scoreFault(replay))
        .map(fault -> answer.swipe() + " as of " + Times.format(replay.asOf()) + ": " + fault);
  }

  private List<String> valueFaults(Scored answer, Party party, Score replay, long skew) {
    long asOf = answer.score().asOf();
    long watermark = Oracle.watermarkOf(answer.score());
    Score served = only(replay, FraudModel.of(party), Feature::ref);
    Expectation expected = before(watermark, answer.swipe(), party, asOf);
    Iterator<Event> inFlight = inFlight(answer, party, skew).iterator();
    while (inFlight.hasNext()
        && !(expected.hasCountsAndSumsOf(served) && expected.differences(served).isEmpty())) {
      expected.add(inFlight.next());
    }
    return expected.differences(served);
  }

  /** The payments that the answer may count, beyond those that it must. */
  Stream<Event> inFlight(Scored answer, Party party, long skew) {
    long watermark = Oracle.watermarkOf(answer.score());
    long latest = Math.min(answer.score().asOf(), answer.receivedAt() + skew);
    return paymentsOf(answer.swipe(), party)
        .filter(event -> event.time() >= watermark && event.time() <= latest);
  }

  Expectation before(long time, Swipe swipe, Party party, long instant) {
    Expectation expected = new Expectation(FraudModel.of(party), forests, instant, _ -> null);
    paymentsOf(swipe, party).takeWhile(event -> event.time() < time).forEach(expected::add);
    return expected;
  }

  private Stream<Event> paymentsOf(Swipe swipe, Party party) {
    return Objects.requireNonNull(payments.get(swipe.id(party))).stream();
  }

  private Optional<String> scoreFault(Score replay) {
    FloatBuffer row = FloatBuffer.allocate(model.labels().size());
    for (String label : model.labels()) {
      JsonNode value = Objects.requireNonNull(replay.features()).path(label);
      row.put(value.isNumber() ? (float) value.doubleValue() : Float.NaN);
    }
    double score = forest.score(row.array());
    return Objects.equals(replay.score(), score)
        ? Optional.empty()
        : Optional.of("the score is " + replay.score() + ", not " + score);
  }

  /** The answer with only one entity's values, under their plain references. */
  private static Score only(Score answer, Model part, Function<Feature, String> label) {
    JsonNode all = Objects.requireNonNull(answer.features());
    ObjectNode own = Json.MAPPER.createObjectNode();
    part.features().forEach(feature -> own.set(feature.ref(), all.required(label.apply(feature))));
    ObjectNode copy = Json.MAPPER.valueToTree(answer);
    return Json.MAPPER.treeToValue(copy.set("features", own), Score.class);
  }
}
