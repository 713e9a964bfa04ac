package dev.furrow.core;

import java.util.Locale;

/** Why a call failed, and so what its caller should do next. */
public enum ErrorCode {
  BAD_INPUT(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  /** A write's deadline passed, and nothing was stored; send it again with a later one. */
  EXPIRED(408),
  /** A rule forbids the change. The same call fails again until something else changes. */
  REFUSED(409),
  /** An erasure or a retention limit has taken what the answer needs, for good. */
  GONE(410),
  TOO_LARGE(413),
  /** Nothing was stored; retry after a pause. */
  OVERLOADED(429),
  INTERNAL(500),
  /** The answer would be older than the model accepts. */
  STALE(503),
  /** Nothing was stored; retry, on this node or another. */
  UNAVAILABLE(503),
  /** The change may or may not have been stored; a retry is safe. */
  OUTCOME_UNKNOWN(503);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }

  /** The spelling in an error body. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the same call may succeed later or on another node. */
  public boolean retryable() {
    return httpStatus == 429 || httpStatus == 503;
  }
}
