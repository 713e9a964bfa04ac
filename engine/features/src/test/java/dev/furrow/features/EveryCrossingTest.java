package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.features.CrossedSource.SHOPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.features.CrossedFeature.Form;
import dev.furrow.features.CrossedSource.Happening;
import dev.furrow.features.SqlHistory.Truth;
import dev.furrow.features.fold.LiveFold;
import dev.furrow.store.engine.Reader;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crosses every aggregate, window and choice of events with every way to compute, and with all that
 * happens to a table. Alone, a value and its marks are SQL's. By any way and in any plan, they are
 * what they are alone.
 *
 * <p>Two seeds in a row share all forms between them. A new aggregate or kind of window does not
 * compile until {@link SqlHistory} and {@link CrossedFeature} have it.
 */
class EveryCrossingTest {
  private static final List<String> ZONES = List.of("America/New_York", "Europe/Prague", "UTC");
  private static final Answer GONE = new Answer(null, null, false);

  private enum Way {
    /** From summaries, if there are any. */
    SCORE,
    /** With the values' times, from checkpoints and rows. */
    READ,
    LIVE_FOLD,
    /** For a model whose subject is of another type. */
    SECOND_ENTITY,
    TRAINING,
    SWEPT_TRAINING;

    boolean trains() {
      return this == TRAINING || this == SWEPT_TRAINING;
    }
  }

  private record Question(long shop, long time, long asOf) {}

  private record Answer(Status status, Object value, boolean isDegraded) {}

