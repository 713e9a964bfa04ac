package dev.furrow.server.kafka.formats;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.ChangeStamp.Kind;
import java.math.BigInteger;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a change record of Debezium's says of itself. Each method throws BAD_INPUT if it can't tell.
 */
record Envelope(JsonNode tree) {
  /** The end of the year 9999, which keeps sums of times from overflowing. */
  private static final long LAST_MILLI = 253_402_300_799_999L;

  private static final Pattern SEQUENCE = Pattern.compile("\\[\\s*\"(\\d{1,19})\"\\s*,.*");
  private static final Pattern BINLOG = Pattern.compile(".*\\.(\\d{1,18})");
  private static final Pattern SQL_SERVER_LSN =
      Pattern.compile("\\p{XDigit}{8}:\\p{XDigit}{8}:\\p{XDigit}{4}");

  String op() {
    if (!tree.path("op").isString() || !source().isObject()) {
      throw FurrowException.badInput(
          "the record is not in Debezium's envelope, as it lacks `op` or `source`; remove ExtractNewRecordState from the connector's `transforms`");
    }
    return tree.path("op").stringValue();
  }

  boolean has(String row) {
    return tree.path(row).isObject();
  }

  ChangeStamp stamp(Connector connector) {
    Kind kind =
        switch (op()) {
          case "c" -> mayShareIds() ? Kind.INSERTION : Kind.CHANGE;
          case "u", "d" -> Kind.CHANGE;
          case "t" -> Kind.TRUNCATION;
          case "r" ->
              text("snapshot").equalsIgnoreCase("incremental")
                  ? Kind.REREAD_ROW
                  : Kind.SNAPSHOT_ROW;
          default -> throw FurrowException.badInput("`op` is none of c, u, d, r and t");
        };
    requireOwn(connector);
    boolean isOfView = connector.viewId() != null;
    return kind.isLogged()
        ? logged(kind, isOfView)
        : ChangeStamp.unlogged(kind, isOfView, timeIn(tree), 0);
  }

  private ChangeStamp logged(Kind kind, boolean isOfView) {
    long sentAt = timeIn(tree);
    long[] position = position();
    return new ChangeStamp(
        kind,
        isOfView,
        ChangeStamp.OUT_OF_TURN,
        sentAt,
        madeAt(),
        position[0],
        position[1],
        position[2],
        0,
        0);
  }

  boolean isOfBinlog() {
    return text("connector").equals("mysql") || text("connector").equals("mariadb");
  }

  /** Whether a row may come to a place where another still has its id. */
  boolean mayShareIds() {
    return text("connector").equals("postgresql");
  }

  /**
   * Null for a record that has not passed through the database's log, since it shows nothing.
   *
   * @param numbers gives a column of {@code before} or {@code after}, if that has a whole number
   */
  @Nullable Heartbeat heartbeat(
      Connector connector, BiFunction<String, String, @Nullable Long> numbers) {
    boolean isInLogOrder =
        switch (op()) {
          case "c", "u", "d" -> true;
          // Outside a transaction, a message has the connector's time in place of a commit's.
          case "m" -> source().hasNonNull("txId");
          default -> false;
        };
    if (!isInLogOrder || !text("name").equals(connector.name())) {
      return null;
    }
    // Debezium leaves this null in a change, and its schema has the default "false".
    boolean hasDefault = text("snapshot").equals("false");
    return text("connector").equals("postgresql")
        ? Heartbeat.ofMessage(
            placeOfHeartbeat(),
            hasDefault,
            table -> connector.isOfTable(text("db") + "." + table),
            tree.path("message").path("prefix").asString(""))
        : new Heartbeat(
            placeOfHeartbeat(), true, reportInRow(numbers), linkInRow(numbers), hasDefault);
  }

  /** Null if the heartbeat's row does not say when rows last may have changed unlogged. */
  private static @Nullable List<Heartbeat.Unlogged> reportInRow(
      BiFunction<String, String, @Nullable Long> numbers) {
    Long millis = numbers.apply("after", Connector.UNLOGGED_AT);
    if (millis == null || millis > LAST_MILLI || millis < 0) {
      return null;
    }
    String what = "was reported by the heartbeat's query";
    return millis == 0
        ? List.of()
        : List.of(new Heartbeat.Unlogged("", millis * Times.MILLISECOND, what));
  }

  /** A row's old count names the heartbeat before. */
  private Heartbeat.@Nullable Link linkInRow(BiFunction<String, String, @Nullable Long> numbers) {
    return numbers.apply("after", Connector.BEATS) instanceof Long own
            && numbers.apply("before", Connector.BEATS) instanceof Long previous
        ? new Heartbeat.Link(own, previous, source().path("server_id").asString(""))
        : null;
  }

