package dev.furrow.bench;

import java.util.List;

/** Something that happens to the cluster in a part of the run. */
@FunctionalInterface
interface Trouble {
  /** The part that only one driver plays. */
  void cause(long until);

  /** One line for each wrong answer to its own requests. */
  default List<String> faults() {
    return List.of();
  }

  default void report(Report report) {}
}
