package dev.furrow.server.kafka.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.formats.SignalDecoder;
import org.junit.jupiter.api.Test;

/** What a connector's heartbeats and notifications are taken to show. */
class ConnectorSignalsTest {
  private static final long NOW = Times.parse("2027-03-01T00:00:00Z");

  private final ConnectorLag lag = new ConnectorLag(2);
  private final SnapshotLog log =
      new SnapshotLog(
          new Connector("db", "public.payments", "beats", "notes", null, null, 0, 0, null));

  @Test
  void aHeartbeatThatMayHaveOvertakenChangesCountsOnlyOnceTheirPartitionIsQuiet() {
    long readAt = NOW + 3 * Times.SECOND;
    lag.note(change(NOW, NOW), readAt);

    assertThat(lag.watermark(0, readAt)).isLessThan(NOW);
    assertThat(lag.watermark(1, readAt)).isEqualTo(readAt);
    assertThat(lag.watermark(0, readAt + Times.SECOND)).isEqualTo(readAt + Times.SECOND);
  }

  @Test
  void onlyAWholeSnapshotOfItsOwnTableAndConnectorEnds() {
    note("db", "STARTED", "", 1);
    note("db", "TABLE_SCAN_COMPLETED", "public.prepayments", 2);
    note("other", "TABLE_SCAN_COMPLETED", "public.payments", 2);
    note("db", "COMPLETED", "", 3);
    assertThat(log.last()).isNull();

    note("db", "IN_PROGRESS", "public.payments", 11);
    note("db", "STARTED", "", 10);
    note("db", "STARTED", "", 20);
    note("db", "COMPLETED", "", 21);
    assertThat(log.last()).as("it was cut short").isEqualTo(snapshot(10, Times.NEVER));

    note("db", "COMPLETED", "", 33);
    note("db", "TABLE_SCAN_COMPLETED", "public.payments", 32);
    note("db", "STARTED", "", 30);
    assertThat(log.last()).isEqualTo(snapshot(30, 33));
  }

  private void note(String connector, String type, String table, long at) {
    log.add(new SignalDecoder.Notification(connector, type, table, true, at, 0));
  }

  private static ChangeStamp snapshot(long start, long end) {
    return ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, false, start, end);
  }

  private static ChangeStamp change(long madeAt, long sentAt) {
    return new ChangeStamp(ChangeStamp.Kind.CHANGE, false, 0, sentAt, madeAt, 1, 0, 0, 0, 0);
  }
}
