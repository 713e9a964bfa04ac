package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.changes.SnapshotLog;
import dev.furrow.server.kafka.formats.SignalDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A table, and the Debezium connector that sends its changes to a {@link ModelTopic}. */
final class ModelDatabase {
  /** Each spells the positions in its log as its connector does. */
  enum Dialect {
    POSTGRESQL,
    MYSQL,
    SQLSERVER,
    ORACLE
  }

  record Payment(long id, @Nullable Long borrower, long time, long amount) {
    String json(String amountName) {
      return "{\"id\":%d,\"borrower_id\":%s,\"at\":\"%s\",\"%s\":%d}"
          .formatted(id, borrower, Times.format(time), amountName, amount);
    }
  }

  private record Logged(
      String op,
      @Nullable Payment before,
      @Nullable Payment after,
      long position,
      long madeAt,
      boolean misnamesAmount) {}

  final Map<Long, Payment> rows = new TreeMap<>();
  final List<String> diary;

  private final ModelTopic topic;
  private final Dialect dialect;
  private final boolean isWrapped;
  private final LongSupplier clock;
  private final SnapshotLog notifications;

  /** What has been sent since the connector last saved its offset. */
  private final List<Logged> unsaved = new ArrayList<>();

  private final List<Logged> unsent = new ArrayList<>();

  /** It crosses the places at which each dialect's parts carry, and its texts grow longer. */
  private long position = 9_990;

  private boolean isRunning;
  private boolean misnamesAmount;
  private long heartbeat = Times.BEGINNING;

  ModelDatabase(
      ModelTopic topic,
      Dialect dialect,
      boolean isWrapped,
      boolean isView,
      LongSupplier clock,
      List<String> diary) {
    this.topic = topic;
    this.dialect = dialect;
    this.isWrapped = isWrapped;
    this.clock = clock;
    this.diary = diary;
    notifications =
        new SnapshotLog(
            new Connector(
                "db", "public.payments", "beats", "notes", null, isView ? "id" : null, 0, 0, null));
  }

  void change(@Nullable Payment before, @Nullable Payment after) {
    position++;
    if (before != null) {
      rows.remove(before.id());
    }
    if (after != null) {
      rows.put(after.id(), after);
    }
    if (before != null && after != null && before.id() != after.id()) {
      log("d", before, null);
      log("c", null, after);
    } else {
      log(before == null ? "c" : after == null ? "d" : "u", before, after);
    }
  }

  void truncate() {
    position++;
    rows.clear();
    log("t", null, null);
  }

  private void log(String op, @Nullable Payment before, @Nullable Payment after) {
    unsent.add(new Logged(op, before, after, position, clock.getAsLong(), misnamesAmount));
    work();
  }

  /** Sends what the connector has not sent yet, and a heartbeat. */
  void work() {
    if (isRunning) {
      unsent.forEach(this::send);
      unsaved.addAll(unsent);
      unsent.clear();
      heartbeat = clock.getAsLong();
    }
  }

  void saveOffset() {
    unsaved.clear();
  }

  /** It will send its last changes again. */
  void crash() {
    unsent.addAll(0, unsaved);
    unsaved.clear();
    isRunning = false;
  }

  /** Sends one change, as a connector does that is catching up. */
  void sendOne() {
    if (!unsent.isEmpty()) {
      send(unsent.getFirst());
      unsaved.add(unsent.removeFirst());
    }
  }

  void resume() {
    isRunning = true;
    work();
  }

  /**
   * The connector has lost its place, and reads the whole table.
   *
   * @param startsLogAnew as after a restore of the database
   * @param meanwhile runs after each record
   */
  void snapshot(boolean startsLogAnew, Runnable meanwhile) {
    isRunning = false;
    unsent.clear();
    unsaved.clear();
    position = startsLogAnew ? 1 : position;
    note("STARTED", "");
    note("IN_PROGRESS", "shop.public.payments");
    for (Payment row : List.copyOf(rows.values())) {
      meanwhile.run();
      // A transaction that was open meanwhile has earlier positions than this.
      send(new Logged("r", null, row, position + 100, clock.getAsLong(), false));
    }
    note("TABLE_SCAN_COMPLETED", "shop.public.payments");
    meanwhile.run();
    note("COMPLETED", "");
    resume();
  }

  /** An incremental snapshot's record. */
  void reread(Payment row) {
    if (isRunning) {
      send(new Logged("i", null, row, 0, clock.getAsLong(), false));
    }
  }

  private void note(String type, String table) {
    diary.add(type);
    long at = clock.getAsLong();
    notifications.add(
        new SignalDecoder.Notification("db", type, table, true, at - at % Times.MILLISECOND, 0));
  }

  @Nullable ChangeStamp lastSnapshot() {
    return notifications.last();
  }

  long lastHeartbeat() {
    return heartbeat;
  }

  boolean isRunning() {
    return isRunning;
  }

  void misnameAmount(boolean does) {
    misnamesAmount = does;
  }

  private void send(Logged change) {
    long now = clock.getAsLong();
    String amount = change.misnamesAmount ? "sum" : "amount";
    String payload =
        """
        {"before":%s,"after":%s,"source":{"connector":"%s","name":"db","ts_ms":%d,"snapshot":"%s",\
        "db":"shop","schema":"public","table":"payments",%s},"op":"%s","ts_ms":%d,"ts_us":%d}"""
            .formatted(
                change.before == null ? null : change.before.json(amount),
                change.after == null ? null : change.after.json(amount),
                dialect.name().toLowerCase(Locale.ROOT),
                change.madeAt / Times.MILLISECOND,
                change.op.equals("i") ? "incremental" : change.op.equals("r"),
                spell(change.position),
                change.op.replace('i', 'r'),
                now / Times.MILLISECOND,
                now);
    Payment row = change.after == null ? change.before : change.after;
    String key = row == null ? "" : "{\"id\":%d}".formatted(row.id());
    topic.send(
        key,
        isWrapped
            ? "{\"schema\":{\"type\":\"struct\"},\"payload\":%s}".formatted(payload)
            : payload,
        now);
    diary.add("in %d: %s".formatted(topic.partitionOf(key), change));
    if (change.op.equals("d")) {
      topic.send(key, null, now);
    }
  }

  private String spell(long at) {
    return switch (dialect) {
      case POSTGRESQL -> "\"lsn\":" + at;
      case MYSQL ->
          "\"file\":\"bin.%d\",\"pos\":%d,\"row\":%d".formatted(at / 10, 4 + at % 10, at % 2);
      case SQLSERVER ->
          "\"commit_lsn\":\"%08x:%08x:%04x\",\"change_lsn\":\"00000001:%08x:%04x\",\"event_serial_no\":1"
              .formatted(
                  at / 16, (at / 8 % 2) << 31, (at / 4 % 2) << 15, (at / 2 % 2) << 31, at % 2);
      case ORACLE -> "\"scn\":\"%d\",\"txSeq\":%d".formatted(at / 2, at % 2);
    };
  }
}
