package dev.furrow.catalog.access;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.DerivedView;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.ViewId;
import java.util.List;
import java.util.stream.Stream;

/** The restricted sources and views that some values come from. It takes the right to each. */
public record Restrictions(List<Rule> rules) {
  public static final Restrictions NONE = new Restrictions(List.of());

  /** The teams that may read one source or view. */
  public record Rule(String target, String owner, List<String> readers) {
    boolean admits(String team) {
      return owner.equals(team) || readers.contains(team);
    }

    String describe() {
      return "may not read %s (ask team %s to add it to `readers`)".formatted(target, owner);
    }
  }

  /** A feature inherits those of all that it is computed from. */
  public static Restrictions on(Catalog catalog, List<FeatureRef> refs) {
    return of(views(catalog, refs).flatMap(view -> onOwn(catalog, view.id()).rules.stream()));
  }

  /** Those of a view and its table, without those of the views that it is derived from. */
  public static Restrictions onOwn(Catalog catalog, ViewId id) {
    View view = catalog.view(id);
    return of(
        Stream.concat(
            ruleOf(catalog, view),
            view.tableId() == View.NO_TABLE
                ? Stream.empty()
                : ruleOf(catalog, catalog.table(view.tableId()))));
  }

  public static Restrictions on(Catalog catalog, Table table) {
    return of(ruleOf(catalog, table));
  }

  public static Restrictions onRows(Catalog catalog, List<Table> tables) {
    return of(tables.stream().flatMap(table -> ruleOf(catalog, table)));
  }

  /** What a caller sends for an input is a value of the view that declares it. */
  public static Restrictions onInputs(Catalog catalog, Model model) {
    return of(
        model.versions().stream()
            .flatMap(version -> views(catalog, version.spec().refs()))
            .filter(
                view ->
                    view.definition() instanceof DerivedView derived && !derived.inputs().isEmpty())
            .flatMap(view -> ruleOf(catalog, view)));
  }

  private static Stream<View> views(Catalog catalog, List<FeatureRef> refs) {
    return catalog.readers().teams().isEmpty()
        ? Stream.empty()
        : catalog.pinned(refs).stream()
            .map(feature -> feature.view().id())
            .distinct()
            .map(catalog::view);
  }

  private static Restrictions of(Stream<Rule> rules) {
    return new Restrictions(rules.distinct().toList());
  }

  private static Stream<Rule> ruleOf(Catalog catalog, View view) {
    return ruleOf(catalog, view.id().toString(), view.definition().team());
  }

  private static Stream<Rule> ruleOf(Catalog catalog, Table table) {
    return ruleOf(catalog, table.name(), table.team());
  }

  private static Stream<Rule> ruleOf(Catalog catalog, String target, String owner) {
    return Stream.ofNullable(catalog.readers().teams().get(target))
        .map(readers -> new Rule(target, owner, readers));
  }

  public Restrictions and(Restrictions others) {
    return of(Stream.concat(rules.stream(), others.rules.stream()));
  }

  public boolean isEmpty() {
    return rules.isEmpty();
  }

  public List<String> targets() {
    return rules.stream().map(Rule::target).toList();
  }

  public boolean admit(Actor actor) {
    return actor.administrator() || against(actor.team()).isEmpty();
  }

  /** Throws FORBIDDEN unless they {@link #admit} the actor. */
  public void require(Actor actor) {
    for (Rule rule : rules) {
      if (!actor.administrator() && !rule.admits(actor.team())) {
        throw actor.forbidden("is of team %s, which %s".formatted(actor.team(), rule.describe()));
      }
    }
  }

  /** Those that keep a team out. */
  public Restrictions against(String team) {
    return of(rules.stream().filter(rule -> !rule.admits(team)));
  }

  public List<String> objectionsTo(String team) {
    return against(team).rules.stream()
        .map(rule -> "team " + team + " " + rule.describe())
        .toList();
  }
}
