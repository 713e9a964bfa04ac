package dev.furrow.server.kafka.formats;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.furrow.core.rows.RecordMember;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.UndeclaredNames;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Protobuf message that a table reads. The library's parser builds objects for all
 * the others too, which can take a hundred times a record's size.
 */
final class WireMessage {
  private static final int DEEPEST_WORD = 32;

  private final Descriptor type;
  private final @Nullable RecordMember wanted;
  private final Map<FieldDescriptor, Object> values = new HashMap<>();
  private final Map<OneofDescriptor, FieldDescriptor> chosen = new HashMap<>();
  private final Map<FieldDescriptor, String> words = new HashMap<>();
  private final BitSet written = new BitSet();
  private final BitSet disallowed = new BitSet();

  /** With none {@code wanted}, it is one value such as a timestamp, and its scalars are kept. */
  private WireMessage(Descriptor type, @Nullable RecordMember wanted) {
    this.type = type;
    this.wanted = wanted;
  }

  static WireMessage parse(Descriptor type, RecordMember record, CodedInputStream in)
      throws IOException {
    WireMessage message = new WireMessage(type, record);
    message.merge(in);
    message.requireComplete();
    return message;
  }

  Descriptor type() {
    return type;
  }

  boolean has(FieldDescriptor field) {
    return values.containsKey(field);
  }

  /**
   * Null if it is unset, and for an enum its number. A plain proto3 field is never unset: its zero
   * is just not written.
   */
  @Nullable Object get(FieldDescriptor field) {
    if (disallowed.get(field.getIndex())) {
      throw RowChecks.inField(field.getName(), "holds a value that its schema does not allow");
    }
    if (has(field) || (field.hasPresence() && !field.hasDefaultValue())) {
      return values.get(field);
    }
    return field.getDefaultValue() instanceof EnumValueDescriptor symbol
        ? symbol.getNumber()
        : field.getDefaultValue();
  }

  private void merge(CodedInputStream in) throws IOException {
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean isOfItsKind = field != null && begin(field, tag);
      if (field != null && isOfItsKind && isWanted(field)) {
        values.put(field, read(field, in));
      } else if (field != null && isOfItsKind && mayHoldWord(field)) {
        noteWord(field, field, in, 0);
      } else {
        skip(tag, in);
      }
    }
  }

  static boolean mayHoldWord(FieldDescriptor field) {
    return !field.isRepeated()
        && switch (field.getType()) {
          case STRING, BYTES, ENUM, MESSAGE -> true;
          default -> false;
        };
  }

  /** Of a field that is not wanted, any symbol or text in it that says "delete". */
  String word(FieldDescriptor field) {
    return words.getOrDefault(field, "");
  }

  private void noteWord(
      FieldDescriptor outermost, FieldDescriptor field, CodedInputStream in, int depth)
      throws IOException {
    String word = "";
    if (field.getType() == FieldDescriptor.Type.MESSAGE) {
      findWord(outermost, field.getMessageType(), in, depth + 1);
    } else if (field.getType() != FieldDescriptor.Type.ENUM) {
      ByteString text = in.readBytes();
      if (!text.isEmpty() && UndeclaredNames.maySayDelete(text.size(), text.byteAt(0))) {
        word = text.toStringUtf8();
      }
    } else if (field.getEnumType().findValueByNumber(in.readEnum())
        instanceof EnumValueDescriptor symbol) {
      // Protobuf's style has each symbol start with its enum's name.
      word = symbol.getName().substring(symbol.getName().lastIndexOf('_') + 1);
    }
    if (UndeclaredNames.saysDelete(word)) {
      words.put(outermost, word);
    }
  }

  private void findWord(FieldDescriptor outermost, Descriptor inner, CodedInputStream in, int depth)
      throws IOException {
    int outerLimit = in.pushLimit(in.readRawVarint32());
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = inner.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && depth < DEEPEST_WORD && mayHoldWord(field) && isOfItsKind(field, tag)) {
        noteWord(outermost, field, in, depth);
      } else {
        skip(tag, in);
      }
    }
    in.popLimit(outerLimit);
  }

  private static void skip(int tag, CodedInputStream in) throws IOException {
    if (!in.skipField(tag)) {
      throw new InvalidProtocolBufferException("a group ends that did not begin");
    }
  }

  private static boolean isOfItsKind(FieldDescriptor field, int tag) {
    return WireFormat.getTagWireType(tag) == field.getLiteType().getWireType();
  }

  /** Notes that a value follows, and says whether it is of the field's kind. */
  private boolean begin(FieldDescriptor field, int tag) {
    if (!isOfItsKind(field, tag)) {
      disallowed.set(field.getIndex());
      return false;
    }
    written.set(field.getIndex());
    if (field.getContainingOneof() instanceof OneofDescriptor choice
        && chosen.put(choice, field) instanceof FieldDescriptor earlier
        && !earlier.equals(field)) {
      values.remove(earlier);
    }
    return true;
  }

  private boolean isWanted(FieldDescriptor field) {
    return !field.isRepeated()
        && (wanted == null
            ? field.getType() != FieldDescriptor.Type.MESSAGE
            : wanted.get(field.getName()) != null);
  }

  private Object read(FieldDescriptor field, CodedInputStream in) throws IOException {
    return switch (field.getType()) {
      case INT32, UINT32 -> in.readInt32();
      case SINT32 -> in.readSInt32();
      case FIXED32, SFIXED32 -> in.readFixed32();
      case INT64, UINT64 -> in.readInt64();
      case SINT64 -> in.readSInt64();
      case FIXED64, SFIXED64 -> in.readFixed64();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case BOOL -> in.readBool();
      case STRING -> in.readStringRequireUtf8();
      case BYTES -> in.readBytes();
      case ENUM -> symbol(field, in.readEnum());
      case MESSAGE, GROUP -> inner(field, in);
    };
  }

  private int symbol(FieldDescriptor field, int number) {
    if (field.getEnumType().isClosed() && field.getEnumType().findValueByNumber(number) == null) {
      disallowed.set(field.getIndex());
    }
    return number;
  }

  /** A message that is written in several pieces is their sum. */
  private WireMessage inner(FieldDescriptor field, CodedInputStream in) throws IOException {
    RecordMember member = wanted == null ? null : wanted.get(field.getName());
    WireMessage inner =
        values.get(field) instanceof WireMessage begun
            ? begun
            : new WireMessage(
                field.getMessageType(), member != null && member.cell() == null ? member : null);
    int outerLimit = in.pushLimit(in.readRawVarint32());
    inner.merge(in);
    in.popLimit(outerLimit);
    return inner;
  }

  private void requireComplete() throws InvalidProtocolBufferException {
    for (FieldDescriptor field : type.getFields()) {
      if (field.isRequired() && !written.get(field.getIndex())) {
        throw new InvalidProtocolBufferException("a required field is missing");
      }
      if (values.get(field) instanceof WireMessage inner) {
        inner.requireComplete();
      }
    }
  }
}
