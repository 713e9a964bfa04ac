package dev.furrow.features.fold;

import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;

/**
 * Flajolet and Martin's bitmaps. A hash sets one bit, in a level that gets half as many hashes as
 * the one before. The estimate is the number of hashes that would on average set as many bits
 * (Lang's ICON), and is off by 0.63% as a rule. <b>Reads must give the same number forever, so
 * neither the sizes nor the arithmetic may change.</b>
 *
 * <p>A level is saved as how many bits it has, and then their places if they are few, nothing if it
 * is full, or else its words.
 */
final class HashBits {
  private static final int LEVEL_BITS = 12_288;
  private static final int LEVEL_WORDS = LEVEL_BITS / Long.SIZE;

  /** The last takes all rarer hashes too, which are as many as its own. */
  private static final int LEVELS = 20;

  private static final int FEW_BITS = LEVEL_BITS / 64;

  private long[] words = {};

  /** Call it before any other use. */
  void clear() {
    if (words.length == 0) {
      words = new long[LEVELS * LEVEL_WORDS];
    } else {
      Arrays.fill(words, 0);
    }
  }

  void add(long hash) {
    set(bitOf(hash));
  }

  boolean contains(long hash) {
    int bit = bitOf(hash);
    return (words[bit >> 6] >>> bit & 1) != 0;
  }

  boolean containsAll(HashBits other) {
    long lacking = 0;
    for (int word = 0; word < words.length; word++) {
      lacking |= other.words[word] & ~words[word];
    }
    return lacking == 0;
  }

  static int bitOf(long hash) {
    int level = Long.numberOfTrailingZeros(hash | (1L << (LEVELS - 1)));
    return level * LEVEL_BITS + (int) (((hash >>> 32) * LEVEL_BITS) >>> 32);
  }

  private void set(int bit) {
    words[bit >> 6] |= 1L << bit;
  }

  void set(int bit, boolean isSet) {
    words[bit >> 6] = (words[bit >> 6] & ~(1L << bit)) | (isSet ? (1L << bit) : 0);
  }

  void copy(HashBits other) {
    clear();
    System.arraycopy(other.words, 0, words, 0, words.length);
  }

  /** By Newton's method, which climbs to the root of a concave function without passing it. */
  long estimate() {
    int set = Math.min(bitsIn(0, words.length), LEVELS * LEVEL_BITS - 1);
    double hashes = set;
    double step;
    do {
      // For one bit of a level: the chance that a hash sets it, and that any has.
      double chance = 1.0 / LEVEL_BITS / (1 << (LEVELS - 1));
      double isSet = -StrictMath.expm1(-hashes * chance);
      double expected = isSet;
      double slope = chance * (1 - isSet);
      for (int level = LEVELS - 2; level >= 0; level--) {
        expected += isSet;
        slope += chance * (1 - isSet);
        isSet *= 2 - isSet;
        chance *= 2;
      }
      step = ((double) set / LEVEL_BITS - expected) / slope;
      hashes += step;
    } while (step > 0.25);
    return Math.round(hashes);
  }

  private int bitsIn(int firstWord, int endWord) {
    int count = 0;
    for (int word = firstWord; word < endWord; word++) {
      count += Long.bitCount(words[word]);
    }
    return count;
  }

  void save(Buffer tail) {
    for (int first = 0; first < words.length; first += LEVEL_WORDS) {
      int count = bitsIn(first, first + LEVEL_WORDS);
      tail.varint(count);
      for (int word = 0; count > 0 && count < LEVEL_BITS && word < LEVEL_WORDS; word++) {
        if (count > FEW_BITS) {
          tail.fixed(words[first + word], Long.BYTES);
          continue;
        }
        for (long rest = words[first + word]; rest != 0; rest &= rest - 1) {
          tail.fixed(word << 6 | Long.numberOfTrailingZeros(rest), Short.BYTES);
        }
      }
    }
  }

  void merge(Buffer.Cursor saved) {
    byte[] bytes = saved.bytes();
    for (int first = 0; first < words.length; first += LEVEL_WORDS) {
      int count = saved.count();
      if (count == LEVEL_BITS) {
        Arrays.fill(words, first, first + LEVEL_WORDS, -1);
      } else if (count > FEW_BITS) {
        int at = saved.skip(Long.BYTES * LEVEL_WORDS);
        for (int word = 0; word < LEVEL_WORDS; word++) {
          words[first + word] |= Buffer.longAt(bytes, at + Long.BYTES * word);
        }
      } else {
        int at = saved.skip(Short.BYTES * count);
        for (int i = 0; i < count; i++) {
          set(Long.SIZE * first + (char) Buffer.longAt(bytes, at + Short.BYTES * i));
        }
      }
    }
  }

  long bytes() {
    return (long) Long.BYTES * words.length;
  }
}
