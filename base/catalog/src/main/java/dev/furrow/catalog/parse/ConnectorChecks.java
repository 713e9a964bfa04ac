package dev.furrow.catalog.parse;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings.Format;
import dev.furrow.core.FurrowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Refuses the settings under which Debezium's records may differ from its database. No record shows
 * most of them, so this is the only place where they can be found.
 */
final class ConnectorChecks {
  private static final String JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter";

  private static final String AVRO_CONVERTER = "io.confluent.connect.avro.AvroConverter";
  private static final String PROTOBUF_CONVERTER =
      "io.confluent.connect.protobuf.ProtobufConverter";

  private static final String DEFAULT_PUBLICATION = "dbz_publication";

  /** With these, a heartbeat or two may be late before scores are refused. */
  private static final int LONGEST_HEARTBEAT_MILLIS = 2_000;

  private static final int MOST_UNKNOWN = 20;

  private static final String DROPS_CHANGES = "a change that fails is dropped";
  private static final String PARTIAL_SNAPSHOT = "a snapshot may lack rows that the table has";
  private static final String DEFAULT_FOR_NULL = "a null arrives as its column's DEFAULT";

  private static final List<String> TRANSFORMS_THAT_KEEP_VALUES =
      List.of(
          "org.apache.kafka.connect.transforms.RegexRouter",
          "org.apache.kafka.connect.transforms.InsertHeader",
          "org.apache.kafka.connect.transforms.DropHeaders");

  private final Element connector;
  private final Set<String> judged = new HashSet<>();
  private final List<String> problems = new ArrayList<>();

  private ConnectorChecks(Element connector) {
    this.connector = connector;
  }

  /** Names every line to change at once, since each attempt may cost a restart of the connector. */
  static void check(Element connector, Format encoding) {
    ConnectorChecks checks = new ConnectorChecks(connector);
    checks.everyChangeIsSent();
    checks.snapshotsAreWhole();
    checks.silenceShows();
    checks.valuesAreKept(encoding);
    checks.envelopeIsKept();
    checks.restIsHarmless();
    if (!checks.problems.isEmpty()) {
      throw FurrowException.badInput(
          connector.location()
              + ": these settings would give wrong values; change them in the connector, and then here:\n  "
              + String.join("\n  ", checks.problems));
    }
  }

  static boolean readsBinlog(Element connector) {
    return new ConnectorChecks(connector).value("connector.class").matches(".*(mysql|mariadb).*");
  }

  private void everyChangeIsSent() {
    if (readsBinlog(connector)) {
      allow("include.schema.changes", "a statement that changes rows unlogged is not seen", "true");
    }
    require("skipped.operations", "none", "changes are dropped, and by default a TRUNCATE is");
    allow("errors.tolerance", DROPS_CHANGES, "none");
    allow("event.processing.failure.handling.mode", DROPS_CHANGES, "fail");
    allow("event.deserialization.failure.handling.mode", DROPS_CHANGES, "fail");
    allow("inconsistent.schema.handling.mode", DROPS_CHANGES, "fail");
    allow("slot.drop.on.stop", "the changes during a restart are lost", "false");
    allow("offset.mismatch.strategy", "changes are skipped", "no_validation", "trust_offset");
    allow("lsn.flush.mode", "changes are skipped", "connector", "manual");
    allow("schema.history.internal.skip.unparseable.ddl", "a statement is not seen", "false");
    allow("producer.override.acks", "a broker's failure loses changes", "all", "-1");
    allow("log.mining.transaction.retention.ms", "a long transaction is dropped", "0");
    allow("log.mining.buffer.transaction.events.threshold", "a large transaction is dropped", "0");
  }

  private void snapshotsAreWhole() {
    allow(
        "snapshot.mode",
        "the table's rows or its changes are not sent",
        "initial",
        "always",
        "when_needed");
    allow("snapshot.query.mode", PARTIAL_SNAPSHOT, "select_all");
    forbid("snapshot.select.statement.overrides", PARTIAL_SNAPSHOT);
    forbid("snapshot.include.collection.list", PARTIAL_SNAPSHOT);
    expect(
        "snapshot.isolation.mode",
        mode -> !mode.equals("read_uncommitted"),
        "repeatable_read",
        "a snapshot may have rows that were never committed");
  }

  private void silenceShows() {
    requireOften("heartbeat.interval.ms", "a stopped connector looks like an idle table");
    if (readsBinlog(connector)) {
      requireOften("connect.keep.alive.interval.ms", "an idle database gets no heartbeats");
    }
    if (value("connector.class").matches(".*(mysql|mariadb|oracle|sqlserver).*")) {
      expect(
          "heartbeat.action.query",
          query ->
              query.contains(Connector.UNLOGGED_AT)
                  && (!readsBinlog(connector) || query.contains("@@global.binlog_format")),
          "UPDATE heartbeat SET unlogged_at = ...",
          "neither a connector's lag nor an unlogged change shows (docs/reference/change-feeds.md has each database's query)");
    } else {
      heartbeatsReport();
    }
    heartbeatsWaitForChanges();
    expect(
        "notification.enabled.channels",
        channels -> items(channels).contains("sink"),
        "sink",
        "the rows that a snapshot no longer has are kept");
  }

