package dev.furrow.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Event;
import dev.furrow.bench.workload.Feature;
import dev.furrow.bench.workload.Feature.Aggregate;
import dev.furrow.bench.workload.Feature.Kind;
import dev.furrow.bench.workload.Filter;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Model;
import dev.furrow.bench.workload.Run;
import dev.furrow.bench.workload.Run.Correction;
import dev.furrow.bench.workload.Run.Reload;
import dev.furrow.bench.workload.Shape;
import dev.furrow.bench.workload.StoredView;
import dev.furrow.client.Score;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Plays a server that is right, then servers that are wrong in one way each. */
class OracleTest {
  private static final long START = Times.parse("2027-01-05T10:00:00Z");
  private static final long AS_OF = START + 5 * Times.SECOND;
  private static final int LAG_MILLIS = 200;
  private static final int BORROWER = 0;
  private static final long RELOADED = 9;

  private static final Dataset DATA = new Dataset(Shape.STANDARD, 1, 100, 10_000, 4, START);
  private static final LiveStream STREAM = new LiveStream(START, 5_000, 50_000, 0, 1);
  private static final Filter ALL = new Filter("true", _ -> true);
  private static final StoredView VIEW = StoredView.of("profile", 1);
  private static final Feature COUNT = new Aggregate("v", "n", Kind.COUNT, ALL, Times.DAY, false);
  private static final Feature SUM = new Aggregate("v", "sum", Kind.SUM, ALL, Times.DAY, false);
  private static final Feature STORED = new Feature.Stored(VIEW, 0);
  private static final Model MODEL =
      new Model("m", List.of(COUNT, SUM, STORED), List.of(1.0, 2.0, 4.0));

  private final Oracle oracle =
      new Oracle(
          DATA,
          List.of(
              new Run(
                  STREAM,
                  List.of(
                      new Reload(VIEW.name(), RELOADED, AS_OF),
                      new Reload(VIEW.name(), RELOADED + 1, AS_OF + 1)),
                  true)),
          Set.of(BORROWER));

  private final List<Event> settled = eventsUpTo(AS_OF - (LAG_MILLIS + 1) * Times.MILLISECOND);
  private final List<Event> sent = eventsUpTo(AS_OF);

  private static List<Event> eventsUpTo(long time) {
    List<Event> events = new ArrayList<>();
    DATA.history(BORROWER).forEach(events::add);
    LongStream.range(0, STREAM.count())
        .filter(number -> STREAM.borrower(DATA, number) == BORROWER)
        .forEach(number -> events.add(STREAM.event(DATA, number)));
    events.removeIf(event -> event.time() <= AS_OF - Times.DAY || event.time() > time);
    return events;
  }

  private static Score served(List<Event> counted, List<Event> summed, long edition) {
    BigDecimal sum = BigDecimal.valueOf(summed.stream().mapToLong(Event::amount).sum(), 2);
    double stored = VIEW.values(DATA.seed(), BORROWER, edition)[0].doubleValue();
    ObjectNode features =
        Json.MAPPER
            .createObjectNode()
            .put(COUNT.ref(), counted.size())
            .put(SUM.ref(), sum)
            .put(STORED.ref(), stored);
    double score = Model.BIAS + counted.size() + 2 * sum.doubleValue() + 4 * stored;
    return new Score("m", 1, score, AS_OF, LAG_MILLIS, false, "id", features, false, null);
  }

  private static Score withScore(Score answer, double score) {
    return new Score("m", 1, score, AS_OF, LAG_MILLIS, false, "id", answer.features(), false, null);
  }

  private Optional<String> judge(Score first, Score replay) {
    return oracle.judge(new Answer(BORROWER, MODEL, first, AS_OF + Times.SECOND), replay);
  }

  private Optional<String> judge(Score answer) {
    return judge(answer, answer);
  }

  private Optional<String> judge(List<Event> visible) {
    return judge(served(visible, visible, RELOADED));
  }

  @Test
  void acceptsEveryPrefixOfTheEventsInFlight() {
    assertThat(sent.size() - settled.size()).isGreaterThan(3);
    for (int visible = settled.size(); visible <= sent.size(); visible++) {
      assertThat(judge(sent.subList(0, visible))).isEmpty();
    }
  }

  @Test
  void expectsACorrectionFromExactlyWhenItWasPublished() {
    long to = START + Times.SECOND;
    List<Event> corrected =
        sent.stream()
            .map(event -> event.time() >= START && event.time() < to ? event.corrected() : event)
            .toList();
    for (long publishedAt : List.of(AS_OF, AS_OF + 1)) {
      Correction correction = new Correction(START, to, Times.NEVER, publishedAt);
      Run run = new Run(STREAM, List.of(), correction, true);
      Oracle knowing = new Oracle(DATA, List.of(run), Set.of(BORROWER));
      for (List<Event> visible : List.of(sent, corrected)) {
        Score score = served(visible, visible, Reload.IMPORTED);
        assertThat(knowing.judge(new Answer(BORROWER, MODEL, score, AS_OF), score).isEmpty())
            .isEqualTo(visible.equals(corrected) == (publishedAt <= AS_OF));
      }
    }
  }

