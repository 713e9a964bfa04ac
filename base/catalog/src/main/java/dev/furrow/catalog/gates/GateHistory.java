package dev.furrow.catalog.gates;

import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a model's results say together. Versions with the same features and predictor are twins, and
 * share their failures: registering a model again does not give it a clean record.
 */
public record GateHistory(Model model) {
  /** Every result of the version and its twins, oldest first. */
  public List<GateResult> of(int version) {
    Set<Integer> twins = twinsOf(version);
    return model.results().stream().filter(result -> twins.contains(result.version())).toList();
  }

  public List<GateResult> reliedOnBy(AliasMove promotion) {
    return model.results().stream()
        .filter(result -> promotion.approvals().contains(AliasMove.Approval.of(result)))
        .toList();
  }

  public List<GateResult> failuresBefore(int version, long time) {
    return of(version).stream()
        .filter(result -> !result.passed() && result.recordedAt() <= time)
        .toList();
  }

  public boolean hasAuthor(int version, Predicate<String> matches) {
    return twinsOf(version).stream().anyMatch(twin -> matches.test(model.version(twin).author()));
  }

  /** The version is among them. */
  public Set<Integer> twinsOf(int version) {
    ModelSpec spec = model.version(version).spec();
    List<ModelSpec.Input> inputs = unnamed(spec);
    return model.versions().stream()
        .filter(
            other ->
                other.spec().model().equals(spec.model()) && unnamed(other.spec()).equals(inputs))
        .map(ModelVersion::version)
        .collect(Collectors.toSet());
  }

  private static List<ModelSpec.Input> unnamed(ModelSpec spec) {
    return spec.features().stream()
        .map(input -> new ModelSpec.Input(null, input.ref(), input.categories()))
        .toList();
  }
}
