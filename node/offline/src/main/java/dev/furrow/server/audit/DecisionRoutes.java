package dev.furrow.server.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Model;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.DecisionId;
import dev.furrow.server.decisions.Subjects;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.serving.EntityTypes;
import dev.furrow.timeline.Timeline;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searching the decision log, and explaining one decision. */
public final class DecisionRoutes implements RouteGroup {

  private static final int DEFAULT_EVENTS = 50;
  private static final int MAX_EVENTS = 10_000;

  private record Search(
      @Nullable String model,
      @Nullable EntityKey entity,
      @Nullable String entityType,
      @Nullable String reference,
      @Nullable Set<Decision.Outcome> outcomes,
      @Micros long from,
      @Micros long to,
      @Nullable Integer limit,
      @Nullable DecisionId cursor) {
    DecisionFilter filter() {

      return new DecisionFilter(
          model,
          entity,
          entityType,
          reference,
          outcomes == null || outcomes.isEmpty() ? EnumSet.allOf(Decision.Outcome.class) : outcomes,
          LogSearch.times(from, to),
          null,
          null,
          null);
    }
  }

  /**
   * @param entityColumn what a labels file for the model calls the entity
   * @param withheld the models whose decisions were left out, since their inputs are restricted
   */
  private record Found(
      List<Decision> decisions,
      @Nullable DecisionId next,
      @Nullable String entityColumn,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> withheld) {}

  private record Refusal(Decision decision, @Nullable String entityType) {}

  private final Timeline timeline;
  private final DecisionSearch log;
  private final Explainer explainer;
  private final Disclosures disclosures;

  public DecisionRoutes(
      Timeline timeline, DecisionSearch log, Explainer explainer, Disclosures disclosures) {
    this.disclosures = disclosures;
    this.timeline = timeline;
    this.log = log;
    this.explainer = explainer;
  }

  @Override
  public void addTo(Routes routes) {
    // A POST, so that borrowers' keys stay out of URLs and the logs of proxies.
    routes.post("/v1/decisions/search", Access.role(Role.READER), this::search).onlyReads();
    routes.get("/v1/decisions/{id}", Access.role(Role.READER), this::explain).takes("events");
  }

  /** Finding nothing must not pass for an entity that never had a decision. */
  private void requireNotErased(DecisionFilter filter, @Nullable String typeOfModel) {
    if (filter.entity() instanceof EntityKey key) {
      Catalog catalog = timeline.catalog();
      String named = filter.entityType() != null ? filter.entityType() : typeOfModel;
      for (String type : named == null ? EntityTypes.all(catalog) : Set.of(named)) {
        catalog.erasures().of(List.of(type)).requireKept(key, filter.times().from());
      }
    }
  }

  /** Those that a caller may see, as it may see them. It waits until the disclosures are logged. */
  public List<Decision> disclose(Actor recipient, List<Decision> decisions) {
    return shown(recipient, decisions, discloseInputs(recipient, decisions));
  }

  private List<Decision> shown(Actor recipient, List<Decision> decisions, Set<String> withheld) {
    return discloseReasons(
        recipient, decisions.stream().filter(one -> !withheld.contains(one.model())).toList());
  }

  private Found search(Request request) {
    Search search = request.json(Search.class);
    int limit = LogSearch.limit(search.limit());
    Catalog catalog = timeline.catalog();
    String entityColumn =
        search.model() == null
            ? null
            : catalog.subjectOf(catalog.model(search.model()).latest().spec());
    if (search.model() != null) {
      Restrictions.onInputs(catalog, catalog.model(search.model())).require(request.actor());
    }
    if (search.entityType() != null) {
      EntityTypes.requireKnown(catalog, search.entityType());
    }
    LogPage<Decision> page = log.find(search.filter(), search.cursor(), limit);
    if (page.entries().isEmpty() && page.next() == null && search.cursor() == null) {
      requireNotErased(search.filter(), entityColumn);
    }
    if (search.entity() != null
        && search.entityType() == null
        && EntityTypes.all(catalog).size() > 1) {
      // A model tells the type, unless its versions differ in that.
      Set<String> types =
          new HashSet<>(search.model() == null ? log.typesHolding(search.entity()) : List.of());
      Subjects subjects = new Subjects(timeline.catalog());
      page.entries().forEach(decision -> subjects.of(decision).ifPresent(types::add));
      EntityTypes.requireOne(types);
    }
    Set<String> withheld = discloseInputs(request.actor(), page.entries());
    return new Found(
        shown(request.actor(), page.entries(), withheld), page.next(), entityColumn, withheld);
  }

