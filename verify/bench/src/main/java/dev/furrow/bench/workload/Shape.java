package dev.furrow.bench.workload;

import java.util.Locale;

/** The workloads, and the size that each has unless told otherwise. */
public enum Shape {
  /** The main job: mixed manifests, Zipf keys, a live stream and a backfill. */
  STANDARD(1_000_000, 100, 5, 5, 20),
  /** 200 stored values returned to the caller, and nothing written. */
  STORED(1_000_000, 0, 10, 0, 20),
  /** 200 exact-window aggregates over 648 events a day for every borrower. */
  DEEP(5_000, 648 * 30, 0, 40, 5),
  /** As standard, but larger and with uniform keys. */
  COLD(4_000_000, 100, 5, 5, 20),
  /** As standard, with one borrower who has a million events and a tenth of all traffic. */
  HOT(1_000_000, 100, 5, 5, 20),
  /** Standard's models on a slice of a large lender, at its real depth and mostly on disk. */
  HARROW(1_500, 0, 5, 5, 20),
  /** Harrow, where most requests score a card payment over four entities. */
  FRAUD(1_500, 0, 5, 5, 20),
  /** One big load, and no scoring. */
  LOAD(1_000_000, 0, 0, 0, 20),
  /** Thousands of tables, and thousands of loads of one. */
  CROWD(20_000, 0, 0, 0, 20);

  static final double EVENTS_PER_REQUEST = 7.5;

  /** Enough to keep every partition's watermark moving. */
  private static final int TRICKLE_PER_SECOND = 1_000;

  /** At 40,000 requests/s this is 1.6 M values/s, or two billion in about twenty minutes. */
  private static final int BACKFILL_ROWS_PER_REQUEST = 2;

  public final int borrowers;
  public final int eventsPerBorrower;
  final int storedViewsPerModel;
  final int aggregatedViewsPerModel;
  final int aggregatesPerView;

  Shape(
      int borrowers,
      int eventsPerBorrower,
      int storedViewsPerModel,
      int aggregatedViewsPerModel,
      int aggregatesPerView) {
    this.borrowers = borrowers;
    this.eventsPerBorrower = eventsPerBorrower;
    this.storedViewsPerModel = storedViewsPerModel;
    this.aggregatedViewsPerModel = aggregatedViewsPerModel;
    this.aggregatesPerView = aggregatesPerView;
  }

  /** Whether it is a slice of {@link Harrow}. */
  public boolean isSlice() {
    return this == HARROW || this == FRAUD;
  }

  /**
   * How many rows are stored for each of the borrowers' events: a payment has one for each party.
   */
  public double rowsPerEvent() {
    return this == FRAUD ? 1 + Party.values().length * Payment.SHARE / EVENTS_PER_REQUEST : 1;
  }

  public boolean hasEvents() {
    return aggregatedViewsPerModel > 0;
  }

  public boolean hasStoredViews() {
    return storedViewsPerModel > 0;
  }

  /** Whether the answer is the features themselves, not a score. */
  public boolean returnsFeatures() {
    return this == STORED;
  }

  public double eventRate(double requestRate) {
    if (this == DEEP) {
      return TRICKLE_PER_SECOND;
    }
    return hasEvents() ? requestRate * EVENTS_PER_REQUEST : 0;
  }

  public double backfillRate(double requestRate) {
    return hasEvents() && hasStoredViews() ? requestRate * BACKFILL_ROWS_PER_REQUEST : 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
