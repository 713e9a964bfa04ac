package dev.furrow.faults.history;

import dev.furrow.core.Times;
import java.util.Locale;

/** The tables that the workload writes. Each has the one field {@code amount}. */
public enum Table {
  /** A source, fed by HTTP, loads and patches. */
  EVENTS,
  /** A source, fed by Kafka. */
  TOPIC,
  /** A stored view with a TTL, fed by HTTP, loads and patches. */
  PROFILE,
  /** A stored view, fed by loads and patches alone. */
  BUREAU,
  /** A source, fed by Kafka transactions. Only in a wide run. */
  LEDGER,
  /** A stored view, fed by imports alone. Only in a wide run. */
  ARCHIVE,
  /**
   * A stored view with a {@code max_lag}, fed by loads that come too seldom. Only in a wide run.
   */
  DAILY,
  /** A source with one busy borrower at a time, and few corrections. Only in a wide run. */
  BUSY,
  /**
   * A source with days of events for some borrowers, so that summaries serve. Only in a wide run.
   */
  DEEP,
  /** A source of another entity type, fed by HTTP. Only in a wide run. */
  SHOPS,
  /** A source, fed by a topic that loses records, and by loads that bring them back. */
  LOSSY;

  /** Of {@link #DAILY}. Longer than the 5 s that a model accepts anyway. */
  public static final long MAX_LAG = 6 * Times.SECOND;

  /** How long after its event time a row of {@link #ARCHIVE} would have been available. */
  public static final long IMPORT_DELAY = 40 * Times.SECOND;

  public boolean isSource() {
    return switch (this) {
      case EVENTS, TOPIC, LEDGER, BUSY, DEEP, SHOPS, LOSSY -> true;
      case PROFILE, BUREAU, ARCHIVE, DAILY -> false;
    };
  }

  public String nameIn(String run) {
    return run + "_" + name().toLowerCase(Locale.ROOT);
  }

  public String targetIn(String run) {
    return nameIn(run) + (isSource() ? "" : "@v1");
  }
}
