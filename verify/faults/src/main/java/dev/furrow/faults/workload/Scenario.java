package dev.furrow.faults.workload;

import java.util.random.RandomGenerator;

/** Clients with tables or models of their own, which no other part of the workload touches. */
interface Scenario extends AutoCloseable {
  /** Needs a sound cluster. */
  void define(RandomGenerator random);

  /** One round of changes. For one thread only. */
  void change(RandomGenerator random);

  /** One question, beside the changes. */
  void ask(RandomGenerator random);

  /** Runs after the last fault and the last round. */
  default void finish(RandomGenerator random) {}

  @Override
  default void close() {}
}
