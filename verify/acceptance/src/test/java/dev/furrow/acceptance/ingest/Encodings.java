package dev.furrow.acceptance.ingest;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** Writes a record, whose values may be maps, in each format and with its values' own types. */
final class Encodings {
  private record TypeNames(String avro, String protobuf, String sql) {}

  private static final Map<Class<?>, TypeNames> TYPES =
      Map.of(
          String.class, new TypeNames("string", "string", "VARCHAR"),
          Long.class, new TypeNames("long", "int64", "BIGINT"),
          Float.class, new TypeNames("float", "float", "FLOAT"),
          Double.class, new TypeNames("double", "double", "DOUBLE"),
          Boolean.class, new TypeNames("boolean", "bool", "BOOLEAN"));

  private final TestRegistry registry;
  private final Map<String, Integer> ids = new HashMap<>();

  Encodings(TestRegistry registry) {
    this.registry = registry;
  }

  byte[] avro(Map<?, ?> record) throws IOException {
    ByteArrayOutputStream out = framed(avroType("row", record));
    writeAvro(record, EncoderFactory.get().directBinaryEncoder(out, null));
    return out.toByteArray();
  }

  byte[] protobuf(Map<?, ?> record) throws IOException {
    ByteArrayOutputStream out = framed("syntax = 'proto3'; " + messageType("row", record));
    out.write(0);
    out.write(message(record));
    return out.toByteArray();
  }

  static Path csv(Path file, Map<String, Object> row) throws IOException {
    String values =
        row.values().stream()
            .map(value -> '"' + value.toString().replace("\"", "\"\"") + '"')
            .collect(joining(","));
    return Files.writeString(file, String.join(",", row.keySet()) + "\n" + values + "\n");
  }

  static Path parquet(Path file, Map<String, Object> row) throws SQLException {
    String columns =
        row.entrySet().stream()
            .map(
                one ->
                    "'%s'::%s AS \"%s\""
                        .formatted(
                            one.getValue(),
                            TYPES.get(one.getValue().getClass()).sql(),
                            one.getKey()))
            .collect(joining(", "));
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute("COPY (SELECT %s) TO '%s' (FORMAT parquet)".formatted(columns, file));
    }
    return file;
  }

  private ByteArrayOutputStream framed(String schema) {
    int id = ids.computeIfAbsent(schema, _ -> ids.size());
    registry.register(id, schema);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(ByteBuffer.allocate(5).putInt(1, id).array());
    return out;
  }

  private static String avroType(Object name, Object value) {
    if (!(value instanceof Map<?, ?> record)) {
      return '"' + TYPES.get(value.getClass()).avro() + '"';
    }
    return record.entrySet().stream()
        .map(
            one ->
                "{\"name\": \"%s\", \"type\": %s}"
                    .formatted(one.getKey(), avroType(one.getKey(), one.getValue())))
        .collect(
            joining(",", "{\"type\": \"record\", \"name\": \"" + name + "\", \"fields\": [", "]}"));
  }

  private static void writeAvro(Map<?, ?> record, Encoder out) throws IOException {
    for (Object value : record.values()) {
      switch (value) {
        case String text -> out.writeString(text);
        case Long whole -> out.writeLong(whole);
        case Float real -> out.writeFloat(real);
        case Double real -> out.writeDouble(real);
        case Boolean flag -> out.writeBoolean(flag);
        default -> writeAvro((Map<?, ?>) value, out);
      }
    }
  }

  private static String messageType(Object name, Map<?, ?> record) {
    StringBuilder text = new StringBuilder("message T" + name + " {");
    int number = 0;
    for (Map.Entry<?, ?> field : record.entrySet()) {
      String type = "T" + field.getKey();
      if (field.getValue() instanceof Map<?, ?> inner) {
        text.append(messageType(field.getKey(), inner));
      } else {
        type = TYPES.get(field.getValue().getClass()).protobuf();
      }
      text.append(" optional %s %s = %d; ".formatted(type, field.getKey(), ++number));
    }
    return text + "}";
  }

  private static byte[] message(Map<?, ?> record) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    int number = 0;
    for (Object value : record.values()) {
      number++;
      switch (value) {
        case String text -> out.writeString(number, text);
        case Long whole -> out.writeInt64(number, whole);
        case Float real -> out.writeFloat(number, real);
        case Double real -> out.writeDouble(number, real);
        case Boolean flag -> out.writeBool(number, flag);
        default -> out.writeByteArray(number, message((Map<?, ?>) value));
      }
    }
    out.flush();
    return bytes.toByteArray();
  }
}
