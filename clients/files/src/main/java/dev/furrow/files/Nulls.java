package dev.furrow.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.Decimals;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What stands for null, in every format: a text by its spelling, and a number by its value. */
final class Nulls {
  /** Such as 007, which does not stand for 7. */
  private static final Pattern CODE = Pattern.compile("[-+]?0\\d.*");

  private static final Pattern LIKELY_NULL =
      Pattern.compile("(?i)#?n[/.]?a\\.?|<na>|\\(?null\\)?|none|nil|na[nt]|missing|\\\\N|[-–—?.]+");

  /** By PostgreSQL, MySQL, Hive, SQL Server, DuckDB, R, pandas, spreadsheets and SQL editors. */
  private static final Set<String> WRITTEN_FOR_NULL =
      Set.of(
          "\\N", "NULL", "null", "(null)", "<null>", "[NULL]", "NA", "<NA>", "#N/A", "NaN", "nan");

  private static final int LONGEST_WRITTEN = 6;

  /** What a column makes of its values. */
  enum Target {
    TEXT,
    EXACT,
    /** Many numerals give one double: NumPy writes -999.9 as -9.998999999999999773e+02. */
    DOUBLE;

    static Target of(@Nullable Cell cell) {
      if (cell == null || !cell.holdsNumber()) {
        return TEXT;
      }
      return cell.holdsDouble() ? DOUBLE : EXACT;
    }

    static Target of(FieldType type) {
      if (!type.numeric()) {
        return TEXT;
      }
      return type.kind() == FieldType.Kind.DOUBLE ? DOUBLE : EXACT;
    }
  }

  private final Set<String> texts;
  private final Set<String> plainTexts;
  private final List<BigDecimal> numbers;

  Nulls(Set<String> texts, Set<String> plainTexts) {
    this.plainTexts = plainTexts;
    this.texts = texts;
    numbers =
        texts.stream()
            .filter(CODE.asMatchPredicate().negate())
            .flatMap(text -> Stream.ofNullable(valueOf(text)))
            .toList();
  }

  Set<String> texts() {
    return texts;
  }

  /** Without trailing zeros. */
  List<BigDecimal> numbers() {
    return numbers;
  }

  boolean hasText(String text) {
    return !texts.isEmpty() && texts.contains(text);
  }

  /** Whether the options say that it is plain text. */
  boolean isText(String text) {
    return plainTexts.contains(text);
  }

  static boolean isWrittenForNull(String text) {
    return text.length() <= LONGEST_WRITTEN && WRITTEN_FOR_NULL.contains(text);
  }

  /** Whether it may be a null or a text, in a place without types, and no option says which. */
  boolean isInDoubt(String text) {
    return isWrittenForNull(text) && !hasText(text) && !isText(text);
  }

  static FurrowException doubt(String text) {
    return FurrowException.badInput(
        "exports write '%1$s' for a null; add --null '%1$s' if it is one, or else --text '%1$s'"
            .formatted(text));
  }

  /** For a text that is read as a number, with a point as its decimal mark. */
  boolean hasNumber(String numeral, Target target) {
    return Numerals.isNaN(numeral)
        || (!numbers.isEmpty()
            && valueOf(numeral) instanceof BigDecimal value
            && (target == Target.DOUBLE
                ? numbers.stream().anyMatch(number -> number.doubleValue() == value.doubleValue())
                : numbers.contains(value)));
  }

  boolean has(String text, Target target) {
    return hasText(text) || (target != Target.TEXT && hasNumber(text, target));
  }

  /** Gives a cell its text, unless that stands for null there. */
  void fill(Cell cell, String text) {
    try {
      if (!has(text, Target.of(cell))) {
        cell.text(text);
      }
    } catch (FurrowException e) {
      throw withAdvice(e, text);
    }
  }

  /** The same for valid UTF-8, which must not change until the row has been used. */
  void fill(Cell cell, byte[] text, int offset, int length) {
    if (!texts.isEmpty() || !cell.holdsText()) {
      fill(cell, new String(text, offset, length, UTF_8));
      return;
    }
    try {
      cell.utf8(text, offset, length);
    } catch (FurrowException e) {
      throw withAdvice(e, new String(text, offset, length, UTF_8));
    }
  }

  static FurrowException withAdvice(FurrowException refusal, String text) {
    return LIKELY_NULL.matcher(text).matches()
        ? FurrowException.badInput(
            "%s; if it stands for a missing value, add --null '%s'"
                .formatted(refusal.getMessage(), text))
        : refusal;
  }

  /** As a cell reads it, so that no spelling gets past. */
  private static @Nullable BigDecimal valueOf(String text) {
    try {
      return Decimals.parse(text.strip()).stripTrailingZeros();
    } catch (FurrowException noNumber) {
      return null;
    }
  }
}
