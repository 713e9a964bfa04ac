package dev.furrow.features.aggregate;

import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.features.exact.DoubleSums;
import dev.furrow.features.exact.IntegerSums;
import dev.furrow.features.exact.Limbs;
import dev.furrow.features.exact.Rounding;
import dev.furrow.features.fold.Measure;
import dev.furrow.features.fold.Measure.Kind;
import java.math.BigInteger;
import java.util.List;

/** The exact least-squares change for each 24 hours, rounded once. */
record Slope() implements Aggregator {
  @Override
  public boolean accepts(FieldType field) {
    return field.numeric();
  }

  @Override
  public FieldType type(FieldType field) {
    return FieldType.DOUBLE;
  }

  @Override
  public List<Measure> measures(Aggregation of) {
    return List.of(
        of.ofRows(Kind.COUNT),
        of.ofRows(Kind.SUM),
        of.ofRows(Kind.SQUARES),
        of.sum(),
        of.ofValues(isDouble(of.of().type()) ? Kind.DOUBLE_MOMENT : Kind.MOMENT));
  }

  @Override
  public void finish(FeatureMeasures outcome) {
    BigInteger count = BigInteger.valueOf(outcome.firstCell(0));
    BigInteger times = wide(outcome, 1, IntegerSums.SUM_CELLS);
    BigInteger spread =
        count.multiply(wide(outcome, 2, IntegerSums.SQUARE_CELLS)).subtract(times.pow(2));
    if (spread.signum() == 0) {
      outcome.setNull();
      return;
    }
    boolean isDouble = isDouble(outcome.fieldType());
    BigInteger values = wide(outcome, 3, isDouble ? DoubleSums.SUM_CELLS : IntegerSums.SUM_CELLS);
    BigInteger moment =
        wide(outcome, 4, isDouble ? DoubleSums.PRODUCT_CELLS : IntegerSums.SQUARE_CELLS);
    outcome.setNumber(
        Rounding.ratio(
            count
                .multiply(moment)
                .subtract(times.multiply(values))
                .multiply(BigInteger.valueOf(Times.DAY)),
            spread.multiply(BigInteger.TEN.pow(outcome.fieldType().scale())),
            isDouble ? DoubleSums.UNIT_EXPONENT : 0));
  }

  private static BigInteger wide(FeatureMeasures outcome, int measure, int length) {
    long[] cells = outcome.fold().cells();
    int cell = outcome.cell(measure);
    return Limbs.valueOf(cells, cell, length);
  }

  private static boolean isDouble(FieldType type) {
    return type.equals(FieldType.DOUBLE);
  }
}
