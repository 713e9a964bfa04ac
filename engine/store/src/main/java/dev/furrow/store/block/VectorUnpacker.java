package dev.furrow.store.block;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Unpacks cells of up to 25 bits, a vector at a time. */
final class VectorUnpacker {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);
  private static final IntVector LANE_NUMBERS = IntVector.zero(INTS).addIndex(1);

  private VectorUnpacker() {}

  static boolean isNative() {
    return ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN
        && (INTS.vectorBitSize() == 256 || INTS.vectorBitSize() == 512);
  }

  /** Reads and writes whole vectors, so both arrays need slack past the last cell. */
  static void unpack(
      byte[] body, int cellsAt, int bits, int base, int from, int to, int[] target, int offset) {
    int firstBit = from * bits;
    // A vector's cells end on a byte, so every step finds its cells in the same places.
    IntVector starts = LANE_NUMBERS.mul(bits).add(firstBit & 7);
    IntVector lowWords = starts.lanewise(LSHR, 5);
    IntVector highWords = lowWords.add(1);
    IntVector lowShifts = starts.and(31);
    IntVector highShifts = lowShifts.lanewise(XOR, 31);
    int mask = (1 << bits) - 1;
    int at = cellsAt + (firstBit >>> 3);
    for (int done = 0; done < to - from; done += INTS.length(), at += bits * (INTS.length() / 8)) {
      IntVector words = ByteVector.fromArray(BYTES, body, at).reinterpretAsInts();
      lowWords
          .selectFrom(words)
          .lanewise(LSHR, lowShifts)
          .or(highWords.selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, highShifts))
          .and(mask)
          .add(base)
          .intoArray(target, offset + done);
    }
  }

  /**
   * Takes a cell out of each of some {@link RowWords}.
   *
   * @param first where the halves are in which the cells start
   */
  static void extract(
      int[] halves, int first, int count, int shift, int mask, int base, int[] target, int offset) {
    for (int done = 0; done < count; done += INTS.length()) {
      IntVector.fromArray(INTS, halves, first + done)
          .lanewise(LSHR, shift)
          .or(
              IntVector.fromArray(INTS, halves, count + done)
                  .lanewise(LSHL, 1)
                  .lanewise(LSHL, 31 - shift))
          .and(mask)
          .add(base)
          .intoArray(target, offset + done);
    }
  }
}
