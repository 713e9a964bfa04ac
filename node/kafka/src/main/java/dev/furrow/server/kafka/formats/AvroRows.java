package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.RecordMember;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.UndeclaredNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads rows from Avro records. It walks the writer's schema itself, because Avro's readers
 * allocate whatever length a damaged record claims.
 */
final class AvroRows extends FramedRows {
  private static final int MOST_NESTING = 64;

  private interface Column {
    void read() throws IOException;
  }

  private BinaryDecoder in = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private int recordBytes;

  /** Bounds the work on a record, since some values take no bytes however many there are. */
  private long skipsLeft;

  AvroRows(RowReader reader, SchemaRegistry registry) {
    super("Avro", reader, registry);
  }

  @Override
  Layout fetchLayout(int id, RecordMember record) {
    SchemaRegistry.Registered schema = registry.schema(id);
    Schema type = parse(id, schema.text());
    Column all = record(record, type, schema.rules());
    return new Layout(
        (bytes, offset, length) -> {
          begin(bytes, offset, length);
          all.read();
          if (!in.isEnd()) {
            throw mismatch();
          }
        },
        (bytes, offset, length) -> {
          begin(bytes, offset, length);
          return outline(type, "", 0);
        },
        (bytes, offset, length, row) -> {
          begin(bytes, offset, length);
          return spell(type, row, bytes, offset + length);
        });
  }

  private Map<String, String> spell(Schema record, @Nullable String row, byte[] bytes, int end)
      throws IOException {
    Map<String, String> columns = new LinkedHashMap<>();
    for (Schema.Field field : record.getFields()) {
      Schema declared = field.schema();
      Schema type = declared.isUnion() ? declared.getTypes().get(in.readIndex()) : declared;
      if (field.name().equals(row)) {
        return spell(type, null, bytes, end);
      }
      int from = end - in.inputStream().available();
      skip(type, 0);
      int to = end - in.inputStream().available();
      columns.put(field.name(), new String(bytes, from, to - from, ISO_8859_1));
    }
    return columns;
  }

  private void begin(byte[] bytes, int offset, int length) {
    recordBytes = length;
    skipsLeft = 8L * length + 1_024;
    in = DecoderFactory.get().binaryDecoder(bytes, offset, length, in);
  }

