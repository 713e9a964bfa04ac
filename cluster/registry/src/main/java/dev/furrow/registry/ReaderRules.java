package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.definitions.SourceDefinition;
import dev.furrow.catalog.definitions.ViewDefinition;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.ViewId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who may change {@code readers}, and who may build on what it restricts. */
final class ReaderRules {
  private ReaderRules() {}

  /** Follows an apply's sources and views. What a file leaves out stays as it is. */
  static void define(ApplyPlan plan) {
    Deliberation deliberation = plan.deliberation;
    Catalog before = deliberation.catalog;
    Map<String, List<String>> teams = new HashMap<>(before.readers().teams());
    Map<String, List<String>> declared = plan.definitions.readers();
    if (teams.isEmpty() && declared.isEmpty()) {
      return;
    }
    for (SourceDefinition source : plan.definitions.sources()) {
      if (set(plan, teams, source.name(), declared.get(source.name()))
          && before.findTable(source.name()) instanceof Table table) {
        deliberation.actor.require(Role.WRITER, table.team(), table.name());
      }
    }
    Map<String, ViewId> newest =
        before.views().stream()
            .map(View::id)
            .collect(
                Collectors.toMap(
                    ViewId::name,
                    id -> id,
                    BinaryOperator.maxBy(Comparator.comparingInt(ViewId::version))));
    for (ViewDefinition view :
        plan.definitions.views().stream()
            .sorted(Comparator.comparingInt(one -> one.id().version()))
            .toList()) {
      ViewId id = view.id();
      List<String> wanted = declared.get(id.toString());
      View known = before.findView(id);
      // A new version must not open what the last one restricts, just by not saying so.
      if (known == null && newest.put(id.name(), id) instanceof ViewId last && wanted == null) {
        wanted = teams.get(last.toString());
      }
      if (set(plan, teams, id.toString(), wanted) && known != null) {
        ViewRules.requireOwner(deliberation.actor, known.definition().team(), id);
      }
    }
    if (!teams.equals(before.readers().teams())) {
      deliberation.change(new Change.PutReaders(new Readers(teams, deliberation.time)));
    }
  }

  /** Whether that changed anything. */
  private static boolean set(
      ApplyPlan plan,
      Map<String, List<String>> teams,
      String target,
      @Nullable List<String> wanted) {
    if (wanted == null || wanted.equals(teams.getOrDefault(target, Readers.EVERYONE))) {
      return false;
    }
    if (wanted.equals(Readers.EVERYONE)) {
      teams.remove(target);
      plan.record(target, List.of("every team may read it"));
    } else {
      teams.put(target, wanted);
      String others = wanted.isEmpty() ? "" : " and " + String.join(", ", wanted);
      plan.record(target, List.of("only its own team%s may read it".formatted(others)));
    }
    return true;
  }

  /** Throws if an apply builds on what it may not read, or takes that right from a model in use. */
  static void check(Deliberation deliberation, Catalog after) {
    if (after.readers().teams().isEmpty()) {
      return;
    }
    for (Change change : deliberation.changes()) {
      if (change instanceof Change.PutView(var view)) {
        List<FeatureRef> added = ViewRules.newFeatures(deliberation, view);
        // Whoever hands a view over need not stay among its own readers.
        List<Restrictions.Rule> inherited =
            Restrictions.on(after, added).rules().stream()
                .filter(rule -> !rule.target().equals(view.id().toString()))
                .toList();
        requireRight(
            deliberation,
            new Restrictions(inherited),
            view.definition().team(),
            view.id() + " was not applied");
      }
    }
    List<String> cutOff =
        after.models().stream()
            .collect(Collectors.groupingBy(Model::team, TreeMap::new, Collectors.toList()))
            .entrySet()
            .stream()
            .flatMap(team -> cutOff(deliberation.catalog, after, team.getKey(), team.getValue()))
            .toList();
    Deliberation.failFor(ErrorCode.REFUSED, "nothing was applied", cutOff);
  }

  private static Stream<String> cutOff(
      Catalog before, Catalog after, String team, List<Model> models) {
    Map<String, String> versionByTarget = new LinkedHashMap<>();
    Set<ViewId> seen = new HashSet<>();
    for (PinsInUse.Pin pin : PinsInUse.of(after, models)) {
      ViewId view = pin.feature().ref().view();
      if (seen.add(view)) {
        List<String> lost =
            new ArrayList<>(Restrictions.onOwn(after, view).against(team).targets());
        lost.removeAll(Restrictions.onOwn(before, view).against(team).targets());
        lost.forEach(target -> versionByTarget.putIfAbsent(target, pin.version()));
      }
    }
    return versionByTarget.entrySet().stream()
        .map(
            lost ->
                "team %s must stay in the `readers` of %s, since %s pins it and is serving or a rollback target (or it runs `furrow withdraw`)"
                    .formatted(team, lost.getKey(), lost.getValue()));
  }

  /** The actor needs the right too, or it could build under another team's name. */
  static void requireRight(
      Deliberation deliberation, Restrictions restrictions, String team, String summary) {
    Deliberation.failFor(ErrorCode.FORBIDDEN, summary, restrictions.objectionsTo(team));
    restrictions.require(deliberation.actor);
  }
}
