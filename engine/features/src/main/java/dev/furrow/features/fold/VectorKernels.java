package dev.furrow.features.fold;

import static dev.furrow.features.fold.NarrowSteps.CELL;
import static dev.furrow.features.fold.NarrowSteps.COUNT_CELL;
import static dev.furrow.features.fold.NarrowSteps.SCOPE;
import static dev.furrow.features.fold.NarrowSteps.STRIDE;
import static dev.furrow.features.fold.NarrowSteps.VALUES;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.furrow.features.exact.IntegerSums;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernels for narrow columns, on vectors of 256 or 512 bits.
 *
 * <p>No vector is passed to or returned from a method here. The compiler keeps a vector in a
 * register only within what it inlines, and would otherwise allocate each one. Nor is there any
 * branch that {@link KernelWarmUp} does not take, since the first to take it would throw the
 * compiled code away.
 *
 * <p>Nor is a method called on a vector that a loop carries round. Only a profile would tell its
 * class, and a busy JVM may compile a kernel that has none.
 */
final class VectorKernels {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();

  private VectorKernels() {}

  /** Sets each output wire to the rows whose value is over its key. */
  static void over(FoldColumn column, int[] keys, int[] outputs, Wires wires) {
    int[] values = column.ints();
    int start = column.start();
    for (int row = 0; row < column.size(); row += Long.SIZE) {
      long present = column.present(row >> 6);
      for (int i = 0; i < outputs.length; i++) {
        IntVector key = IntVector.broadcast(INTS, keys[i]);
        long rows = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LANES) {
          rows |=
              IntVector.fromArray(INTS, values, start + row + lane).compare(GT, key).toLong()
                  << lane;
        }
        wires.set(outputs[i], row >> 6, rows & present);
      }
    }
  }

  /** Sets each output wire to the rows whose value equals its key. */
  static void equal(FoldColumn column, int[] keys, int[] outputs, Wires wires) {
    int[] values = column.ints();
    int start = column.start();
    for (int row = 0; row < column.size(); row += Long.SIZE) {
      long present = column.present(row >> 6);
      for (int i = 0; i < outputs.length; i++) {
        IntVector key = IntVector.broadcast(INTS, keys[i]);
        long rows = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LANES) {
          rows |=
              IntVector.fromArray(INTS, values, start + row + lane).compare(EQ, key).toLong()
                  << lane;
        }
        wires.set(outputs[i], row >> 6, rows & present);
      }
    }
  }

  /**
   * Takes {@link NarrowSteps} of sums. A lane adds at most 128 narrow values, which an int holds.
   */
  static void addSums(
      int[] table, int from, int to, int[] values, Wires wires, Selection[] scopes, long[] cells) {
    for (int step = from; step < to; step += STRIDE) {
      Selection rows = scopes[table[step + SCOPE]];
      if (rows.isEmpty()) {
        continue;
      }
      int count = 0;
      IntVector sums = IntVector.zero(INTS);
      for (int rest = rows.used; rest != 0; rest &= rest - 1) {
        int first = table[step + VALUES] + (Integer.numberOfTrailingZeros(rest) << 6);
        long bits = NarrowSteps.passing(table, step, wires, rows, rest);
        count += Long.bitCount(bits);
        for (int lane = 0; lane < Long.SIZE; lane += LANES) {
          IntVector next = IntVector.fromArray(INTS, values, first + lane);
          sums =
              IntVector.zero(INTS).blend(next, VectorMask.fromLong(INTS, bits >>> lane)).add(sums);
        }
      }
      LongVector pairs = IntVector.zero(INTS).add(sums).reinterpretAsLongs();
      LongVector even = pairs.lanewise(LSHL, Integer.SIZE).lanewise(ASHR, Integer.SIZE);
      long sum = even.add(pairs.lanewise(ASHR, Integer.SIZE)).reduceLanes(ADD);
      IntegerSums.add(cells, table[step + CELL], sum);
      cells[table[step + COUNT_CELL]] += count;
    }
  }

  /** Takes those of sums of squares. A batch of narrow values has squares of at most 2^58. */
  static void addSquares(
      int[] table, int from, int to, int[] values, Wires wires, Selection[] scopes, long[] cells) {
    for (int step = from; step < to; step += STRIDE) {
      Selection rows = scopes[table[step + SCOPE]];
      if (rows.isEmpty()) {
        continue;
      }
      int count = 0;
      LongVector sums = LongVector.zero(LONGS);
      for (int rest = rows.used; rest != 0; rest &= rest - 1) {
        int first = table[step + VALUES] + (Integer.numberOfTrailingZeros(rest) << 6);
        long bits = NarrowSteps.passing(table, step, wires, rows, rest);
        count += Long.bitCount(bits);
        for (int lane = 0; lane < Long.SIZE; lane += LANES) {
          IntVector next = IntVector.fromArray(INTS, values, first + lane);
          LongVector pairs =
              IntVector.zero(INTS)
                  .blend(next, VectorMask.fromLong(INTS, bits >>> lane))
                  .reinterpretAsLongs();
          LongVector even = pairs.lanewise(LSHL, Integer.SIZE).lanewise(ASHR, Integer.SIZE);
          LongVector odd = pairs.lanewise(ASHR, Integer.SIZE);
          sums = even.mul(even).add(odd.mul(odd)).add(sums);
        }
      }
      IntegerSums.add(cells, table[step + CELL], LongVector.zero(LONGS).add(sums).reduceLanes(ADD));
      cells[table[step + COUNT_CELL]] += count;
    }
  }

  /** Takes those of maximums, and from some step on those of minimums. */
  static void raiseExtremes(
      int[] table,
      int from,
      int firstLeast,
      int to,
      int[] values,
      Wires wires,
      Selection[] scopes,
      long[] cells) {
    for (int step = from; step < to; step += STRIDE) {
      Selection rows = scopes[table[step + SCOPE]];
      if (rows.isEmpty()) {
        continue;
      }
      int count = 0;
      int flip = (firstLeast - 1 - step) >> 31;
      IntVector greatest = IntVector.broadcast(INTS, Integer.MIN_VALUE);
      for (int rest = rows.used; rest != 0; rest &= rest - 1) {
        int first = table[step + VALUES] + (Integer.numberOfTrailingZeros(rest) << 6);
        long bits = NarrowSteps.passing(table, step, wires, rows, rest);
        count += Long.bitCount(bits);
        for (int lane = 0; lane < Long.SIZE; lane += LANES) {
          IntVector next = IntVector.fromArray(INTS, values, first + lane).lanewise(XOR, flip);
          greatest =
              IntVector.broadcast(INTS, Integer.MIN_VALUE)
                  .blend(next, VectorMask.fromLong(INTS, bits >>> lane))
                  .max(greatest);
        }
      }
      long found = IntVector.zero(INTS).add(greatest).reduceLanes(MAX);
      long ofNoRows = (found - Integer.MIN_VALUE - 1) >> 63;
      long key = (found & ~ofNoRows) | (Long.MIN_VALUE & ofNoRows);
      int cell = table[step + CELL];
      cells[cell] = Math.max(cells[cell] ^ flip, key) ^ flip;
      cells[table[step + COUNT_CELL]] += count;
    }
  }

  /**
   * A bit for each value of some rows, as most dictionary codes allow.
   *
   * @return a negative number unless all are from 0 to 31
   */
  static long smallValues(FoldColumn column, Selection rows) {
    int[] values = column.ints();
    IntVector seen = IntVector.zero(INTS);
    IntVector usedBits = IntVector.zero(INTS);
    for (int rest = rows.used; rest != 0; rest &= rest - 1) {
      int word = Integer.numberOfTrailingZeros(rest);
      for (int lane = 0; lane < Long.SIZE; lane += LANES) {
        VectorMask<Integer> selected = VectorMask.fromLong(INTS, rows.words[word] >>> lane);
        IntVector next = IntVector.fromArray(INTS, values, column.start() + (word << 6) + lane);
        seen =
            IntVector.zero(INTS)
                .blend(IntVector.broadcast(INTS, 1).lanewise(LSHL, next), selected)
                .or(seen);
        usedBits = IntVector.zero(INTS).blend(next, selected).or(usedBits);
      }
    }
    long tooLarge =
        -(long) (IntVector.zero(INTS).or(usedBits).reduceLanes(OR) >>> 5) & Long.MIN_VALUE;
    return Integer.toUnsignedLong(IntVector.zero(INTS).or(seen).reduceLanes(OR)) | tooLarge;
  }
}
