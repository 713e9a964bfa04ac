package dev.furrow.features.fold;

/**
 * Rations the large sets of values in one record of a summary. A read that lacks its set goes to
 * every run of its window, but every other model of the table reads the whole record too.
 */
final class LargeSets {
  /** A set with more values is never saved. */
  static final int MOST_VALUES = 4096;

  /** A set with no more is not rationed. */
  static final int USUAL_VALUES = 512;

  private static final int BYTES_PER_RECORD = 16 << 10;

  private int bytesLeft = BYTES_PER_RECORD;

  void beginRecord() {
    bytesLeft = BYTES_PER_RECORD;
  }

  /** Whether the record has room for a set, which then takes it. */
  boolean admit(int values, int bytes) {
    if (values <= USUAL_VALUES) {
      return true;
    }
    boolean fits = bytes <= bytesLeft;
    bytesLeft -= fits ? bytes : 0;
    return fits;
  }
}