  @TempDir private Path folder;
  @AutoClose private CrossedSource source;
  private final Map<List<?>, Plan> plans = new HashMap<>();
  private final BusyKeys busyKeys =
      new BusyKeys(new BusyKeys.Limits(0, 0, 0, 1 << 28, new LiveFold.Sizes(64, 1 << 20, 1 << 26)));
  private final Evaluator live = new Evaluator(Reader.waiting(), () -> {}, () -> {}, busyKeys);
  private final List<Long> instants = new ArrayList<>();
  private Sweep sweep;
  private Random random;
  private Shard shard;
  private String story = "";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("furrow.seeds", 6));
  }

  @Test
  void everyOptionOfAnAggregateIsDrawn() {
    assertThat(Stream.of(Aggregate.class.getRecordComponents()).map(RecordComponent::getName))
        .containsExactlyInAnyOrderElementsOf(CrossedFeature.OPTIONS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyWayGivesWhatSqlDoes(int seed) throws SQLException {
    random = new Random(seed);
    List<Form> all = Form.all();
    Collections.shuffle(all, new Random(seed / 2));
    List<Form> half = all.subList(seed % 2 * all.size() / 2, (seed % 2 + 1) * all.size() / 2);
    source = new CrossedSource(folder, random, ZONES.get(seed % 3), seed % 6 >= 4, half);
    shard = source.shard;
    long summarised = Evaluator.summarisedScans();
    long swept = Sweep.moves();

    for (Happening happening : happenings()) {
      source.settle();
      if (instants.isEmpty() || random.nextInt(3) > 0) {
        source.pass(random.nextLong(HOUR, 5 * DAY), 60);
        shard.summarise();
      }
      source.pass(random.nextLong(1, 5 * HOUR), 8);
      long before = shard.now();
      // Live folds must be there before it happens.
      warmLiveFolds();
      story += " " + happening;
      source.let(happening);
      instants.add(before);

      long shop = happening == Happening.RETRACTION_OF_ALL ? SHOPS[2] : SHOPS[0];
      check(new Question(SHOPS[0], shard.now(), shard.now()));
      checkPresence(new Question(shop, before, before));
      checkThePast(random.nextBoolean() ? before : instants.get(random.nextInt(instants.size())));
    }

    assertThat(Evaluator.summarisedScans() > summarised).isEqualTo(!source.isBatch);
    assertThat(Sweep.moves()).isGreaterThan(swept);
    assertThat(busyKeys.scans()).isPositive();
    assertThat(source.isBatch || source.cache.reads() > 0).as("read from the archive").isTrue();
  }

  /** Each at least once. A retention comes late, since it ends the longest windows. */
  private List<Happening> happenings() {
    List<Happening> all = new ArrayList<>(List.of(Happening.values()));
    all.addAll(List.of(Happening.VIEW, Happening.VIEW));
    all.removeIf(one -> one == Happening.RETENTION || (source.isBatch && one.needsAStream()));
    Collections.shuffle(all, random);
    all.add(all.size() - random.nextInt(2, 5), Happening.RETENTION);
    return all;
  }

  /** A replay and a training row, a label from the imported history, or an earlier event time. */
  private void checkThePast(long instant) {
    long shop = SHOPS[random.nextInt(2)];
    int draw = random.nextInt(5);
    if (draw > 1) {
      check(new Question(shop, instant, instant));
    } else if (draw == 1 && !source.isBatch && source.horizon() == Times.BEGINNING) {
      long label =
          source.unambiguous(
              CrossedSource.FOUNDED - random.nextLong(48, 2_000) * CrossedSource.MARK);
      checkTraining(new Question(shop, label, label), source.sql.truths(shop, label, label));
    } else {
      long time =
          (instant - random.nextLong(6 * HOUR, 3 * DAY)) / CrossedSource.MARK * CrossedSource.MARK;
      check(new Question(shop, source.unambiguous(time), shard.now()));
    }
  }

  private void check(Question question) {
    List<Truth> truths = source.sql.truths(question.shop, question.time, question.asOf);
    Map<CrossedFeature, Answer> served = checkAlone(Way.SCORE, question, truths);
    Stream.of(Way.SCORE, Way.READ, Way.LIVE_FOLD, Way.SECOND_ENTITY)
        .forEach(way -> checkInPlans(way, question, served));
    if (question.time == question.asOf) {
      checkTraining(question, truths);
    }
    Double age = source.sql.ageAMonthAgo(question.shop, question.time, question.asOf);
    assertThat(ask(Way.SCORE, List.of("ages@v1:seconds ago 1mo"), question))
        .as("the age a month before %s", question)
        .containsExactly(new Answer(Status.PRESENT, age, false));
  }

  private void checkTraining(Question question, List<Truth> truths) {
    Map<CrossedFeature, Answer> trained = checkAlone(Way.TRAINING, question, truths);
    checkInPlans(Way.TRAINING, question, trained);
    checkInPlans(Way.SWEPT_TRAINING, question, trained);
  }

  /** Returns the answers of the features whose windows are retained. */
  private Map<CrossedFeature, Answer> checkAlone(Way way, Question question, List<Truth> truths) {
    Map<CrossedFeature, Answer> answers = new HashMap<>();
    for (CrossedFeature feature : source.features) {
      Truth truth = truths.get(feature.number());
      Answer answer = ask(way, List.of(feature.ref()), question).getFirst();
      long knownAt = way.trains() ? shard.now() : question.asOf;
      boolean isAvailable =
          source.publishedAt.get(feature.view()) <= knownAt && truth.refusedUntil() <= knownAt;
      boolean isExpired = truth.first() < source.horizon();
      boolean isRight;
      if (!isAvailable) {
        isRight = answer.status == Status.NOT_AVAILABLE;
      } else if (isExpired || answer.equals(GONE)) {
        isRight = answer.equals(GONE) && (isExpired || truth.mayBeGone());
      } else {
        isRight =
            isNear(feature, answer, truth.value())
                && (answer.isDegraded == truth.isMarked()
                    || (answer.isDegraded && truth.mayLackKey()));
      }
      assertThat(isRight)
          .withFailMessage(
              () -> "%s\ngives %s\nfor %s".formatted(tell(way, question, feature), answer, truth))
          .isTrue();
      if (!isExpired) {
        answers.put(feature, answer);
      }
    }
    return answers;
  }

  private static boolean isNear(CrossedFeature feature, Answer answer, Double truth) {
    if (truth == null || !(answer.value instanceof Number value)) {
      return truth == null && answer.status == Status.MISSING;
    }
    double share =
        switch (feature.form().agg()) {
          case APPROX_DISTINCT -> truth > 128 ? 0.03 : 0;
          case APPROX_PERCENTILE -> 0.008;
          case AVG, VARIANCE, STDDEV, SLOPE, TIME_SINCE_LAST -> 1e-8;
          default -> 0;
        };
    return Math.abs(value.doubleValue() - truth) <= share * Math.max(1, Math.abs(truth));
  }

  /** All features that are not gone, and a few of them. */
  private void checkInPlans(Way way, Question question, Map<CrossedFeature, Answer> alone) {
    List<CrossedFeature> all =
        source.features.stream()
            .filter(one -> !alone.getOrDefault(one, GONE).equals(GONE))
            .toList();
    List<CrossedFeature> few = all.stream().filter(_ -> random.nextInt(12) == 0).toList();
    for (List<CrossedFeature> plan : way == Way.SCORE ? List.of(all, few) : List.of(all)) {
      compare(way, question, plan, alone);
    }
    if (way == Way.LIVE_FOLD && alone.keySet().containsAll(followed())) {
      compare(way, question, followed(), alone);
    }
  }

  private void compare(
      Way way, Question question, List<CrossedFeature> plan, Map<CrossedFeature, Answer> alone) {
    if (plan.isEmpty() || plan.stream().anyMatch(one -> alone.get(one).equals(GONE))) {
      return;
    }
    List<String> refs = plan.stream().map(CrossedFeature::ref).toList();
    if (way == Way.SWEPT_TRAINING) {
      sweep = new Sweep(new Sweep.Costs(0, 0, 0, new LiveFold.Sizes(8, 64, 1 << 26)));
      for (long earlier : List.of(question.time - 7 * HOUR, question.time - HOUR)) {
        ask(way, refs, new Question(question.shop, earlier, earlier));
      }
    }
    List<Answer> answers = ask(way, refs, question);
    for (int i = 0; i < plan.size(); i++) {
      CrossedFeature feature = plan.get(i);
      assertThat(answers.get(i))
          .as(() -> tell(way, question, feature) + " among " + plan.size())
          .isEqualTo(alone.get(feature));
    }
  }

  /** Features that no retention ends, so that one plan's live folds go through everything. */
  private List<CrossedFeature> followed() {
    return source.features.stream()
        .filter(one -> one.view().equals("view0") && one.ago().isEmpty())
        .filter(one -> !one.form().shape().isAllTime() && one.form().shape().length() != 2)
        .toList();
  }

  private void warmLiveFolds() {
    List<String> refs = followed().stream().map(CrossedFeature::ref).toList();
    for (int again = 0; again < 2; again++) {
      ask(Way.LIVE_FOLD, refs, new Question(SHOPS[0], shard.now(), shard.now()));
    }
  }

  /** A training row's key is known if it was at the label's time or is at the snapshot. */
  private void checkPresence(Question question) {
    EntityKey key = EntityKey.of(question.shop);
    boolean isListed = question.shop != SHOPS[2];
    boolean was = isListed || source.sql.hasEvents(question.shop, question.asOf);
    boolean is = isListed || source.sql.hasEvents(question.shop, shard.now());
    for (CrossedFeature feature : isListed ? List.<CrossedFeature>of() : source.features) {
      List<String> refs = List.of(feature.ref());
      Plan plan = plan(Way.SCORE, refs);
      if (!ask(Way.TRAINING, refs, question).contains(GONE)) {
        assertThat(shard.evaluator.knows(plan, shard.catalog(), shard.store, key, shard.now()))
            .as(() -> "whether the key is known: " + tell(Way.TRAINING, question, feature))
            .isEqualTo(was || is);
      }
      if (!ask(Way.SCORE, refs, new Question(question.shop, shard.now(), shard.now()))
          .contains(GONE)) {
        assertThat(shard.evaluator.knows(plan, shard.catalog(), shard.store, key, shard.now()))
            .as(() -> "whether the key is known now: " + tell(Way.SCORE, question, feature))
            .isEqualTo(is);
      }
    }
  }

  private List<Answer> ask(Way way, List<String> refs, Question question) {
    Catalog catalog = shard.catalog();
    Plan plan = plan(way, refs);
    EntityKey shop = EntityKey.of(question.shop);
    long snapshot = way.trains() ? shard.now() : question.asOf;
    try {
      List<byte[]> parts = new ArrayList<>();
      for (PlanPart part : plan.parts()) {
        PlanPart.Link link = part.link();
        EntityKey key = link == null ? shop : Gathered.keyOf(link, parts.get(link.part()));
        Plan own =
            plans.computeIfAbsent(
                List.of(part.spec()), _ -> PlanPart.compile(catalog, part.spec()));
        List<byte[]> byCalendar = new ArrayList<>();
        for (int calendar = 0; key != null && calendar < part.calendars().size(); calendar++) {
          long time = part.readAt(calendar, catalog, question.time, question.asOf, snapshot);
          byCalendar.add(
              Gathered.encode(evaluate(way, own, key, time, question.asOf, Inputs.NONE)));
        }
        parts.add(
            key == null
                ? Gathered.unlinked(part, link, parts.get(link.part()))
                : Gathered.pick(part, byCalendar));
      }
      Inputs inputs = Inputs.NONE.with(new Gathered(parts));
      EntityKey subject = way == Way.SECOND_ENTITY ? EntityKey.of(SHOPS[2]) : shop;
      Values values = evaluate(way, plan, subject, question.time, question.asOf, inputs);
      return IntStream.range(0, refs.size())
          .mapToObj(i -> new Answer(values.status(i), values.boxed(i), values.isDegraded(i)))
          .toList();
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return Collections.nCopies(refs.size(), GONE);
    }
  }

  private Values evaluate(Way way, Plan plan, EntityKey key, long time, long asOf, Inputs inputs) {
    Evaluator evaluator = way == Way.LIVE_FOLD ? live : shard.evaluator;
    Sweep series = way == Way.SWEPT_TRAINING ? sweep : null;
    return way.trains()
        ? evaluator.train(
            plan, shard.catalog(), shard.store, key, time, asOf, shard.now(), inputs, series)
        : evaluator.read(plan, shard.catalog(), shard.store, key, time, asOf, inputs);
  }

  private Plan plan(Way way, List<String> refs) {
    Way kind = way == Way.READ || way == Way.SECOND_ENTITY ? way : Way.SCORE;
    return plans.computeIfAbsent(
        List.of(kind, refs),
        _ -> {
          List<FeatureRef> parsed = refs.stream().map(FeatureRef::parse).toList();
          List<ModelSpec.Input> columns = PlanCompiler.unnamed(parsed);
          return kind == Way.READ
              ? Plan.compileWithTimes(shard.catalog(), parsed)
              : Plan.compile(shard.catalog(), columns, kind == Way.SCORE ? "shop" : "borrower");
        });
  }

  private String tell(Way way, Question question, CrossedFeature feature) {
    return "%s of shop %d at %s as of %s, after%s:\n%s"
        .formatted(
            way,
            question.shop,
            Times.format(question.time),
            Times.format(question.asOf),
            story,
            feature);
  }
}
