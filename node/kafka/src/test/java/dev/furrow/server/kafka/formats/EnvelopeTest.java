package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.SourceDefinition;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.reader.Connectors;
import dev.furrow.server.kafka.reader.StandInRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Debezium's records in each encoding. */
class EnvelopeTest {
  enum Encoding {
    JSON,
    WRAPPED_JSON,
    AVRO,
    PROTOBUF
  }

  private static final String AT = "2027-01-01T00:00:00Z";
  private static final long SENT = 1_800_000_000_000L;
  private static final String OLD =
      "{'id':4,'borrower_id':1,'at':'%s','amount':9000,'note':'a','op':'d'}".formatted(AT);
  private static final String NEW =
      "{'id':4,'borrower_id':2,'at':'%s','amount':null,'note':'b','op':'d'}".formatted(AT);
  private static final String POSTGRES = "'connector':'postgresql','lsn':77";

  private static final String AVRO =
      """
      {"type": "record", "name": "Envelope", "fields": [
        {"name": "before", "type": ["null", {"type": "record", "name": "Value", "fields": [
          {"name": "id", "type": "long"}, {"name": "borrower_id", "type": "long"},
          {"name": "at", "type": {"type": "string", "connect.name": "io.debezium.time.ZonedTimestamp"}},
          {"name": "amount", "type": ["null", "long"]}, {"name": "note", "type": "string"}, {"name": "op", "type": "string"}]}]},
        {"name": "after", "type": ["null", "Value"]},
        {"name": "source", "type": {"type": "record", "name": "Source", "fields": [
          {"name": "connector", "type": "string"}, {"name": "lsn", "type": ["null", "long"]}, {"name": "name", "type": "string"},
          {"name": "ts_ms", "type": "long"}, {"name": "db", "type": "string"}, {"name": "schema", "type": "string"}, {"name": "table", "type": "string"}]}},
        {"name": "op", "type": "string"}, {"name": "ts_ms", "type": ["null", "long"]}]}""";

  private static final String AVRO_NOTIFICATION =
      """
      {"type": "record", "name": "Notification", "fields": [{"name": "type", "type": "string"}, {"name": "aggregate_type", "type": "string"},
        {"name": "additional_data", "type": ["null", {"type": "map", "values": "string"}]}, {"name": "timestamp", "type": "long"}]}""";

  private static final String PROTO =
      """
      syntax = "proto3";
      import "google/protobuf/wrappers.proto";
      message Envelope {
        Value before = 1; Value after = 2; Source source = 3; string op = 4; google.protobuf.Int64Value ts_ms = 5;
        message Value { int64 id = 1; int64 borrower_id = 2; string at = 3; optional int64 amount = 4; string note = 5; string op = 6; }
        message Source { string connector = 1; optional int64 lsn = 2; string name = 3; int64 ts_ms = 4; string db = 5; string schema = 6; string table = 7; }
      }""";

  private static final String PROTO_NOTIFICATION =
      """
      syntax = "proto3";
      message Notification {
        string type = 1; string aggregate_type = 2; repeated ConnectDefault2Entry additional_data = 3; int64 timestamp = 4;
        message ConnectDefault2Entry { string key = 1; string value = 2; }
      }""";

  @AutoClose private final StandInRegistry registry = new StandInRegistry();

  EnvelopeTest() throws IOException {
    registry.put("/schemas/ids/1", AVRO);
    registry.put("/schemas/ids/2", AVRO_NOTIFICATION);
    registry.put("/schemas/ids/3", PROTO);
    registry.put("/schemas/ids/4", PROTO_NOTIFICATION);
  }

