package dev.furrow.client;

import dev.furrow.core.FeatureNames;
import dev.furrow.core.Json;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Asks for scores in their cheapest form: CBOR, without the feature names that were seen before.
 */
final class Scores {
  private final Dispatcher dispatcher;
  private final Map<String, FeatureNames> lastNamesByModel = new ConcurrentHashMap<>();

  Scores(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  CompletableFuture<Score> ask(ScoreRequest request) {
    FeatureNames known = lastNamesByModel.get(request.model());
    String accept = known == null ? FeatureNames.CBOR : known.accept();
    return dispatcher
        .send(Request.score(request).accepting(accept))
        .thenApply(response -> named(response.orThrow().as(Score.class), known));
  }

  private Score named(Score score, @Nullable FeatureNames known) {
    JsonNode values = score.features();
    if (values == null) {
      return score;
    }
    if (known == null || !values.isArray()) {
      lastNamesByModel.put(score.model(), FeatureNames.of(List.copyOf(values.propertyNames())));
      return score;
    }
    ObjectNode features = Json.MAPPER.createObjectNode();
    for (int i = 0; i < values.size(); i++) {
      features.set(known.names().get(i), values.get(i));
    }
    return new Score(
        score.model(),
        score.version(),
        score.score(),
        score.asOf(),
        score.lagMs(),
        score.degraded(),
        score.decisionId(),
        features,
        score.unknownEntity(),
        score.reasons());
  }
}
