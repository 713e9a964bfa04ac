package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Gives the {@link RecordOutline} of a Protobuf message. A plain field's 0 is absent from it. */
final class ProtobufOutline {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ProtobufOutline() {}

  static JsonNode of(Descriptor type, CodedInputStream in) throws IOException {
    return message(type, in, 0);
  }

  /** See {@link RecordFormat#columns}. The stream began at that offset of those bytes. */
  static Map<String, String> columns(
      Descriptor type, @Nullable String row, CodedInputStream in, byte[] bytes, int offset)
      throws IOException {
    Map<String, String> columns = new LinkedHashMap<>();
    type.getFields().forEach(field -> columns.put(field.getName(), ""));
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && field.getName().equals(row)) {
        var _ = in.pushLimit(in.readRawVarint32());
        return columns(field.getMessageType(), null, in, bytes, offset);
      }
      int from = in.getTotalBytesRead();
      skip(tag, in);
      if (field != null) {
        String text = new String(bytes, offset + from, in.getTotalBytesRead() - from, ISO_8859_1);
        columns.put(field.getName(), text);
      }
    }
    return columns;
  }

  private static ObjectNode message(Descriptor type, CodedInputStream in, int depth)
      throws IOException {
    ObjectNode object = NODES.objectNode();
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null || WireFormat.getTagWireType(tag) != field.getLiteType().getWireType()) {
        skip(tag, in);
        continue;
      }
      if (!field.isRepeated()) {
        RecordOutline.put(object, field.getName(), value(field, tag, in, depth + 1));
      } else if (RecordOutline.enters(field.getName(), depth + 1)) {
        addEntry(object.withObjectProperty(field.getName()), in);
      } else {
        skip(tag, in);
      }
    }
    return object;
  }

  /** A map of texts is a list of messages, each with its key as field 1 and its value as 2. */
  private static void addEntry(ObjectNode map, CodedInputStream in) throws IOException {
    String key = "";
    String value = "";
    int outerLimit = in.pushLimit(in.readRawVarint32());
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == 1) {
        key = in.readString();
      } else {
        value = in.readString();
      }
    }
    in.popLimit(outerLimit);
    RecordOutline.put(map, key, NODES.stringNode(value));
  }

  private static JsonNode value(FieldDescriptor field, int tag, CodedInputStream in, int depth)
      throws IOException {
    return switch (field.getType()) {
      case INT32, INT64 -> NODES.numberNode(in.readInt64());
      case STRING -> NODES.stringNode(in.readString());
      case MESSAGE -> {
        boolean isWrapper = ProtobufValues.isWrapper(field.getMessageType()) && depth <= 3;
        if (!isWrapper && !RecordOutline.enters(field.getName(), depth)) {
          skip(tag, in);
          yield NODES.objectNode();
        }
        int outerLimit = in.pushLimit(in.readRawVarint32());
        ObjectNode inner = message(field.getMessageType(), in, depth);
        in.popLimit(outerLimit);
        yield isWrapper ? inner.path("value") : inner;
      }
      default -> {
        skip(tag, in);
        yield NODES.nullNode();
      }
    };
  }

  private static void skip(int tag, CodedInputStream in) throws IOException {
    if (!in.skipField(tag)) {
      throw new InvalidProtocolBufferException("a group ends that did not begin");
    }
  }
}
