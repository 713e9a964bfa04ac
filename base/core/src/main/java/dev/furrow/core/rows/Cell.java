package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.furrow.core.Entities;
import dev.furrow.core.FurrowException;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link RowReader}'s current row. Give it the value in whatever form the input
 * has, or nothing for a null. A value that does not fit is refused, with the column's name.
 */
public final class Cell {
  private static final int SHOWN_CHARS = 48;

  /** A double holds every whole number below this exactly. */
  static final double EXACT_DOUBLES = 0x1p53;

  private final String name;
  private final Converter converter;
  private byte[] scratch = new byte[32];
  private @Nullable Runnable onErased;
  private @Nullable SharedColumn shared;

  /** Set where a table uses one column twice, say as its entity and its id. */
  private final @Nullable Cell twin;

  Cell(String name, Converter converter, @Nullable Cell twin) {
    this.name = name;
    this.converter = converter;
    this.twin = twin;
  }

  public String name() {
    return name;
  }

  /** Whether it fills the event time or a timestamp, under whatever name. */
  public boolean holdsTime() {
    return converter instanceof Converter.Time || (twin != null && twin.holdsTime());
  }

  /** Whether it fills a long, a decimal or a double, and is no key besides. */
  public boolean holdsNumber() {
    return (converter instanceof Converter.Exact || converter instanceof Converter.Real)
        && twin == null;
  }

  /** Whether it fills the entity or the id. */
  public boolean holdsKey() {
    return converter instanceof Converter.Key || (twin != null && twin.holdsKey());
  }

  /** Whether it fills a key or a string field. */
  public boolean holdsText() {
    return converter instanceof Converter.Textual || (twin != null && twin.holdsText());
  }

  public boolean holdsDouble() {
    return converter instanceof Converter.Real;
  }

  /** Has it take {@link Entities#ERASED}, though that is no value of its type. */
  void takeErased(Runnable action) {
    onErased = action;
  }

  /** The same column under another name. From then on, a row's names must agree on its value. */
  Cell named(String other, SharedColumn column) {
    Cell alias = new Cell(other, converter, twin);
    alias.shared = column;
    shared = column;
    return alias;
  }

  public boolean hasOtherName() {
    return shared != null;
  }

  /** For a default, which counts only if the row has no value under another name. */
  public void unlessGiven(Runnable fill) {
    requireNonNull(shared).fallBackOn(fill);
  }

  private @Nullable Object heldValue() {
    return shared == null ? null : shared.value();
  }

  private void requireStill(@Nullable Object held) {
    if (held != null && !held.equals(heldValue())) {
      throw refusal(requireNonNull(shared).disagreement());
    }
  }

  /** Blank text is a null, except in a string field. */
  public void text(String text) {
    text(text.toCharArray(), 0, text.length());
  }

  public void text(char[] text, int offset, int length) {
    int bytes = encode(text, offset, length);
    utf8(scratch, 0, bytes);
  }

  /** Valid UTF-8, which must not change until the row has been used. */
  public void utf8(byte[] text, int offset, int length) {
    Object held = heldValue();
    try {
      converter.text(text, offset, length);
    } catch (FurrowException e) {
      if (onErased == null || !new String(text, offset, length, UTF_8).equals(Entities.ERASED)) {
        throw refusal(e.getMessage());
      }
      onErased.run();
    }
    requireStill(held);
    if (twin != null) {
      twin.utf8(text, offset, length);
    }
  }

  /** A number as JSON spells it. */
  void numeral(char[] text, int offset, int length) {
    int bytes = encode(text, offset, length);
    numeral(scratch, 0, bytes);
  }

  void numeral(byte[] text, int offset, int length) {
    Object held = heldValue();
    try {
      converter.numeral(text, offset, length);
    } catch (FurrowException e) {
      throw refusal(e.getMessage());
    }
    requireStill(held);
    if (twin != null) {
      twin.numeral(text, offset, length);
    }
  }

