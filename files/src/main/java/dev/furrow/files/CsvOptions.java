package dev.furrow.files;

import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a CSV file cannot say about itself. The spellings of null hold for every format.
 *
 * @param encoding null for UTF-8, or what a byte-order mark says
 * @param decimalMark null to go by the file's first rows
 * @param nullTexts what stands for null besides an empty cell, such as NA
 */
public record CsvOptions(
    @Nullable Charset encoding, @Nullable DecimalMark decimalMark, Set<String> nullTexts) {
  public static final CsvOptions DEFAULTS = new CsvOptions(null, null, Set.of());

  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d{1,3})?");

  /** In a number column, where a sign or padding changes nothing. */
  private static final Pattern NUMERAL =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");

  private static final Pattern LIKELY_NULL =
      Pattern.compile("(?i)#?n[/.]?a\\.?|<na>|\\(?null\\)?|none|nil|na[nt]|missing|\\\\N|[-–—?.]+");

  boolean isNull(String text) {
    return text.isEmpty() || standsForNull(text);
  }

  boolean standsForNull(String text) {
    return !nullTexts.isEmpty() && nullTexts.contains(text);
  }

  /** Tells a number that stands for null by its value, as -999.00 does for -999. */
  Predicate<String> nullNumerals() {
    List<BigDecimal> numbers = nullNumbers();
    return text ->
        !numbers.isEmpty()
            && NUMERAL.matcher(text).matches()
            && numbers.contains(new BigDecimal(text).stripTrailingZeros());
  }

  /** The numbers that stand for null, without trailing zeros. */
  List<BigDecimal> nullNumbers() {
    return nullTexts.stream()
        .filter(NUMBER.asMatchPredicate())
        .map(text -> new BigDecimal(text).stripTrailingZeros())
        .toList();
  }

  /** Gives a cell its text, unless that stands for null. */
  void fill(Cell cell, String text) {
    if (!standsForNull(text)) {
      give(cell, text);
    }
  }

  static void give(Cell cell, String text) {
    try {
      cell.text(text);
    } catch (FurrowException e) {
      throw withAdvice(e, text);
    }
  }

  static FurrowException withAdvice(FurrowException refusal, String text) {
    return LIKELY_NULL.matcher(text).matches()
        ? FurrowException.badInput(
            "%s; if it stands for a missing value, add --null '%s'"
                .formatted(refusal.getMessage(), text))
        : refusal;
  }
}
