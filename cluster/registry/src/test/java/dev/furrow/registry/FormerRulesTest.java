package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Level;
import dev.furrow.core.rows.TableSchema;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each instant is judged by the settings that its table had then. */
class FormerRulesTest {
  private static final int EVENTS = TableSchema.FIRST_USER_ID;
  private static final String SOURCE =
      "sources: [{name: events, team: cards, entity: id, id: n, time: at, watermark: %s}]";
  private static final String KEYED =
      "caught_up, kafka: {brokers: '%s:9092', topic: events, keyed_by_entity: true}";

  private final Harness harness = new Harness();

  @Test
  void anEntitysPartitionIsFoundAsItWasThen() {
    harness.apply(SOURCE.formatted(KEYED.formatted("old")));
    long four = harness.internal(new Command.ReportPartitions(EVENTS, 4)).time();
    long six = harness.internal(new Command.ReportPartitions(EVENTS, 6)).time();
    long distrusted = harness.internal(new Command.ReportMisKeying(EVENTS)).time();
    String moved = SOURCE.formatted(KEYED.formatted("new"));
    long edited = harness.apply(moved).acceptedAt();
    harness.apply(moved.replace(", keyed_by_entity: true", ""));
    long trusted = harness.apply(moved).acceptedAt();

    assertThat(
            LongStream.of(four, six, distrusted, edited, trusted)
                .mapToInt(asOf -> harness.catalog().keyedPartitions(table(), asOf)))
        .containsExactly(4, 6, 0, 0, 6);
  }

  @Test
  void anEntryOfTheFirstReleaseKeepsNoFormerRulesSinceItsSnapshotsHaveNone() {
    long before = harness.apply(SOURCE.formatted("caught_up")).acceptedAt();
    Command change = Harness.applying(SOURCE.formatted("event_time"));
    Registry replaying = Registry.restore(harness.registry.snapshot());

    replaying.apply(new Proposal(harness.clock, Harness.ADMIN, null, change, Level.V0_2));
    harness.run(change);

    assertThat(replaying.catalog().table(EVENTS).alwaysCurrentAt(before)).isFalse();
    assertThat(table().alwaysCurrentAt(before)).isTrue();
    assertThat(table().alwaysCurrentAt(harness.now())).isFalse();
  }

  @Test
  void aTopicsTableRemembersThroughAnApplyThatItTakesRowsOverHttp() {
    harness.apply(SOURCE.formatted(KEYED.formatted("old")));
    assertThat(table().takesHttpRows()).isFalse();

    harness.internal(new Command.ReportHttpRows(EVENTS));
    harness.apply(SOURCE.formatted(KEYED.formatted("new")));

    assertThat(table().takesHttpRows()).isTrue();
  }

  private Table table() {
    return harness.catalog().table(EVENTS);
  }
}
