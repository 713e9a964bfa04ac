package dev.furrow.features.aggregate;

import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Types;
import dev.furrow.features.fold.Fold;
import dev.furrow.store.Block;
import java.math.BigInteger;

/** One feature's measures in a finished fold, and the place for its value. */
public interface FeatureMeasures {

  /** Stands for each of some features in turn. */
  interface Series extends FeatureMeasures {
    /** Moves to the next, or at first to the first, and returns false if there is none. */
    boolean next();
  }

  Fold fold();

  /** The first cell of one of {@link Aggregator#measures}. */
  int cell(int measure);

  default long firstCell(int measure) {
    return fold().cells()[cell(measure)];
  }

  /** The same place for the value, with measures that are at these cells of another fold. */
  FeatureMeasures measuredBy(Fold other, int[] cells);

  /** Of the field or expression that was aggregated. */
  FieldType fieldType();

  /** When the windows end. */
  long time();

  void set(long bits);

  /** Takes the value that has an order key, and 0.0 for -0.0. */
  default void setByKey(long key) {
    long orderMask = Types.orderMask(fieldType());
    set(orderMask == 0 ? key : Types.withoutNegativeZero(Types.orderKey(key, orderMask)));
  }

  void setText(String text);

  /** NaN and infinities are null. */
  void setNumber(double value);

  void setWide(BigInteger unscaled);

  /** Takes the aggregated field or expression of a row. */
  void setFrom(Block block, int row);

  void setNull();
}
