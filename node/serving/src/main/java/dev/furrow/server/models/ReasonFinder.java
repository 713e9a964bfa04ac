package dev.furrow.server.models;

import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Reasons;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ReasonCode;
import dev.furrow.scorers.Scorer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a score's reasons by scoring again for each code, and so works for any model. */
public final class ReasonFinder {
  private static final long LONG_WORK_NANOS = Duration.ofMillis(2).toNanos();

  private record Code(String name, int[] columns) {}

  private final Scorer scorer;
  private final List<Code> codes = new ArrayList<>();
  private final double[] baseline;
  private final int adverseSign;

  private ReasonFinder(ModelSpec spec, Reasons reasons, Scorer scorer) {
    this.scorer = scorer;
    adverseSign = reasons.adverse() == Reasons.Adverse.HIGHER ? 1 : -1;
    baseline = new double[spec.features().size()];
    Map<String, Integer> columns = new HashMap<>();
    for (int column = 0; column < baseline.length; column++) {
      String name = spec.features().get(column).label();
      columns.put(name, column);
      baseline[column] = Objects.requireNonNullElse(reasons.baseline().get(name), Double.NaN);
    }
    reasons
        .codes()
        .forEach(
            (code, names) ->
                codes.add(
                    new Code(
                        code,
                        names.stream()
                            .mapToInt(name -> Objects.requireNonNull(columns.get(name)))
                            .toArray())));
  }

  /** Null if the manifest has no reasons. */
  public static @Nullable ReasonFinder of(ModelSpec spec, @Nullable Scorer scorer) {
    return scorer != null && spec.reasons() instanceof Reasons reasons
        ? new ReasonFinder(spec, reasons, scorer)
        : null;
  }

  /** See {@link #find(double[], double, int, Runnable)}. */
  public List<ReasonCode> find(double[] row, double score, int most) {
    return find(row, score, most, () -> {});
  }

  /**
   * The adverse reasons, largest first. Throws REFUSED if the model gives no score at a baseline.
   *
   * @param onLongWork runs, and may throw, once this has taken too long for an event loop
   */
  public List<ReasonCode> find(double[] row, double score, int most, Runnable onLongWork) {
    long began = System.nanoTime();
    List<ReasonCode> adverse = new ArrayList<>();
    double[] changed = new double[row.length];
    for (Code code : codes) {
      if (System.nanoTime() - began > LONG_WORK_NANOS) {
        onLongWork.run();
      }
      System.arraycopy(row, 0, changed, 0, row.length);
      for (int column : code.columns()) {
        changed[column] = baseline[column];
      }
      double weight = score - scorer.scoreOrNaN(changed);
      if (!Double.isFinite(weight)) {
        throw FurrowException.refused(
            "the model gives no score with the features of the reason %s at their baseline"
                .formatted(code.name()));
      }
      if (weight * adverseSign > 0) {
        adverse.add(new ReasonCode(code.name(), weight));
      }
    }
    // The sort is stable, so ties keep the manifest's order.
    adverse.sort(Comparator.comparingDouble(reason -> -Math.abs(reason.weight())));
    return List.copyOf(adverse.subList(0, Math.min(most, adverse.size())));
  }
}
