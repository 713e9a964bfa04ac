package dev.furrow.server.kafka.reader;

/** The settings of a connector called {@code db}, as a definition gives them. */
public final class Connectors {
  private static final String SHARED =
      """
      topic.prefix: db, heartbeat.interval.ms: 1000, notification.enabled.channels: sink, \
      heartbeat.action.query: 'SELECT furrow.heartbeat()', \
      exactly.once.support: required, producer.override.transactional.id: furrow, \
      notification.sink.topic.name: notes, skipped.operations: none, decimal.handling.mode: string, \
      event.converting.failure.handling.mode: fail, connector.class: io.debezium.connector.postgresql.PostgresConnector""";

  public static final String JSON =
      "{%s, value.converter: org.apache.kafka.connect.json.JsonConverter, value.converter.replace.null.with.default: false}"
          .formatted(SHARED);

  public static final String AVRO =
      "{%s, value.converter: io.confluent.connect.avro.AvroConverter, value.converter.ignore.default.for.nullables: true}"
          .formatted(SHARED);

  public static final String PROTOBUF =
      "{%s, value.converter: io.confluent.connect.protobuf.ProtobufConverter, value.converter.ignore.default.for.nullables: true, value.converter.optional.for.nullables: true}"
          .formatted(SHARED);

  private Connectors() {}
}