  public void number(long value) {
    Object held = heldValue();
    try {
      converter.whole(value);
    } catch (FurrowException e) {
      throw refusal(e.getMessage());
    }
    requireStill(held);
    if (twin != null) {
      twin.number(value);
    }
  }

  /** For an exact type, the shortest decimal that denotes this double, which must fit. */
  public void number(double value) {
    if (!Double.isFinite(value)) {
      throw refusal(value + " is not a finite number; leave the field null");
    }
    give(
        to -> {
          if (to instanceof Converter.Real real) {
            real.set(value);
          } else if (Math.abs(value) >= EXACT_DOUBLES) {
            throw bad(value, "is a floating-point number too large to be exact");
          } else {
            to.decimal(BigDecimal.valueOf(value));
          }
        });
  }

  /**
   * A 32-bit float counts by its shortest digits, as it does in JSON and CSV: 0.1f is 0.1. One that
   * can't be told from its neighbours is refused, as with a key of 123456789.
   */
  public void float32(float value) {
    requireIntact(value);
    number(Double.parseDouble(Float.toString(value)));
  }

  /** A value that was held in 16 bits. */
  public void float16(float value) {
    requireIntact(value, FloatType.FP16);
    number(value);
  }

  /** Only the check of {@link #float32}. */
  public void requireIntact(float value) {
    requireIntact(value, FloatType.FP32);
  }

  /** Refuses a value whose neighbours in that type are further apart than in the field's. */
  public void requireIntact(float value, FloatType type) {
    give(
        to -> {
          if (Float.isFinite(value) && type.spacingAt(value) > to.step()) {
            throw bad(
                new BigDecimal(value),
                "is a %d-bit float, which has probably rounded it; take the column from its source as integers, decimals or text"
                    .formatted(type.size));
          }
        });
  }

  public void number(BigDecimal value) {
    give(to -> to.decimal(Decimals.bounded(value)));
  }

  public void bool(boolean value) {
    give(to -> to.bool(value));
  }

  public void instant(Instant value) {
    give(to -> to.instant(value));
  }

  /** A time without a zone, which needs the table's {@code time_zone}. */
  public void localTime(LocalDateTime value) {
    give(to -> to.localTime(value));
  }

  /** The start of a day, which needs the table's {@code time_zone}. */
  public void date(LocalDate value) {
    give(to -> to.date(value));
  }

  /** An error about this column, for a value of a kind that no field can hold. */
  public FurrowException refusal(String cause) {
    return RowChecks.inField(name, cause);
  }

  /** Leaves the text in {@link #scratch} as UTF-8, and returns its length there. */
  private int encode(char[] text, int offset, int length) {
    if (scratch.length < length) {
      scratch = new byte[length];
    }
    int seen = 0;
    for (int i = 0; i < length; i++) {
      seen |= text[offset + i];
      scratch[i] = (byte) text[offset + i];
    }
    if (seen < 0x80) {
      return length;
    }
    if (!UTF_8.newEncoder().canEncode(CharBuffer.wrap(text, offset, length))) {
      throw refusal("the text is not valid Unicode");
    }
    scratch = new String(text, offset, length).getBytes(UTF_8);
    return scratch.length;
  }

  private void give(Consumer<Converter> value) {
    Object held = heldValue();
    try {
      for (Cell cell = this; cell != null; cell = cell.twin) {
        value.accept(cell.converter);
      }
    } catch (FurrowException e) {
      throw refusal(e.getMessage());
    }
    requireStill(held);
  }

  /** An error that shows a value, shortened and safe to print. */
  public static FurrowException bad(Object value, String problem) {
    String text = value.toString();
    String shown = text.length() > SHOWN_CHARS ? text.substring(0, SHOWN_CHARS) + "..." : text;
    return FurrowException.badInput(
        "'" + shown.replaceAll("[\\p{Cc}\\p{Cs}]", "?") + "' " + problem);
  }
}
