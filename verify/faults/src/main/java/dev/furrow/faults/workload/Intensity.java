package dev.furrow.faults.workload;

/**
 * How hard the workload runs.
 *
 * @param ease how many times longer than usual the busiest clients pause, for a small machine
 * @param ballast unchecked rows a second
 * @param wide whether to add the clients and features of docs/internals/testing.md's wide workload
 * @param ranged whether topics have {@code partitioner: furrow}
 * @param erasures whether some entities are erased
 * @param governance whether to add the {@link Scenario}s
 */
public record Intensity(
    int ease, int ballast, boolean wide, boolean ranged, boolean erasures, boolean governance) {
  public Intensity(int ease, int ballast, boolean wide, boolean ranged, boolean erasures) {
    this(ease, ballast, wide, ranged, erasures, false);
  }

  public Intensity(int ease, int ballast) {
    this(ease, ballast, false, false, false);
  }
}
