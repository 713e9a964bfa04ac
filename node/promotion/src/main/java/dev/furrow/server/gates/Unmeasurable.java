package dev.furrow.server.gates;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.server.training.Training;
import java.util.function.Supplier;

/**
 * Why a check can't be measured. It fails that check, and the run goes on. The catalog keeps it, so
 * it names no key.
 */
final class Unmeasurable extends RuntimeException {
  private static final long serialVersionUID = 1;

  Unmeasurable(String reason) {
    super(Training.withoutKey(reason), null, false, false);
  }

  /** A refusal is the model's fault or the rows', unlike the cluster's passing troubles. */
  static <T> T ifRefused(Supplier<T> work) {
    try {
      return work.get();
    } catch (FurrowException e) {
      throw e.code() == ErrorCode.REFUSED ? new Unmeasurable(e.getMessage()) : e;
    }
  }
}
