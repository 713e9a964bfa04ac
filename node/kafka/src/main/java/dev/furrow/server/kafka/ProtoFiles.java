package dev.furrow.server.kafka;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import com.squareup.wire.schema.Field.Label;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import dev.furrow.core.FurrowException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes descriptors of one registered schema and its imports. It starts from their text, which is
 * the only form that every registry gives.
 */
final class ProtoFiles {
  private static final int MOST_IMPORTS = 200;

  /** Registries know these themselves, and so list no reference for them. */
  private static final Map<String, FileDescriptor> WELL_KNOWN =
      Map.of(
          "google/protobuf/timestamp.proto",
          TimestampProto.getDescriptor(),
          "google/protobuf/wrappers.proto",
          WrappersProto.getDescriptor(),
          "google/type/date.proto",
          known("google.type", "Date { int32 year = 1; int32 month = 2; int32 day = 3; }"),
          "google/type/decimal.proto",
          known("google.type", "Decimal { string value = 1; }"),
          "google/type/money.proto",
          known(
              "google.type",
              "Money { string currency_code = 1; int64 units = 2; int32 nanos = 3; }"),
          "confluent/type/decimal.proto",
          known(
              "confluent.type",
              "Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }"));

  private final SchemaRegistry registry;
  private final Map<SchemaRegistry.Reference, FileDescriptor> imported = new HashMap<>();
  private int fetched;

  private ProtoFiles(SchemaRegistry registry) {
    this.registry = registry;
  }

  static FileDescriptor fetch(SchemaRegistry registry, int id) {
    return new ProtoFiles(registry).link("schema " + id, registry.schema(id));
  }

  private FileDescriptor link(String name, SchemaRegistry.Registered schema) {
    Map<String, FileDescriptor> imports = new HashMap<>(WELL_KNOWN);
    for (SchemaRegistry.Reference reference : schema.references()) {
      FileDescriptor file = imported.get(reference);
      if (file == null) {
        if (++fetched > MOST_IMPORTS) {
          throw FurrowException.badInput("the schema has over " + MOST_IMPORTS + " imports");
        }
        file = link("import " + fetched + " of the schema", registry.referenced(reference));
        imported.put(reference, file);
      }
      imports.put(reference.name(), file);
    }
    return compile(name, schema.text(), imports);
  }

  private static FileDescriptor known(String inPackage, String message) {
    String text = "syntax = 'proto3'; package %s; message %s".formatted(inPackage, message);
    return compile(message, text, Map.of());
  }

  /** A type of an import that is not at hand has no fields, so nothing is read from it. */
  static FileDescriptor compile(String name, String text, Map<String, FileDescriptor> imports) {
    try {
      ProtoFileElement parsed = ProtoParser.Companion.parse(Location.get(name), text);
      FileDescriptorProto.Builder file =
          FileDescriptorProto.newBuilder()
              .setName(name)
              .setPackage(Objects.requireNonNullElse(parsed.getPackageName(), ""))
              .setSyntax(Objects.toString(parsed.getSyntax(), "proto2"));
      // Otherwise proto2 would make different bytes into one text.
      file.getOptionsBuilder().setJavaStringCheckUtf8(true);
      for (String path : parsed.getPublicImports()) {
        file.addPublicDependency(file.getDependencyCount());
        file.addDependency(imports.containsKey(path) ? imports.get(path).getName() : path);
      }
      addTypes(parsed.getTypes(), file::addMessageType, file::addEnumType);
      FileDescriptor[] used =
          Stream.concat(parsed.getPublicImports().stream(), parsed.getImports().stream())
              .flatMap(path -> Stream.ofNullable(imports.get(path)))
              .toArray(FileDescriptor[]::new);
      return FileDescriptor.buildFrom(file.build(), used, true);
    } catch (DescriptorValidationException | RuntimeException | StackOverflowError e) {
      // The cause would quote the registry's reply.
      throw FurrowException.badInput(name + " is not valid proto2 or proto3");
    }
  }

  private static void addTypes(
      List<TypeElement> types,
      Consumer<DescriptorProto> messages,
      Consumer<EnumDescriptorProto> enums) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        messages.accept(message(message));
      } else if (type instanceof EnumElement symbols) {
        EnumDescriptorProto.Builder out = EnumDescriptorProto.newBuilder().setName(type.getName());
        symbols
            .getConstants()
            .forEach(one -> out.addValueBuilder().setName(one.getName()).setNumber(one.getTag()));
        enums.accept(out.build());
      }
    }
  }

  private static DescriptorProto message(MessageElement message) {
    DescriptorProto.Builder out = DescriptorProto.newBuilder().setName(message.getName());
    addTypes(message.getNestedTypes(), out::addNestedType, out::addEnumType);
    for (OneOfElement choice : message.getOneOfs()) {
      addOneOf(out, choice.getName(), choice.getFields());
    }
    for (FieldElement field : message.getFields()) {
      if (field.getLabel() == Label.OPTIONAL) {
        // That is how a descriptor says that absence differs from the default.
        addOneOf(out, "_" + field.getName(), List.of(field));
      } else {
        out.addField(field(field));
      }
    }
    return out.build();
  }

  private static void addOneOf(
      DescriptorProto.Builder out, String name, List<FieldElement> fields) {
    fields.forEach(field -> out.addField(field(field).setOneofIndex(out.getOneofDeclCount())));
    out.addOneofDeclBuilder().setName(name);
  }

  private static FieldDescriptorProto.Builder field(FieldElement field) {
    ProtoType type = ProtoType.get(field.getType());
    FieldDescriptorProto.Builder out =
        FieldDescriptorProto.newBuilder().setName(field.getName()).setNumber(field.getTag());
    if (type.isMap() || field.getLabel() == Label.REPEATED) {
      // No path leads into a list, so its items are not parsed.
      return out.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED)
          .setType(FieldDescriptorProto.Type.TYPE_BYTES);
    }
    if (field.getLabel() == Label.REQUIRED) {
      out.setLabel(FieldDescriptorProto.Label.LABEL_REQUIRED);
    }
    if (field.getDefaultValue() != null) {
      out.setDefaultValue(field.getDefaultValue());
    }
    return type.isScalar()
        ? out.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + field.getType().toUpperCase(Locale.ROOT)))
        : out.setTypeName(field.getType());
  }
}
