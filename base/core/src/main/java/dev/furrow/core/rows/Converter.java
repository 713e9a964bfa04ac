package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/** The rules by which each form of input becomes a value of one type. */
abstract class Converter {
  private final String expected;

  Converter(String expected) {
    this.expected = expected;
  }

  /** Valid UTF-8, which must not change until the row has been used. */
  abstract void text(byte[] text, int offset, int length);

  abstract void decimal(BigDecimal value);

  /** The least difference between two numbers that must be kept apart. */
  double step() {
    return 1;
  }

  void numeral(byte[] text, int offset, int length) {
    text(text, offset, length);
  }

  void whole(long value) {
    decimal(BigDecimal.valueOf(value));
  }

  void bool(boolean value) {
    throw unexpected(value);
  }

  void instant(Instant value) {
    throw unexpected(value);
  }

  void localTime(LocalDateTime value) {
    throw unexpected(value);
  }

  void date(LocalDate value) {
    throw unexpected(value);
  }

  final FurrowException unexpected(Object value) {
    return Cell.bad(value, "is not " + expected);
  }

  private static boolean isBlank(byte[] text, int offset, int length) {
    return length == 0
        || (text[offset] <= ' ' && new String(text, offset, length, UTF_8).isBlank());
  }

  /** Hears of a text, and ignores any other single value. */
  static final class Word extends Converter {
    private final Consumer<String> target;

    Word(Consumer<String> target) {
      super("text");
      this.target = target;
    }

    @Override
    void text(byte[] text, int offset, int length) {
      target.accept(new String(text, offset, length, UTF_8));
    }

    @Override
    void decimal(BigDecimal value) {}

    @Override
    void bool(boolean value) {}
  }

  /** Text, for which a whole number stands with its digits. */
  static class Textual extends Converter {
    private static final byte[] UNAVAILABLE = "__debezium_unavailable_value".getBytes(UTF_8);

    private final Row.Text target;
    private final int maxBytes;
    private final boolean[] present;
    private final int field;
    private final byte[] digits = new byte[20];

    Textual(Row.Text target, int maxBytes, boolean[] present, int field) {
      super("text");
      this.target = target;
      this.maxBytes = maxBytes;
      this.present = present;
      this.field = field;
    }

    @Override
    void text(byte[] text, int offset, int length) {
      if (length > maxBytes) {
        throw FurrowException.badInput("the text is over the limit of " + maxBytes + " bytes");
      }
      if (length == UNAVAILABLE.length
          && Arrays.equals(text, offset, offset + length, UNAVAILABLE, 0, length)) {
        throw FurrowException.badInput(
            "is Debezium's placeholder for a value that the database did not log; have it log whole rows (REPLICA IDENTITY FULL), and send the row again");
      }
      target.set(text, offset, length);
      present[field] = true;
    }

    @Override
    void numeral(byte[] text, int offset, int length) {
      for (int i = offset; i < offset + length; i++) {
        if (text[i] < '0' || text[i] > '9') {
          String numeral = new String(text, offset, length, UTF_8);
          requireUnrounded(numeral);
          decimal(Decimals.parse(numeral));
          return;
        }
      }
      text(text, offset, length);
    }

    @Override
    void whole(long value) {
      int start = digits.length;
      for (long rest = value; rest != 0 || start == digits.length; rest /= 10) {
        digits[--start] = (byte) ('0' + Math.abs(rest % 10));
      }
      if (value < 0) {
        digits[--start] = '-';
      }
      text(digits, start, digits.length - start);
    }

    @Override
    void decimal(BigDecimal value) {
      set(Decimals.wholeText(value));
    }

    final void set(String spelt) {
      text(spelt.getBytes(UTF_8), 0, spelt.length());
    }

    /** A point or an exponent shows that the number has been a double, which holds 15 digits. */
    static void requireUnrounded(String numeral) {
      if (numeral.chars().skip(1).anyMatch(next -> next < '0' || next > '9')
          && Math.abs(Decimals.parse(numeral).doubleValue()) >= Cell.EXACT_DOUBLES) {
        throw Cell.bad(
            numeral, "is a floating-point number too large to be exact; export the column as text");
      }
    }
  }

  /** The name of a holdout's group, for which any single value will do. */
  static final class Group extends Textual {
    Group(Row.Text target, int maxBytes, boolean[] present, int field) {
      super(target, maxBytes, present, field);
    }

    @Override
    void decimal(BigDecimal value) {
      set(value.stripTrailingZeros().toPlainString());
    }

    @Override
    void bool(boolean value) {
      set(Boolean.toString(value));
    }

    @Override
    void instant(Instant value) {
      set(value.toString());
    }

    @Override
    void localTime(LocalDateTime value) {
      set(value.toString());
    }

    @Override
    void date(LocalDate value) {
      set(value.toString());
    }
  }

  /** An entity key or an event id, unless it shows that it was rounded on its way. */
  static final class Key extends Textual {
    private static final int EXACT_DIGITS = 15;
    private static final Pattern SHORTENED =
        Pattern.compile("\\d[.,]\\d+[eE]\\+?\\d\\d?|\\d[eE]\\+\\d\\d");
    private static final Pattern WHOLE_DOUBLE = Pattern.compile("[1-9]\\d+\\.0");

