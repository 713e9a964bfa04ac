package dev.furrow.faults.workload;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Builds training rows at the instants of real scores, and at times between instants. */
final class TrainingSets {
  private static final int SCORES_PER_SET = 10;

  private record Label(int entity, long time) {}

  private final Session session;
  private final Lookups lookups;

  TrainingSets(Session session, Lookups lookups) {
    this.session = session;
    this.lookups = lookups;
  }

  void build(RandomGenerator random) {
    List<Label> labels = new ArrayList<>();
    for (int i = 0; i < SCORES_PER_SET; i++) {
      Fact.Score score = lookups.anyScore(random);
      if (score == null) {
        return;
      }
      labels.add(new Label(score.entity(), score.instant()));
      labels.add(new Label(score.entity(), score.instant() - random.nextLong(Times.SECOND)));
    }
    Map<String, Feature> features = new LinkedHashMap<>();
    Feature.lasting(session.wide).forEach(f -> features.put(f.refIn(session.run), f));
    Fact.Read read = session.wide ? lookups.anyRead(random) : null;
    if (read != null && read.hasBackfill()) {
      // Simulated for the labels from before its backfill.
      features.put(Feature.BACKFILLED.refIn(session.run, read.backfill()), Feature.BACKFILLED);
    }
    order(features, labels, session.newest(), Fact.Training::new, random);
  }

  /** Builds the features of several entities, for a few subjects at the instant of some score. */
  void buildSeveral(RandomGenerator random) {
    if (lookups.anyScore(random) instanceof Fact.Score score) {
      Map<String, Feature> features = new LinkedHashMap<>();
      Model.SEVERAL.manifest(1).forEach(f -> features.put(f.refIn(session.run), f));
      List<Label> labels =
          random
              .ints(SCORES_PER_SET, 0, Session.ENTITIES)
              .mapToObj(entity -> new Label(entity, score.instant()))
              .toList();
      order(features, labels, session.newest(), Fact.Training::new, random);
    }
  }

  /** Builds from imports alone, at a snapshot that later imports may have left far behind. */
  void simulate(RandomGenerator random) {
    List<Label> labels = new ArrayList<>();
    for (int entity = 0; entity < Session.ENTITIES; entity += random.nextInt(1, 4)) {
      // Round times hit the very instant at which a row becomes available.
      long offset = random.nextInt(6 * Batches.BUREAU_MINUTES) * 10L * Times.SECOND;
      labels.add(new Label(entity, lookups.origin + Math.max(0, offset - random.nextInt(2))));
    }
    long snapshot = session.someInstant(random, lookups.readyAt);
    Map<String, Feature> features = Map.of(Feature.ARCHIVE.refIn(session.run), Feature.ARCHIVE);
    order(features, labels, snapshot, rows -> new Fact.Simulation(snapshot, rows), random);
  }

  /** Builds the rows of scores that may have lagged, to see which are flagged as stale. */
  void flag(List<Fact.FeedScore> scores, RandomGenerator random) {
    Feature count = Feature.LEDGER_COUNT;
    List<Label> labels = scores.stream().map(s -> new Label(s.entity(), s.instant())).toList();
    if (!labels.isEmpty()) {
      order(
          Map.of(count.refIn(session.run), count),
          labels,
          session.newest(),
          Fact.Training::new,
          random);
    }
  }

  /** Builds a tally's row, which an open gap must refuse and an accepted one mark. */
  void retrace(Fact.Tally served, RandomGenerator random) {
    Op<?> op =
        order(
            Map.of(served.feature().refIn(session.run), served.feature()),
            List.of(new Label(served.entity(), served.instant())),
            Math.max(session.newest(), served.instant()),
            rows ->
                new Fact.TallyRow(
                    served,
                    rows.getFirst().values().getFirst().value(),
                    rows.getFirst().degraded()),
            random);
    if (op.error() == ErrorCode.REFUSED) {
      session.recorder.add(op.start(), new Fact.TallyRow(served, null, false));
    }
  }

  private Op<?> order(
      Map<String, Feature> features,
      List<Label> labels,
      long snapshot,
      Function<List<Fact.TrainingRow>, Fact> fact,
      RandomGenerator random) {
    Map<String, ?> order =
        Map.of(
            "features",
            features.keySet(),
            "snapshot",
            Times.format(snapshot),
            "labels",
            labels.stream()
                .map(
                    label ->
                        Map.of(
                            "entity",
                            label.entity(),
                            "shop_id",
                            Feature.shopOf(label.entity()),
                            "event_time",
                            Times.format(label.time())))
                .toList());
    return session.insist(
        Session.post("/v1/training-sets/rows", order),
        random,
        answer -> fact.apply(rows(answer.body(), features, labels)),
        new Fact.Call("training"));
  }

  private List<Fact.TrainingRow> rows(
      byte[] arrow, Map<String, Feature> features, List<Label> labels) {
    List<Fact.TrainingRow> rows = new ArrayList<>();
    ArrowRows.forEach(
        arrow,
        (batch, row) -> {
          Label label = labels.get(rows.size());
          List<Fact.Value> values = values(batch, row, features);
          boolean stale = Boolean.TRUE.equals(batch.getVector("_stale").getObject(row));
          boolean degraded = Boolean.TRUE.equals(batch.getVector("_degraded").getObject(row));
          rows.add(new Fact.TrainingRow(label.entity(), label.time(), values, stale, degraded));
        });
    if (rows.size() != labels.size()) {
      throw new IllegalStateException(
          rows.size() + " training rows for " + labels.size() + " labels");
    }
    return rows;
  }

  private static List<Fact.Value> values(
      VectorSchemaRoot batch, int row, Map<String, Feature> features) {
    List<Fact.Value> values = new ArrayList<>();
    features.forEach(
        (ref, feature) -> {
          Object cell = batch.getVector(ref).getObject(row);
          Long value = cell == null ? null : feature.encode(new BigDecimal(cell.toString()));
          values.add(new Fact.Value(feature, value, null, 0, 0));
        });
    return values;
  }
}