  /** Oracle's positions are those of statements, so there only the sending orders commits. */
  private ChangeStamp placeOfHeartbeat() {
    return text("connector").equals("oracle")
        ? ChangeStamp.unlogged(Kind.SNAPSHOT, false, timeIn(tree), madeAt())
        : logged(isOfBinlog() ? Kind.BINLOG_CHANGE : Kind.CHANGE, false);
  }

  /** Oracle's own time is that of the statement. */
  private long madeAt() {
    return source().hasNonNull("commit_ts_ms")
        ? micros(source().path("commit_ts_ms"))
        : timeIn(source());
  }

  /** The notifications of a snapshot go by these names, so a mistake would hide it. */
  private void requireOwn(Connector connector) {
    String table =
        Stream.of("db", "schema", "table")
            .map(this::text)
            .filter(name -> !name.isEmpty())
            .collect(Collectors.joining("."));
    if (!text("name").equals(connector.name()) || !connector.isOfTable(table)) {
      throw FurrowException.badInput(
          "the record is of table %.200s and connector %.100s, not of %s and %s; mend `table` or `topic.prefix` in the definition"
              .formatted(table, text("name"), connector.table(), connector.name()));
    }
  }

  /** It need only order the changes of one row. */
  private long[] position() {
    return switch (text("connector")) {
      case "postgresql" -> new long[] {previousCommit(), number("lsn"), 0};
      case "mysql", "mariadb" -> {
        Matcher file = BINLOG.matcher(text("file"));
        if (!file.matches()) {
          throw lacks("file");
        }
        yield new long[] {
          Long.parseLong(file.group(1)), number("pos"), source().path("row").asLong(0)
        };
      }
      case "sqlserver" -> {
        BigInteger all =
            sqlServerLsn("commit_lsn")
                .shiftLeft(80)
                .or(sqlServerLsn("change_lsn"))
                .shiftLeft(Integer.SIZE)
                .or(BigInteger.valueOf(source().path("event_serial_no").asLong(0) & 0xFFFF_FFFFL));
        yield new long[] {
          all.shiftRight(128).longValue(), all.shiftRight(64).longValue(), all.longValue()
        };
      }
      case "oracle" -> {
        if (!text("scn").matches("\\d{1,19}")) {
          throw lacks("scn");
        }
        yield new long[] {Long.parseUnsignedLong(text("scn")), source().path("txSeq").asLong(0), 0};
      }
      default ->
          throw FurrowException.badInput(
              "`source.connector` is none of postgresql, mysql, mariadb, sqlserver and oracle, so the order of its changes is unknown");
    };
  }

  /**
   * PostgreSQL logs an insertion before it waits for a rival's commit, so only the commits are in
   * order. The first transaction after a snapshot has none before it.
   */
  private long previousCommit() {
    Matcher sequence = SEQUENCE.matcher(text("sequence"));
    return sequence.matches() ? Long.parseUnsignedLong(sequence.group(1)) : 0;
  }

  private BigInteger sqlServerLsn(String name) {
    if (!SQL_SERVER_LSN.matcher(text(name)).matches()) {
      throw lacks(name);
    }
    return new BigInteger(text(name).replace(":", ""), 16);
  }

  /** What has the database log whole rows. */
  String cure() {
    return switch (text("connector")) {
      case "mysql", "mariadb" -> "set `binlog_row_image=FULL`";
      case "oracle" ->
          "run `ALTER TABLE %.200s.%.200s ADD SUPPLEMENTAL LOG DATA (ALL) COLUMNS`"
              .formatted(text("schema"), text("table"));
      case "sqlserver" -> "have the capture instance take all columns";
      default ->
          "run `ALTER TABLE %.200s.%.200s REPLICA IDENTITY FULL`"
              .formatted(text("schema"), text("table"));
    };
  }

  /** The time in a record or its {@code source}. */
  private static long timeIn(JsonNode object) {
    long coarse = micros(object.path("ts_ms"));
    return coarse + Math.floorMod(object.path("ts_us").asLong(0), Times.MILLISECOND);
  }

  static long micros(JsonNode millis) {
    if (!millis.isIntegralNumber() || millis.longValue() <= 0 || millis.longValue() > LAST_MILLI) {
      throw FurrowException.badInput("the record lacks one of Debezium's times, such as `ts_ms`");
    }
    return millis.longValue() * Times.MILLISECOND;
  }

  private JsonNode source() {
    return tree.path("source");
  }

  private String text(String name) {
    return source().path(name).isString() ? source().path(name).stringValue() : "";
  }

  private long number(String name) {
    if (!source().path(name).isIntegralNumber()) {
      throw lacks(name);
    }
    return source().path(name).longValue();
  }

  private static FurrowException lacks(String name) {
    return FurrowException.badInput(
        "`source.%s` does not give the change's place in the database's log".formatted(name));
  }
}
