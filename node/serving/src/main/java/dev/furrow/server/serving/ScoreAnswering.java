package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.replication.Shards;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.ShardedLog;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.ResolvedAliases.Holder;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers a score from a copy on this node: resolves its alias, assesses it and logs it. */
final class ScoreAnswering {
  private static final Duration DURABLE_WAIT = Duration.ofSeconds(4);
  private static final Duration ALIAS_WAIT = Duration.ofMillis(250);

  private final Timeline timeline;
  private final Shards shards;
  private final Workers workers;
  private final Accounts accounts;
  private final Models models;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final ShardedLog<Decision> log;
  private final Disclosures disclosures;
  private final ResolvedAliases holders = new ResolvedAliases();
  private final RecentCalls recentCalls = new RecentCalls();

  ScoreAnswering(
      Timeline timeline,
      Shards shards,
      Workers workers,
      Accounts accounts,
      Models models,
      Evaluators evaluators,
      Gatherer gatherer,
      ShardedLog<Decision> log,
      Disclosures disclosures) {
    this.timeline = timeline;
    this.shards = shards;
    this.workers = workers;
    this.accounts = accounts;
    this.models = models;
    this.evaluators = evaluators;
    this.gatherer = gatherer;
    this.log = log;
    this.disclosures = disclosures;
  }

  RecentCalls recentCalls() {
    return recentCalls;
  }

  /** Null if there is no such model. */
  @Nullable Account accountOf(Question question) {
    Catalog catalog = timeline.catalog();
    if (holders.find(catalog, question, Times.NEVER) instanceof Holder holder) {
      return holder.account();
    }
    return catalog.findModel(question.model()) == null ? null : accounts.ofModel(question.model());
  }

  CompletableFuture<byte[]> answerHere(
      int shard, ShardStore store, Question question, Ticket ticket) {
    Catalog catalog = timeline.catalog();
    boolean isSettled = holders.find(catalog, question, store.readableAt()) != null;
    Model model = isSettled ? null : catalog.findModel(question.model());
    long moved =
        model == null || model.moves().isEmpty() ? 0 : model.moves().getLast().acceptedAt();
    if (moved <= store.readableAt() || question.request().isReplay()) {
      return answer(store, question, ticket, question.sharedInstant());
    }
    // The old model would be within P7, but whoever just moved the alias expects the new one.
    return shards
        .awaitReadable(shard, moved, ALIAS_WAIT)
        .exceptionally(_ -> store)
        .thenComposeAsync(
            current -> answer(current, question, ticket, question.sharedInstant()),
            task -> workers.interactive().execute(ticket, task));
  }

  /**
   * @param fixed the instant of a live score, or {@link Times#NEVER} if it is yet to be chosen
   */
  private CompletableFuture<byte[]> answer(
      ShardStore store, Question question, Ticket ticket, long fixed) {
    ticket.check();
    long asOf = Instants.toRead(timeline, store, question.request().asOf(), fixed);
    Catalog catalog = timeline.catalog();
    Function<Holder, CompletableFuture<byte[]>> answerBy =
        holder -> {
          ticket.alsoCharge(holder.account());
          boolean hasParts = holder.loaded().plan().hasParts();
          long wanted =
              hasParts && fixed == Times.NEVER && !question.request().isReplay()
                  ? gatherer.instantFor(holder.version())
                  : asOf;
          if (wanted != asOf) {
            return evaluators.after(
                gatherer.reach(wanted, question.request().entity(), store),
                ticket,
                instant -> answer(store, question, ticket, instant));
          }
          Assessment assessment = Assessment.of(timeline, catalog, store, question, asOf, holder);
          return hasParts
              ? gatherAndAssess(assessment, holder, ticket)
              : assess(assessment, holder, ticket);
        };
    if (holders.find(catalog, question, asOf) instanceof Holder holder) {
      holder.calls().note(question, asOf);
      return answerBy.apply(holder);
    }
    return resolve(catalog, question, asOf).thenCompose(answerBy);
  }

  private CompletableFuture<Holder> resolve(Catalog catalog, Question question, long asOf) {
    ModelVersion version = question.resolve(catalog, asOf);
    RecentCalls.Usual calls = recentCalls.new Usual();
    calls.note(question, asOf);
    long lag = catalog.model(question.model()).toleratedLag(version, asOf);
    return models
        .get(version)
        .thenApply(
            loaded -> {
              Account account = accounts.ofModel(question.model());
              Holder holder = new Holder(asOf, version, loaded, lag, account, calls);
              holders.offer(catalog, question, holder);
              return holder;
            });
  }

  private CompletableFuture<byte[]> assess(Assessment assessment, Holder holder, Ticket ticket) {
    if (assessment.staleOnEveryNode() instanceof FurrowException stale) {
      return refuse(assessment, stale);
    }
    return evaluators
        .assess(assessment, ticket)
        .thenCompose(answer -> logged(assessment, holder, answer));
  }

  private CompletableFuture<byte[]> gatherAndAssess(
      Assessment assessment, Holder holder, Ticket ticket) {
    // Other nodes would spend on its parts the time that the stream needs to catch up.
    if (assessment.staleOnEveryNode() instanceof FurrowException stale) {
      return refuse(assessment, stale);
    }
    return evaluators.after(
        assessment.gatheredInTime(gatherer, ticket),
        ticket,
        whole -> assess(whole, holder, ticket));
  }

  private CompletableFuture<byte[]> refuse(Assessment assessment, FurrowException stale) {
    boolean isOurs =
        Interruptions.excuse(
            timeline.catalog(),
            assessment.store(),
            assessment.question().request().entity(),
            assessment.asOf(),
            assessment.feeds(),
            assessment.others().lag(),
            assessment.toleratedLag());
    return Futures.refusal(isOurs ? Interruptions.blamedIn(stale).onEveryNode() : stale);
  }

  private CompletableFuture<byte[]> logged(
      Assessment assessment, Holder holder, Assessment.Answer answer) {
    if (!(answer.grant() instanceof Disclosures.Grant grant)) {
      return decided(assessment, holder, answer);
    }
    return new PlanGrants(disclosures, grant, assessment.catalog(), assessment.model().plan())
        .record(answer.decision().entity(), assessment.others())
        .thenCompose(
            _ -> {
              assessment.requireWithinLag();
              return decided(assessment, holder, answer);
            });
  }

  private CompletableFuture<byte[]> decided(
      Assessment assessment, Holder holder, Assessment.Answer answer) {
    CompletableFuture<Void> stored = log.record(answer.decision());
    holder.calls().noteAnswered(assessment.question(), answer.decision().asOf());
    if (!assessment.question().request().durable()) {
      return CompletableFuture.completedFuture(answer.body());
    }
    log.hurry(answer.decision());
    return stored
        .copy()
        .orTimeout(DURABLE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(
            _ -> {
              assessment.requireWithinLag();
              return answer.body();
            });
  }
}
