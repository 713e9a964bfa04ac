package dev.furrow.bench.oracle;

import java.util.Collection;

/** Bounds on how far a driver's clock is ahead of the cluster's, in microseconds. */
public record ClockLead(long least, long most) {
  /** A write is accepted between its sending and its receipt, which the driver's clock timed. */
  public static ClockLead ofWrite(long sentAt, long acceptedAt, long receivedAt) {
    return new ClockLead(sentAt - acceptedAt, receivedAt - acceptedAt);
  }

  public long width() {
    return most - least;
  }

  /** Covers both, since clocks drift between measurements. */
  public ClockLead spanning(ClockLead other) {
    return new ClockLead(Math.min(least, other.least), Math.max(most, other.most));
  }

  /** How far any of those clocks may be ahead of this one. */
  public long skewOf(Collection<ClockLead> others) {
    return others.stream().mapToLong(other -> other.most - least).reduce(0, Math::max);
  }
}
