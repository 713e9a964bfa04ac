package dev.furrow.core.rows;

import static dev.furrow.core.rows.Words.EACH_BYTE;

import dev.furrow.core.FurrowException;
import java.math.BigDecimal;
import java.util.stream.LongStream;

/** Reads numbers exactly: a value that would have to be rounded is refused. */
public final class Decimals {
  /** What {@link #plain} gives for text that needs the general path. No 18 digits spell it. */
  static final long NOT_PLAIN = Long.MIN_VALUE;

  private static final int SAFE_DIGITS = 18;
  private static final int MOST_SHORT_SCALE = SAFE_DIGITS - Long.BYTES;
  private static final long[] POWERS =
      LongStream.iterate(1, power -> 10 * power).limit(MOST_SHORT_SCALE + 1).toArray();
  private static final int MAX_CHARS = 400;
  private static final int MAX_EXPONENT = 400;

  private Decimals() {}

  /** The unscaled value of short text such as {@code -12.5}, found without allocating. */
  static long plain(byte[] text, int offset, int length, int scale) {
    if (length > 0
        && length <= Long.BYTES
        && offset + Long.BYTES <= text.length
        && scale <= MOST_SHORT_SCALE) {
      long value = ofWord(Words.get(text, offset), length, scale);
      if (value != NOT_PLAIN) {
        return value;
      }
    }
    return digitByDigit(text, offset, length, scale);
  }

  /** Reads up to eight characters, with no branch that depends on them unless they are unusual. */
  private static long ofWord(long characters, int length, int scale) {
    int sign = ((((int) characters & 0xFF) ^ '-') - 1) >> 31;
    // The last character goes to the highest byte, with zeros before the first digit.
    int unused = Byte.SIZE * (Long.BYTES - length);
    long digits = ((characters ^ ('0' * EACH_BYTE)) & ~(sign & 0xFFL)) << unused;
    long others = ((digits + (0x7F - 9) * EACH_BYTE) | digits) & (EACH_BYTE << 7);
    long point = others >>> 7;
    int points = Long.bitCount(others);
    int places = (Long.numberOfLeadingZeros(others) >>> 3) & 7;
    if (points > 1
        || (digits & point * 0xFF) != point * ('.' ^ '0')
        || places > scale
        || length + sign == points) {
      return NOT_PLAIN;
    }
    long before = (point - 1) & -points;
    long value = (digits & before) << Byte.SIZE | (digits & ~(before | point * 0xFF));
    value = (value * 10 + (value >>> 8)) & 0x00FF_00FF_00FF_00FFL;
    value = (value * 100 + (value >>> 16)) & 0x0000_FFFF_0000_FFFFL;
    value = (value * 10_000 + (value >>> 32)) & 0xFFFF_FFFFL;
    return (value * POWERS[scale - places] ^ sign) - sign;
  }

  private static long digitByDigit(byte[] text, int offset, int length, int scale) {
    boolean negative = length > 0 && text[offset] == '-';
    long value = 0;
    int digits = 0;
    int places = -1;
    for (int i = negative ? offset + 1 : offset; i < offset + length; i++) {
      byte next = text[i];
      if (next == '.' && places < 0) {
        places = 0;
      } else if (next < '0' || next > '9' || (places == scale && next != '0')) {
        return NOT_PLAIN;
      } else if (places < scale) {
        value = value * 10 + (next - '0');
        digits++;
        places += places < 0 ? 0 : 1;
      }
    }
    int missing = scale - Math.max(places, 0);
    if (digits == 0 || digits + missing > SAFE_DIGITS) {
      return NOT_PLAIN;
    }
    for (int i = 0; i < missing; i++) {
      value *= 10;
    }
    return negative ? -value : value;
  }

  public static BigDecimal parse(String text) {
    try {
      if (text.length() <= MAX_CHARS) {
        return bounded(new BigDecimal(text.replace('\u2212', '-'))); // The typeset minus sign.
      }
    } catch (NumberFormatException e) {
      if (text.indexOf(',') >= 0) {
        throw Cell.bad(text, "has a comma; write a point before the decimals, and no separators");
      }
    }
    throw Cell.bad(text, "is not a number");
  }

  /** Refuses an exponent that would take long, and much memory, to expand. */
  static BigDecimal bounded(BigDecimal number) {
    if (number.scale() > MAX_EXPONENT || number.scale() < -MAX_EXPONENT) {
      throw Cell.bad(number, "is out of range");
    }
    return number;
  }

  static long unscaled(BigDecimal number, int scale) {
    if (number.stripTrailingZeros().scale() > scale) {
      throw scale == 0
          ? notWhole(number)
          : Cell.bad(number, "has more than " + scale + " decimal places, and is never rounded");
    }
    try {
      return number.movePointRight(scale).longValueExact();
    } catch (ArithmeticException e) {
      throw Cell.bad(
          number, "is out of range; the largest is " + BigDecimal.valueOf(Long.MAX_VALUE, scale));
    }
  }

  /** The digits of a whole number, however it was written. */
  static String wholeText(BigDecimal number) {
    BigDecimal whole = number.stripTrailingZeros();
    if (whole.scale() > 0) {
      throw notWhole(number);
    }
    return whole.toPlainString();
  }

  private static FurrowException notWhole(BigDecimal number) {
    return Cell.bad(number, "is not a whole number");
  }
}
