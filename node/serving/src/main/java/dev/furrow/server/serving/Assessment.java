package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LagCause;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.Values;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One question put to one model version at one instant. */
public record Assessment(
    Timeline timeline,
    Catalog catalog,
    ShardStore store,
    Question question,
    long asOf,
    ModelVersion version,
    LoadedModel model,
    long toleratedLag,
    Feeds.Lag feeds,
    Others others) {
  public record Answer(Decision decision, byte[] body, @Nullable Grant grant) {}

  /** The refusal for a feature that lacks history, which says nothing of the version itself. */
  public static final class NotAvailable extends FurrowException {
    private static final long serialVersionUID = 1;

    NotAvailable(String message) {
      super(ErrorCode.REFUSED, message);
    }

    public static void refuseAny(Values values, Plan plan, Catalog catalog, long time, long asOf) {
      int index = values.firstNotAvailable();
      if (index >= 0) {
        FeatureRef ref = plan.refs().get(index);
        GapStanding gap = catalog.findOpenGap(ref, time, asOf);
        String why =
            gap != null
                ? gap.describe()
                : "its history does not cover its window; see `furrow table`";
        throw new NotAvailable(
            "%s is not available at %s: %s".formatted(ref, Times.format(time), why));
      }
    }
  }

  public Assessment(
      Timeline timeline,
      Catalog catalog,
      ShardStore store,
      Question question,
      long asOf,
      ModelVersion version,
      LoadedModel model) {
    this(
        timeline,
        catalog,
        store,
        question,
        asOf,
        version,
        model,
        catalog.model(question.model()).toleratedLag(version, asOf),
        lagOf(catalog, store, question, asOf, model),
        Others.NONE);
  }

  static Assessment of(
      Timeline timeline,
      Catalog catalog,
      ShardStore store,
      Question question,
      long asOf,
      ResolvedAliases.Holder holder) {
    return new Assessment(
        timeline,
        catalog,
        store,
        question,
        asOf,
        holder.version(),
        holder.loaded(),
        holder.toleratedLag(),
        lagOf(catalog, store, question, asOf, holder.loaded()),
        Others.NONE);
  }

  private static Feeds.Lag lagOf(
      Catalog catalog, ShardStore store, Question question, long asOf, LoadedModel model) {
    EntityKey entity = question.request().entity();
    return question.request().isReplay()
        ? model.feeds().replayedLag(catalog, store, entity, asOf)
        : model.feeds().lag(catalog, store, entity, asOf);
  }

  /** A model whose plan has parts can only be assessed with their values. */
  public Assessment with(Others found) {
    return new Assessment(
        timeline,
        catalog,
        store,
        question,
        asOf,
        version,
        model,
        toleratedLag,
        feeds.worse(found.lag()),
        found);
  }

  /** See {@link Gatherer#gather}. */
  public CompletableFuture<Assessment> gathered(Gatherer gatherer, Ticket ticket) {
    return gatherer
        .gather(model.plan(), ask(), question.request().isReplay(), ticket)
        .thenApply(this::with);
  }

  /** The same, but no part of a live score may take long. */
  CompletableFuture<Assessment> gatheredInTime(Gatherer gatherer, Ticket ticket) {
    return question.request().isReplay()
        ? gathered(gatherer, ticket)
        : gatherer.gatherInTime(model.plan(), ask(), toleratedLag, ticket).thenApply(this::with);
  }

  private Gatherer.Ask ask() {
    return new Gatherer.Ask(question.request().entity(), question.request().entities(), asOf, asOf);
  }

  /** Fetches what {@link #make} will read. */
  void prefetch(Evaluator evaluator) {
    evaluator.prefetch(model.plan(), catalog, store, question.request().entity(), asOf, asOf);
  }

  /** Null unless the answer has restricted values. Throws if they are not for its caller. */
  private @Nullable Grant grant() {
    // A reason's weight can be turned back into a value.
    if (!question.request().includeFeatures()
        && question.request().reasons() == 0
        && model.scorer() != null) {
      return null;
    }
    Restrictions restrictions = model.restrictions().in(catalog);
    return !restrictions.isEmpty() && question.recipient() instanceof Actor recipient
        ? new Grant(recipient, Way.SCORE, restrictions, asOf)
        : null;
  }

  public Answer make(Evaluator evaluator) {
    Grant grant = grant();
    ScoreRequest request = question.request();
    if (request.entities() != null) {
      ask().requireKeys(model.plan());
    }
    Inputs inputs =
        Inputs.parse(model.plan(), request.inputs(), request.floatTypes(), request.isReplay())
            .with(others.values());
    // A node that is behind needs its time for catching up.
    requireWithinLag();
    Values values =
        evaluator.read(model.plan(), catalog, store, request.entity(), asOf, asOf, inputs);
    requireAvailable(values);
    boolean known = knows(evaluator);
    Double score = model.scorer() == null ? null : finite(model.scorer().score(values));
    List<ReasonCode> reasons = request.reasons() == 0 ? null : reasons(evaluator, values, score);
    // Again, so that a pause during the evaluation counts as lag.
    long lag = Math.max(requireWithinLag(), feeds.missedLoad());
    boolean degraded = Staleness.degrades(lag, feeds.late()) || values.isDegraded();
    Decision.Outcome outcome =
        request.isReplay()
            ? Decision.Outcome.REPLAYED
            : degraded ? Decision.Outcome.DEGRADED : Decision.Outcome.ANSWERED;
    List<String> unknownTypes = others.values().unknownTypes(model.plan());
    if (!known && !unknownTypes.isEmpty()) {
      unknownTypes =
          Stream.concat(Stream.ofNullable(model.plan().subject()), unknownTypes.stream()).toList();
    }
    Decision decision =
        question.answered(
            asOf,
            outcome,
            version,
            model.plan().subject(),
            score,
            reasons,
            lag / Times.MILLISECOND,
            !known || !unknownTypes.isEmpty());
    return new Answer(
        decision,
        ScoreWriter.write(question, decision, degraded, unknownTypes, model, values),
        grant);
  }

  private List<ReasonCode> reasons(Evaluator evaluator, Values values, @Nullable Double score) {
    version.requireReasons();
    return Objects.requireNonNull(model.reasons())
        .find(
            values.numbers(),
            Objects.requireNonNull(score),
            question.request().reasons(),
            evaluator::noteLongWork);
  }

  /** Throws if the version would refuse this key even with no lag and no gap. */
  public void requireAcceptedKey(Evaluator evaluator) {
    Inputs none = Inputs.NONE.with(Others.missing(model.plan()).values());
    evaluator.read(model.plan(), catalog, store, question.request().entity(), asOf, asOf, none);
    knows(evaluator);
  }

  /** Follows a read. Throws rather than say no, if the version refuses unknown keys. */
  private boolean knows(Evaluator evaluator) {
    boolean known =
        evaluator.knows(model.plan(), catalog, store, question.request().entity(), asOf);
    if (!known && version.spec().unknownEntity() == ModelSpec.UnknownEntity.REFUSE) {
      throw FurrowException.refused(
          "no table has a row of this entity at %s, and %s has `unknown_entity: refuse`; check the key"
              .formatted(Times.format(asOf), question.model()));
    }
    return known;
  }

  /** Throws if the streams' lag or a gap would refuse any entity of this shard. */
  public void requireServable(Evaluator evaluator) {
    requireWithinLag(model.feeds().lag(catalog, store, null, asOf).worse(others.lag()));
    requireAvailable(
        evaluator.read(
            model.plan(),
            catalog,
            store,
            question.request().entity(),
            asOf,
            asOf,
            Inputs.NONE.with(others.values())));
  }

  /** The lag in microseconds. A replay is never refused: it only reports its streams' lag then. */
  long requireWithinLag() {
    return requireWithinLag(feeds);
  }

  private long requireWithinLag(Feeds.Lag feeds) {
    if (question.request().isReplay()) {
      return feeds.micros();
    }
    long lag = CatalogFreshness.lag(timeline, asOf, feeds.micros());
    if (Staleness.isTooStale(lag, Math.min(toleratedLag, Staleness.STRICT_LAG))) {
      // A lag within the strict limit has shown the instant to be fresh.
      Instants.requireStillFresh(timeline, store, asOf);
    }
    if (Staleness.isTooStale(lag, toleratedLag)) {
      long proofAge = timeline.proofAgeNanos(asOf) / 1_000;
      if (staleOnEveryNode(feeds) instanceof FurrowException stale) {
        throw stale;
      }
      FurrowException stale =
          lag == CatalogFreshness.UNPROVEN_LAG
              ? stale(
                  LagCause.FEED,
                  feeds.table() + " is not known to have been complete in the last 5s")
              : feeds.micros() > proofAge
                  ? stale(LagCause.FEED, feeds.describe())
                  : stale(LagCause.COPY, Instants.explainAge(timeline, store, asOf));
      throw CatalogFreshness.isCurrent(timeline, store, 0) ? stale : Interruptions.blamedIn(stale);
    }
    return lag;
  }

  /** The refusal, if a feed alone is too far behind. It costs far less than one that is thrown. */
  @Nullable FurrowException staleOnEveryNode() {
    return question.request().isReplay() ? null : staleOnEveryNode(feeds);
  }

  /** A copy that is behind may just have missed the feed's recovery, so it can't tell. */
  private @Nullable FurrowException staleOnEveryNode(Feeds.Lag feeds) {

    return Staleness.isTooStale(feeds.micros(), toleratedLag)
            && CatalogFreshness.isCurrent(timeline, store, 0)
        ? stale(LagCause.FEED, feeds.describe()).onEveryNode()
        : null;
  }

  private FurrowException stale(LagCause cause, String why) {
    return FurrowException.stale(
        cause,
        why
            + ", and "
            + question.model()
            + " accepts a lag of "
            + Durations.formatMicros(toleratedLag)
            + "; see `furrow override` to accept more");
  }

  private void requireAvailable(Values values) {
    NotAvailable.refuseAny(values, model.plan(), catalog, asOf, asOf);
  }

  private double finite(double score) {
    if (!Double.isFinite(score)) {
      throw FurrowException.refused(
          "version %d of %s gave the score %s"
              .formatted(version.version(), question.model(), score));
    }
    return score;
  }
}
