package dev.furrow.features.fold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.Types;
import dev.furrow.store.bytes.Buffer;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SketchesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {129, 149, 199, 1_000, 10_000, 50_000, 300_000})
  void aDistinctCountIsWithinTwoPercentIn99CasesOf100(int count) {
    long misses =
        random
            .longs(1_000)
            .filter(first -> Math.abs(sketch(first, count).estimate() - count) * 50 > count)
            .count();

    assertThat(misses).isLessThan(10);
  }

  @Test
  void aDistinctCountIsExactAtFirst() {
    for (int count = 0; count <= 128; count++) {
      assertThat(sketch(random.nextLong(), count).estimate()).isEqualTo(count);
    }
  }

  /** Decisions that used these numbers must replay in every later release. */
  @Test
  void distinctCountsAreFrozen() {
    assertThat(
            IntStream.of(1_000, 100_000, 10_000_000, 1 << 29)
                .mapToObj(count -> sketch(0, count).estimate()))
        .containsExactly(997L, 99_529L, 10_056_168L, 535_011_814L);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 60, 100, 500, 20_000, 1_000_000})
  void overlappingPartsMergeToTheBytesOfTheWhole(int size) {
    DistinctSketch merged = sketch(size, 5);
    for (DistinctSketch part : new DistinctSketch[] {sketch(size / 2, size), sketch(0, size)}) {
      merged.merge(new Buffer.Cursor().at(saved(part), 0));
    }

    assertThat(saved(merged)).isEqualTo(saved(sketch(0, size + size / 2)));
  }

  @Test
  void aBucketsMiddleIsWithinOnePercentOfAnyOfItsNumbers() {
    Histogram histogram = new Histogram();
    LongStream.concat(
            LongStream.of(0, 1, -1, Long.MAX_VALUE, Long.MIN_VALUE),
            random.longs(20_000).map(bits -> bits >> random.nextInt(Long.SIZE)))
        .forEach(
            key -> {
              assertThat(BigDecimal.valueOf(middle(histogram, FieldType.LONG, key)))
                  .isCloseTo(BigDecimal.valueOf(key), withinPercentage(0.8));
              if (Double.isFinite(asDouble(key))) {
                assertThat(new BigDecimal(asDouble(middle(histogram, FieldType.DOUBLE, key))))
                    .isCloseTo(new BigDecimal(asDouble(key)), withinPercentage(0.8));
              }
            });
  }

  private static double asDouble(long key) {
    return Double.longBitsToDouble(Types.orderKey(key, Types.orderMask(FieldType.DOUBLE)));
  }

  private static long middle(Histogram histogram, FieldType type, long key) {
    histogram.begin(
        new Measure(Measure.Kind.HISTOGRAM, Condition.always(), new Expr.Variable(0, type)), 0);
    histogram.addKey(key);
    return histogram.keyAt(1);
  }

  private static DistinctSketch sketch(long first, int count) {
    DistinctSketch sketch = new DistinctSketch();
    for (int i = 0; i < count; i++) {
      sketch.addHash(DistinctSketch.hashOfNumber(first + i));
    }
    return sketch;
  }

  private static byte[] saved(Partial partial) {
    Buffer bytes = new Buffer();
    assertThat(partial.save(bytes)).isTrue();
    return bytes.toPaddedArray();
  }
}
