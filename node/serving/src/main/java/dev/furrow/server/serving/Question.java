package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.DecisionId;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A scoring request with the model, token and Accept header that it came with.
 *
 * @param recipient the token's holder; null if the answer goes nowhere
 * @param sharedInstant see {@link Instants#sharedBy}
 * @param call random, but the same for the hedges and retries of one request
 */
public record Question(
    String model,
    String caller,
    ScoreRequest request,
    @Nullable String accept,
    @Nullable Actor recipient,
    long sharedInstant,
    int call) {
  private static final int MAX_REFUSAL_LENGTH = 1_000;

  private static final int FORMAT = 0;

  Question(String model, Actor recipient, ScoreRequest request, @Nullable String accept) {
    this(
        model,
        recipient.name(),
        request,
        accept,
        recipient,
        Times.NEVER,
        ThreadLocalRandom.current().nextInt());
  }

  /** One whose answer goes nowhere. */
  public Question(String model, String caller, ScoreRequest request, @Nullable String accept) {
    this(model, caller, request, accept, null, Times.NEVER, 0);
  }

  Question sharing(long instant) {
    return new Question(model, caller, request, accept, recipient, instant, call);
  }

  Question ofCall(int same) {
    return new Question(model, caller, request, accept, recipient, sharedInstant, same);
  }

  /** For another node, with the body that the request was read from, if any. */
  byte[] encode(byte @Nullable [] original) {
    byte[] body = original != null ? original : Json.bytes(request);
    Actor actor = Objects.requireNonNull(recipient);
    Bytes.Writer out = new Bytes.Writer(body.length + 128);
    out.int8(FORMAT).int32(call);
    out.sized(body).string(model);
    out.string(accept == null ? "" : accept).string(actor.name()).string(actor.team());
    actor.roles().forEach(role -> out.string(role.name()));
    return out.toArray();
  }

  static Question decode(byte[] encoded) {
    Bytes.Reader in = new Bytes.Reader(encoded).expectVersion(FORMAT, "a score");
    int call = in.int32();
    ScoreRequest request = ScoreRequest.read(in.sized());
    String model = in.string();
    String accept = in.string();
    String caller = in.string();
    String team = in.string();
    Set<Role> roles = EnumSet.noneOf(Role.class);
    while (in.remaining() > 0) {
      roles.add(Role.valueOf(in.string()));
    }
    return new Question(
            model, new Actor(caller, team, roles), request, accept.isEmpty() ? null : accept)
        .ofCall(call);
  }

  ModelVersion resolve(Catalog catalog, long asOf) {
    Model named = catalog.model(model);
    AliasMove move = named.alias(request.alias()).moveAt(asOf);
    if (move == null) {
      throw FurrowException.notFound(
          "no version of %s held the alias %s at %s; promote one"
              .formatted(model, request.alias(), Times.format(asOf)));
    }
    named.requireNoWithdrawal(request.alias(), move);
    return named.version(move.versionFor(request.entity()));
  }

  Decision answered(
      long asOf,
      Decision.Outcome outcome,
      ModelVersion version,
      @Nullable String subject,
      @Nullable Double score,
      @Nullable List<ReasonCode> reasons,
      long lagMs,
      boolean unknownEntity) {
    return decision(asOf, outcome, version, subject, score, reasons, lagMs, unknownEntity, null);
  }

  Decision refused(long time, FurrowException refusal) {

    return decision(
        time,
        Decision.Outcome.REFUSED,
        null,
        null,
        null,
        request.reasons() > 0 ? List.of() : null,
        0,
        false,
        refusal);
  }

  private static String describe(FurrowException refusal) {
    String why = refusal.code().code() + ": " + refusal.getMessage();
    return why.substring(0, Math.min(why.length(), MAX_REFUSAL_LENGTH));
  }

  private Decision decision(
      long time,
      Decision.Outcome outcome,
      @Nullable ModelVersion version,
      @Nullable String subject,
      @Nullable Double score,
      @Nullable List<ReasonCode> reasons,
      long lagMs,
      boolean unknownEntity,
      @Nullable FurrowException refusal) {
    return new Decision(
        DecisionId.ofAttempt(request.entity(), subject, time, call),
        request.entity(),
        request.entities(),
        time,
        outcome,
        model,
        request.alias(),
        version == null ? null : version.version(),
        version == null ? null : version.digest(),
        score,
        reasons,
        lagMs,
        caller,
        request.reference(),
        request.inputs(),
        request.floatTypes(),
        refusal == null ? null : describe(refusal),
        refusal == null ? null : refusal.lagCause(),
        request.isLive(),
        unknownEntity);
  }
}
