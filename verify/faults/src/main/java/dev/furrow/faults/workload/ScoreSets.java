package dev.furrow.faults.workload;

import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** Scores the keys of real scores again, in score sets. */
final class ScoreSets {
  private final Session session;
  private final Lookups lookups;

  ScoreSets(Session session, Lookups lookups) {
    this.session = session;
    this.lookups = lookups;
  }

  void rescore(RandomGenerator random) {
    Fact.Score served =
        random.nextBoolean() ? lookups.anyScore(random) : lookups.newestWithReasons();
    if (served == null) {
      return;
    }
    String instant = Times.format(served.instant());
    Map<String, Object> set = new HashMap<>(Map.of("event_time", instant, "as_of", instant));
    set.put("model", served.model().nameIn(session.run));
    set.put("version", served.version());
    set.put("reasons", served.model().hasReasons() ? ReasonCode.MOST : 0);
    if (session.insist("score set", Session.post("/v1/score-sets", set), random).isMissingNode()) {
      return;
    }
    set.put(
        "keys",
        List.of(Map.of("entity", served.entity(), "shop_id", Feature.shopOf(served.entity()))));
    session.insist(
        Session.post("/v1/score-sets/rows", set),
        random,
        answer -> rowOf(served, answer.body()),
        new Fact.Call("score set rows"));
  }

  private static Fact rowOf(Fact.Score served, byte[] arrow) {
    try (var memory = new RootAllocator();
        var reader = new ArrowStreamReader(new ByteArrayInputStream(arrow), memory)) {
      reader.loadNextBatch();
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      List<?> reasons =
          served.model().hasReasons()
              ? (List<?>) batch.getVector("reasons").getObject(0)
              : List.of();
      return new Fact.SetRow(
          served,
          batch.getVector("score").getObject(0) instanceof Double score ? score : Double.NaN,
          reasons.stream().map(reason -> reasonOf((Map<?, ?>) reason)).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ReasonCode reasonOf(Map<?, ?> struct) {
    return new ReasonCode(
        String.valueOf(struct.get("code")), (Double) Objects.requireNonNull(struct.get("weight")));
  }
}
