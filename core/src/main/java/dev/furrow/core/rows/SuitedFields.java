package dev.furrow.core.rows;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;

/** Tells which of a table's fields a JSON value looks like a value of. */
final class SuitedFields {
  private static final Pattern NUMERAL =
      Pattern.compile("[-+]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?");

  private final BitSet byNothing = new BitSet();
  private final BitSet byFlag;
  private final BitSet byNumber;
  private final BitSet byWords;
  private final BitSet byDigits;

  SuitedFields(List<Field> fields) {
    byFlag = where(fields, FieldType.BOOLEAN::equals);
    byNumber = where(fields, type -> !type.equals(FieldType.STRING));
    byWords = where(fields, type -> !type.numeric() && !type.equals(FieldType.BOOLEAN));
    byDigits = where(fields, type -> true);
  }

  /** For the value that the parser is at. The caller must not change the set. */
  BitSet of(JsonParser parser) {
    return switch (parser.currentToken()) {
      case VALUE_TRUE, VALUE_FALSE -> byFlag;
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> byNumber;
      case VALUE_STRING -> NUMERAL.matcher(parser.getString()).matches() ? byDigits : byWords;
      default -> byNothing;
    };
  }

  private static BitSet where(List<Field> fields, Predicate<FieldType> suits) {
    return IntStream.range(0, fields.size())
        .filter(field -> suits.test(fields.get(field).type()))
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
