package dev.furrow.catalog.tables;

import java.util.Locale;

/**
 * A place in a change feed at which nothing proves that the table's rows are its database's.
 *
 * @param sentAt by the connector's clock. Only a snapshot or truncation that was sent later makes
 *     up for it.
 */
public record FeedBreak(Kind kind, long sentAt, String detail) {
  /** A table has at most one open gap of each. */
  public enum Kind {
    HEARTBEATS,
    CLOCK,
    SNAPSHOT,
    TRUNCATION,
    KEY,
    /** An earlier release did not read the whole key. Scores go on, marked. */
    OLD_KEY,
    DEFINITION,
    /** The connector has begun to send defaults for nulls. */
    NULLS,
    /** A law has moved some past times of the table's zone. Scores go on, marked. */
    ZONE;

    /** How the keys of its gaps start. */
    public String prefix() {
      return "broken " + name().toLowerCase(Locale.ROOT) + " ";
    }
  }
}
