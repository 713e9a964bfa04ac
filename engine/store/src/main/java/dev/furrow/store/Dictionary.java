package dev.furrow.store;

/**
 * Codes for the common values of one string field. Memory and all segments of a table share it, and
 * it only grows, so whatever is worked out from a code holds for as long as this object lives.
 *
 * <p>Other values are stored in their block as text. A value may get its code after rows with it
 * were stored, so a text and a code can stand for the same value.
 */
public interface Dictionary {
  int MAX_SIZE = 1 << 18;

  /** Codes run from 0 to just under this. */
  int size();

  /** The value's code, or -1 if it has none yet. */
  int codeOf(String value);

  /** The codes below this outlast a crash, so only they may go into derived files. */
  int savedSize();

  String text(int code);

  /** The {@linkplain dev.furrow.core.EntityKey#hash(byte[], int, int) hash} of a value's UTF-8. */
  long hashOf(int code);
}
