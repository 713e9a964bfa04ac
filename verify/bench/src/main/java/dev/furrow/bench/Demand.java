package dev.furrow.bench;

/** How many requests come during a trouble. */
@FunctionalInterface
interface Demand {
  Demand USUAL = (usual, _) -> usual;

  double rate(double usual, double capacity);

  /** As many as the nodes answer, which is their capacity. */
  record Saturating() implements Demand {
    /** Enough to keep a core and its reads busy, and too few to be refused. */
    static final int CALLERS_PER_CORE = 32;

    /** A capacity of more times the usual rate is not found. */
    static final int MOST_TIMES = 10;

    @Override
    public double rate(double usual, double capacity) {
      return MOST_TIMES * usual;
    }
  }
}
