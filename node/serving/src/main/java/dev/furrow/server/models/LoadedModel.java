package dev.furrow.server.models;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.core.FeatureNames;
import dev.furrow.features.Plan;
import dev.furrow.scorers.OwnProcess;
import dev.furrow.scorers.Scorer;
import dev.furrow.scorers.loading.Scorers;
import dev.furrow.scorers.onnx.Trials;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.pacing.Niceness;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/**
 * A model version, ready to answer.
 *
 * @param scorer null for an external model
 * @param reasons null if the manifest has none
 * @param threads those that wait for a model in a process of its own; else null
 * @param labels the same names, encoded once
 */
public record LoadedModel(
    Plan plan,
    @Nullable Scorer scorer,
    @Nullable ReasonFinder reasons,
    @Nullable FairPool threads,
    Feeds feeds,
    ManifestRestrictions restrictions,
    FeatureNames names,
    List<SerializableString> labels)
    implements AutoCloseable {

  /** Refuses a model that does not fit its manifest. */
  public static LoadedModel load(
      Catalog catalog, ModelSpec spec, Function<String, byte[]> artifacts, Trials trials) {
    Plan plan = Plan.compile(catalog, spec);
    List<String> names = spec.features().stream().map(input -> input.label()).toList();
    Scorer scorer = Scorers.load(spec.model(), plan.refs(), plan::type, artifacts, trials);
    boolean runsApart = scorer != null && scorer.ownProcess() != null;
    return new LoadedModel(
        plan,
        scorer,
        ReasonFinder.of(spec, scorer),
        runsApart ? Workers.apart("model-" + spec.name(), 2) : null,
        Feeds.of(catalog, plan),
        new ManifestRestrictions(spec.refs()),
        FeatureNames.of(names),
        names.stream().<SerializableString>map(SerializedString::new).toList());
  }

  /** Slow rows are bulk work, as long folds are. Call it on the model's own threads. */
  public void payForSlowRows() {
    if (scorer != null && scorer.ownProcess() instanceof OwnProcess process) {
      long nanos = process.takeSlowNanos();
      if (nanos > 0) {
        process.id().ifPresent(Niceness::lowerChild);
        Background.payFor(nanos);
      }
    }
  }

  @Override
  public void close() {
    if (scorer != null) {
      scorer.close();
    }
  }
}
