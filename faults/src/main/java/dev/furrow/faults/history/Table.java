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
  ARCHIVE;

  /** How long after its event time a row of {@link #ARCHIVE} would have been available. */
  public static final long IMPORT_DELAY = 40 * Times.SECOND;

  public boolean isSource() {
    return this == EVENTS || this == TOPIC || this == LEDGER;
  }

  public String nameIn(String run) {
    return run + "_" + name().toLowerCase(Locale.ROOT);
  }

  public String targetIn(String run) {
    return nameIn(run) + (isSource() ? "" : "@v1");
  }
}
