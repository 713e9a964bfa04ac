package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import com.sun.management.ThreadMXBean;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.kafka.reader.StandInRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One table, read from nested JSON, Avro and Protobuf. */
class NestedRecordsTest {
  private static final TableSchema TABLE =
      table("mcc: {type: long, path: shop.mcc}, city: {type: string, path: shop.place.city}");
  private static final String AT = "2027-01-01T00:00:00Z";
  private static final String AVRO =
      """
      {"type": "record", "name": "Auth", "fields": [
        {"name": "card", "type": {"type": "record", "name": "Card", "fields": [{"name": "id", "type": "long"}]}},
        {"name": "id", "type": "long"}, {"name": "at", "type": "string"}, {"name": "city", "type": "string"},
        {"name": "shop", "type": ["null", "string",
          {"type": "record", "name": "Atm", "fields": [{"name": "code", "aliases": ["mcc"], "type": "int"}]},
          {"type": "record", "name": "Shop", "fields": [{"name": "mcc", "type": "int"},
            {"name": "place", "type": {"type": "record", "name": "Place", "fields": [{"name": "city", "type": "string"}]}}]}]}]}
      """;

  @AutoClose private final StandInRegistry registry = new StandInRegistry();

  NestedRecordsTest() throws IOException {}

  @Test
  void jsonIsReadAtThePathAndNeverFromANamesake() {
    assertThat(json("{'mcc': 5, 'x': [{}], 'place': {'city': 'Brno'}}")).isEqualTo("7: 5 Brno");
    assertThat(json("{'mcc': 5, 'place': null}")).isEqualTo("7: 5 null");
    assertThat(json("null")).isEqualTo("7: null null");
    assertThat(json("{'code': 5, 'place': {}}")).isEqualTo("7: unnamed unnamed");
    assertThatThrownBy(() -> json("[{'mcc': 5}]")).hasMessageContaining("a path leads into it");
    assertThatThrownBy(() -> json("5")).hasMessageContaining("a path leads into it");
    assertThatThrownBy(() -> json("{'mcc': 5, 'mcc': 6}")).hasMessageContaining("given twice");
    assertThatThrownBy(() -> json("{'mcc': {}}")).hasMessageContaining("not a single value");
  }

  @Test
  void avroNamesWhatTheBranchOfEachRecordHas() throws IOException {
    registry.put("/schemas/ids/0", AVRO);
    AvroRows rows = new AvroRows(new RowReader(TABLE), registry.client);
    assertThat(avro(rows, "{'Shop': {'mcc': 5, 'place': {'city': 'Brno'}}}"))
        .isEqualTo("7: 5 Brno");
    assertThat(avro(rows, "{'Atm': {'code': 6}}")).isEqualTo("7: 6 unnamed");
    assertThat(avro(rows, "null")).isEqualTo("7: null null");
    assertThatThrownBy(() -> avro(rows, "{'string': 'x'}")).hasMessageContaining("a path leads");
  }

