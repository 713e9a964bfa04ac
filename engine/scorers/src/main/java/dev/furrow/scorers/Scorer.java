package dev.furrow.scorers;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Numbers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the values of a manifest into a score. It may be shared between threads. */
public interface Scorer extends AutoCloseable {
  /** The score, which a bad model can make infinite or NaN. Throws REFUSED if the model fails. */
  double score(Numbers values);

  /** Scores a row of {@link Numbers#number}s, in which NaN stands for null. */
  double score(double[] numbers);

  /** The same, but NaN if the model fails on the row. */
  default double scoreOrNaN(double[] numbers) {
    try {
      return score(numbers);
    } catch (FurrowException failure) {
      if (failure.code() != ErrorCode.REFUSED) {
        throw failure;
      }
      return Double.NaN;
    }
  }

  /**
   * What each feature adds to the bias of a linear model, or to the log-odds of a logistic one.
   * Empty for other models.
   */
  default List<Double> shares(Numbers values) {
    return List.of();
  }

  /** Null unless scoring waits for another process, and so must keep off an event loop. */
  default @Nullable OwnProcess ownProcess() {
    return null;
  }

  /** Whether its exporter is known to lose what the trained model does with a null. */
  default boolean guessesAtNulls() {
    return false;
  }

  /** Why it failed on a row of zeros, so that nothing shows yet that it works; else empty. */
  default String failureOnZeros() {
    return "";
  }

  /** Frees native memory once the calls under way have ended. Later ones may be refused. */
  @Override
  default void close() {}
}
