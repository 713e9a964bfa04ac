package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.features.Shard.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.registry.Command;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that is older than a field, and a hole between loads, mark a value and refuse none. */
class LackingRowsTest {
  private static final String VIEW =
      """
      views: [{name: bureau, version: 1, team: cards, entity: id, time: at, feed: stream, watermark: caught_up,
               complete_from: 2026-01-01T00:00:00Z, kafka: {brokers: "kafka:9092", topic: bureau}, features: {%s}}]
      """;
  private static final String DEBT = "bureau@v1:debt";
  private static final String OWED = "balances@v1:owed";
  private static final String COUNT = "counts@v1:n";

  @TempDir private Path folder;
  @AutoClose private Shard shard;
  private long offset;

  private void addDebt(Level level) {
    shard = new Shard(folder, START, 2L << 30, level);
    shard.define(VIEW.formatted("limit: long"));
    shard.advanceTo(START + HOUR);
    shard.define(VIEW.formatted("limit: long, debt: long"));
    shard.advanceTo(START + 2 * HOUR);
  }

  @Test
  void aBacklogsNullIsMarkedAndALaterRecordsIsNot() {
    addDebt(Level.NEWEST);
    store(record(1, START));
    store(record(2, shard.now()));
    store(oldRow(3));

    for (Runnable upkeep : new Runnable[] {() -> {}, shard::flush, shard::restart}) {
      upkeep.run();
      assertThat(read(DEBT, 1)).isEqualTo("missing, degraded");
      assertThat(read("bureau@v1:limit", 1)).isEqualTo("500");
      assertThat(read(DEBT, 2)).isEqualTo("missing");
      assertThat(read(DEBT, 3)).isEqualTo("missing");
    }
  }

  @Test
  void soItIsInAChangeFeedUntilASnapshotReadsTheRowAgain() {
    addDebt(Level.NEWEST);
    store(change(1, ChangeStamp.Kind.CHANGE, START));
    store(change(2, ChangeStamp.Kind.CHANGE, shard.now()));
    assertThat(read(DEBT, 1)).isEqualTo("missing, degraded");
    assertThat(read(DEBT, 2)).isEqualTo("missing");

    store(change(1, ChangeStamp.Kind.REREAD_ROW, shard.now()));

    assertThat(read(DEBT, 1)).isEqualTo("missing");
  }

  @Test
  void anInstantBeforeTheUpgradeKeepsItsPlainNull() {
    addDebt(Level.V0_6);
    long before = store(record(1, START));
    Twins.finishUpgrade(shard);

    assertThat(Twins.served(shard, DEBT, 1, before, before)).isEqualTo("missing");
    assertThat(read(DEBT, 1)).isEqualTo("missing, degraded");
    assertThat(Twins.trained(shard, DEBT, 1, before)).isEqualTo(Twins.MARKED);
  }

  @Test
  void aViewsHoleMarksAReadInsideItUnlessItIsReopened() {
    loadAroundAHole("balances@v1");

    assertThat(read(OWED, 1, START - 4 * DAY - HOUR)).isEqualTo("9");
    assertThat(read(OWED, 1, START - 4 * DAY + HOUR)).isEqualTo("9, degraded");
    assertThat(read(OWED, 1, START)).isEqualTo("3");
    shard.submit(new Command.ReopenGap(1, "it had rows"));
    assertThat(read(OWED, 1, START - 4 * DAY + HOUR)).isEqualTo("not_available");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClosedHoleIsWhole(boolean isOfSource) {
    loadAroundAHole(isOfSource ? "ledger" : "balances@v1");
    String ref = isOfSource ? COUNT : OWED;
    long time = isOfSource ? START : START - 4 * DAY + HOUR;
    String value = isOfSource ? "2" : "9";
    long before = shard.now();

    close();

    assertThat(read(ref, 1, time)).isEqualTo(value);
    assertThat(Twins.served(shard, ref, 1, time, before)).isEqualTo(Twins.MARKED);
  }

  @Test
  void aHoleThatWasClosedUnderALoadComesBackWithItsRevert() {
    loadAroundAHole("ledger");
    long filling = load("ledger", 4, 3);
    close();

    shard.submit(new Command.RevertLoad(filling, null));

    assertThat(read(COUNT, 1, START)).isEqualTo("2, degraded");
  }

  private void close() {
    Gap gap = shard.catalog().gap(1);
    shard.submit(new Command.CloseGap(1, gap.latest().range(), "a holiday"));
  }

  private void loadAroundAHole(String target) {
    shard = new Shard(folder);
    shard.define(
        """
        sources: [{name: ledger, team: cards, entity: id, id: owed, time: at, feed: batch}]
        views:
          - {name: balances, version: 1, team: cards, entity: id, time: at, features: {owed: long}}
          - {name: counts, version: 1, team: cards, source: ledger, features: {n: {agg: count, window: 7d}}}
        """);
    load(target, 9, 4);
    load(target, 3, 0);
  }

  /** Its one row is of its last day, and has the number of its first. */
  private long load(String target, int fromDaysAgo, int toDaysAgo) {
    TimeRange range = new TimeRange(START - fromDaysAgo * DAY, START - toDaysAgo * DAY);
    String row =
        "{\"id\":1,\"owed\":%d,\"at\":\"%s\"}"
            .formatted(fromDaysAgo, Times.format(range.to() - DAY));
    long id = shard.seal(target, LoadState.Kind.LOAD, range, null, row);
    shard.publishLoad(id);
    return id;
  }

  private static Row oldRow(long key) {
    return new Row(2).entity(EntityKey.of(key)).time(START).set(0, 500L);
  }

  private Row record(long key, long writtenAt) {
    return oldRow(key)
        .provenance(
            new Provenance(Provenance.Kind.ROW, 1, 0, 0, ++offset, writtenAt, Provenance.NO_KEY)
                .judged(Provenance.Clock.TRUSTED, Provenance.KeyRole.NONE)
                .inTurn(true));
  }

  private Row change(long key, ChangeStamp.Kind kind, long sentAt) {
    long place = kind.isLogged() ? ++offset : 0;
    return oldRow(key)
        .id(key)
        .stamp(new ChangeStamp(kind, true, 0, sentAt, sentAt, place, 0, 0, 0, 0));
  }

  private long store(Row row) {
    Table table = shard.catalog().table("bureau@v1");
    return shard.write(
        "bureau@v1", LoadState.STREAMED, RowBatch.builder(table.schema()).add(row).build());
  }

  private String read(String ref, long key) {
    return read(ref, key, shard.now());
  }

  private String read(String ref, long key, long time) {
    Values values = shard.read(shard.plan(ref), key, time, shard.now());
    return Shard.shown(values).getFirst() + (values.isDegraded() ? ", degraded" : "");
  }
}
