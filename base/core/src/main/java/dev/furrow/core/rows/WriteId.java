package dev.furrow.core.rows;

import dev.furrow.core.Bytes;
import dev.furrow.core.Times;
import java.util.UUID;

/**
 * Ties the attempts at one write together, so that a shard stores only one of them.
 *
 * @param retrySince no earlier attempt was accepted by then; {@link Times#NEVER} if none can be
 */
public record WriteId(UUID value, long retrySince) {
  public static WriteId first(UUID value) {
    return new WriteId(value, Times.NEVER);
  }

  /** For the attempt after one that was sent once {@code time} was committed. */
  public WriteId retriedSince(long time) {
    return new WriteId(value, Math.min(retrySince, time));
  }

  public boolean isRetry() {
    return retrySince != Times.NEVER;
  }

  void writeTo(Bytes.Writer out) {
    out.int64(value.getMostSignificantBits()).int64(value.getLeastSignificantBits());
    out.int64(retrySince);
  }

  static WriteId readFrom(Bytes.Reader in) {
    return new WriteId(new UUID(in.int64(), in.int64()), in.int64());
  }
}
