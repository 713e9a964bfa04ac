package dev.furrow.server.gates;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a run is about for one gate or policy, all as it stood at one instant.
 *
 * @param champion null if no version is
 */
record Contest(
    Catalog catalog,
    long snapshot,
    Gate gate,
    ModelVersion candidate,
    @Nullable ModelVersion champion) {

  String model() {
    return candidate.spec().name();
  }

  int championVersion() {
    return champion == null ? Alias.NONE : champion.version();
  }

  List<Check.Measured> checks() {
    return gate.definition().checks().stream()
        .filter(Check.Measured.class::isInstance)
        .map(Check.Measured.class::cast)
        .toList();
  }

  /**
   * The tokens whose requests are live traffic. A model's owner could send whatever suits the gate.
   * So could an administrator, who can as well change the gate.
   */
  Set<String> liveCallers() {
    List<String> named = gate.definition().callers();
    return !named.isEmpty()
        ? Set.copyOf(named)
        : catalog.tokens().stream()
            .map(Token::actor)
            .filter(actor -> !actor.roles().contains(Role.MODEL_OWNER))
            .map(Actor::name)
            .collect(Collectors.toSet());
  }

  /** The columns that all of these need, which are contests of one version. */
  static TableSchema holdoutSchema(List<Contest> contests) {
    Contest any = contests.getFirst();
    return Holdout.schema(
        any.catalog.subjectOf(any.candidate.spec()),
        contests.stream().flatMap(contest -> contest.holdoutPlans().stream()).toList(),
        contests.stream().flatMap(contest -> contest.gate.definition().checks().stream()).toList());
  }

  /** The holdout's columns with the keys of other entity types than the subject. */
  static List<String> holdoutKeys(List<Contest> contests) {
    return contests.stream()
        .flatMap(contest -> contest.holdoutPlans().stream())
        .flatMap(plan -> plan.otherTypes().stream())
        .distinct()
        .toList();
  }

  /** The holdout's columns that only name groups. */
  static List<String> holdoutGroups(List<Contest> contests) {
    List<String> read =
        contests.stream()
            .flatMap(contest -> contest.holdoutPlans().stream())
            .flatMap(plan -> plan.labelFields().stream().map(Field::name))
            .toList();
    TableSchema schema = holdoutSchema(contests);
    return schema.fields().stream()
        .filter(field -> field.type().equals(FieldType.STRING))
        .map(Field::name)
        .filter(name -> !read.contains(name) && !name.equals(schema.entityColumn()))
        .filter(name -> !name.equals(schema.timeColumn()))
        .toList();
  }

  private List<Plan> holdoutPlans() {
    List<Plan> plans = new ArrayList<>(List.of(Plan.compile(catalog, candidate.spec())));
    if (champion != null
        && checks().stream()
            .anyMatch(check -> check instanceof Check.Quality && check.comparesWithChampion())) {
      plans.add(Plan.compile(catalog, champion.spec()));
    }
    return plans;
  }
}
