package dev.furrow.server.kafka;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.Member;
import dev.furrow.core.rows.RowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads rows from Protobuf records, by the names that their writers' schemas give the fields. */
final class ProtobufRows extends FramedRows {
  private final SchemaRegistry registry;

  ProtobufRows(RowReader reader, SchemaRegistry registry) {
    super("Protobuf", reader);
    this.registry = registry;
  }

  @Override
  Layout fetchLayout(int id, Member record) {
    FileDescriptor file = ProtoFiles.fetch(registry, id);
    Map<Descriptor, Consumer<Message>> readers = new HashMap<>();
    return (bytes, offset, length) -> {
      CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
      Descriptor type = messageType(file, in);
      Message message = DynamicMessage.parseFrom(type, in);
      in.checkLastTagWas(0);
      readers.computeIfAbsent(type, _ -> reader(record, type)).accept(message);
    };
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

  private Consumer<Message> reader(Member object, Descriptor type) {
    List<Consumer<Message>> fields = new ArrayList<>();
    for (FieldDescriptor field : type.getFields()) {
      if (object.get(field.getName()) instanceof Member member) {
        fields.add(reader(member, field));
      } else {
        undeclared.add(object.pathTo(field.getName()));
      }
    }
    return message -> fields.forEach(field -> field.accept(message));
  }

  private Consumer<Message> reader(Member member, FieldDescriptor field) {
    Cell cell = member.cell();
    if (field.isRepeated() || (cell == null && field.getType() != FieldDescriptor.Type.MESSAGE)) {
      return _ -> {
        throw cell == null ? member.notAnObject() : notAValue(cell);
      };
    }
    Consumer<Object> target;
    if (cell == null) {
      Consumer<Message> inner = reader(member, field.getMessageType());
      target = value -> inner.accept((Message) value);
    } else {
      target = ProtobufValues.into(cell, field);
    }
    return message -> {
      Object value =
          cell == null
              ? ProtobufValues.of(message, field)
              : ProtobufValues.forCell(cell, message, field);
      if (value == null || cell != null) {
        named.or(member.fields());
      }
      if (value != null) {
        target.accept(value);
      }
    };
  }
}
