package dev.furrow.server.gates;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.LagCause;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.gates.RequestTrial.Cause;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one rule by which gates and monitors judge a live request: by what its caller gets from the
 * version, beside what the rival would give them. A refusal that only this version gives counts
 * against it. One that the rival would give too says nothing of it, and is left out.
 */
final class Blame {
  /** A score that is this slow in a replay may have been refused for taking too long. */
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MUCH_SLOWER = 4;

  sealed interface Verdict {}

  /** The version computes a score, which may not be finite. */
  record Scored() implements Verdict {}

  record Failed(String error) implements Verdict {}

  record LeftOut(String why) implements Verdict {}

  private record Refusal(Cause cause, String text) {}

  private static final Refusal NOT_FINITE = new Refusal(Cause.MODEL, "the score is not finite");
  private static final LeftOut NOT_ITS_OWN = new LeftOut("the refusal was not the version's own");

  private final Catalog catalog;
  private final ModelVersion version;
  private final @Nullable ModelVersion rival;
  private final Map<String, Boolean> admitsOnlyToRival = new HashMap<>();

  Blame(Catalog catalog, ModelVersion version, @Nullable ModelVersion rival) {
    this.catalog = catalog;
    this.version = version;
    this.rival = rival == null || rival.version() == version.version() ? null : rival;
  }

  /** Whether the verdict may depend on the rival's trial. */
  boolean needsRival(Decision request, RequestTrial ours) {
    return rival != null
        && !wasAnswered(request)
        && (wasPutToIt(request) || refusal(version, request, ours) != null);
  }

  /**
   * @param theirs null if there is no rival, or it could not be tried
   */
  Verdict judge(Decision request, RequestTrial ours, @Nullable RequestTrial theirs) {
    if (ours.error() instanceof String error && (ours.isGone() || wasAnswered(request))) {
      return new LeftOut(error);
    }
    if (wasAnswered(request)) {
      return new Scored();
    }
    RequestTrial other = rival == null || theirs == null || theirs.isGone() ? null : theirs;
    RequestTrial judged = mayHaveBeenCatchingUp(request, other) ? ours.withoutLag() : ours;
    Refusal refusal = refusal(version, request, judged);
    if (ours.lag() instanceof String lag && judged.lag() == null && !isOfTheVersion(refusal)) {
      return new LeftOut(lag);
    }
    if (refusal == null) {
      return wasPutToIt(request) ? refusedOnlyLive(request, ours, other) : new Scored();
    }
    if (refusal.cause() == Cause.FEED
        && (metAnOutage(request) || isTheClusters(judged.lagCause()))) {
      return NOT_ITS_OWN;
    }
    if (other == null ? isAnyVersions(refusal, request) : isShared(refusal, request, other)) {
      return new LeftOut(refusal.text());
    }
    return refusal.equals(NOT_FINITE) ? new Scored() : new Failed(refusal.text());
  }

  /** Whether it would be the same on the values that a lagging feed had yet to deliver. */
  private static boolean isOfTheVersion(@Nullable Refusal refusal) {
    return refusal != null
        && (refusal.cause() == Cause.REQUEST
            || refusal.cause() == Cause.HISTORY
            || refusal.cause() == Cause.REASONS);
  }

  /** No version would have answered it. An outage stops feeds too, and a replay sees only that. */
  private static boolean metAnOutage(Decision request) {
    return request.wasRefusedAs(ErrorCode.UNAVAILABLE)
        || request.wasRefusedAs(ErrorCode.OVERLOADED)
        || request.wasRefusedAs(ErrorCode.EXPIRED)
        || isTheClusters(request.lagCause());
  }

  private static boolean isTheClusters(@Nullable LagCause cause) {
    return cause != null && cause.isTheClusters();
  }

  /** A feed that nothing served from need not have been current before the version was there. */
  private boolean mayHaveBeenCatchingUp(Decision request, @Nullable RequestTrial other) {
    return request.asOf() < version.registeredAt()
        && !request.wasRefusedAs(ErrorCode.STALE)
        && (other == null || other.lag() == null);
  }

  /** What a caller would get, in the order in which scoring finds it. */
  private static @Nullable Refusal refusal(ModelVersion of, Decision request, RequestTrial trial) {
    if (trial.lag() instanceof String lag) {
      return new Refusal(Cause.FEED, lag);
    }
    if (trial.error() instanceof String error) {
      return new Refusal(Objects.requireNonNull(trial.cause()), error);
    }
    if (!Double.isFinite(trial.score()) && !(of.spec().model() instanceof Predictor.External)) {
      return NOT_FINITE;
    }
    return request.reasons() != null && of.spec().reasons() == null
        ? new Refusal(Cause.REASONS, "the caller asks for reasons, and this version has none")
        : null;
  }

  /** A rival that is broken in another way excuses nothing but a feed's trouble. */
  private boolean isShared(Refusal ours, Decision request, RequestTrial other) {
    ModelSpec spec = Objects.requireNonNull(rival).spec();
    Refusal theirs = refusal(rival, request, other);
    if (theirs == null) {
      return false;
    }
    return switch (ours.cause()) {
      case FEED -> true;
      case UNKNOWN_KEY -> spec.unknownEntity() == ModelSpec.UnknownEntity.REFUSE;
      case REASONS -> spec.reasons() == null;
      case REQUEST, HISTORY, MODEL -> theirs.cause() == ours.cause();
    };
  }

  /**
   * With no rival, a feed's trouble is excused, and so is a request that was turned away as unfit.
   */
  private boolean isAnyVersions(Refusal ours, Decision request) {
    return switch (ours.cause()) {
      case FEED -> true;
      case REQUEST, REASONS -> wasPutToIt(request) || request.wasRefusedAs(ErrorCode.BAD_INPUT);
      case HISTORY, UNKNOWN_KEY, MODEL -> false;
    };
  }

  /** A replay has no caller and no time limit. Any other such refusal was the cluster's. */
  private Verdict refusedOnlyLive(
      Decision request, RequestTrial ours, @Nullable RequestTrial other) {
    if (other == null || refusal(Objects.requireNonNull(rival), request, other) == null) {
      if (request.wasRefusedAs(ErrorCode.FORBIDDEN)) {
        if (admitsOnlyToRival.computeIfAbsent(request.caller(), this::mayReadOnlyRival)) {
          return new Failed("the caller may not read this version's features");
        }
      } else if ((request.wasRefusedAs(ErrorCode.REFUSED)
              || request.wasRefusedAs(ErrorCode.EXPIRED))
          && ours.nanos()
              >= Math.max(SLOW_NANOS, other == null ? 0 : MUCH_SLOWER * other.nanos())) {
        return new Failed("the score takes too long");
      }
    }
    return NOT_ITS_OWN;
  }

  private boolean mayReadOnlyRival(String caller) {
    return rival != null
        && catalog.findToken(caller) instanceof Token token
        && Restrictions.on(catalog, rival.spec().refs()).admit(token.actor())
        && !Restrictions.on(catalog, version.spec().refs()).admit(token.actor());
  }

  private boolean wasAnswered(Decision request) {
    return Objects.equals(request.version(), version.version());
  }

  /** Whether it was refused while its alias gave its key to this version. */
  private boolean wasPutToIt(Decision request) {
    return request.version() == null
        && catalog.model(request.model()).alias(request.alias()).moveAt(request.asOf())
            instanceof AliasMove move
        && move.versionFor(request.entity()) == version.version();
  }
}
