package dev.furrow.faults.check;

import dev.furrow.core.Times;
import dev.furrow.faults.history.Row;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Aggregates of type double: worked out in whole numbers, and rounded at the end. */
final class Exact {
  /** Enough to spell any tie between two doubles of these sizes. */
  private static final MathContext DIGITS = new MathContext(100);

  private Exact() {}

  static double sumOfRatios(long[] amounts) {
    BigInteger sum = BigInteger.ZERO;
    for (long amount : amounts) {
      double whole = Math.scalb(Row.ratio(amount), Row.RATIO_FRACTION_BITS);
      sum = sum.add(new BigDecimal(whole).toBigIntegerExact());
    }
    return Math.scalb(sum.doubleValue(), -Row.RATIO_FRACTION_BITS);
  }

  /** The least-squares change of the amounts for each day. */
  static @Nullable Double slope(long[] times, long[] amounts) {
    BigDecimal sumOfTimes = BigDecimal.ZERO;
    BigDecimal squares = BigDecimal.ZERO;
    BigDecimal products = BigDecimal.ZERO;
    for (int i = 0; i < times.length; i++) {
      BigDecimal time = BigDecimal.valueOf(times[i] - times[0]);
      sumOfTimes = sumOfTimes.add(time);
      squares = squares.add(time.multiply(time));
      products = products.add(time.multiply(BigDecimal.valueOf(amounts[i])));
    }
    BigDecimal count = BigDecimal.valueOf(times.length);
    BigDecimal sum = BigDecimal.valueOf(Arrays.stream(amounts).sum());
    BigDecimal run = squares.multiply(count).subtract(sumOfTimes.pow(2));
    BigDecimal rise = products.multiply(count).subtract(sumOfTimes.multiply(sum));
    return run.signum() == 0
        ? null
        : rise.multiply(BigDecimal.valueOf(Times.DAY)).divide(run, DIGITS).doubleValue();
  }

  static @Nullable Double varianceOfPrices(long[] amounts) {
    if (amounts.length < 2) {
      return null;
    }
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal squares = BigDecimal.ZERO;
    for (long amount : amounts) {
      sum = sum.add(Row.price(amount));
      squares = squares.add(Row.price(amount).pow(2));
    }
    BigDecimal count = BigDecimal.valueOf(amounts.length);
    return squares
        .multiply(count)
        .subtract(sum.pow(2))
        .divide(count.multiply(count.subtract(BigDecimal.ONE)), DIGITS)
        .doubleValue();
  }
}
