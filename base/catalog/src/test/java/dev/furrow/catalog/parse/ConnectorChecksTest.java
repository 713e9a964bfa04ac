package dev.furrow.catalog.parse;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorChecksTest {
  private static final int FIRST_SETTINGS_LINE = 13;

  private final Map<String, String> settings = new LinkedHashMap<>();

  ConnectorChecksTest() {
    settings.put("topic.prefix", "db");
    settings.put("notification.sink.topic.name", "db.notifications");
    settings.put("notification.enabled.channels", "log, sink");
    settings.put("heartbeat.interval.ms", "1000");
    settings.put("heartbeat.action.query", "SELECT furrow.heartbeat()");
    settings.put("exactly.once.support", "required");
    settings.put("producer.override.transactional.id", "furrow");
    settings.put("skipped.operations", "none");
    settings.put("event.converting.failure.handling.mode", "FAIL");
    settings.put("decimal.handling.mode", "string");
    settings.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    settings.put("value.converter.replace.null.with.default", "false");
  }

  @Test
  void settingsThatChangeNoValuePass() {
    settings.put("database.password", "${file:/secrets:password}");
    settings.put("snapshot.mode", "when_needed");
    settings.put("transforms", "route");
    settings.put("transforms.route.type", "org.apache.kafka.connect.transforms.RegexRouter");
    assertThatCode(() -> parse("json")).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          skipped.operations                        | t              | set `skipped.operations: none`
          heartbeat.interval.ms                     | 0              | set `heartbeat.interval.ms: 1000`
          heartbeat.interval.ms                     | 10000000000000 | set `heartbeat.interval.ms: 1000`
          heartbeat.interval.ms                     | 2001           | set `heartbeat.interval.ms: 1000`
          heartbeat.action.query                    | UPDATE b SET n | set `heartbeat.action.query: SELECT furrow.heartbeat()`
          exactly.once.support                      | requested      | set `exactly.once.support: required`
          notification.enabled.channels             | log            | set `notification.enabled.channels: sink`
          value.converter.replace.null.with.default | true           | set `value.converter.replace.null.with.default: false`
          decimal.handling.mode                     | double         | set `decimal.handling.mode: string`
          event.converting.failure.handling.mode    | warn           | set `event.converting.failure.handling.mode: fail`
          event.processing.failure.handling.mode    | skip           | set `event.processing.failure.handling.mode: fail`
          errors.tolerance                          | all            | set `errors.tolerance: none`
          slot.drop.on.stop                         | true           | set `slot.drop.on.stop: false`
          producer.override.acks                    | 1              | set `producer.override.acks: all`
          snapshot.mode                             | no_data        | set `snapshot.mode: initial`
          snapshot.mode                             | initial_only   | set `snapshot.mode: initial`
          snapshot.select.statement.overrides       | public.loans   | remove `snapshot.select.statement.overrides`
          time.precision.mode                       | connect        | set `time.precision.mode: adaptive`
          time.precision.mode                       | isostring      | set `time.precision.mode: adaptive`
          offset.mismatch.strategy                  | trust_slot     | set `offset.mismatch.strategy: no_validation`
          slot.stream.params                        | a=b            | remove `slot.stream.params`
          converters                                | own            | remove `converters`
          post.processors                           | reselect       | remove `post.processors`
          transforms                                | filter         | take `filter` out of `transforms`
          """)
  void aWrongSettingIsRefusedWithItsLineAndTheRemedy(String key, String value, String remedy) {
    settings.put(key, value);
    int line = FIRST_SETTINGS_LINE + List.copyOf(settings.keySet()).indexOf(key);
    assertThatThrownBy(() -> parse("json")).hasMessageContaining("t.yaml:" + line + ": " + remedy);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          table.include.list          ; public.loans                  ; changes of public.payments
          table.include.list          ; public.loans, Public.pay.{1,9} ;
          table.exclude.list          ; public.pay.*                  ; changes of public.payments
          table.exclude.list          ; public.pay                    ;
          schema.include.list         ; other                         ; changes of public
          schema.exclude.list         ; furrow                        ;
          column.exclude.list         ; .*amount                      ; public.payments.amount
          column.include.list         ; .*(id|at|amount)              ; public.payments.borrower
          column.truncate.to.1.chars  ; public.payments.borrower      ; public.payments.borrower
          column.mask.with.4.chars    ; public.payments.card          ;
          table.include.list          ; (                             ; regular expressions
          column.exclude.list         ; (.*.*.*.*){30}x               ; too long
          """)
  void aListMustLeaveWhatTheTableReadsAsItIs(String key, String list, String refusal) {
    settings.put(key, list);
    if (refusal == null) {
      assertThatCode(() -> parse("json")).doesNotThrowAnyException();
    } else {
      assertThatThrownBy(() -> parse("json")).hasMessageContaining(refusal);
    }
  }

  @Test
  void everyWrongDefaultIsNamedAtOnce() {
    settings.keySet().retainAll(List.of("topic.prefix", "notification.sink.topic.name"));
    assertThatThrownBy(() -> parse("json"))
        .hasMessageContainingAll(
            "skipped.operations: none",
            "heartbeat.interval.ms: 1000",
            "heartbeat.action.query: SELECT furrow.heartbeat()",
            "exactly.once.support: required",
            "producer.override.transactional.id: furrow",
            "notification.enabled.channels: sink",
            "event.converting.failure.handling.mode: fail",
            "value.converter: org.apache.kafka.connect.json.JsonConverter",
            "value.converter.replace.null.with.default: false",
            "decimal.handling.mode: string");
  }

  @Test
  void aHeartbeatIsOfItsConnectorsPublicationOrHasATopic() {
    settings.put("publication.name", "cards");
    assertThatThrownBy(() -> parse("json")).hasMessageContaining("furrow.heartbeat('cards')");
    settings.put("connector.class", "io.debezium.connector.mysql.MySqlConnector");
    settings.put("heartbeat.action.query", "UPDATE b SET n");
    assertThatThrownBy(() -> parse("json")).hasMessageContaining("connect.keep.alive.interval.ms");
    settings.put("connect.keep.alive.interval.ms", "1000");
    assertThatThrownBy(() -> parse("json")).hasMessageContaining("SET unlogged_at");
    settings.put("heartbeat.action.query", "UPDATE b SET unlogged_at = IF(@@global.binlog_format)");
    assertThatThrownBy(() -> parse("json")).hasMessageContaining("name the topic of the table");
  }

  @Test
  void avroAndProtobufHaveTheirOwnWaysToLoseANull() {
    settings.put("decimal.handling.mode", "precise");
    assertThatThrownBy(() -> parse("avro")).hasMessageContaining("ignore.default.for.nullables");
    settings.put("value.converter.ignore.default.for.nullables", "true");
    assertThatThrownBy(() -> parse("avro")).hasMessageContaining("confluent.connect.avro");
    settings.put("value.converter", "io.confluent.connect.avro.AvroConverter");
    parse("avro");
    settings.put("value.converter", "io.confluent.connect.protobuf.ProtobufConverter");
    assertThatThrownBy(() -> parse("protobuf")).hasMessageContaining("optional.for.nullables");
    settings.put("value.converter.wrapper.for.nullables", "true");
    parse("protobuf");
  }

  private void parse(String encoding) {
    String yaml =
        """
        sources:
        - name: payments
          team: cards
          entity: borrower
          id: id
          time: at
          fields: {amount: long}
          kafka:
            {brokers: 'localhost:1', topic: db.public.payments, format: debezium,
             encoding: %s, schema_registry: %s,
             connector:
             {
        %s}}
        """
            .formatted(
                encoding,
                encoding.equals("json") ? "null" : "'http://localhost:2'",
                settings.entrySet().stream()
                    .map(one -> "      %s: '%s'".formatted(one.getKey(), one.getValue()))
                    .collect(joining(",\n")));
    DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml)));
  }
}
