import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Three ways to sum one column under many filters. It needs AVX-512. */
public class SumKernels {
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
  static final int WIRES = 300;

  final Random random = new Random(1);
  final int[] values = random.ints(1024, 0, 100_000).toArray();
  final long[] wires = random.longs(16 * WIRES).toArray();
  final long[] selected = random.longs(16).toArray();
  final int[] operands = random.ints(256, 0, WIRES).toArray();
  final long[] cells = new long[128];
  final int[] tables = new int[4096];
  final int[] masks = new int[16 * 32];
  final int[] results = new int[16];

  long passing(int step, int word) {
    int at = word * WIRES;
    return wires[at + operands[2 * step]] & wires[at + operands[2 * step + 1]] & selected[word];
  }

  /** As the product does. */
  void oneFilter(int steps, int used) {
    for (int step = 0; step < steps; step++) {
      IntVector sums = IntVector.zero(INTS);
      for (int rest = used; rest != 0; rest &= rest - 1) {
        int word = Integer.numberOfTrailingZeros(rest);
        long bits = passing(step, word);
        for (int lane = 0; lane < 64; lane += 16) {
          IntVector next = IntVector.fromArray(INTS, values, 64 * word + lane);
          sums = IntVector.zero(INTS).blend(next, VectorMask.fromLong(INTS, bits >>> lane)).add(sums);
        }
      }
      cells[step] += IntVector.zero(INTS).add(sums).reduceLanes(ADD);
    }
  }

  void twoFilters(int steps, int used) {
    for (int step = 0; step < steps; step += 2) {
      IntVector sums = IntVector.zero(INTS);
      IntVector others = IntVector.zero(INTS);
      for (int rest = used; rest != 0; rest &= rest - 1) {
        int word = Integer.numberOfTrailingZeros(rest);
        long bits = passing(step, word);
        long more = passing(step + 1, word);
        for (int lane = 0; lane < 64; lane += 16) {
          IntVector next = IntVector.fromArray(INTS, values, 64 * word + lane);
          sums = IntVector.zero(INTS).blend(next, VectorMask.fromLong(INTS, bits >>> lane)).add(sums);
          others = IntVector.zero(INTS).blend(next, VectorMask.fromLong(INTS, more >>> lane)).add(others);
        }
      }
      cells[step] += IntVector.zero(INTS).add(sums).reduceLanes(ADD);
      cells[step + 1] += IntVector.zero(INTS).add(others).reduceLanes(ADD);
    }
  }

  /** A vector has the sums of all subsets of four rows, and each lane looks up one filter's. */
  void subsetTables(int steps, int used) {
    int words = Integer.bitCount(used);
    IntVector lanes = IntVector.zero(INTS).addIndex(1);
    for (int row = 0; row < 64 * words; row += 4) {
      lanes.and(1).neg().and(values[row])
          .add(lanes.lanewise(LSHR, 1).and(1).neg().and(values[row + 1]))
          .add(lanes.lanewise(LSHR, 2).and(1).neg().and(values[row + 2]))
          .add(lanes.lanewise(LSHR, 3).neg().and(values[row + 3]))
          .intoArray(tables, 4 * row);
    }
    for (int first = 0; first < steps; first += 16) {
      int count = Math.min(16, steps - first);
      for (int word = 0; word < words; word++) {
        for (int lane = 0; lane < count; lane++) {
          long bits = passing(first + lane, word);
          masks[32 * word + lane] = (int) bits;
          masks[32 * word + 16 + lane] = (int) (bits >>> 32);
        }
      }
      lookUp(2 * words);
      for (int lane = 0; lane < count; lane++) {
        cells[first + lane] += results[lane];
      }
    }
  }

  void lookUp(int halves) {
    IntVector sums = IntVector.zero(INTS);
    for (int half = 0; half < halves; half++) {
      IntVector bits = IntVector.fromArray(INTS, masks, 16 * half);
      for (int four = 0; four < 8; four++) {
        IntVector table = IntVector.fromArray(INTS, tables, 128 * half + 16 * four);
        sums = bits.lanewise(LSHR, 4 * four).selectFrom(table).add(sums);
      }
    }
    IntVector.zero(INTS).add(sums).intoArray(results, 0);
  }

  interface Kernel {
    void run(int steps, int used);
  }

  void time(String name, Kernel kernel, int steps, int words) {
    int calls = 100_000_000 / steps / words;
    Arrays.fill(cells, 0);
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int call = 0; call < calls; call++) {
      kernel.run(steps, (1 << words) - 1);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    System.out.printf(
        "%s, %d filters, %d rows: %d ns; sum %d%n",
        name, steps, 64 * words, nanos / calls, Arrays.stream(cells).sum() / calls);
  }

  public static void main(String[] args) {
    SumKernels lab = new SumKernels();
    for (int round = 0; round < 6; round++) {
      int steps = round % 2 == 0 ? 80 : 10;
      int words = round % 2 == 0 ? 10 : 3;
      lab.time("one", lab::oneFilter, steps, words);
      lab.time("two", lab::twoFilters, steps, words);
      lab.time("tables", lab::subsetTables, steps, words);
    }
  }
}