  @ParameterizedTest
  @EnumSource
  void aChangeRetractsItsOldRowAndStoresItsNewOne(Encoding encoding) throws IOException {
    try (RecordDecoder decoder = decoder(encoding)) {
      assertThat(read(decoder, encode(encoding, change("u", OLD, NEW, POSTGRES))))
          .isEqualTo("CHANGE -1/4 +2/4=null,b");
      assertThat(read(decoder, encode(encoding, change("u", OLD, OLD, POSTGRES))))
          .isEqualTo("CHANGE +1/4=9000,a");
      assertThat(read(decoder, encode(encoding, change("d", OLD, "null", POSTGRES))))
          .isEqualTo("CHANGE -1/4");
      assertThat(read(decoder, encode(encoding, change("r", "null", OLD, POSTGRES))))
          .isEqualTo("SNAPSHOT_ROW +1/4=9000,a");
      assertThat(read(decoder, encode(encoding, change("t", "null", "null", POSTGRES))))
          .isEqualTo("TRUNCATION");
      assertThat(read(decoder, encode(encoding, change("u", "null", NEW, POSTGRES))))
          .contains("marks all", "ALTER TABLE public.payments REPLICA IDENTITY FULL");
      assertThat(decoder.undeclared()).as("none of the envelope's own").containsExactly("op");
      ChangeStamp stamp =
          decoder
              .change(
                  null,
                  null,
                  encode(encoding, change("d", OLD, "null", POSTGRES)),
                  SENT * 1_000,
                  _ -> {})
              .stamp();
      assertThat(stamp)
          .isEqualTo(
              new ChangeStamp(
                  ChangeStamp.Kind.CHANGE,
                  false,
                  ChangeStamp.OUT_OF_TURN,
                  SENT * 1_000,
                  (SENT - 5) * 1_000,
                  0,
                  77,
                  0,
                  0,
                  ChangeStamp.WHOLE_ID));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFurtherColumnOfTheKeyTellsRowsApart(Encoding encoding) throws IOException {
    registry.put(
        "/schemas/ids/5",
        "{'type':'record','name':'Key','fields':[{'name':'id','type':'long'},{'name':'note','type':'string'}]}"
            .replace('\'', '"'));
    registry.put(
        "/schemas/ids/6", "syntax = 'proto3'; message Key { int64 id = 1; string note = 2; }");
    byte[] key =
        switch (encoding) {
          case JSON -> "Struct{id=4,note=a}".getBytes(UTF_8);
          case WRAPPED_JSON ->
              "{\"schema\":{},\"payload\":{\"id\":4,\"note\":\"a\"}}".getBytes(UTF_8);
          case AVRO -> new byte[] {0, 0, 0, 0, 5, 8, 2, 'a'};
          case PROTOBUF -> new byte[] {0, 0, 0, 0, 6, 0, 8, 4};
        };
    ByteBuffer renamed = encode(encoding, change("u", OLD, OLD.replace("'a'", "'b'"), POSTGRES));
    ByteBuffer repriced = encode(encoding, change("u", OLD, OLD.replace("9000", "1"), POSTGRES));
    try (RecordDecoder decoder = decoder(encoding)) {
      var live = decoder.change(ByteBuffer.wrap(key), null, renamed, SENT * 1_000, _ -> {});
      assertThat(live.keyColumns()).containsExactly("note");
      ChangeStamp old = live.rows().getFirst().stamp();
      assertThat(live.rows().getLast().stamp().isTwinOf(old)).isTrue();

      var replayed = decoder.change(null, live.keyColumns(), repriced, SENT * 1_000, _ -> {});
      assertThat(replayed.rows()).extracting(row -> row.stamp().key()).containsExactly(old.key());

      Random random = new Random(1);
      for (int i = 0; i < 2_000; i++) {
        byte[] damaged = key.clone();
        damaged[random.nextInt(5, key.length)] = (byte) random.nextInt();
        assertThat(decoder.change(ByteBuffer.wrap(damaged), null, repriced, SENT * 1_000, _ -> {}))
            .matches(change -> change.fault() != null || change.rows().size() == 1);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aHeartbeatsRowSaysWhenRowsChangedUnlogged(Encoding encoding) throws IOException {
    Assignment assignment = assignment(encoding);
    Connector connector = requireNonNull(assignment.table().connector());
    String beat = change("u", OLD, OLD, "'connector':'oracle','lsn':77");
    try (SignalDecoder signals = new SignalDecoder(assignment, "beats", Map.of())) {
      assertThat(signals.heartbeat(encode(encoding, beat), connector).unlogged()).isNull();
    }

    String column = encoding == Encoding.JSON ? "UNLOGGED_AT" : "unlogged_at";
    registry.put("/schemas/ids/1", AVRO.replace("amount", column));
    registry.put("/schemas/ids/3", PROTO.replace("amount", column));
    try (SignalDecoder signals = new SignalDecoder(assignment, "beats", Map.of())) {
      // Avro's bytes have no names.
      String reporting = encoding == Encoding.AVRO ? beat : beat.replace("amount", column);
      assertThat(signals.heartbeat(encode(encoding, reporting), connector).unlogged())
          .extracting(Heartbeat.Unlogged::at)
          .containsExactly(9_000_000L);
      String clean = reporting.replace(":9000", ":0");
      assertThat(signals.heartbeat(encode(encoding, clean), connector).unlogged()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aHeartbeatsOldRowNamesTheOneBefore(Encoding encoding) throws IOException {
    Assignment assignment = assignment(encoding);
    registry.put("/schemas/ids/1", AVRO.replace("amount", "beats"));
    registry.put("/schemas/ids/3", PROTO.replace("amount", "beats"));
    String beat = change("u", OLD, OLD.replace(":9000", ":9001"), "'connector':'oracle','lsn':77");
    String named = encoding == Encoding.AVRO ? beat : beat.replace("amount", "beats");
    try (SignalDecoder signals = new SignalDecoder(assignment, "beats", Map.of())) {
      Connector connector = requireNonNull(assignment.table().connector());

      assertThat(signals.heartbeat(encode(encoding, named), connector).link())
          .isEqualTo(new Heartbeat.Link(9_001, 9_000, ""));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aNotificationNamesItsTable(Encoding encoding) throws IOException {
    String json =
        "{'type':'TABLE_SCAN_COMPLETED','aggregate_type':'Initial Snapshot','additional_data':{'connector_name':'db','scanned_collection':'public.payments','status':'SUCCEEDED','total_rows_scanned':'12'},'timestamp':5}";
    try (SignalDecoder signals = new SignalDecoder(assignment(encoding), "notes", Map.of())) {
      assertThat(signals.notification(encode(encoding, json)))
          .isEqualTo(
              new SignalDecoder.Notification(
                  "db", "TABLE_SCAN_COMPLETED", "public.payments", true, 5_000, 12));
      assertThat(signals.notification(UTF_8.encode("hello"))).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          d | {'id':4,'borrower_id':0,'at':'1970-01-01T00:00:00Z','amount':null,'note':''} | null | marks all | REPLICA IDENTITY FULL
          d | {'id':4,'borrower_id':0,'at':'2027-01-01T00:00:00Z','amount':0,'note':null} | null | marks all | REPLICA IDENTITY FULL
          d | {'id':4,'borrower_id':1,'at':null,'amount':null,'note':null} | null | marks 1 | REPLICA IDENTITY FULL
          c | null | {'id':4,'borrower_id':1,'at':'2027-01-01T00:00:00Z','amount':'x','note':''} | -1/4 marks 1 | not a number
          c | null | {'id':4,'borrower_id':1,'at':'2027-01-01T00:00:00Z','amount':1,'note':'__debezium_unavailable_value'} | marks 1 | placeholder
          c | null | {'id':4,'borrower_id':null,'at':'2027-01-01T00:00:00Z','amount':1,'note':''} | marks all | borrower_id
          c | null | null | marks all | no `after`
          m | null | null | marks all | `op` is none
          """)
  void aBadRecordSaysWhyAndWhomItConcerns(
      String op, String before, String after, String marks, String reason) throws IOException {
    try (RecordDecoder decoder = decoder(Encoding.JSON)) {
      assertThat(read(decoder, encode(Encoding.JSON, change(op, before, after, POSTGRES))))
          .contains(marks, reason);
    }
  }

  @Test
  void aRecordOfAnotherKindTableOrDatabaseIsRefused() throws IOException {
    String good = change("c", "null", OLD, POSTGRES);
    try (RecordDecoder decoder = decoder(Encoding.JSON)) {
      assertThat(read(decoder, encode(Encoding.JSON, OLD))).contains("ExtractNewRecordState");
      assertThat(read(decoder, encode(Encoding.JSON, good.replace("payments", "prepayments"))))
          .contains("mend `table`");
      assertThat(read(decoder, encode(Encoding.JSON, good.replace("postgresql", "db2"))))
          .contains("order of its changes is unknown");
      assertThat(read(decoder, encode(Encoding.JSON, good.replace("77", "null"))))
          .contains("source.lsn");
    }
  }

  @ParameterizedTest
  @EnumSource
  void damageIsOnlyEverTheRecordsFault(Encoding encoding) throws IOException {
    Random random = new Random(1);
    ByteBuffer good = encode(encoding, change("u", OLD, NEW, POSTGRES));
    int faults = 0;
    try (RecordDecoder decoder = decoder(encoding)) {
      for (int i = 0; i < 10_000; i++) {
        byte[] bytes =
            new byte[random.nextInt(10) == 0 ? random.nextInt(good.remaining()) : good.remaining()];
        good.get(good.position(), bytes);
        // Another schema's id would only have it wait for the registry.
        for (int hits = random.nextInt(1, 4); hits > 0 && bytes.length > 5; hits--) {
          bytes[random.nextInt(5, bytes.length)] =
              random.nextBoolean() ? (byte) random.nextInt() : bytes[random.nextInt(bytes.length)];
        }
        String outcome = read(decoder, ByteBuffer.wrap(bytes));
        assertThat(outcome).matches("(?s)[A-Z_]+( .*)?|marks all.*");
        faults += outcome.contains("marks") ? 1 : 0;
      }
      assertThat(faults).isBetween(1_000, 9_999);
      assertThat(read(decoder, good)).isEqualTo("CHANGE -1/4 +2/4=null,b");
    }
  }

  private static String change(String op, String before, String after, String position) {
    return "{'before':%s,'after':%s,'source':{%s,'name':'db','ts_ms':%d,'db':'shop','schema':'public','table':'payments'},'op':'%s','ts_ms':%d}"
        .formatted(before, after, position, SENT - 5, op, SENT);
  }

  private static String read(RecordDecoder decoder, ByteBuffer value) {
    ChangeDecoder.Decoded change = decoder.change(null, null, value, SENT * 1_000, _ -> {});
    List<String> words = new ArrayList<>();
    if (change.stamp() != null) {
      words.add(change.stamp().kind().name());
    }
    RowBatch.Builder builder = RowBatch.builder(decoder.assignment().table().schema());
    change.rows().forEach(builder::add);
    RowBatch rows = builder.build();
    for (int row = 0; row < rows.size(); row++) {
      String identity = rows.entity(row).text() + "/" + rows.idText(row);
      words.add(
          rows.isRetraction(row)
              ? "-" + identity
              : "+%s=%s,%s".formatted(identity, rows.boxed(0, row), rows.boxed(1, row)));
    }
    if (change.fault() instanceof ChangeDecoder.Fault(String reason, var entity, var _, var _)) {
      words.add("marks %s: %s".formatted(entity == null ? "all" : entity.text(), reason));
    }
    return String.join(" ", words);
  }

  /** In the middle of a larger array, as a fetched record is. */
  private static ByteBuffer encode(Encoding encoding, String quoted) throws IOException {
    String json = quoted.replace('\'', '"');
    JsonNode tree = Json.MAPPER.readTree(json);
    boolean isChange = !tree.has("aggregate_type");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(new byte[7]);
    switch (encoding) {
      case JSON -> out.write(json.getBytes(UTF_8));
      case WRAPPED_JSON ->
          out.write(
              "{\"schema\": {\"fields\": [{\"field\": \"é\"}]}, \"payload\": %s}"
                  .formatted(json)
                  .getBytes(UTF_8));
      case AVRO -> {
        out.write(new byte[] {0, 0, 0, 0, (byte) (isChange ? 1 : 2)});
        BinaryEncoder avro = EncoderFactory.get().directBinaryEncoder(out, null);
        Schema schema = new Schema.Parser().parse(isChange ? AVRO : AVRO_NOTIFICATION);
        Object datum =
            new GenericDatumReader<>(schema)
                .read(
                    null,
                    DecoderFactory.get()
                        .jsonDecoder(schema, withBranches(tree, schema).toString()));
        new GenericDatumWriter<>(schema).write(datum, avro);
      }
      case PROTOBUF -> {
        out.write(new byte[] {0, 0, 0, 0, (byte) (isChange ? 3 : 4), 0});
        if (isChange) {
          ((ObjectNode) tree).set("ts_ms", Json.MAPPER.createObjectNode().put("value", SENT));
        }
        out.write(protobuf(tree));
      }
    }
    return ByteBuffer.wrap(out.toByteArray()).position(3).slice().position(4);
  }

  /** Avro's JSON names the branch of each union. */
  private static JsonNode withBranches(JsonNode value, Schema type) {
    if (type.isUnion() && !value.isNull()) {
      Schema branch = type.getTypes().getLast();
      return Json.MAPPER.createObjectNode().set(branch.getFullName(), withBranches(value, branch));
    }
    if (type.getType() != Schema.Type.RECORD) {
      return value;
    }
    ObjectNode record = Json.MAPPER.createObjectNode();
    type.getFields()
        .forEach(
            field ->
                record.set(field.name(), withBranches(value.path(field.name()), field.schema())));
    return record;
  }

  /** The schemas number their fields in the order of the JSON. */
  private static byte[] protobuf(JsonNode object) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    int number = 0;
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      JsonNode value = member.getValue();
      number++;
      if (member.getKey().equals("additional_data")) {
        for (Map.Entry<String, JsonNode> entry : value.properties()) {
          out.writeByteArray(
              number,
              protobuf(
                  Json.MAPPER
                      .createObjectNode()
                      .put("key", entry.getKey())
                      .set("value", entry.getValue())));
        }
      } else if (value.isObject()) {
        out.writeByteArray(number, protobuf(value));
      } else if (value.isString()) {
        out.writeString(number, value.stringValue());
      } else if (value.isNumber()) {
        out.writeInt64(number, value.longValue());
      }
    }
    out.flush();
    return bytes.toByteArray();
  }

  private RecordDecoder decoder(Encoding encoding) {
    return new RecordDecoder(assignment(encoding), Map.of(), () -> SENT * 1_000);
  }

  private Assignment assignment(Encoding encoding) {
    String settings =
        switch (encoding) {
          case JSON, WRAPPED_JSON -> "connector: " + Connectors.JSON;
          case AVRO ->
              "encoding: avro, schema_registry: '%s', connector: %s"
                  .formatted(registry.url(), Connectors.AVRO);
          case PROTOBUF ->
              "encoding: protobuf, schema_registry: '%s', connector: %s"
                  .formatted(registry.url(), Connectors.PROTOBUF);
        };
    String yaml =
        """
        sources: [{name: payments, team: cards, entity: borrower_id, id: id, time: at, fields: {amount: long, note: string},
          kafka: {brokers: "localhost:9092", topic: db.public.payments, format: debezium, %s}}]"""
            .formatted(settings);
    SourceDefinition source =
        DefinitionParser.parse(List.of(new SourceFile("payments.yaml", yaml))).sources().getFirst();
    StreamSettings stream = requireNonNull(source.stream());
    Table table =
        new Table(
            source.schema(),
            Table.Kind.SOURCE,
            "cards",
            0,
            List.of(Times.BEGINNING, Times.BEGINNING),
            Times.BEGINNING,
            stream,
            null);
    return new Assignment(
        table,
        requireNonNull(stream.kafka()),
        stream.watermark(),
        List.of(0),
        false,
        false,
        Level.NEWEST);
  }
}
