package dev.furrow.timeline.recovery;

/** A place in the registry's log, ordered as Raft orders candidates: by term, then by index. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The end of an empty log. Ratis writes it the same way in a vote request. */
  public static final LogPosition START = new LogPosition(0, 0);

  /** A recovery skips this many terms, which is more than any registry's elections take. */
  public static final long ERA = 1_000_000;

  /** Rises with each recovery, and with nothing else. */
  public static long eraOf(long term) {
    return term / ERA;
  }

  /** What no log of that term reaches, until an operator has recovered the registry. */
  public static LogPosition afterEraOf(long term) {
    return new LogPosition((eraOf(term) + 1) * ERA, 0);
  }

  public LogPosition orLater(LogPosition other) {
    return isBefore(other) ? other : this;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }
}
