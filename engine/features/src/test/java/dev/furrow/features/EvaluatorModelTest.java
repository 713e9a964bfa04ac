package dev.furrow.features;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Json;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.features.NaiveAggregate.End;
import dev.furrow.features.NaiveAggregate.Event;
import dev.furrow.features.fold.LiveFold;
import dev.furrow.registry.Command;
import dev.furrow.store.engine.Reader;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories read through the real store, against a model that shares no code with it. */
class EvaluatorModelTest {
  private static final int ENTITIES = 3;

  /** What was written at one instant. A load has a range; a retraction has no fields. */
  private record Write(long acceptedAt, boolean batch, TimeRange owned, List<Event> events) {}

  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, Long> revertedAtByPublication = new HashMap<>();
  private final List<NaiveAggregate> aggregates = new ArrayList<>();
  private final Map<Integer, Plan> plans = new HashMap<>();
  private final List<FeatureRef> refs = new ArrayList<>();
  private final List<Long> publishedAt = new ArrayList<>();
  private Random random;
  private RandomLending lending;
  private Shard shard;
  private int chancesToEnd;

  /** Of entity 0. */
  private long erasedAt = Times.BEGINNING;

  private long erasedThrough = Times.BEGINNING;

  /** Whether entity 0 gets so many events, mostly in order, that it gets live folds. */
  private boolean busy;

  /** Whether only loads feed the source, so that windows end where they do. */
  private boolean batch;

