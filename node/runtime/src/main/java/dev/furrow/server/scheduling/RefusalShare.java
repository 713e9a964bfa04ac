package dev.furrow.server.scheduling;

/**
 * Whether a loop lately refuses more reads as unavailable than it answers. While it refuses fewer,
 * they take under a third of its time, and holding them back would mostly delay the others.
 */
final class RefusalShare {
  /** So many in a row change the verdict, whatever came before. */
  static final int MEMORY = 64;

  /** Refusals less answers. */
  private int lead;

  void answered() {
    lead = Math.max(lead - 1, 1 - MEMORY);
  }

  void refused() {
    lead = Math.min(lead + 1, MEMORY);
  }

  boolean isMost() {
    return lead > 0;
  }
}
