package dev.furrow.server.kafka.formats;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.furrow.core.rows.Cell;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the value of a Protobuf field means to a cell. */
final class ProtobufValues {
  private static final Pattern WRAPPER =
      Pattern.compile("google\\.protobuf\\.(Double|Float|U?Int(32|64)|Bool|String)Value");

  private ProtobufValues() {}

  /** Null if it is unset. A default yields to what is written under the column's other name. */
  static @Nullable Object forCell(Cell cell, WireMessage message, FieldDescriptor field) {
    Object value = message.get(field);
    if (message.has(field)) {
      return value;
    }
    if (!cell.hasOtherName()) {
      return unwritten(cell, field, value);
    }
    cell.unlessGiven(
        () -> {
          if (unwritten(cell, field, value) instanceof Object byDefault) {
            into(cell, field).accept(byDefault);
          }
        });
    return null;
  }

  /** No default stands in for a key, an id or a time. */
  private static @Nullable Object unwritten(
      Cell cell, FieldDescriptor field, @Nullable Object byDefault) {
    if (!(cell.holdsKey() || cell.holdsTime())) {
      return byDefault;
    }
    // As a null, a real key of 0 would be lost to `skip_without_key`.
    if (cell.holdsKey() && !field.hasPresence() && field.getType() != FieldDescriptor.Type.STRING) {
      throw cell.refusal(
          "is either unset or %s, which a plain proto3 field can't tell apart; declare it `optional` in the producer's schema"
              .formatted(field.getDefaultValue()));
    }
    return null;
  }

  static Consumer<Object> into(Cell cell, FieldDescriptor field) {
    return switch (field.getType()) {
      case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 ->
          value -> cell.number(((Number) value).longValue());
      case UINT32, FIXED32 -> value -> cell.number(Integer.toUnsignedLong((int) value));
      case UINT64, FIXED64 ->
          value -> cell.number(new BigDecimal(Long.toUnsignedString((long) value)));
      case FLOAT -> value -> cell.float32((float) value);
      case DOUBLE -> value -> cell.number((double) value);
      case BOOL -> value -> cell.bool((boolean) value);
      case STRING -> value -> cell.text((String) value);
      case ENUM -> value -> fillSymbol(cell, field.getEnumType(), (int) value);
      case MESSAGE, GROUP -> {
        Consumer<WireMessage> target = wellKnown(cell, field.getMessageType());
        yield value -> target.accept((WireMessage) value);
      }
      case BYTES ->
          _ -> {
            throw FramedRows.notADecimal(cell);
          };
    };
  }

  private static void fillSymbol(Cell cell, EnumDescriptor type, int number) {
    if (cell.holdsNumber()) {
      cell.number((long) number);
    } else if (type.findValueByNumber(number) instanceof EnumValueDescriptor symbol) {
      cell.text(symbol.getName());
    } else {
      throw cell.refusal("its schema has no name for the value " + number);
    }
  }

  static boolean isWrapper(Descriptor type) {
    return WRAPPER.matcher(type.getFullName()).matches();
  }

  private static Consumer<WireMessage> wellKnown(Cell cell, Descriptor type) {
    if (isWrapper(type)) {
      Consumer<Object> target = into(cell, type.findFieldByName("value"));
      return wrapper -> target.accept(part(wrapper, "value"));
    }
    return switch (type.getFullName()) {
      case "google.protobuf.Timestamp" ->
          time ->
              cell.instant(
                  Instant.ofEpochSecond((long) part(time, "seconds"))
                      .with(ChronoField.NANO_OF_SECOND, (int) part(time, "nanos")));
      case "google.type.Date" ->
          date ->
              cell.date(
                  LocalDate.of(
                      (int) part(date, "year"),
                      (int) part(date, "month"),
                      (int) part(date, "day")));
      case "google.type.Decimal" ->
          decimal -> {
            String digits = (String) part(decimal, "value");
            cell.text(digits.isEmpty() ? "0" : digits);
          };
      case "confluent.type.Decimal" ->
          decimal ->
              FramedRows.fillDecimal(
                  cell,
                  ((ByteString) part(decimal, "value")).toByteArray(),
                  (int) part(decimal, "scale"));
      default ->
          _ -> {
            throw FramedRows.notAValue(cell);
          };
    };
  }

  private static Object part(WireMessage message, String name) {
    return Objects.requireNonNull(message.get(message.type().findFieldByName(name)));
  }
}
