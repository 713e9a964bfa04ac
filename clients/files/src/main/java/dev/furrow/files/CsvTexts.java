package dev.furrow.files;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a text from a null in CSV, which has no types. A writer that quotes only where it must says
 * by its quotes that a value is text. Where nothing says so, the options do, or it is refused.
 */
final class CsvTexts {
  private static final Pattern WHOLE_FLOAT = Pattern.compile("-?(0|[1-9]\\d*)[.,]0");

  private final InputFile file;
  private final CsvRecords records;
  private final CsvLayout layout;
  private final CsvOptions options;
  private final Nulls nulls;
  private final Padding padding;
  private boolean allQuoted;

  /**
   * @param records just below their header
   */
  CsvTexts(
      InputFile file,
      CsvRecords records,
      CsvLayout layout,
      Binding binding,
      CsvOptions options,
      Nulls nulls) {
    padding = new Padding(records, layout.header().size(), options.spaces(), binding.typed());
    this.file = file;
    this.records = records;
    this.layout = layout;
    this.options = options;
    this.nulls = nulls;
  }

  /** The value of a column that may hold anything; null for a null. It refuses nothing. */
  @Nullable String any(CsvRecord record, int column) {
    String text = record.getField(column);
    boolean quoted = records.wasQuoted(column);
    if (nulls.hasText(text)) {
      return quoted && nulls.isText(text) ? text : null;
    }
    return !text.isEmpty() || (quoted && (nulls.isText(text) || isVouchedFor(record, column)))
        ? text
        : null;
  }

  /** The same where the column is known to hold text. */
  @Nullable String text(CsvRecord record, int column) {
    return padding.kept(column) instanceof String whole && !nulls.hasText(record.getField(column))
        ? whole
        : any(record, column);
  }

  /** The value of an entity or an id. */
  @Nullable String key(CsvRecord record, int column) {
    if (!nulls.hasText(record.getField(column))) {
      padding.requireSettledKey(column);
    }
    return settled(record, column);
  }

  private @Nullable String settled(CsvRecord record, int column) {
    if (!nulls.hasText(record.getField(column))) {
      padding.requireSettled(column);
    }
    String text = text(record, column);
    if (text != null && nulls.isInDoubt(text) && !isVouchedFor(record, column)) {
      throw Nulls.doubt(text);
    }
    return text;
  }

  /** The value of a string field. */
  @Nullable String field(CsvRecord record, int column) {
    String text = settled(record, column);
    if (text == null) {
      if (records.wasQuoted(column)
          && record.getField(column).isEmpty()
          && !nulls.hasText("")
          && !isAllQuoted()) {
        throw FurrowException.badInput(
            "this file quotes values that need no quotes, so \"\" could be a null or an empty text; add --null '' or --text ''");
      }
      return null;
    }
    return !isWholeFloat(text) || (options.pointZero() == null && isVouchedFor(record, column))
        ? text
        : settleWholeFloat(text, options.pointZero(), nulls);
  }

  /** The value that a folder's name gives a string field. */
  static @Nullable String inFolder(String text, CsvOptions options, Nulls nulls) {
    return text.endsWith(".0") && WHOLE_FLOAT.matcher(text).matches() && !nulls.hasText(text)
        ? settleWholeFloat(text, options.pointZero(), nulls)
        : text;
  }

  private static @Nullable String settleWholeFloat(
      String text, @Nullable PointZero choice, Nulls nulls) {
    String whole = text.substring(0, text.length() - 2);
    if (choice == PointZero.DROP) {
      return nulls.hasText(whole) ? null : whole;
    }
    if (choice == PointZero.KEEP || nulls.isText(text)) {
      return text;
    }
    throw FurrowException.badInput(
        "'%s' could be the text %s, as pandas writes it beside a null; add --point-zero drop if so, or else --point-zero keep"
            .formatted(text, whole));
  }

  /** Then "" is the file's only way to write nothing, as an empty cell is another's. */
  private boolean isAllQuoted() {
    if (allQuoted || !records.hasQuotedHeader()) {
      return allQuoted;
    }
    try (CsvRecords all = layout.rows(file, options)) {
      for (CsvRecord record; (record = all.next()) != null; ) {
        if (!IntStream.range(0, record.getFieldCount())
            .allMatch(column -> all.wasQuoted(column) || !layout.names(column))) {
          return false;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (FurrowException broken) {
      // The reading itself gets there, and names the line.
    }
    allQuoted = true;
    return true;
  }

  /** Where commas part the values, one inside a value is no decimal mark. */
  private boolean isWholeFloat(String text) {
    return (text.endsWith(".0") || (text.endsWith(",0") && layout.separator() != ','))
        && WHOLE_FLOAT.matcher(text).matches();
  }

  private boolean isVouchedFor(CsvRecord record, int column) {
    if (!records.wasQuoted(column) || records.hasQuotedHeader()) {
      return false;
    }
    for (int other = 0; other < record.getFieldCount(); other++) {
      if (records.wasQuoted(other) && !needsQuotes(record.getField(other))) {
        return false;
      }
    }
    return true;
  }

  private boolean needsQuotes(String text) {
    return text.isEmpty()
        || Nulls.isWrittenForNull(text)
        || isWholeFloat(text)
        || !text.strip().equals(text)
        || text.chars()
            .anyMatch(c -> c == layout.separator() || c == '"' || c == '\n' || c == '\r');
  }
}
