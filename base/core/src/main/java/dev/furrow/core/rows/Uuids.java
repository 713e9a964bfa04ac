package dev.furrow.core.rows;

import static dev.furrow.core.rows.Words.EACH_BYTE;

/**
 * Turns the canonical spelling of a UUID, in lower case and with four hyphens, into two longs and
 * back. Compared without sign, the longs are in the order of the texts. Any other spelling is
 * another id, and stays text.
 */
public final class Uuids {
  static final int LENGTH = 36;

  private static final long NIBBLES = 0x0F * EACH_BYTE;
  private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;
  private static final long EVEN_QUARTERS = 0x0000_FFFF_0000_FFFFL;
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  private Uuids() {}

  public static boolean isCanonical(byte[] text, int at, int length) {
    return length == LENGTH
        && ((text[at + 8] ^ '-') | (text[at + 13] ^ '-')) == 0
        && ((text[at + 18] ^ '-') | (text[at + 23] ^ '-')) == 0
        && (misspelt(Words.get(text, at))
                | misspelt(twoGroups(text, at + 9))
                | misspelt(twoGroups(text, at + 19))
                | misspelt(Words.get(text, at + 28)))
            == 0;
  }

  public static long high(byte[] text, int at) {
    return value(Words.get(text, at)) << 32 | value(twoGroups(text, at + 9));
  }

  public static long low(byte[] text, int at) {
    return value(twoGroups(text, at + 19)) << 32 | value(Words.get(text, at + 28));
  }

  public static byte[] spell(long high, long low) {
    byte[] text = new byte[LENGTH];
    Words.set(text, 0, digits(high >>> 32));
    putTwoGroups(text, 9, digits(high));
    putTwoGroups(text, 19, digits(low >>> 32));
    Words.set(text, 28, digits(low));
    text[8] = text[13] = text[18] = text[23] = '-';
    return text;
  }

  /** The four digits on each side of a hyphen. */
  private static long twoGroups(byte[] text, int at) {
    return (Words.get(text, at) & LOW_HALF) | Words.get(text, at + 5) << 32;
  }

  private static void putTwoGroups(byte[] text, int at, long digits) {
    Words.set(text, at, digits);
    Words.set(text, at + 5, digits >>> 32);
  }

  /** Zero if each of eight characters is the digit that spells its own value. */
  private static long misspelt(long digits) {
    return spellNibbles(nibbles(digits)) ^ digits;
  }

  private static long nibbles(long digits) {
    return ((digits & NIBBLES) + 9 * ((digits >>> 6) & EACH_BYTE)) & NIBBLES;
  }

  private static long spellNibbles(long nibbles) {
    long letters = ((nibbles + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return nibbles + '0' * EACH_BYTE + ('a' - '0' - 10) * letters;
  }

  private static long value(long digits) {
    long bits = Long.reverseBytes(nibbles(digits));
    bits = (bits | bits >>> 4) & EVEN_BYTES;
    bits = (bits | bits >>> 8) & EVEN_QUARTERS;
    return (bits | bits >>> 16) & LOW_HALF;
  }

  /** Spells the low half of a value. */
  private static long digits(long value) {
    long bits = value & LOW_HALF;
    bits = (bits | bits << 16) & EVEN_QUARTERS;
    bits = (bits | bits << 8) & EVEN_BYTES;
    return spellNibbles(Long.reverseBytes((bits | bits << 4) & NIBBLES));
  }
}
