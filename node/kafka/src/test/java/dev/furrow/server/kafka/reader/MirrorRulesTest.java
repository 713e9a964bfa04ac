package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.kafka.reader.ModelDatabase.Payment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a table with {@code format: debezium} takes beside its topic. */
class MirrorRulesTest {
  private static final List<String> TOTAL = List.of("v@v1:total");
  private static final long LAST_WEEK = OneShardNode.START - 7 * Times.DAY;
  private static final String MIRROR =
      "kafka: {brokers: 'localhost:9092', topic: changes, format: debezium, table: public.payments, connector: %s}"
          .formatted(Connectors.JSON);

  private final ModelTopic topic = new ModelTopic();
  private OneShardNode node;

  @BeforeEach
  void start(@TempDir Path folder) {
    node = new OneShardNode(folder, topic, new Random(1), Level.NEWEST);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void anImportCountsInEarlierTrainingRowsAndIsNeverServed() {
    ModelDatabase database =
        new ModelDatabase(
            topic, ModelDatabase.Dialect.POSTGRESQL, false, false, node::now, new ArrayList<>());
    node.follow(database::lastSnapshot, database::lastHeartbeat);
    node.define(source(MIRROR));
    node.reportPartitions();
    database.change(null, new Payment(1, 7L, LAST_WEEK, 100));
    database.snapshot(false, () -> node.pass(Times.MILLISECOND));
    node.read(10);

    String deletedSince = new Payment(2, 7L, LAST_WEEK, 9_000).json("amount");
    node.publish(
        LoadState.Kind.IMPORT,
        new TimeRange(LAST_WEEK - 60 * Times.DAY, node.now()),
        List.of(deletedSince));

    assertThat(node.values(TOTAL, 7, node.now(), node.now()).boxed(0)).isEqualTo(100L);
    assertThat(node.training(TOTAL, 7, node.now()).boxed(0)).isEqualTo(100L);
    assertThat(node.training(TOTAL, 7, LAST_WEEK + Times.DAY).boxed(0)).isEqualTo(9_000L);
  }

  @Test
  void aChangeThatIsReadAfterALaterSnapshotsStartStillMovesItsRow() {
    ModelDatabase database =
        new ModelDatabase(
            topic, ModelDatabase.Dialect.POSTGRESQL, false, false, node::now, new ArrayList<>());
    node.follow(database::lastSnapshot, database::lastHeartbeat);
    node.define(source(MIRROR));
    node.reportPartitions();
    Payment first = new Payment(1, 7L, LAST_WEEK, 100);
    database.change(null, first);
    database.snapshot(false, () -> node.pass(Times.MILLISECOND));
    node.read(10);
    node.pass(Times.SECOND);
    database.change(first, new Payment(1, 7L, LAST_WEEK + Times.DAY, 100));
    node.pass(Times.SECOND);
    database.snapshot(false, () -> node.pass(Times.MILLISECOND));

    node.read(0);
    node.read(10);

    assertThat(node.values(TOTAL, 7, node.now(), node.now()).boxed(0)).isEqualTo(100L);
  }

  @Test
  void itTakesNoPatchAndNeverGoesBackToAnotherFormatOrTopic() {
    node.define(source(MIRROR));

    assertThatThrownBy(() -> node.stage(LoadState.Kind.PATCH, TimeRange.ALL, List.of()))
        .hasMessageContaining("change the rows there");
    assertThatThrownBy(
            () ->
                node.define(
                    source(
                        "watermark: caught_up, kafka: {brokers: 'localhost:9092', topic: changes}")))
        .hasMessageContaining("can't change from debezium");
    assertThatThrownBy(() -> node.define(source(MIRROR.replace("changes", "others"))))
        .hasMessageContaining("its topic can't change");
  }

  @Test
  void aTableBecomesOneOnlyWithANewTopicAndIsMarkedUntilItsSnapshot() {
    node.define(
        source(
            "watermark: caught_up, complete_from: 2000-01-01T00:00:00Z, kafka: {brokers: 'localhost:9092', topic: flat}"));
    long before = node.now();

    assertThatThrownBy(() -> node.define(source(MIRROR.replace("changes", "flat"))))
        .hasMessageContaining("needs a new topic");
    node.define(source(MIRROR));

    assertThat(node.values(TOTAL, 7, node.now(), node.now()).isDegraded(0)).isTrue();
    assertThat(node.values(TOTAL, 7, before, before).isDegraded(0)).isFalse();
  }

  @Test
  void aLineThatDoesNotFitTheFormatIsRefused() {
    assertThatThrownBy(() -> node.define(source("watermark: event_time, " + MIRROR)))
        .hasMessageContaining("the connector's heartbeats");
    assertThatThrownBy(
            () -> node.define(source(MIRROR.replace("format:", "keyed_by_entity: true, format:"))))
        .hasMessageContaining("keyed_by_entity");
    assertThatThrownBy(() -> node.define(source(MIRROR.replace("table: public.payments,", ""))))
        .hasMessageContaining("say which table");
    assertThatThrownBy(
            () ->
                node.define(
                    "views: [{name: w, version: 1, team: t, entity: b, time: at, features: {x: long}, feed: stream, %s}]"
                        .formatted(MIRROR)))
        .hasMessageContaining("needs `id`");
  }

  private static String source(String feed) {
    return """
        sources: [{name: s, team: t, entity: borrower_id, id: id, time: at, fields: {amount: long}, %s}]
        views: [{name: v, version: 1, team: t, source: s, features: {total: {agg: sum, of: amount, window: 30d}}}]"""
        .formatted(feed);
  }
}