  /**
   * A decision's only values are its inputs. Returns the models whose inputs are not for the actor.
   */
  private Set<String> discloseInputs(Actor actor, List<Decision> decisions) {
    Catalog catalog = timeline.catalog();
    Set<String> withheld = new TreeSet<>();
    decisions.stream()
        .filter(
            decision -> decision.inputs() != null && catalog.findModel(decision.model()) != null)
        .collect(Collectors.groupingBy(Decision::model))
        .forEach(
            (model, ofModel) -> {
              Restrictions restrictions = Restrictions.onInputs(catalog, catalog.model(model));
              if (restrictions.admit(actor)) {
                ofModel.stream()
                    .collect(Collectors.groupingBy(new Subjects(catalog)::keyTypeOf))
                    .forEach(
                        (type, alike) ->
                            disclosures.recordAll(
                                new Grant(actor, Way.DECISION, restrictions, timeline.time(), type),
                                alike.stream().map(Decision::entity)));
              } else {
                withheld.add(model);
              }
            });
    return withheld;
  }

  /** Weights tell of values, so a decision's reasons are only for who may read its features. */
  private List<Decision> discloseReasons(Actor actor, List<Decision> decisions) {
    Catalog catalog = timeline.catalog();
    Set<String> withheldDigests = new HashSet<>();
    decisions.stream()
        .filter(decision -> decision.reasons() != null && decision.digest() != null)
        .collect(Collectors.groupingBy(decision -> Objects.requireNonNull(decision.digest())))
        .forEach(
            (digest, alike) -> {
              Restrictions restrictions = onFeatures(catalog, alike.getFirst());
              if (restrictions != null && restrictions.admit(actor)) {
                explainer.discloseReasons(
                    alike,
                    disclosures,
                    new Grant(actor, Way.DECISION, restrictions, timeline.time())
                        .forKeysOf(new Subjects(catalog).keyTypeOf(alike.getFirst())));
              } else {
                withheldDigests.add(digest);
              }
            });
    return decisions.stream()
        .map(one -> withheldDigests.contains(one.digest()) ? one.withoutReasons() : one)
        .toList();
  }

  /** Null if a recovery has lost the decision's version. */
  private static @Nullable Restrictions onFeatures(Catalog catalog, Decision decision) {
    return Stream.ofNullable(catalog.findModel(decision.model()))
        .flatMap(model -> model.versions().stream())
        .filter(version -> version.digest().equals(decision.digest()))
        .findAny()
        .map(version -> Restrictions.on(catalog, version.spec().refs()))
        .orElse(null);
  }

  private Response explain(Request request) {
    int events = request.intQuery("events", DEFAULT_EVENTS);
    if (events > MAX_EVENTS) {
      throw FurrowException.badInput("events may be at most " + MAX_EVENTS);
    }
    Decision decision = log.get(DecisionId.parse(request.parameter("id")));
    Catalog catalog = timeline.catalog();
    boolean refused = decision.outcome() == Decision.Outcome.REFUSED;
    Restrictions restrictions =
        refused
            ? Restrictions.NONE
            : Restrictions.on(catalog, Explainer.versionToReplay(catalog, decision).spec().refs());
    if (decision.inputs() != null && catalog.findModel(decision.model()) instanceof Model model) {
      restrictions = restrictions.and(Restrictions.onInputs(catalog, model));
    }
    Grant grant =
        new Grant(request.actor(), Way.EXPLANATION, restrictions, decision.asOf())
            .forKeysOf(new Subjects(catalog).keyTypeOf(decision));
    if (refused) {
      disclosures.recordAll(grant, Stream.of(decision.entity()));
      return Response.json(new Refusal(decision, new Subjects(catalog).of(decision).orElse(null)));
    }
    return Response.of(Response.JSON, explainer.explain(decision, events, disclosures, grant));
  }
}