  @Test
  void catchesAnAnswerOlderThanItsLagClaims() {
    assertThat(judge(settled.subList(0, settled.size() - 1))).isPresent();
  }

  @Test
  void catchesAnEventFromAfterTheInstant() {
    assertThat(judge(eventsUpTo(Times.NEVER).subList(0, sent.size() + 1))).isPresent();
  }

  @Test
  void catchesAGapAmongTheEventsInFlight() {
    List<Event> visible = new ArrayList<>(sent);
    visible.remove(settled.size());
    assertThat(judge(visible)).isPresent();
  }

  @Test
  void catchesAnEventCountedTwice() {
    List<Event> visible = new ArrayList<>(settled);
    visible.add(settled.getLast());
    assertThat(judge(visible)).isPresent();
  }

  @Test
  void catchesFeaturesThatSawDifferentPrefixes() {
    assertThat(judge(served(settled, sent, RELOADED))).isPresent();
  }

  @Test
  void catchesALoadThatAppearsLateOrEarly() {
    assertThat(judge(served(sent, sent, Reload.IMPORTED)).orElseThrow()).contains(STORED.ref());
    assertThat(judge(served(sent, sent, RELOADED + 1)).orElseThrow()).contains(STORED.ref());
  }

  @Test
  void catchesAWrongScoreOverRightFeatures() {
    Score right = served(sent, sent, RELOADED);
    assertThat(judge(withScore(right, right.score() + 0.001)).orElseThrow()).contains("score");
  }

  @Test
  void catchesAReplayThatDiffersInOneBit() {
    Score right = served(sent, sent, RELOADED);
    assertThat(judge(withScore(right, Math.nextUp(right.score())), right).orElseThrow())
        .contains("replay");
  }

  @Test
  void foldsAWorkedExample() {
    long noon = Times.parse("2027-01-05T12:00:00Z");
    List<Event> events =
        List.of(
            event(noon - 36 * Times.HOUR - 1, 9_900, 1),
            event(noon - 36 * Times.HOUR, 100, 2),
            event(noon - Times.DAY, 100, 2),
            event(noon - Times.DAY + 1, 200, 3),
            event(noon - Times.HOUR, 400, 3),
            event(noon - 1_500_000, 600, 4),
            event(noon + 1, 9_900, 5));
    assertThat(List.of(Kind.values()))
        .extracting(kind -> fold(kind, false, noon, events))
        .containsExactly(
            "3", "12.00", "4.0", "6.00", "-6.00", "2.0", "1.5", "-6.00", "2", "4.00", "4.00",
            "2.00", "2", "12.00", "0.00");
    assertThat(fold(Kind.COUNT, true, noon, events)).isEqualTo("5");
    assertThat(List.of(Kind.values()))
        .extracting(kind -> fold(kind, false, noon, List.of()))
        .containsExactly(
            "0", "0.00", "null", "null", "null", "null", "null", "null", "0", "null", "null",
            "null", "0", "0.00", "0.00");
  }

  @Test
  void choosesTheNewestAndTheNightAndAllowsOnlyANearEstimate() {
    List<Event> events =
        LongStream.of(7, 1, 6, 2, 5, 3, 4)
            .mapToObj(i -> event(i * Times.HOUR, i * 100, 0))
            .toList();
    assertThat(fold(Kind.SUM_OF_NEWEST, false, Times.DAY, events)).isEqualTo("25.00");
    assertThat(fold(Kind.NIGHT_SUM, false, Times.DAY, events)).isEqualTo("15.00");

    Tally median =
        new Tally(new Aggregate("v", "f", Kind.APPROX_MEDIAN, ALL, Times.DAY, false), Times.DAY);
    events.forEach(median::add);
    assertThat(median.allowing(Json.MAPPER.readTree("4.02"))).hasToString("4.02");
    assertThat(median.allowing(Json.MAPPER.readTree("4.04"))).hasToString("4.00");
  }

  private static Event event(long time, long amount, int category) {
    return new Event(time, time, 0, 0, category, 0, amount, -amount, 0, true);
  }

  private static String fold(Kind kind, boolean hops, long instant, List<Event> events) {
    Tally tally = new Tally(new Aggregate("v", "f", kind, ALL, Times.DAY, hops), instant);
    events.forEach(tally::add);
    return String.valueOf(tally.value());
  }
}