  @Test
  void protobufFollowsImportsAndMessageIndexes() throws IOException {
    registry.put(
        "/subjects/a%2Fplace/versions/2",
        "syntax = 'proto3'; package geo; message Place { string city = 1; }");
    registry.put(
        "/subjects/all/versions/1",
        "syntax = 'proto3'; import public 'place.proto';",
        new SchemaRegistry.Reference("place.proto", "a/place", 2));
    registry.put(
        "/schemas/ids/0",
        """
        syntax = "proto3";
        package pay;
        import "all.proto";
        import "google/type/dayofweek.proto";
        enum NotCounted { NONE = 0; }
        message Card { int64 id = 1; }
        message Outer {
          message Shop { int32 mcc = 1 [(confluent.field_meta) = {doc: "x"}]; geo.Place place = 2; }
          message Auth {
            .pay.Card card = 1; int64 id = 2; string at = 3; Shop shop = 4;
            map<string, Card> others = 5; google.type.DayOfWeek day = 6; repeated int32 codes = 7;
          }
        }
        """,
        new SchemaRegistry.Reference("all.proto", "all", 1));
    ProtobufRows rows = new ProtobufRows(new RowReader(TABLE), registry.client);
    byte[] indexes = {4, 2, 2};
    byte[] shop = message(1, 5, 2, message(1, "Brno"));
    assertThat(read(rows, TABLE, indexes, auth(4, shop, 5, message(1, "k"), 6, 3, 7, 1)))
        .isEqualTo("7: 5 Brno");
    assertThat(read(rows, TABLE, indexes, auth(4, message()))).isEqualTo("7: 0 null");
    assertThat(read(rows, TABLE, indexes, auth())).isEqualTo("7: null null");
    assertThat(read(rows, TABLE, indexes, auth(4, shop, 4, message(1, 6)))).isEqualTo("7: 6 Brno");
    assertThat(rows.undeclared).containsExactly("others", "day", "codes");
    assertThatThrownBy(() -> read(rows, TABLE, new byte[] {2, 8}, auth()))
        .hasMessageContaining("does not match");

    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] damaged = join(indexes, auth(4, shop));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        read(rows, TABLE, damaged);
      } catch (FurrowException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(10_000);
  }

  @Test
  void anAbsentProtobufFieldIsZeroOnlyIfItCannotBeUnset() throws IOException {
    assertThat(value("long", "int64 v = 4;")).isEqualTo("0");
    assertThat(value("string", "string v = 4;")).isEmpty();
    assertThat(value("string", "Kind v = 4;")).isEqualTo("UNKNOWN");
    assertThat(value("long", "optional int64 v = 4;")).isEqualTo("null");
    assertThat(value("long", "optional int64 v = 4;", 4, 0)).isEqualTo("0");
    assertThat(value("long", "google.protobuf.Int64Value v = 4;")).isEqualTo("null");
    assertThat(value("long", "google.protobuf.Int64Value v = 4;", 4, message())).isEqualTo("0");
    assertThat(value("long", "oneof o { int64 v = 4; int64 w = 5; }", 4, 1, 5, 2))
        .isEqualTo("null");
    assertThat(value("timestamp", "int64 v = 4;")).isEqualTo("null");
    assertThat(value("long", "int64 renamed = 4;", 4, 1)).isEqualTo("unnamed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"int64", "uint64", "sint32", "fixed32", "double", "bool", "Kind"})
  void aKeyOrIdThatMayBeUnsetIsRefused(String type) throws IOException {
    byte[] noKey = message(1, message(), 2, 1, 3, AT);
    byte[] noId = message(1, message(1, 7), 3, AT);
    assertThatThrownBy(() -> keyed(type, "int64", noKey))
        .hasMessageContainingAll("card_id", "`optional`");
    assertThatThrownBy(() -> keyed("int64", type, noId)).hasMessageContaining("`optional`");
  }

  @Test
  void aKeyOfZeroCountsOnlyIfItIsWritten() throws IOException {
    assertThat(keyed("optional int64", "optional int64", message(1, message(1, 0), 2, 0, 3, AT)))
        .isEqualTo("0: 0");
    String proto2 =
        """
        message Auth { optional Card card = 1; optional int64 id = 2 [default = 9];
          optional int64 at = 3 [default = 1800000000000]; optional int64 v = 4; }
        message Card { optional int64 id = 1 [default = -1]; }
        """;
    long at = 1_800_000_000_000L;
    assertThat(protobuf("v: long", proto2, message(1, message(1, -1), 2, 9, 3, at)))
        .isEqualTo("-1: null");
    for (byte[] lacking :
        List.of(
            message(1, message(), 2, 1, 3, at),
            message(1, message(1, 7), 3, at),
            message(1, message(1, 7), 2, 1))) {
      assertThatThrownBy(() -> protobuf("v: long", proto2, lacking))
          .hasMessageContaining("is required");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"int64 v = 4; int64 w = 5;", "int64 w = 5; int64 v = 4;"})
  void aWrittenFieldBeatsTheDefaultOfItsOtherName(String fields) throws IOException {
    registry.put(
        "/schemas/ids/0",
        """
        syntax = "proto3";
        message Auth { Card card = 1; int64 id = 2; string at = 3; %s int64 holder = 6; }
        message Card { int64 id = 1; }
        """
            .formatted(fields));
    TableSchema table = table("v: long");
    ProtobufRows rows = new ProtobufRows(renaming(table), registry.client);

    assertThat(read(rows, table, new byte[1], auth(4, 9_000))).isEqualTo("7: 9000");
    assertThat(read(rows, table, new byte[1], auth(5, 100))).isEqualTo("7: 100");
    assertThat(read(rows, table, new byte[1], auth(4, 3, 5, 3))).isEqualTo("7: 3");
    assertThat(read(rows, table, new byte[1], auth())).isEqualTo("7: 0");
    byte[] newKey = message(1, message(), 2, 1, 3, AT, 6, 8);
    assertThat(read(rows, table, new byte[1], newKey)).isEqualTo("8: 0");
    for (byte[] torn : List.of(auth(4, 9_000, 5, 1), auth(6, 8))) {
      assertThatThrownBy(() -> read(rows, table, new byte[1], torn))
          .hasMessageContaining("under its other name");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          long   | 'v': 9000, 'w': 0            |
          long   | 'w': 0, 'v': 9000            |
          string | 'v': 12, 'w': 13             |
          double | 'v': 0.5, 'w': 0.25          |
          long   | 'v': 1, 'holder': 0          |
          long   | 'v': 1, 'serial': 2          |
          long   | 'v': 1, 'when': 1800000000000 |
          long   | 'v': 9000, 'w': null         | 7: 9000
          long   | 'v': null, 'w': 9000         | 7: 9000
          long   | 'v': 9000, 'w': '9000', 'holder': 7, 'serial': 1 | 7: 9000
          """)
  void twoNamesOfAColumnMustAgree(String type, String members, @Nullable String meant) {
    TableSchema table = table("v: " + type);
    JsonRows rows = new JsonRows(renaming(table));
    byte[] record =
        "{'card': {'id': 7}, 'id': 1, 'at': '%s', %s}"
            .formatted(AT, members)
            .replace('\'', '"')
            .getBytes(StandardCharsets.UTF_8);

    if (meant == null) {
      assertThatThrownBy(() -> rows.readOne(record, 0, record.length))
          .hasMessageContaining("under its other name");
    } else {
      assertThat(show(table, rows.readOne(record, 0, record.length), rows.named()))
          .isEqualTo(meant);
    }
  }

  private static RowReader renaming(TableSchema table) {
    RowReader reader = new RowReader(table);
    Map.of("w", "v", "holder", "card_id", "serial", "id", "when", "at").forEach(reader::alias);
    return reader;
  }

  private String keyed(String keyType, String idType, byte[] record) {
    String schema =
        """
        syntax = "proto3";
        message Auth { Card card = 1; %s id = 2; string at = 3; int64 v = 4; }
        message Card { %s id = 1; }
        enum Kind { UNKNOWN = 0; SALE = 1; }
        """;
    return protobuf("v: long", schema.formatted(idType, keyType), record);
  }

  @Test
  void proto2HasItsDeclaredDefaultsAndEditionsAreRefused() throws IOException {
    String messages =
        """
        message Auth { required Card card = 1; optional int64 id = 2; optional string at = 3;
          optional int64 v = 4 [default = 9]; optional string w = 5; }
        message Card { optional int64 id = 1; }
        """;
    String fields = "v: long, w: string";
    assertThat(protobuf(fields, messages, auth())).isEqualTo("7: 9 null");
    assertThatThrownBy(() -> protobuf(fields, messages, auth(5, new byte[] {-1})))
        .hasMessageContaining("does not match");
    assertThatThrownBy(() -> protobuf(fields, "edition = '2023';" + messages, auth()))
        .hasMessage("schema 0 is not valid proto2 or proto3");
  }

  @Test
  void protobufValuesAreExactOrRefused() throws IOException {
    assertThat(value("long", "uint32 v = 4;", 4, 4_000_000_000L)).isEqualTo("4000000000");
    assertThat(value("long", "sint32 v = 4;", 4, 3)).isEqualTo("-2");
    assertThat(value("string", "uint64 v = 4;", 4, -1)).isEqualTo("18446744073709551615");
    assertThat(value("string", "Kind v = 4;", 4, 1)).isEqualTo("SALE");
    assertThat(value("long", "Kind v = 4;", 4, 9)).isEqualTo("9");
    assertThat(
            value(
                "timestamp",
                "google.protobuf.Timestamp v = 4;",
                4,
                message(1, 1_800_000_000, 2, 5_000)))
        .isEqualTo("1800000000000005");
    assertThat(value("timestamp", "google.type.Date v = 4;", 4, message(1, 2027, 2, 1, 3, 1)))
        .isEqualTo(Long.toString(Times.parse(AT)));
    assertThat(value("decimal(2)", "google.type.Decimal v = 4;", 4, message(1, "1.5")))
        .isEqualTo("150");
    assertThat(
            value(
                "decimal(2)",
                "confluent.type.Decimal v = 4;",
                4,
                message(1, new byte[] {-15}, 3, 1)))
        .isEqualTo("-150");

    assertThatThrownBy(() -> value("long", "uint64 v = 4;", 4, -1))
        .hasMessageContaining("18446744073709551615");
    assertThatThrownBy(() -> value("string", "Kind v = 4;", 4, 9)).hasMessageContaining("no name");
    assertThatThrownBy(() -> value("long", "int64 v = 4;", 4, "12"))
        .hasMessageContaining("does not allow");
    assertThatThrownBy(() -> value("long", "repeated int64 v = 4;", 4, 1))
        .hasMessageContaining("not a single value");
    assertThatThrownBy(() -> value("long", "Card v = 4;", 4, message()))
        .hasMessageContaining("not a single value");
    assertThatThrownBy(
            () ->
                value(
                    "timestamp",
                    "google.protobuf.Timestamp v = 4;",
                    4,
                    message(1, 1_800_000_000, 2, -1)))
        .hasMessageContaining("does not match");
  }

  @Test
  void aPathLeadsIntoTheTypesThatRegistriesKnowAndIntoNoUnknownOne() throws IOException {
    assertThat(
            imported(
                "google/protobuf/duration",
                "google.protobuf.Duration",
                "d.seconds",
                4,
                message(1, 900)))
        .isEqualTo("7: 900");
    assertThat(
            imported(
                "google/type/timeofday", "google.type.TimeOfDay", "d.minutes", 4, message(2, 30)))
        .isEqualTo("7: 30");
    assertThat(
            imported(
                "google/type/interval",
                "google.type.Interval",
                "d.end_time.seconds",
                4,
                message(2, message(1, 5))))
        .isEqualTo("7: 5");
    assertThat(imported("google/type/dayofweek", "google.type.DayOfWeek", "d", 4, 3))
        .isEqualTo("7: 3");
    assertThatThrownBy(() -> imported("own", "own.Span", "d.seconds", 4, message(1, 900)))
        .hasMessageContaining("own.Span");
    assertThatThrownBy(() -> imported("own", "own.Kind", "d")).hasMessageContaining("own.Kind");
  }

  private String imported(String file, String type, String path, Object... tagsAndValues)
      throws IOException {
    String schema =
        """
        syntax = "proto3"; import "%s.proto";
        message Auth { Card card = 1; int64 id = 2; string at = 3; %s d = 4; }
        message Card { int64 id = 1; }
        """;
    return protobuf(
        "v: {type: long, path: %s}".formatted(path),
        schema.formatted(file, type),
        auth(tagsAndValues));
  }

  /** Unknown groups and numbers, items of a list, an undeclared message, and another wire type. */
  @ParameterizedTest
  @ValueSource(
      strings = {"7b08017c", "788001", "2a0141", "32047b08017c", "0a047b08017c", "3d01020304"})
  void whatNoColumnNamesTakesNoMemory(String piece) throws IOException {
    registry.put(
        "/schemas/ids/0",
        """
        syntax = "proto3";
        message Auth { Card card = 1; int64 id = 2; string at = 3; int64 v = 4;
          repeated string notes = 5; Card spare = 6; int64 odd = 7; }
        message Card { int64 id = 1; }
        """);
    TableSchema table = table("v: long");
    ProtobufRows rows = new ProtobufRows(new RowReader(table), registry.client);
    read(rows, table, new byte[1], auth(4, 5));
    byte[] record = join(new byte[6], auth(4, 5), HexFormat.of().parseHex(piece.repeat(500_000)));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    Row row = rows.read(record, 0, record.length);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(record.length);
    assertThat(show(table, row, rows.named)).isEqualTo("7: 5");
  }

  @Test
  void endlessGroupsAreABadRecord() throws IOException {
    String schema = "message Auth { optional int64 id = 2; }";
    byte[] groups = HexFormat.of().parseHex("7b".repeat(1_000_000));
    assertThatThrownBy(() -> protobuf("v: long", schema, groups))
        .hasMessageContaining("does not match");
  }

  @Test
  void aSchemaAndItsImportsComeFromTheContextOfTheTopicsSubject() throws IOException {
    String auth =
        "syntax = 'proto3'; import 'card.proto'; message Auth { Card card = 1; int64 id = 2; string at = 3; %s }";
    registry.put("/subjects/card/versions/1", "syntax = 'proto3'; message Card { int64 id = 2; }");
    registry.put(
        "/subjects/%3A.europe%3Acard/versions/1",
        "syntax = 'proto3'; message Card { int64 id = 1; }");
    registry.put(
        "/schemas/ids/0?subject=auths-value",
        Map.of(
            "subject", ":.europe:auths-value",
            "schema", auth.formatted("int64 fee = 4; int64 v = 5;"),
            "references", List.of(new SchemaRegistry.Reference("card.proto", "card", 1))));

    assertThat(
            protobuf(
                "v: long", auth.formatted("int64 v = 4; int64 fee = 5;"), auth(4, 3, 5, 9_000)))
        .isEqualTo("7: 9000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          false | domainRules   | TRANSFORM | WRITEREAD | 'tags': ['PII']
          false | domainRules   | TRANSFORM | READ      | 'tags': ['OUTER']
          false | domainRules   | TRANSFORM | WRITEREAD | 'tags': ['LISTED']
          false | domainRules   | TRANSFORM | WRITEREAD | 'tags': []
          false | encodingRules | TRANSFORM | WRITEREAD | 'tags': ['UNREAD']
          true  | domainRules   | TRANSFORM | WRITEREAD | 'tags': ['UNREAD']
          true  | domainRules   | TRANSFORM | WRITE     | 'tags': ['PII']
          true  | domainRules   | CONDITION | WRITEREAD | 'tags': ['PII']
          true  | domainRules   | TRANSFORM | WRITEREAD | 'disabled': true
          """)
  void aFieldThatARuleTransformsOnReadingIsRefused(
      boolean isRead, String phase, String kind, String mode, String more) throws Throwable {
    String rules =
        "{'%s': [{'type': 'ENCRYPT', 'kind': '%s', 'mode': '%s', %s}]}"
            .formatted(phase, kind, mode, more);
    String avro =
        AVRO.replace("{\"name\": \"mcc\",", "{'confluent:tags': ['PII'], 'name': 'mcc',")
            .replace("{\"name\": \"shop\",", "{'confluent:tags': ['OUTER'], 'name': 'shop',")
            .replace(" {\"name\": \"city\",", "{'confluent:tags': ['UNREAD'], 'name': 'city',");
    String protobuf =
        """
        syntax = 'proto3'; import 'confluent/meta.proto';
        message Auth { Card card = 1; int64 id = 2; string at = 3; Shop shop = 4 [(confluent.field_meta).tags = 'OUTER'];
          string city = 5 [(confluent.field_meta).tags = 'UNREAD']; }
        message Card { int64 id = 1; }
        message Shop { int32 mcc = 1 [(confluent.field_meta) = {tags: ['OTHER', 'PII']}]; Place place = 2; }
        message Place { string city = 1; }
        """;
    Map<String, ThrowingSupplier<String>> readers =
        Map.of(
            avro,
            () ->
                avro(
                    new AvroRows(new RowReader(TABLE), registry.client),
                    "{'Shop': {'mcc': 5, 'place': {'city': 'Brno'}}}"),
            protobuf,
            () ->
                read(
                    new ProtobufRows(new RowReader(TABLE), registry.client),
                    TABLE,
                    new byte[1],
                    auth(4, message(1, 5, 2, message(1, "Brno")))));

    for (var reader : readers.entrySet()) {
      registry.put(
          "/schemas/ids/0",
          Map.of(
              "schema", reader.getKey().replace('\'', '"'),
              "ruleSet", Json.MAPPER.readTree(rules.replace('\'', '"')),
              "metadata", Map.of("tags", Map.of("**.city", List.of("LISTED")))));
      if (isRead) {
        assertThat(reader.getValue().get()).isEqualTo("7: 5 Brno");
      } else {
        assertThatThrownBy(reader.getValue()::get).hasMessageContaining("a rule of its schema");
      }
    }
  }

  private String value(String type, String field, Object... tagsAndValues) throws IOException {
    String schema =
        """
        syntax = "proto3";
        import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto";
        import "google/type/date.proto"; import "google/type/decimal.proto"; import "confluent/type/decimal.proto";
        message Auth { Card card = 1; int64 id = 2; string at = 3; %s }
        message Card { int64 id = 1; }
        enum Kind { UNKNOWN = 0; SALE = 1; }
        """
            .formatted(field);
    return protobuf("v: " + type, schema, auth(tagsAndValues)).substring("7: ".length());
  }

  private String protobuf(String fields, String schema, byte[] record) {
    registry.put("/schemas/ids/0", schema);
    TableSchema table = table(fields);
    return read(
        new ProtobufRows(new RowReader(table), registry.client), table, new byte[1], record);
  }

  private static byte[] auth(Object... tagsAndValues) throws IOException {
    return join(message(1, message(1, 7), 2, 1, 3, AT), message(tagsAndValues));
  }

  /** Written by number, so that no descriptor of the reader's has a say in it. */
  private static byte[] message(Object... tagsAndValues) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 64);
    for (int i = 0; i < tagsAndValues.length; i += 2) {
      int tag = (int) tagsAndValues[i];
      switch (tagsAndValues[i + 1]) {
        case Number number -> out.writeInt64(tag, number.longValue());
        case String text -> out.writeString(tag, text);
        case Object inner -> out.writeByteArray(tag, (byte[]) inner);
      }
    }
    out.flush();
    return bytes.toByteArray();
  }

  private static String withShop(String shop) {
    return "{'card': {'id': 7}, 'id': 1, 'at': '%s', 'city': 'Oslo', 'shop': %s}"
        .formatted(AT, shop)
        .replace('\'', '"');
  }

  private static String json(String shop) {
    JsonRows rows = new JsonRows(new RowReader(TABLE));
    byte[] record = withShop(shop).getBytes(UTF_8);
    return show(TABLE, rows.readOne(record, 0, record.length), rows.named());
  }

  private static String avro(AvroRows rows, String shop) throws IOException {
    Schema schema = new Schema.Parser().parse(AVRO);
    Object record =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, withShop(shop)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(record, EncoderFactory.get().directBinaryEncoder(out, null));
    return read(rows, TABLE, out.toByteArray());
  }

  private static String read(FramedRows rows, TableSchema table, byte[]... parts) {
    byte[] record = join(new byte[5], join(parts));
    return show(table, rows.read(record, 0, record.length), rows.named);
  }

  private static byte[] join(byte[]... parts) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    Stream.of(parts).forEach(all::writeBytes);
    return all.toByteArray();
  }

  private static String show(TableSchema table, Row row, BitSet named) {
    RowBatch.Builder builder = RowBatch.builder(table);
    builder.add(row);
    RowBatch batch = builder.build();
    StringBuilder shown = new StringBuilder(batch.entity(0) + ":");
    for (int field = 0; field < table.fields().size(); field++) {
      shown.append(' ');
      if (!named.get(field) || batch.isNull(field, 0)) {
        shown.append(named.get(field) ? "null" : "unnamed");
      } else if (table.types().get(field).equals(FieldType.STRING)) {
        shown.append(batch.boxed(field, 0));
      } else {
        shown.append(batch.value(field, 0));
      }
    }
    return shown.toString();
  }

  private static TableSchema table(String fields) {
    String source =
        """
        sources: [{name: auths, team: cards, entity: {name: card_id, path: card.id}, id: id, time: at,
                   time_zone: UTC, time_unit: ms, watermark: caught_up, fields: {%s}}]
        """
            .formatted(fields);
    return DefinitionParser.parse(List.of(new SourceFile("auths.yaml", source)))
        .sources()
        .getFirst()
        .schema();
  }
}
