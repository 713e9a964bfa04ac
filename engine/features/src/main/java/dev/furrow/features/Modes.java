package dev.furrow.features;

import java.util.Arrays;

/** How each value of a read is to be found. A derived one takes the greatest of those it uses. */
final class Modes {
  static final byte AS_SERVED = 0;
  static final byte SIMULATED = 1;

  /** Simulated, and being read in the present pass. */
  static final byte SIMULATING = 2;

  static final byte NOT_AT_ALL = 3;

  private final Values values;
  // The two bits of each value's mode.
  private long[] low = {};
  private long[] high = {};

  /** As they nearly always are. */
  private boolean allAsServed = true;

  Modes(Values values) {
    this.values = values;
  }

  void reset(Plan plan) {
    if (Long.SIZE * low.length < plan.types.length) {
      low = new long[Math.ceilDiv(plan.types.length, Long.SIZE)];
      high = new long[low.length];
    }
    if (!allAsServed) {
      Arrays.fill(low, 0);
      Arrays.fill(high, 0);
      allAsServed = true;
    }
  }

  byte of(int index) {
    return allAsServed
        ? AS_SERVED
        : (byte) (((low[index >> 6] >>> index) & 1) | ((high[index >> 6] >>> index) & 1) << 1);
  }

  void set(int index, byte mode) {
    long changes = of(index) ^ mode;
    low[index >> 6] ^= (changes & 1) << index;
    high[index >> 6] ^= (changes >> 1) << index;
    allAsServed &= mode == AS_SERVED;
  }

  void set(Places places, byte mode) {
    places.setIn(low, (mode & 1) != 0);
    places.setIn(high, (mode & 2) != 0);
    allAsServed &= mode == AS_SERVED;
  }

  /** Gives a group a mode and the marks that go with it, unless its gaps leave nothing to read. */
  void assign(Availability.Group group, byte wanted, GapEffect effect) {
    byte mode = effect == GapEffect.NOT_AVAILABLE ? NOT_AT_ALL : wanted;
    if (mode == AS_SERVED && effect == GapEffect.NONE) {
      return;
    }
    set(group.places(), mode);
    if (mode == SIMULATED) {
      values.markSimulated(group.places());
    } else if (mode == NOT_AT_ALL) {
      values.setNulls(group.indexes(), Status.NOT_AVAILABLE);
    }
    if (effect == GapEffect.DEGRADED) {
      values.markDegraded(group.indexes());
    }
  }

  /** How many of some values have a mode. */
  int count(Places places, byte mode) {
    if (allAsServed) {
      return mode == AS_SERVED ? places.size() : 0;
    }
    int count = 0;
    for (int i = 0; i < places.words().length; i++) {
      int word = places.words()[i];
      long others = (low[word] ^ -(mode & 1)) | (high[word] ^ -(mode >> 1));
      count += Long.bitCount(places.masks()[i] & ~others);
    }
    return count;
  }
}
