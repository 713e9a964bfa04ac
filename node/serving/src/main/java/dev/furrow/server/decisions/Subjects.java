package dev.furrow.server.decisions;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Level;
import dev.furrow.server.http.Disclosures.Grant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entity types that decisions were about, which their models tell. For one thread. */
public final class Subjects {
  private record Decider(String model, @Nullable Integer version) {}

  private final Catalog catalog;
  private final Map<Decider, Optional<String>> known = new HashMap<>();

  public Subjects(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Empty if every version of its model reads only inputs. */
  public Optional<String> of(Decision decision) {
    Model model = catalog.findModel(decision.model());
    if (model == null) {
      return Optional.empty();
    }
    Integer number = decision.version();
    if (number == null
        && model.resolve(decision.alias(), decision.asOf()) instanceof ModelVersion holder) {
      number = holder.version();
    }
    return known.computeIfAbsent(
        new Decider(model.name(), number), by -> typeOf(model, by.version()));
  }

  /** The same, for a disclosure. */
  public String keyTypeOf(Decision decision) {
    return of(decision).orElse(Grant.ANY_TYPE);
  }

  /**
   * Every type that the subject of an id's decision may have, which may be {@link Grant#ANY_TYPE}.
   */
  Set<String> possibleFor(DecisionId id) {
    boolean isTagged = catalog.cluster().follows(Level.V0_7, id.time());
    Set<String> types = new HashSet<>();
    for (Model model : catalog.models()) {
      for (ModelVersion version : model.versions()) {
        types.add(typeOf(model, version.version()).orElse(Grant.ANY_TYPE));
      }
    }
    types.removeIf(
        type ->
            isTagged && (type.equals(Grant.ANY_TYPE) ? id.namesSubject() : !id.mayBeAbout(type)));
    return types;
  }

  /** A version that reads only inputs has the callers of the model's newest other one. */
  private Optional<String> typeOf(Model model, @Nullable Integer number) {
    return Stream.concat(
            model.versions().stream()
                .filter(version -> number != null && version.version() == number),
            model.versions().reversed().stream())
        .flatMap(version -> Stream.ofNullable(catalog.findSubjectOf(version.spec())))
        .findFirst();
  }
}
