package dev.furrow.server.training;

import static dev.furrow.core.TrainingColumns.DEGRADED;
import static dev.furrow.core.TrainingColumns.GONE;
import static dev.furrow.core.TrainingColumns.SIMULATED;
import static dev.furrow.core.TrainingColumns.STALE;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;
import dev.furrow.core.ScoreColumns;
import dev.furrow.server.serving.DraftViews;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a training set but its labels.
 *
 * @param subject the entity type of a label's own key; null for that of the first column
 * @param model whose manifest the columns are, if they are one
 * @param snapshot nothing accepted or published after it counts
 * @param draft views that are not applied
 * @param hindsight whether each row is a read as of the snapshot, and not what serving saw
 */
public record Recipe(
    List<ModelSpec.Input> columns,
    @Nullable String subject,
    @Nullable String model,
    int version,
    @Micros long snapshot,
    DraftViews draft,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hindsight) {

  public static Recipe ofModel(Catalog catalog, String model, int version, long snapshot) {
    ModelSpec spec = catalog.model(model).version(version).spec();
    return new Recipe(
        spec.features(), spec.subject(), model, version, snapshot, DraftViews.NONE, false);
  }

  /** Each feature is written {@code REF} or {@code NAME=REF}. */
  public static Recipe ofFeatures(List<String> features, long snapshot) {
    List<ModelSpec.Input> columns = features.stream().map(Recipe::column).toList();
    Set<String> names =
        new HashSet<>(List.of(SIMULATED, STALE, DEGRADED, GONE, ScoreColumns.UNKNOWN_ENTITY));
    for (ModelSpec.Input column : columns) {
      if (!names.add(column.label())) {
        throw FurrowException.badInput("two columns would be named " + column.label());
      }
    }
    return new Recipe(columns, null, null, 0, snapshot, DraftViews.NONE, false);
  }

  Recipe trying(DraftViews views) {
    return new Recipe(columns, subject, model, version, snapshot, views, hindsight);
  }

  Recipe withHindsight() {
    return new Recipe(columns, subject, model, version, snapshot, draft, true);
  }

  /** The acceptance time at which a row of an event time is read. */
  long knownAt(long time) {
    return hindsight ? snapshot : time;
  }

  public List<FeatureRef> refs() {
    return columns.stream().map(ModelSpec.Input::ref).toList();
  }

  /** The name of the labels' column with the subject's key. */
  String entityColumn(Catalog catalog) {
    return subject != null ? subject : catalog.entityOf(refs());
  }

  /** Microseconds of lag beyond which serving would have refused a request at {@code time}. */
  long toleratedLag(Catalog catalog, long time) {
    return model == null
        ? Staleness.STRICT_LAG
        : catalog.model(model).toleratedLag(catalog.model(model).version(version), time);
  }

  private static ModelSpec.Input column(String text) {
    int equals = text.indexOf('=');
    return new ModelSpec.Input(
        equals < 1 ? null : text.substring(0, equals),
        FeatureRef.parse(text.substring(equals + 1)));
  }
}