  /** A heartbeat then commits with all the changes before it, whichever brokers have those. */
  private void heartbeatsWaitForChanges() {
    require(
        "exactly.once.support",
        "required",
        "heartbeats pass changes that can't reach their broker (it needs distributed workers with exactly.once.source.support=enabled)");
    allow("transaction.boundary", "Debezium does not deliver exactly once", "poll");
    // A worker that has transactions replaces this id, and one that has none can't send with it.
    expect(
        "producer.override.transactional.id",
        id -> !id.isEmpty(),
        "furrow",
        "a standalone worker runs the connector without transactions");
  }

  private void requireOften(String key, String harm) {
    expect(
        key,
        millis ->
            millis.matches("[1-9]\\d{0,3}") && Integer.parseInt(millis) <= LONGEST_HEARTBEAT_MILLIS,
        "1000",
        harm);
  }

  private void heartbeatsReport() {
    String publication =
        connector.optional("publication.name").map(Element::text).orElse("").strip();
    boolean isDefault = publication.isEmpty() || publication.equals(DEFAULT_PUBLICATION);
    String named =
        "furrow.heartbeat('%.100s')".formatted(isDefault ? DEFAULT_PUBLICATION : publication);
    String call = isDefault ? "furrow.heartbeat()" : named;
    expect(
        "heartbeat.action.query",
        query -> query.contains(call.toLowerCase(Locale.ROOT)) || query.contains(named),
        "SELECT " + call,
        "neither a connector's lag nor an unlogged change shows (deploy/postgres-heartbeat.sql has that function)");
  }

  private void valuesAreKept(Format encoding) {
    require(
        "event.converting.failure.handling.mode",
        "fail",
        "a value that can't be converted arrives as null");
    expect(
        "time.precision.mode",
        mode -> !mode.equals("connect"),
        "adaptive",
        "times lose their microseconds");
    expect(
        "time.precision.mode",
        mode -> !mode.equals("isostring"),
        "adaptive",
        "a time without a zone passes for one in UTC");
    forbid("post.processors", "a change may arrive with other values than it had");
    if (encoding == Format.JSON) {
      require("value.converter", JSON_CONVERTER, "the worker chooses, or records are not JSON");
      require("value.converter.replace.null.with.default", "false", DEFAULT_FOR_NULL);
      require("decimal.handling.mode", "string", "decimals arrive in base64, or rounded");
      return;
    }
    // Apicurio's takes the next setting without a word, and ignores it.
    require(
        "value.converter",
        encoding == Format.AVRO ? AVRO_CONVERTER : PROTOBUF_CONVERTER,
        DEFAULT_FOR_NULL + "; no other converter is known to keep it");
    require("value.converter.ignore.default.for.nullables", "true", DEFAULT_FOR_NULL);
    allow("decimal.handling.mode", "decimals are rounded", "string", "precise");
    if (encoding == Format.PROTOBUF
        && !value("value.converter.wrapper.for.nullables").equals("true")) {
      require("value.converter.optional.for.nullables", "true", "a null arrives as 0");
    }
  }

  private void envelopeIsKept() {
    allow("source.struct.version", "changes lack their place in the log", "v2");
    for (String name : items(connector.optional("transforms").map(Element::text).orElse(""))) {
      String type =
          connector.optional("transforms." + name + ".type").map(Element::text).orElse("");
      if (!TRANSFORMS_THAT_KEEP_VALUES.contains(type.strip())) {
        note(
            "transforms",
            "take `%.100s` out of `transforms`".formatted(name),
            type.contains("ExtractNewRecordState")
                ? "a flattened row does not say what it replaces"
                : "records may be changed or dropped");
      }
    }
  }

  private void restIsHarmless() {
    connector.entries().keySet().stream()
        .filter(key -> !judged.contains(key) && !ConnectorScope.looksAt(key))
        .filter(key -> !HarmlessSettings.have(key))
        .limit(MOST_UNKNOWN)
        .forEach(
            key ->
                note(
                    key,
                    "remove `%.100s`".formatted(key),
                    "changes may be dropped or altered, for all that Furrow knows (if you know better, leave it out only here)"));
  }

  /** For a setting whose default is wrong. */
  private void require(String key, String wanted, String harm) {
    expect(key, wanted::equalsIgnoreCase, wanted, harm);
  }

  /** For a setting whose default is right. The first value is advised. */
  private void allow(String key, String harm, String... values) {
    expect(key, given -> given.isEmpty() || Set.of(values).contains(given), values[0], harm);
  }

  private void forbid(String key, String harm) {
    if (!value(key).isEmpty()) {
      note(key, "remove `" + key + "`", harm);
    }
  }

  private void expect(String key, Predicate<String> isRight, String advised, String harm) {
    if (!isRight.test(value(key))) {
      note(key, "set `%s: %s`".formatted(key, advised), harm);
    }
  }

  private void note(String key, String remedy, String harm) {
    problems.add(
        "%s: %s, or %s"
            .formatted(connector.optional(key).orElse(connector).location(), remedy, harm));
  }

  /** Empty if it is not set. Debezium ignores the case of its choices. */
  private String value(String key) {
    judged.add(key);
    return connector.optional(key).map(Element::text).orElse("").strip().toLowerCase(Locale.ROOT);
  }

  private static List<String> items(String list) {
    return Arrays.stream(list.split(",")).map(String::strip).filter(s -> !s.isEmpty()).toList();
  }
}
