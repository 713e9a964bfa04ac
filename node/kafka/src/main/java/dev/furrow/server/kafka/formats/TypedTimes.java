package dev.furrow.server.kafka.formats;

import dev.furrow.core.rows.Cell;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** What a number means, by its logical type in Avro or the name that Kafka Connect gave it. */
final class TypedTimes {
  /** Debezium's timestamps are a database's, without a zone. */
  private static final Map<String, String> LOGICAL_TYPES =
      Map.of(
          "org.apache.kafka.connect.data.Date", "date",
          "org.apache.kafka.connect.data.Timestamp", "timestamp-millis",
          "io.debezium.time.Date", "date",
          "io.debezium.time.Timestamp", "local-timestamp-millis",
          "io.debezium.time.MicroTimestamp", "local-timestamp-micros",
          "io.debezium.time.NanoTimestamp", "local-timestamp-nanos");

  private TypedTimes() {}

  /** How to give a cell the {@code int} or {@code long} values of a type. */
  static LongConsumer into(Cell cell, Schema type) {
    String connectName = Objects.requireNonNullElse(type.getProp("connect.name"), "");
    LongConsumer typed =
        type.getLogicalType() instanceof LogicalType logical
            ? byLogicalType(cell, logical.getName())
            : cell.holdsTime() ? byConnectName(cell, connectName) : null;
    return typed == null ? cell::number : typed;
  }

  /** Null unless the name is that of some kind of time. */
  static @Nullable LongConsumer byConnectName(Cell cell, String name) {
    return byLogicalType(cell, LOGICAL_TYPES.getOrDefault(name, name));
  }

  private static @Nullable LongConsumer byLogicalType(Cell cell, String name) {
    if (name.equals("date")) {
      return days -> cell.date(LocalDate.ofEpochDay(days));
    }
    if (name.contains("timestamp-")) {
      ChronoUnit unit =
          name.endsWith("millis")
              ? ChronoUnit.MILLIS
              : name.endsWith("micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS;
      return name.startsWith("local-")
          ? value ->
              cell.localTime(
                  LocalDateTime.ofInstant(Instant.EPOCH.plus(value, unit), ZoneOffset.UTC))
          : value -> cell.instant(Instant.EPOCH.plus(value, unit));
    }
    if (cell.holdsTime() && (name.startsWith("time-") || name.startsWith("io.debezium.time."))) {
      return _ -> {
        throw cell.refusal("holds a time of day, a year or a duration, not an instant");
      };
    }
    return null;
  }
}
