package dev.furrow.server.kafka.formats;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.RecordMember;
import dev.furrow.core.rows.RowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads rows from Protobuf records, by the names that their writers' schemas give the fields. */
final class ProtobufRows extends FramedRows {

  ProtobufRows(RowReader reader, SchemaRegistry registry) {
    super("Protobuf", reader, registry);
  }

  @Override
  Layout fetchLayout(int id, RecordMember record) {
    ProtoFiles.Linked schema = ProtoFiles.fetch(registry, id);
    Map<Descriptor, Consumer<WireMessage>> readers = new HashMap<>();
    Filler filler =
        (bytes, offset, length) -> {
          CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
          Descriptor type = messageType(schema.file(), in);
          WireMessage message = WireMessage.parse(type, record, in);
          readers
              .computeIfAbsent(type, _ -> reader(record, type, schema.transformed()))
              .accept(message);
        };
    return new Layout(
        filler,
        (bytes, offset, length) -> {
          CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
          return ProtobufOutline.of(messageType(schema.file(), in), in);
        },
        (bytes, offset, length, row) -> {
          CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
          return ProtobufOutline.columns(messageType(schema.file(), in), row, in, bytes, offset);
        });
  }

  /** A record begins with the indexes that lead to its type. None stand for the file's first. */
  private Descriptor messageType(FileDescriptor file, CodedInputStream in) throws IOException {
    int depth = in.readSInt32();
    if (depth < 0) {
      throw mismatch();
    }
    Descriptor type = file.getMessageTypes().get(depth == 0 ? 0 : in.readSInt32());
    for (int level = 1; level < depth; level++) {
      type = type.getNestedTypes().get(in.readSInt32());
    }
    return type;
  }

  private Consumer<WireMessage> reader(
      RecordMember object, Descriptor type, Set<String> transformed) {
    List<Consumer<WireMessage>> fields = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (FieldDescriptor field : type.getFields()) {
      if (object.get(field.getName()) instanceof RecordMember member) {
        fields.add(reader(member, field, transformed));
      } else {
        String path = object.pathTo(field.getName());
        names.addAll(noteUndeclared(path, field, ProtobufRows::membersOf));
        if (WireMessage.mayHoldWord(field)) {
          fields.add(message -> noteText(path, message.word(field)));
        }
      }
    }
    if (!names.isEmpty()) {
      fields.add(_ -> undeclaredInRow.addAll(names));
    }
    return message -> fields.forEach(field -> field.accept(message));
  }

  private static Map<String, FieldDescriptor> membersOf(FieldDescriptor field) {
    return field.isRepeated() || field.getType() != FieldDescriptor.Type.MESSAGE
        ? Map.of()
        : field.getMessageType().getFields().stream()
            .collect(Collectors.toMap(FieldDescriptor::getName, inner -> inner));
  }

  private Consumer<WireMessage> reader(
      RecordMember member, FieldDescriptor field, Set<String> transformed) {
    if (transformed.contains(field.getFullName())) {
      return _ -> {
        throw ReadingRules.refusal(member);
      };
    }
    if (ProtoFiles.hasUnknownType(field)) {
      return _ -> {
        throw member.refusal(
            "has the type %s, which is in no file that the registry gave; register the schema with a reference to that file"
                .formatted(field.getMessageType().getFullName()));
      };
    }
    Cell cell = member.cell();
    if (field.isRepeated() || (cell == null && field.getType() != FieldDescriptor.Type.MESSAGE)) {
      return _ -> {
        throw cell == null ? member.notAnObject() : notAValue(cell);
      };
    }
    Consumer<Object> target;
    if (cell == null) {
      Consumer<WireMessage> inner = reader(member, field.getMessageType(), transformed);
      target = value -> inner.accept((WireMessage) value);
    } else {
      target = ProtobufValues.into(cell, field);
    }
    return message -> {
      Object value =
          cell == null ? message.get(field) : ProtobufValues.forCell(cell, message, field);
      if (value == null || cell != null) {
        named.or(member.fields());
      }
      if (value != null) {
        target.accept(value);
      }
    };
  }
}