    Key(Row.Text target, int maxBytes) {
      this(target, maxBytes, new boolean[1], 0);
    }

    Key(Row.Text target, int maxBytes, boolean[] present, int field) {
      super(target, maxBytes, present, field);
    }

    @Override
    void text(byte[] text, int offset, int length) {
      if (length >= 5
          && (text[offset + 1] == '.' || text[offset + 1] == ',' || text[offset + 2] == '+')) {
        String key = new String(text, offset, length, UTF_8);
        if (SHORTENED.matcher(key).matches()) {
          throw Cell.bad(key, "is a key that a spreadsheet has rounded; export the column as text");
        }
      }
      if (length > EXACT_DIGITS && text[offset + length - 2] == '.') {
        String key = new String(text, offset, length, UTF_8);
        if (WHOLE_DOUBLE.matcher(key).matches()) {
          requireUnrounded(key);
        }
      }
      super.text(text, offset, length);
    }
  }

  /** A long or a decimal. */
  static final class Exact extends Converter {
    private final int scale;
    private final LongConsumer target;

    Exact(int scale, LongConsumer target) {
      super("a number");
      this.scale = scale;
      this.target = target;
    }

    @Override
    double step() {
      return Math.pow(10, -scale);
    }

    @Override
    void text(byte[] text, int offset, int length) {
      long plain = Decimals.plain(text, offset, length, scale);
      if (plain != Decimals.NOT_PLAIN && (scale > 0 || Math.abs(plain) < Cell.EXACT_DOUBLES)) {
        target.accept(plain);
      } else if (!isBlank(text, offset, length)) {
        String numeral = new String(text, offset, length, UTF_8).strip();
        // Other points are those of exact amounts, as in 9007199254740993.00.
        if (numeral.endsWith(".0") || numeral.indexOf('e') >= 0 || numeral.indexOf('E') >= 0) {
          Textual.requireUnrounded(numeral);
        }
        decimal(Decimals.parse(numeral));
      }
    }

    @Override
    void whole(long value) {
      target.accept(scale == 0 ? value : Decimals.unscaled(BigDecimal.valueOf(value), scale));
    }

    @Override
    void decimal(BigDecimal value) {
      target.accept(Decimals.unscaled(value, scale));
    }
  }

  /** A finite double: the nearest to what was written. */
  static final class Real extends Converter {
    private static final int SHORT_PLACES = 6;
    private static final double SHORT_DIVISOR = 1e6;
    private static final long EXACT_LIMIT = 1L << 53;

    private final LongConsumer target;

    Real(LongConsumer target) {
      super("a number");
      this.target = target;
    }

    @Override
    void text(byte[] text, int offset, int length) {
      long plain = Decimals.plain(text, offset, length, SHORT_PLACES);
      if (-EXACT_LIMIT < plain && plain < EXACT_LIMIT) {
        set((double) plain / SHORT_DIVISOR); // Both are exact, so the division rounds correctly.
      } else if (!isBlank(text, offset, length)) {
        decimal(Decimals.parse(new String(text, offset, length, UTF_8).strip()));
      }
    }

    @Override
    void decimal(BigDecimal value) {
      double nearest = value.doubleValue();
      if (Double.isInfinite(nearest)) {
        throw Cell.bad(value, "is out of range");
      }
      set(nearest);
    }

    @Override
    double step() {
      return Double.POSITIVE_INFINITY;
    }

    void set(double value) {
      // Adding zero turns -0.0 into 0.0, so that every spelling of zero is one value.
      target.accept(Double.doubleToLongBits(value + 0.0));
    }
  }

  /** A boolean, in the spellings that databases and spreadsheets export. */
  static final class Flag extends Converter {
    private final LongConsumer target;

    Flag(LongConsumer target) {
      super("true or false");
      this.target = target;
    }

    @Override
    void text(byte[] text, int offset, int length) {
      String word = new String(text, offset, length, UTF_8).strip();
      switch (word.toLowerCase(Locale.ROOT)) {
        case "true", "t", "yes", "y", "1", "1.0" -> bool(true);
        case "false", "f", "no", "n", "0", "0.0" -> bool(false);
        case "" -> {}
        default -> throw unexpected(word);
      }
    }

    @Override
    void decimal(BigDecimal value) {
      if (value.signum() != 0 && value.compareTo(BigDecimal.ONE) != 0) {
        throw unexpected(value);
      }
      bool(value.signum() != 0);
    }

    @Override
    void bool(boolean value) {
      target.accept(value ? 1 : 0);
    }
  }

  /** An event time or a timestamp field. */
  static final class Time extends Converter {
    private final TimeReader reader;
    private final LongConsumer target;

    Time(TimeReader reader, LongConsumer target) {
      super("a time");
      this.reader = reader;
      this.target = target;
    }

    @Override
    void text(byte[] text, int offset, int length) {
      if (!isBlank(text, offset, length)) {
        target.accept(reader.read(text, offset, length));
      }
    }

    @Override
    void decimal(BigDecimal value) {
      target.accept(reader.read(value));
    }

    @Override
    void instant(Instant value) {
      target.accept(reader.read(value));
    }

    @Override
    void localTime(LocalDateTime value) {
      target.accept(reader.read(value));
    }

    @Override
    void date(LocalDate value) {
      target.accept(reader.read(value));
    }
  }
}
