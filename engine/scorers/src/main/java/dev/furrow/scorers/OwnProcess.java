package dev.furrow.scorers;

import java.util.OptionalLong;

/** The process in which a model runs, as far as the node must account for its use of the cores. */
public interface OwnProcess {
  /** Empty while none runs. */
  OptionalLong id();

  /** The processor's time that slow rows have taken there since the last call. */
  long takeSlowNanos();
}