  private boolean isDaily;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 6));
  }

  static IntStream fewSeeds() {
    return seeds().filter(seed -> seed % 3 == 1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadEqualsTheModel(int seed, @TempDir Path folder) {
    random = new Random(seed);
    lending = new RandomLending(random);
    run(folder);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadOfNarrowValuesEqualsTheModel(int seed, @TempDir Path folder) {
    random = new Random(-seed);
    lending = new RandomLending(random).mostlyNarrow();
    run(folder);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void everyReadOfABusyBorrowerEqualsTheModel(int seed, @TempDir Path folder) {
    random = new Random(seed);
    lending = new RandomLending(random).mostlyNarrow();
    busy = true;
    run(folder);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadFromASummaryEqualsTheModel(int seed, @TempDir Path folder) {
    random = new Random(1000 + seed);
    lending = seed % 2 == 0 ? new RandomLending(random) : new RandomLending(random).mostlyNarrow();
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE);
      addView();
      long summarisedBefore = Evaluator.summarisedScans();
      write(fresh(2_000, shard.now() - 4 * Times.DAY));
      for (int step = 0; step < 30; step++) {
        if (step % 3 == 0) {
          shard.summarise();
        }
        long from = shard.now();
        shard.advanceTo(from + random.nextLong(1, 9 * Times.HOUR));
        List<Event> events = fresh(random.nextInt(100), from);
        events.addAll(fresh(random.nextInt(3), from - 3 * Times.DAY));
        events.addAll(List.of(someEvent(), someEvent()));
        write(events);
        if (random.nextBoolean()) {
          disturb();
        }
        check(0, shard.now(), shard.now());
        check(0, random.nextLong(from, shard.now()), shard.now() - random.nextInt(3));
      }
      assertThat(Evaluator.summarisedScans()).isGreaterThan(summarisedBefore);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadFromASummaryThatFellBehindEqualsTheModel(int seed, @TempDir Path folder) {
    random = new Random(2000 + seed);
    lending = seed % 2 == 0 ? new RandomLending(random) : new RandomLending(random).mostlyNarrow();
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE);
      addView();
      write(fresh(2_000, shard.now() - 4 * Times.DAY));
      long summarisedBefore = Evaluator.summarisedScans();
      for (int step = 0; step < 32; step++) {
        if (step % 8 == 0) {
          shard.summarise();
        }
        long from = shard.now();
        shard.advanceTo(from + random.nextLong(1, 2 * Times.HOUR));
        write(fresh(random.nextInt(30), from));
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> reload();
          case 4, 5 -> revertLastBatch();
          case 6 -> write(corrections());
          case 7 -> write(fresh(60, shard.now() - Times.DAY));
          case 8 -> shard.restart(() -> loseAFile(folder));
          default -> disturb();
        }
        if (random.nextBoolean()) {
          shard.buildCheckpoints();
          shard.summaries.supplement(shard.store);
        }
        check(0, shard.now(), shard.now());
        check(0, random.nextLong(from, shard.now()), shard.now() - random.nextInt(8));
      }
      assertThat(Evaluator.summarisedScans()).isGreaterThan(summarisedBefore);
      assertThat(shard.checkpoints.verify(shard.store, 1, random).wrong()).isZero();
    }
  }

  /** The zone's month ends some hours after the first summary, and then gets corrections. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void wholeMonthsFromASummaryEqualThoseFromTheRuns(int seed, @TempDir Path folder) {
    random = new Random(7000 + seed);
    lending = seed % 2 == 0 ? new RandomLending(random) : new RandomLending(random).mostlyNarrow();
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE + "    time_zone: America/Anchorage\n");
      addView();
      write(fresh(2_000, shard.now() - 4 * Times.DAY));
      write(fresh(1_000, shard.now() - 70 * Times.DAY));
      List<Plan> months = seed == 1 ? List.of() : addMonths();
      long before = Evaluator.summarisedScans();
      for (int step = 0; step < 24; step++) {
        if (step % 8 == 0) {
          shard.summarise();
        }
        if (months.isEmpty()) {
          months = addMonths();
          shard.summaries.supplement(shard.store);
        }
        long from = shard.now();
        shard.advanceTo(from + random.nextLong(1, 3 * Times.HOUR));
        write(fresh(random.nextInt(30), from - Times.HOUR));
        switch (random.nextInt(8)) {
          case 0 -> reload();
          case 1, 2 -> write(corrections());
          case 3 -> write(fresh(10, from - 40 * Times.DAY));
          default -> disturb();
        }
        for (Plan plan : months) {
          Plan unsummarised = Plan.compileWithTimes(shard.catalog(), plan.refs());
          assertThat(Shard.shown(shard.read(plan, 0, shard.now(), shard.now())))
              .isEqualTo(Shard.shown(shard.read(unsummarised, 0, shard.now(), shard.now())));
        }
      }
      assertThat(Evaluator.summarisedScans() - before).isGreaterThan(12L * months.size());
    }
  }

  /** Returns a plan for each feature. */
  private List<Plan> addMonths() {
    List<String> kinds =
        List.of(
            "count",
            "sum, of: amount",
            "max, of: ratio",
            "first, of: type",
            "last, of: amount, where: online",
            "count_distinct, of: days",
            "slope, of: amount",
            "nth_last, n: 3, of: amount",
            "sum, of: amount, latest_per: days");
    String feature = "f%d: {agg: %s, window: %dmo, align: month}";
    shard.define(
        IntStream.range(0, 2 * kinds.size())
            .mapToObj(i -> feature.formatted(i, kinds.get(i / 2), 1 + i % 2))
            .collect(
                joining(
                    ", ",
                    "views: [{name: months, version: 1, team: cards, source: events, features: {",
                    "}}]")));
    return IntStream.range(0, 2 * kinds.size())
        .mapToObj(i -> shard.plan("months@v1:f" + i))
        .toList();
  }

  static Stream<Arguments> seedsOfBothCadences() {
    return seeds()
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  @ParameterizedTest
  @MethodSource("seedsOfBothCadences")
  void everyReadAndTrainingRowOfABatchSourceEqualsTheModel(
      int seed, boolean daily, @TempDir Path folder) {
    random = new Random(3000 + seed);
    lending = new RandomLending(random).mostlyNarrow();
    batch = true;
    isDaily = daily;
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(
          RandomLending.BATCH_SOURCE.replace(
              "feed: batch", "feed: batch\n    max_lag: " + (isDaily ? "36h" : "12h")));
      addView();
      load(new TimeRange(0, shard.now() - Times.DAY), fresh(2_000, shard.now() - 6 * Times.DAY));
      List<Long> labels = new ArrayList<>();
      for (int step = 0; step < 20; step++) {
        shard.advanceTo(shard.now() + random.nextLong(1, Times.DAY));
        long from = loadedThrough(shard.now()) - random.nextInt(2) * random.nextLong(Times.DAY);
        long to = random.nextLong(from, shard.now()) + 1;
        long mark = random.nextBoolean() ? 1 : 5 * Times.MINUTE;
        load(new TimeRange(from, Math.max(from + 1, to / mark * mark)), fresh(300, from));
        switch (random.nextInt(8)) {
          case 0, 1 -> shard.summarise();
          case 2 -> shard.restart();
          case 3 -> patch();
          case 4 -> revertLastBatch();
          case 5 -> addView();
          default -> shard.flush();
        }
        labels.add(shard.now());
        check(0, shard.now(), shard.now());
        check(random.nextInt(ENTITIES), edgeTime(), labels.get(random.nextInt(labels.size())));
      }
      addView();
      labels.forEach(this::checkTraining);
    }
  }

  /** Every key is busy, and every read moves a live fold, however far and in either direction. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadFromALiveFoldEqualsTheModel(int seed, @TempDir Path folder) {
    random = new Random(4000 + seed);
    lending = seed % 2 == 0 ? new RandomLending(random) : new RandomLending(random).mostlyNarrow();
    busy = seed % 3 == 0;
    BusyKeys keys =
        new BusyKeys(
            new BusyKeys.Limits(0, 0, 365 * Times.DAY, 1 << 28, new LiveFold.Sizes(8, 8, 1 << 26)));
    Evaluator live = new Evaluator(Reader.waiting(), this::endSomeReads, () -> {}, keys);
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE);
      addView();
      addView();
      Plan plan = Plan.compileWithTimes(shard.catalog(), List.copyOf(refs));
      write(fresh(1_500, shard.now() - 4 * Times.DAY));
      for (int step = 0; step < 60; step++) {
        long from = shard.now();
        shard.advanceTo(from + random.nextLong(1, step % 4 == 0 ? 9 * Times.HOUR : Times.SECOND));
        write(lively(from));
        if (random.nextInt(4) == 0) {
          disturb();
        }
        long earlier = writes.get(Math.max(0, writes.size() - 1 - random.nextInt(4))).acceptedAt();
        for (long asOf : List.of(shard.now(), earlier - random.nextInt(2))) {
          checkLive(live, plan, random.nextInt(8) == 0 ? 1 : 0, asOf);
        }
      }
      assertThat(keys.scans()).isGreaterThan(100);
    }
  }

  /** Labels run from before the source existed, when only imports count, to the present. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void everySweptTrainingRowEqualsOneThatIsFoldedAnew(int seed, @TempDir Path folder) {
    random = new Random(6000 + seed);
    lending = seed % 2 == 0 ? new RandomLending(random) : new RandomLending(random).mostlyNarrow();
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE);
      addView();
      long created = shard.now();
      long first = created - 2 * Times.DAY;
      importHistory(new TimeRange(Times.parse("2026-01-01T00:00:00Z"), created));
      write(fresh(300, first));
      List<Long> labels = new ArrayList<>();
      for (int step = 0; step < 24; step++) {
        long from = shard.now();
        shard.advanceTo(from + random.nextLong(1, step % 3 == 0 ? 5 * Times.HOUR : Times.MINUTE));
        write(lively(from));
        labels.addAll(List.of(shard.now() - 1, shard.now(), shard.now()));
        disturb();
        if (step % 8 == 7) {
          importHistory(new TimeRange(random.nextLong(first, created), from));
        }
      }
      addView();
      shard.advanceTo(shard.now() + 1);
      random.longs(120, first, shard.now()).forEach(one -> labels.add(one));
      labels.sort(null);
      long before = Sweep.moves();
      checkSweep(labels, 0);
      checkSweep(labels, random.nextLong(Times.DAY));
      assertThat(Sweep.moves() - before).isGreaterThan(labels.size());
    }
  }

  /** Most of the visible events, some changed, and new ones. Some state when they came. */
  private void importHistory(TimeRange range) {
    List<Event> events = fresh(700, Math.max(range.from(), range.to() - 5 * Times.DAY));
    for (Event old : visible(0, shard.now())) {
      for (int versions = random.nextInt(3); versions > 0; versions--) {
        events.add(new Event(0, old.time(), old.id(), 0, lending.fields()));
      }
    }
    events.removeIf(event -> !range.contains(event.time()));
    boolean areLate = random.nextBoolean();
    List<Event> timed = new ArrayList<>();
    for (Event event : events) {
      Map<String, Object> fields = new HashMap<>(event.fields());
      if (areLate && random.nextBoolean()) {
        fields.put("available_at", Times.format(event.time() + random.nextLong(Times.DAY)));
      }
      timed.add(new Event(event.entity(), event.time(), event.id(), 0, fields));
    }
    Duration delay = Duration.ofMinutes(random.nextInt(2) * 7L);
    long published = shard.load("events", LoadState.Kind.IMPORT, range, delay, json(timed));
    writes.add(new Write(published, true, range, events));
  }

  private void checkSweep(List<Long> labels, long ago) {
    Plan plan = Plan.compile(shard.catalog(), refs);
    Sweep sweep = new Sweep(new Sweep.Costs(0, 0, 0, new LiveFold.Sizes(8, 64, 1 << 26)));
    for (long label : labels) {
      Function<Sweep, List<String>> row =
          series ->
              Shard.shown(
                  shard.evaluator.train(
                      plan,
                      shard.catalog(),
                      shard.store,
                      EntityKey.of(0),
                      label - ago,
                      label,
                      shard.now(),
                      Inputs.NONE,
                      series));
      assertThat(row.apply(sweep)).as(Times.format(label)).isEqualTo(row.apply(null));
    }
  }

  /** Old events keep coming, by every way, to an entity that has summaries and live folds. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadAroundErasuresEqualsTheModelOrIsGone(int seed, @TempDir Path folder) {
    random = new Random(5000 + seed);
    lending = new RandomLending(random).mostlyNarrow();
    Evaluator live =
        new Evaluator(Reader.waiting(), () -> {}, () -> {}, Shard.busyFrom(0, 1 << 26));
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE);
      addView();
      addView();
      Plan plan = Plan.compileWithTimes(shard.catalog(), List.copyOf(refs));
      write(fresh(1_500, shard.now() - 4 * Times.DAY));
      shard.submit(new Command.ReportHttpRows(shard.catalog().table("events").id()));
      for (int step = 0; step < 24; step++) {
        long from = shard.now();
        shard.advanceTo(from + random.nextLong(1, step % 4 == 3 ? 9 * Times.HOUR : Times.HOUR));
        List<Event> events = fresh(random.nextInt(100), from);
        events.addAll(fresh(20, from - 3 * Times.DAY));
        events.addAll(corrections());
        events.addAll(writes.getLast().events().reversed().stream().limit(1).toList());
        for (long id = 0; id < 2; id++) {
          events.add(
              new Event(0, shard.now() + random.nextLong(Times.HOUR), id, 0, lending.fields()));
        }
        write(events);
        disturb();
        if (step % 4 == 1) {
          shard.summarise();
        }
        checkLive(live, plan, 0, shard.now());
        if (step % 8 == 1) {
          erasedAt = shard.erase("borrower", 0);
          erasedThrough =
              writes.stream()
                  .flatMap(write -> write.events().stream())
                  .mapToLong(Event::time)
                  .reduce(erasedAt, Math::max);
        }
        checkLive(live, plan, 0, shard.now());
        check(0, shard.now(), shard.now());
        check(0, edgeTime(), shard.now());
        checkErasureMarks(shard.read(plan, 0, shard.now(), shard.now()));
        checkErasureMarks(shard.train(plan, 0, shard.now(), shard.now()));
        long asOf = writes.get(random.nextInt(writes.size())).acceptedAt();
        check(1, edgeTime(), asOf);
        if (asOf >= erasedAt) {
          check(0, edgeTime(), asOf);
        } else {
          assertThatThrownBy(() -> shard.read(plan, 0, asOf, asOf)).hasMessageContaining("erased");
          assertThatThrownBy(() -> shard.train(plan, 0, asOf, shard.now()))
              .hasMessageContaining("erased");
        }
      }
    }
  }

  /** A value is marked if its window reaches back to the erasure, or to a row that it took. */
  private void checkErasureMarks(Values values) {
    for (int i = 0; i < values.size(); i++) {
      NaiveAggregate one = aggregates.get(i);
      NaiveAggregate ofAll =
          new NaiveAggregate(
              "count",
              null,
              new NaiveAggregate.Filter("", _ -> true),
              one.window(),
              one.hop(),
              0,
              null,
              null);
      List<Event> marker =
          List.of(new Event(0, Math.min(erasedThrough, shard.now()), 0L, 0, Map.of()));
      assertThat(values.isDegraded(i))
          .isEqualTo(
              erasedAt != Times.BEGINNING && !ofAll.rows(marker, new End(shard.now())).isEmpty());
    }
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void everyReadUnderARetentionEqualsTheModelOrIsGone(int seed, @TempDir Path folder) {
    random = new Random(5000 + seed);
    lending = new RandomLending(random).mostlyNarrow();
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE);
      addView();
      write(fresh(2_000, shard.now() - 5 * Times.DAY));
      Catalog unaware = shard.catalog();
      long first = shard.now();
      shard.define(RandomLending.SOURCE + "    retention: 60h\n");
      int tableId = shard.catalog().table("events").id();
      for (int step = 0; step < 24; step++) {
        long from = shard.now();
        shard.advanceTo(from + random.nextLong(1, 4 * Times.HOUR));
        shard.submit(new Command.MoveHorizons());
        write(lively(from));
        disturb();
        long horizon = shard.catalog().horizon(tableId);
        if (step % 4 == 0) {
          shard.beginPurge(Map.of(tableId, horizon));
          shard.purge(_ -> null, shard::summarise);
          checkRetained(unaware, horizon, first, first);
        }
        checkRetained(shard.catalog(), horizon, shard.now(), shard.now());
        long time = horizon + Times.DAY + random.nextInt(-2, 1);
        checkRetained(shard.catalog(), horizon, time, random.nextLong(first, shard.now()));
      }
    }
  }

  private void checkRetained(Catalog catalog, long horizon, long time, long asOf) {
    List<Event> visible = visible(0, asOf);
    for (int i = 0; i < refs.size() && catalog.findView(refs.get(i).view()) != null; i++) {
      Plan plan = Plan.compile(catalog, List.of(refs.get(i)));
      Supplier<Values> read =
          () ->
              shard.evaluator.read(
                  plan, catalog, shard.store, EntityKey.of(0), time, asOf, Inputs.NONE);
      NaiveAggregate aggregate = aggregates.get(i);
      long start = time - aggregate.window();
      start = aggregate.hop() == 0 ? start + 1 : start - start % aggregate.hop();
      if (publishedAt.get(i) > asOf) {
        assertThat(read.get().status(0)).isEqualTo(Status.NOT_AVAILABLE);
      } else if (aggregate.window() == 0 || start < horizon) {
        assertThatThrownBy(read::get).hasMessageContaining("its retention has ended");
      } else {
        aggregate.check(read.get().boxed(0), visible, new End(time));
      }
    }
  }

  /** New, late and future events, repeats, and changes to old ones and to the newest. */
  private List<Event> lively(long from) {
    List<Event> events = fresh(random.nextInt(150), from);
    events.addAll(fresh(random.nextInt(40), from - 3 * Times.DAY));
    events.add(
        new Event(0, shard.now() + random.nextLong(2 * Times.SECOND), 0L, 0, lending.fields()));
    List<Event> known = visible(0, shard.now());
    for (int i = random.nextInt(80); i > 0; i--) {
      int back = random.nextInt(random.nextBoolean() ? 10 : known.size());
      Event old = i % 8 == 0 ? someEvent() : known.get(known.size() - 1 - back);
      Map<String, Object> fields = random.nextBoolean() ? null : lending.fields();
      events.add(i % 4 == 0 ? old : new Event(old.entity(), old.time(), old.id(), 0, fields));
    }
    return events;
  }

  /** As a server ends those that are long or need the disk, to start them over. */
  private void endSomeReads() {
    if (random.nextInt(++chancesToEnd * chancesToEnd + 1) == 0) {
      throw new CancellationException();
    }
  }

  private void checkLive(Evaluator live, Plan plan, long entity, long asOf) {
    chancesToEnd = 0;
    Values values;
    try {
      values =
          live.read(
              plan, shard.catalog(), shard.store, EntityKey.of(entity), asOf, asOf, Inputs.NONE);
    } catch (CancellationException _) {
      checkLive(live, plan, entity, asOf);
      return;
    }
    List<FeatureRef> own = refs.subList(0, 50);
    checkValues(values, own.size(), visible(entity, asOf), new End(asOf), asOf);
    Values replayed = shard.read(Plan.compile(shard.catalog(), own), entity, asOf, asOf);
    assertThat(Shard.shown(values)).isEqualTo(Shard.shown(replayed));
  }

  private void checkTraining(long label) {
    Values row = shard.train(Plan.compile(shard.catalog(), refs), 0, label, shard.now());
    List<Event> visible = visible(0, label);
    End end = new End(label, loadedThrough(label), isDaily);
    assertThat(row.isDegraded()).isFalse();
    for (int i = 0; i < refs.size(); i++) {
      NaiveAggregate aggregate = aggregates.get(i);
      assertThat(row.isSimulated(i)).isEqualTo(publishedAt.get(i) > label);
      aggregate.check(row.boxed(i), visible, end);
    }
  }

  private long loadedThrough(long asOf) {
    return writes.stream()
        .filter(write -> write.owned() != null && write.acceptedAt() <= asOf)
        .filter(
            write -> revertedAtByPublication.getOrDefault(write.acceptedAt(), Times.NEVER) > asOf)
        .mapToLong(write -> write.owned().to())
        .max()
        .orElseThrow();
  }

  /** Loads a range with most of its own events, some of them changed, and a few new ones. */
  private void reload() {
    long to = shard.now() - random.nextLong(random.nextBoolean() ? Times.DAY : 4 * Times.DAY);
    TimeRange range = new TimeRange(to - random.nextLong(1, 5 * Times.HOUR), to);
    int changedShare = random.nextInt(3);
    List<Event> events = fresh(20, range.from());
    for (Event old : visible(0, shard.now())) {
      if (random.nextInt(10) >= changedShare) {
        events.add(old);
      } else if (random.nextBoolean()) {
        events.add(new Event(0, old.time(), old.id(), 0, lending.fields()));
      }
    }
    events.add(new Event(1, range.from(), 0L, 0, lending.fields()));
    load(range, events);
  }

  /** As a crash may, which leaves some of the files that were written together. */
  private void loseAFile(Path folder) {
    File[] derived = folder.toFile().listFiles((_, name) -> name.matches(".*(summary|points.*)"));
    Arrays.sort(derived, Comparator.comparingLong(File::length));
    if (derived.length > 0) {
      assertThat(derived[random.nextInt(derived.length)].delete()).isTrue();
    }
  }

  private void write(List<Event> events) {
    writes.add(new Write(shard.stream("events", json(events)), false, null, events));
  }

  private void run(Path folder) {
    try (Shard opened = new Shard(folder)) {
      shard = opened;
      shard.define(RandomLending.SOURCE);
      addView();
      for (int step = 0; step < (busy ? 14 : 40); step++) {
        shard.advanceTo(shard.now() + random.nextLong(6 * Times.HOUR));
        stream();
        disturb();
        check(0, shard.now(), shard.now());
        long asOf = writes.get(random.nextInt(writes.size())).acceptedAt() - random.nextInt(2);
        check(random.nextInt(ENTITIES), edgeTime(), asOf);
      }
      if (!isFirstViewComputing()) {
        toggleFirstView(); // A stopped view gets no checkpoints.
      }
      shard.flush();
      shard.compact();
      shard.buildCheckpoints();
      Checkpoints.Verification verified = shard.checkpoints.verify(shard.store, 1, random);
      assertThat(verified.checked()).isPositive();
      assertThat(verified.wrong()).isZero();
      check(0, shard.now(), shard.now());
    }
  }

  private void disturb() {
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> shard.flush();
      case 4, 5 -> shard.compact();
      case 6 -> shard.restart();
      case 7 -> addView();
      case 8 -> patch();
      case 9 -> load();
      case 10 -> toggleFirstView();
      case 11 -> revertLastBatch();
      case 12, 13 -> shard.store.save().join();
      case 14 -> shard.saveAndRestart();
      default -> {}
    }
  }

  private void addView() {
    ViewId view = new ViewId("view" + refs.size(), 1);
    StringBuilder yaml =
        new StringBuilder("views:\n- name: " + view.name() + "\n  version: 1\n  team: cards\n");
    yaml.append("  source: events\n  features:\n");
    for (int i = 0; i < 25; i++) {
      aggregates.add(lending.aggregate());
      refs.add(new FeatureRef(view, "f" + i));
      yaml.append("    f" + i + ": " + aggregates.getLast().yaml() + "\n");
    }
    shard.define(yaml.toString());
    while (publishedAt.size() < refs.size()) {
      publishedAt.add(shard.now());
    }
  }

  private void toggleFirstView() {
    ViewId view = refs.getFirst().view();
    shard.submit(
        isFirstViewComputing()
            ? new Command.StopView(view, true, null)
            : new Command.ResumeView(view, null));
  }

  private boolean isFirstViewComputing() {
    return shard.catalog().view(refs.getFirst().view()).computing();
  }

  private void revertLastBatch() {
    for (Write write : writes.reversed()) {
      if (write.batch() && !revertedAtByPublication.containsKey(write.acceptedAt())) {
        long id =
            shard.catalog().loadStates(shard.catalog().table("events").id()).stream()
                .filter(load -> load.publishedAt() == write.acceptedAt())
                .findFirst()
                .orElseThrow()
                .id();
        shard.submit(new Command.RevertLoad(id, null));
        revertedAtByPublication.put(write.acceptedAt(), shard.now());
        return;
      }
    }
  }

  private void stream() {
    long recent = shard.now() - 2 * Times.HOUR;
    int count = busy ? random.nextInt(6_000) : random.nextInt(8) == 0 ? 600 : random.nextInt(120);
    List<Event> events = fresh(count, recent);
    if (busy && random.nextInt(4) > 0) {
      events.sort(Comparator.comparingLong(Event::time));
    }
    if (random.nextInt(4) == 0) {
      events.addAll(fresh(3, shard.now() - 3 * Times.DAY));
      events.addAll(corrections());
    }
    write(events);
  }

  private void patch() {
    List<Event> events = corrections();
    long published = shard.load("events", LoadState.Kind.PATCH, TimeRange.ALL, null, json(events));
    writes.add(new Write(published, true, null, events));
  }

  private void load() {
    long from = shard.now() - random.nextLong(Times.DAY, 4 * Times.DAY);
    TimeRange range = new TimeRange(from, from + random.nextLong(Times.HOUR, Times.DAY));
    load(range, fresh(900, from));
  }

  private void load(TimeRange range, List<Event> events) {
    events.removeIf(event -> !range.contains(event.time()));
    long published = shard.load("events", LoadState.Kind.LOAD, range, null, json(events));
    writes.add(new Write(published, true, range, events));
  }

  /** Most go to entity 0. Times fall on marks, so that many are equal. */
  private List<Event> fresh(int count, long from) {
    long mark = busy ? Times.SECOND : 5 * Times.MINUTE;
    List<Event> events = new ArrayList<>();
    for (int i = 0; i <= count; i++) {
      long time = random.nextLong(from, shard.now()) / mark * mark;
      long number = random.nextInt(1_000_000_000);
      Object id = random.nextInt(5) == 0 ? "e" + number : (Object) number;
      long entity = random.nextInt(10) == 0 ? random.nextInt(ENTITIES) : 0;
      events.add(new Event(entity, time, id, 0, lending.fields()));
    }
    return events;
  }

  private List<Event> corrections() {
    List<Event> events = fresh(0, shard.now() - Times.DAY);
    for (int i = 0; i < 3 && !writes.isEmpty(); i++) {
      Event old = someEvent();
      Map<String, Object> fields = random.nextInt(3) == 0 ? null : lending.fields();
      events.add(new Event(old.entity(), old.time(), old.id(), 0, fields));
    }
    return events;
  }

  private Event someEvent() {
    List<Event> events = writes.get(random.nextInt(writes.size())).events();
    return events.isEmpty() ? someEvent() : events.get(random.nextInt(events.size()));
  }

  /** A time at which some event enters or leaves a window. */
  private long edgeTime() {
    long offset = List.of(0L, Times.HOUR, Times.DAY, 2 * Times.DAY).get(random.nextInt(4));
    return someEvent().time() + offset + random.nextInt(-1, 2);
  }

  private static String json(List<Event> events) {
    return events.stream()
        .map(
            event -> {
              Map<String, Object> row =
                  new HashMap<>(event.fields() == null ? Map.of("_deleted", true) : event.fields());
              row.put("borrower", event.entity());
              row.put("id", event.id());
              row.put("time", Times.format(event.time()));
              return Json.MAPPER.writeValueAsString(row);
            })
        .collect(joining("\n"));
  }

  private List<Event> visible(long entity, long asOf) {
    Map<List<Object>, Event> winners = new HashMap<>();
    for (boolean batch : List.of(false, true)) {
      for (Write write : writes) {
        if (write.batch() != batch
            || write.acceptedAt() > asOf
            || revertedAtByPublication.getOrDefault(write.acceptedAt(), Times.NEVER) <= asOf) {
          continue;
        }
        if (write.owned() != null) {
          winners.values().removeIf(event -> write.owned().contains(event.time()));
        }
        for (Event e : write.events()) {
          Event accepted = new Event(e.entity(), e.time(), e.id(), write.acceptedAt(), e.fields());
          winners.put(List.of(e.entity(), e.time(), e.id()), accepted);
        }
      }
    }
    return winners.values().stream()
        .filter(event -> event.entity() == entity && event.fields() != null)
        .filter(event -> entity != 0 || (event.time() > erasedAt && event.acceptedAt() > erasedAt))
        .sorted(Event.ORDER)
        .toList();
  }

  private void check(long entity, long time, long asOf) {
    List<Event> visible = visible(entity, asOf);
    End end = batch ? new End(time, loadedThrough(asOf), isDaily) : new End(time);
    Plan lasting = plans.computeIfAbsent(refs.size(), _ -> Plan.compile(shard.catalog(), refs));
    // The second read of a busy key starts a live fold.
    List<List<String>> scored =
        Stream.generate(() -> Shard.shown(shard.read(lasting, entity, time, asOf)))
            .limit(4)
            .toList();
    Values values = shard.read(Plan.compileWithTimes(shard.catalog(), refs), entity, time, asOf);
    assertThat(scored).as("read again and again").containsOnly(Shard.shown(values));
    List<String> all = Shard.shown(values);
    checkValues(values, refs.size(), visible, end, asOf);
    // One set that is too large to save keeps a whole plan from summaries, so read a few at a time.
    for (int first = 0; first < refs.size(); first += 5) {
      Plan few = Plan.compile(shard.catalog(), refs.subList(first, first + 5));
      assertThat(Shard.shown(shard.read(few, entity, time, asOf)))
          .isEqualTo(all.subList(first, first + 5));
    }
  }

  private void checkValues(Values values, int count, List<Event> visible, End end, long asOf) {
    for (int i = 0; i < count; i++) {
      NaiveAggregate aggregate = aggregates.get(i);
      if (publishedAt.get(i) > asOf) {
        assertThat(values.status(i)).isEqualTo(Status.NOT_AVAILABLE);
        continue;
      }
      List<Event> rows = aggregate.rows(visible, end);
      aggregate.check(values.boxed(i), visible, end);
      assertThat(values.eventTime(i))
          .isEqualTo(rows.stream().mapToLong(Event::time).max().orElse(Times.NEVER));
      assertThat(values.acceptedAt(i))
          .isEqualTo(rows.stream().mapToLong(Event::acceptedAt).max().orElse(Times.NEVER));
    }
  }
}
