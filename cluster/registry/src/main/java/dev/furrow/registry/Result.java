package dev.furrow.registry;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Micros;
import dev.furrow.core.ViewId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a command yields. A retry under an idempotency key gets the first attempt's result, with its
 * time. The JSON form has a {@code type} beside the record's components.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Result {
  /**
   * The command has taken effect.
   *
   * @param warnings the versions in use whose scores it has stopped, and why
   */
  record Done(
      @Micros long acceptedAt, @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings)
      implements Result {
    public Done {
      warnings = warnings == null ? List.of() : warnings;
    }

    public Done(long acceptedAt) {
      this(acceptedAt, List.of());
    }
  }

  /**
   * The plan that was carried out.
   *
   * @param changes in words; empty if the definitions were in force already
   * @param backfilling the declared views that wait for a backfill
   */
  record Applied(@Micros long acceptedAt, List<String> changes, List<ViewId> backfilling)
      implements Result {}

  /** The load itself is in the catalog. */
  record LoadChanged(
      long id,
      @Micros long acceptedAt,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings)
      implements Result {
    public LoadChanged {
      warnings = warnings == null ? List.of() : warnings;
    }

    public LoadChanged(long id, long acceptedAt) {
      this(id, acceptedAt, List.of());
    }
  }

  record Registered(String model, int version, String digest) implements Result {}

  record Recorded(@Micros long acceptedAt, List<GateResult> results) implements Result {}

  /**
   * An alias's move.
   *
   * @param previous absent if no version held the alias
   * @param resumed the stopped views that a rollback resumed
   * @param warnings what a forced rollback overrode
   * @param share of the keys that the version has, if it is a canary
   */
  record Moved(
      int version,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Integer previous,
      @Micros long acceptedAt,
      List<ViewId> resumed,
      List<String> warnings,
      @Nullable Double share)
      implements Result {}

  record Overridden(@Micros long acceptedAt, @Micros long until) implements Result {}

  record Kept(@Micros long acceptedAt, String json) implements Result {}

  /** The answers to idempotency keys, for {@link Command.RestoreCluster}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Answers(byte[] encoded) implements Result {}

  /** The command changed nothing. */
  record Refused(ErrorCode code, String message, List<String> reasons) implements Result {
    public static final Refused REUSED_KEY =
        new Refused(
            ErrorCode.REFUSED,
            "this idempotency key was used for a different request; use a new key",
            List.of());

    /** No key keeps this, nor the next two, since each asks for another attempt. */
    public static final Refused TOO_LATE =
        new Refused(
            ErrorCode.EXPIRED,
            "the change's deadline had passed by the cluster's time; send it again with a later one",
            List.of());

    public static final Refused OVERTAKEN =
        new Refused(
            ErrorCode.EXPIRED,
            "another change to the same thing was made after this one was sent; send it again if it is still wanted",
            List.of());

    public static final Refused CHECK_AGAIN =
        new Refused(
            ErrorCode.UNAVAILABLE,
            "the alias moved while this move was being checked; see `furrow model history`, and try again",
            List.of());

    public static Refused of(FurrowException e) {
      return new Refused(e.code(), e.getMessage(), e.reasons());
    }

    public FurrowException exception() {
      return new FurrowException(code, message, reasons);
    }
  }

  /** This result as the type that its command yields. Throws if it is a refusal. */
  default <R extends Result> R as(Class<R> type) {
    if (this instanceof Refused refused) {
      throw refused.exception();
    }
    return type.cast(this);
  }

  default byte[] encode() {
    return Json.bytes(this);
  }

  static Result decode(byte[] json) {
    return Json.read(json, Result.class);
  }
}
