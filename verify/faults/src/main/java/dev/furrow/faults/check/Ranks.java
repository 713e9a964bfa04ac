package dev.furrow.faults.check;

import dev.furrow.core.Times;
import dev.furrow.faults.history.Row;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The aggregates that go by the order or frequency of one or more positive numbers. */
final class Ranks {
  private Ranks() {}

  static long ninthDecile(LongStream amounts) {
    long[] sorted = amounts.sorted().toArray();
    return sorted[Math.ceilDiv(9 * sorted.length, 10) - 1];
  }

  /** The middle of the numbers with the same seven leading bits, kept within the amounts' range. */
  static long approxNinthDecile(LongStream amounts) {
    long[] sorted = amounts.sorted().toArray();
    long exact = ninthDecile(Arrays.stream(sorted));
    long width = Math.max(1, Long.highestOneBit(exact) / 64);
    return Math.clamp(exact - exact % width + width / 2, sorted[0], sorted[sorted.length - 1]);
  }

  static long commonestHour(LongStream times) {
    int[] counts = new int[24];
    times.forEach(time -> counts[(int) (time / Times.HOUR % counts.length)]++);
    int commonest = 0;
    for (int hour = 1; hour < counts.length; hour++) {
      commonest = counts[hour] > counts[commonest] ? hour : commonest;
    }
    return commonest;
  }

  static @Nullable Long thirdLast(LongStream amounts) {
    long[] all = amounts.toArray();
    return all.length < 3 ? null : all[all.length - 3];
  }

  static LongStream lastOfEachShop(LongStream amounts) {
    Map<String, Long> last = new HashMap<>();
    amounts.forEachOrdered(amount -> last.put(Row.shop(amount), amount));
    return last.values().stream().mapToLong(Long::longValue);
  }

  static LongStream last(int count, LongStream amounts) {
    long[] all = amounts.toArray();
    return Arrays.stream(all, Math.max(0, all.length - count), all.length);
  }
}
