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
  private byte[] modes = {};

  /** As they nearly always are. */
  private boolean allAsServed = true;

  Modes(Values values) {
    this.values = values;
  }

  void reset(Plan plan) {
    if (modes.length < plan.types.length) {
      modes = new byte[plan.types.length];
    }
    if (!allAsServed) {
      Arrays.fill(modes, AS_SERVED);
      allAsServed = true;
    }
  }

  byte of(int index) {
    return allAsServed ? AS_SERVED : modes[index];
  }

  void set(int index, byte mode) {
    modes[index] = mode;
    allAsServed &= mode == AS_SERVED;
  }

  /** Gives a group a mode and the marks that go with it, unless its gaps leave nothing to read. */
  void assign(Availability.Group group, byte wanted, GapEffect effect) {
    byte mode = effect == GapEffect.NOT_AVAILABLE ? NOT_AT_ALL : wanted;
    if (mode == AS_SERVED && effect == GapEffect.NONE) {
      return;
    }
    for (int index : group.indexes()) {
      set(index, mode);
      if (mode == SIMULATED) {
        values.markSimulated(index);
      } else if (mode == NOT_AT_ALL) {
        values.setNull(index, Status.NOT_AVAILABLE);
      }
    }
    if (effect == GapEffect.DEGRADED) {
      values.markDegraded(group.indexes());
    }
  }

  /** How many of some values have a mode. */
  int count(int[] indexes, byte mode) {
    if (allAsServed) {
      return mode == AS_SERVED ? indexes.length : 0;
    }
    int count = 0;
    for (int index : indexes) {
      count += modes[index] == mode ? 1 : 0;
    }
    return count;
  }
}