  private JsonNode outline(Schema type, String name, int depth) throws IOException {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (type.getType()) {
      case UNION -> outline(type.getTypes().get(in.readIndex()), name, depth);
      case INT, LONG -> nodes.numberNode(in.readLong());
      case STRING -> nodes.stringNode(new String(bytes(in.readLong()), UTF_8));
      case RECORD, MAP -> {
        ObjectNode object = nodes.objectNode();
        if (!RecordOutline.enters(name, depth)) {
          skip(type, depth);
        } else if (type.getType() == Schema.Type.RECORD) {
          for (Schema.Field field : type.getFields()) {
            RecordOutline.put(
                object, field.name(), outline(field.schema(), field.name(), depth + 1));
          }
        } else {
          for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
            String key = new String(bytes(in.readLong()), UTF_8);
            RecordOutline.put(object, key, outline(type.getValueType(), key, depth + 1));
          }
        }
        yield object;
      }
      default -> {
        skip(type, depth);
        yield nodes.nullNode();
      }
    };
  }

  /**
   * Registries accept defaults and names that Avro would not, and neither shapes the bytes. One at
   * a time, since parsing takes many times the text.
   */
  private static synchronized Schema parse(int id, String text) {
    try {
      Schema schema =
          new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false).parse(text);
      if (schema.getType() == Schema.Type.RECORD) {
        return schema;
      }
    } catch (AvroRuntimeException | NullPointerException e) {
      // Refused below. Avro reports a reference to another schema as a null pointer.
    }
    throw FurrowException.badInput("schema " + id + " is not a self-contained Avro record");
  }

  private Column record(RecordMember object, Schema record, ReadingRules rules) {
    Column[] columns =
        record.getFields().stream()
            .map(field -> column(object, record, field, rules))
            .toArray(Column[]::new);
    BitSet filled = new BitSet();
    record.getFields().stream()
        .flatMap(field -> Stream.ofNullable(memberFor(object, record, field)))
        .filter(member -> member.cell() != null)
        .forEach(member -> filled.or(member.fields()));
    return () -> {
      named.or(filled);
      for (Column column : columns) {
        column.read();
      }
    };
  }

  private Column column(
      RecordMember object, Schema record, Schema.Field field, ReadingRules rules) {
    RecordMember member = memberFor(object, record, field);
    if (member == null) {
      String path = object.pathTo(field.name());
      List<String> names = noteUndeclared(path, field, AvroRows::membersOf);
      return () -> {
        for (String name : names) {
          undeclaredInRow.add(name);
        }
        skipUndeclared(path, field.schema(), 0);
      };
    }
    List<?> tags = field.getObjectProp("confluent:tags") instanceof List<?> own ? own : List.of();
    if (rules.cover(
        record.getFullName() + "." + field.name(), tags.stream().map(String::valueOf))) {
      return () -> {
        throw ReadingRules.refusal(member);
      };
    }
    return member.cell() instanceof Cell cell
        ? filler(cell, field.schema())
        : nested(member, field.schema(), rules);
  }

  /** Notes its texts, however deep they lie, unless in a list. */
  private void skipUndeclared(String path, Schema declared, int depth) throws IOException {
    if (depth > MOST_NESTING) {
      throw mismatch();
    }
    Schema type = declared.isUnion() ? declared.getTypes().get(in.readIndex()) : declared;
    switch (type.getType()) {
      case ENUM -> noteText(path, type.getEnumSymbols().get(in.readEnum()));
      case STRING, BYTES -> noteBytes(path, in.readLong());
      case FIXED -> noteBytes(path, type.getFixedSize());
      case RECORD -> {
        countSkip();
        for (Schema.Field field : type.getFields()) {
          skipUndeclared(path, field.schema(), depth + 1);
        }
      }
      case MAP -> {
        for (long block = in.readMapStart(); block != 0; block = in.mapNext()) {
          for (long item = 0; item < block; item++) {
            in.skipString();
            skipUndeclared(path, type.getValueType(), depth + 1);
          }
        }
      }
      default -> skip(type, depth);
    }
  }

  private void noteBytes(String path, long length) throws IOException {
    countSkip();
    byte[] text = bytes(length);
    if (text.length > 0 && UndeclaredNames.maySayDelete(text.length, text[0])) {
      noteText(path, new String(text, UTF_8));
    }
  }

  private void countSkip() {
    if (--skipsLeft < 0) {
      throw mismatch();
    }
  }

  private static Map<String, Schema.Field> membersOf(Schema.Field field) {
    Schema type = field.schema();
    return (type.isUnion() ? type.getTypes().stream() : Stream.of(type))
        .filter(branch -> branch.getType() == Schema.Type.RECORD)
        .flatMap(record -> record.getFields().stream())
        .collect(Collectors.toMap(Schema.Field::name, inner -> inner, (first, _) -> first));
  }

  /** A renamed field keeps its old name as an alias, unless another field has taken that. */
  private static @Nullable RecordMember memberFor(
      RecordMember object, Schema record, Schema.Field field) {
    return Stream.concat(
            Stream.of(field.name()),
            field.aliases().stream().filter(alias -> record.getField(alias) == null))
        .flatMap(name -> Stream.ofNullable(object.get(name)))
        .findFirst()
        .orElse(null);
  }

  private Column nested(RecordMember object, Schema type, ReadingRules rules) {
    return switch (type.getType()) {
      case UNION -> {
        // Only as they occur, since a recursive schema has very many ways down a path.
        Map<Integer, Column> branches = new HashMap<>();
        yield () ->
            branches
                .computeIfAbsent(
                    in.readIndex(), index -> nested(object, type.getTypes().get(index), rules))
                .read();
      }
      case NULL -> () -> named.or(object.fields());
      case RECORD -> record(object, type, rules);
      default ->
          () -> {
            throw object.notAnObject();
          };
    };
  }

  private Column filler(Cell cell, Schema type) {
    return switch (type.getType()) {
      case UNION -> {
        List<Column> branches = type.getTypes().stream().map(one -> filler(cell, one)).toList();
        yield () -> branches.get(in.readIndex()).read();
      }
      case NULL -> () -> {};
      case BOOLEAN -> () -> cell.bool(in.readBoolean());
      case INT, LONG -> {
        LongConsumer target = TypedTimes.into(cell, type);
        yield () -> target.accept(in.readLong());
      }
      case FLOAT -> () -> cell.float32(in.readFloat());
      case DOUBLE -> () -> cell.number(in.readDouble());
      case ENUM -> () -> cell.text(type.getEnumSymbols().get(in.readEnum()));
      case STRING ->
          () ->
              cell.text(
                  UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes(in.readLong()))).toString());
      case BYTES, FIXED -> () -> fillDecimal(cell, type);
      case RECORD, ARRAY, MAP ->
          () -> {
            throw cell.refusal("holds a record or a list, not a single value");
          };
    };
  }

  private void fillDecimal(Cell cell, Schema type) throws IOException {
    byte[] digits =
        bytes(type.getType() == Schema.Type.FIXED ? type.getFixedSize() : in.readLong());
    if (!(type.getLogicalType() instanceof LogicalTypes.Decimal decimal)) {
      throw notADecimal(cell);
    }
    fillDecimal(cell, digits, decimal.getScale());
  }

  private byte[] bytes(long length) throws IOException {
    if (length < 0 || length > recordBytes) {
      throw mismatch();
    }
    byte[] bytes = new byte[(int) length];
    in.readFixed(bytes);
    return bytes;
  }

  private void skip(Schema type, int depth) throws IOException {
    if (depth > MOST_NESTING) {
      throw mismatch();
    }
    countSkip();
    switch (type.getType()) {
      case UNION -> skip(type.getTypes().get(in.readIndex()), depth + 1);
      case NULL -> {}
      case BOOLEAN -> in.readBoolean();
      case INT, LONG, ENUM -> in.readLong();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case STRING, BYTES -> in.skipBytes();
      case FIXED -> in.skipFixed(type.getFixedSize());
      case RECORD -> {
        for (Schema.Field field : type.getFields()) {
          skip(field.schema(), depth + 1);
        }
      }
      case ARRAY, MAP -> {
        boolean map = type.getType() == Schema.Type.MAP;
        for (long block = in.skipArray(); block != 0; block = in.skipArray()) {
          for (long item = 0; item < block; item++) {
            if (map) {
              in.skipString();
            }
            skip(map ? type.getValueType() : type.getElementType(), depth + 1);
          }
        }
      }
    }
  }
}
