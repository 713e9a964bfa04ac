package dev.furrow.catalog.models;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a score set but its keys. What is null or {@link Times#NEVER} takes its default.
 *
 * @param all the source or view whose keys are scored, if the caller brings none
 * @param reasons how many each row gets at most
 */
public record ScoreSet(
    String model,
    @Nullable Integer version,
    @Micros long eventTime,
    @Micros long asOf,
    @Nullable String all,
    int reasons) {

  public static final String AUDITED_AS = "score_set";

  /** Fills in the defaults, and throws unless the actor may score the set. */
  public ScoreSet pinned(Catalog catalog, Actor actor, long now) {
    long accepted = asOf == Times.NEVER ? now : asOf;
    long time = eventTime == Times.NEVER ? accepted : eventTime;
    if (accepted > now) {
      throw FurrowException.refused(
          "as_of is not committed yet; the newest instant is " + Times.format(now));
    }
    if (time == Times.BEGINNING || time > accepted) {
      throw FurrowException.badInput("event_time must be an instant that is not after as_of");
    }
    catalog.cluster().requireKnown(accepted);
    Model named = catalog.model(model);
    int number = version != null ? version : named.alias(Alias.CHAMPION).versionAt(accepted);
    if (version == null && number == Alias.NONE) {
      throw FurrowException.notFound(
          "%s had no champion at %s; name a version".formatted(model, Times.format(accepted)));
    }
    ScoreSet pinned =
        new ScoreSet(model, number, time, accepted, all, ReasonCode.requireCount(reasons));
    pinned.requireAllowed(catalog, actor);
    return pinned;
  }

  private void requireAllowed(Catalog catalog, Actor actor) {
    actor.require(Role.SCORER);
    ModelSpec spec = versionIn(catalog).spec();
    if (spec.model() instanceof Predictor.External) {
      throw FurrowException.refused(
          "an external model gives no scores; `furrow training-set` gives its features");
    }
    if (reasons > 0) {
      versionIn(catalog).requireReasons();
      Restrictions.on(catalog, spec.refs()).require(actor);
    }
    if (all != null) {
      actor.require(Role.READER);
      Restrictions.on(catalog, tableIn(catalog)).require(actor);
    }
  }

  /** Once it is pinned. */
  public ModelVersion versionIn(Catalog catalog) {
    return catalog.model(model).version(Objects.requireNonNull(version));
  }

  /** That of {@link #all}. */
  public Table tableIn(Catalog catalog) {
    return catalog.table(Objects.requireNonNull(all));
  }

  /** What finds a pinned set's entry in the audit log, however a release words it. */
  public String fingerprint() {
    String parts =
        version + " " + eventTime + " " + asOf + " " + reasons + " " + (all == null ? "" : all);
    return "[" + Sha256.hex(parts.getBytes(StandardCharsets.UTF_8)).substring(0, 32) + "]";
  }

  /** A pinned set's entry in the audit log. */
  public String describe() {
    return "version %d for %s at %s, as of %s%s %s"
        .formatted(
            version,
            all == null ? "the caller's keys" : "every key of " + all,
            Times.format(eventTime),
            Times.format(asOf),
            reasons == 0 ? "" : ", with up to %d reasons".formatted(reasons),
            fingerprint());
  }
}
