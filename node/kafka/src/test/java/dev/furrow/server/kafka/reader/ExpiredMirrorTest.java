package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mirrored view has two old rows of a borrower, and its retention purges the older. */
class ExpiredMirrorTest {
  private static final String VIEW =
      """
      views: [{name: v, version: 1, team: t, entity: borrower, id: id, time: at, features: {amount: long}, feed: stream, retention: %s,
        kafka: {brokers: 'localhost:9092', topic: changes, format: debezium, table: public.limits, connector: %s}}]""";
  private static final String OLDER = row(1, 90);
  private static final String KEPT = row(2, 60);

  private final ModelTopic topic = new ModelTopic();
  @TempDir private Path folder;
  @AutoClose private OneShardNode node;
  private ChangeStamp snapshot;
  private long lsn;

  @BeforeEach
  void purge() {
    node = new OneShardNode(folder, topic, new Random(1), Level.NEWEST);
    node.follow(() -> snapshot, node::now);
    node.define(VIEW.formatted("forever", Connectors.JSON));
    node.reportPartitions();
    snapshot(OLDER, KEPT);
    node.define(VIEW.formatted("30d", Connectors.JSON));
    node.purgeExpired();
    assertThat(amountAt(node.now())).isEqualTo(2L);
  }

  @Test
  void aTruncationEndsBoth() {
    send("t", null, null);
    catchUp();
    assertThat(amountAt(node.now())).isNull();
  }

  @Test
  void soDoesASnapshotWithoutThem() {
    snapshot();
    assertThat(amountAt(node.now())).isNull();
  }

  @Test
  void theValueIsGoneJustWhileTheDatabaseHasOnlyThePurgedRow() {
    send("d", KEPT, null);
    catchUp();
    long uncovered = node.now();
    assertThatThrownBy(() -> amountAt(uncovered)).hasMessageContaining("retention");

    send("d", OLDER, null);
    catchUp();
    assertThat(amountAt(node.now())).isNull();
    snapshot();
    assertThatThrownBy(() -> amountAt(uncovered)).hasMessageContaining("retention");
  }

  private static String row(int id, int daysAgo) {
    return "{'borrower':1,'id':%d,'amount':%1$d,'at':'%2$s'}"
        .formatted(id, Times.format(OneShardNode.START - daysAgo * Times.DAY));
  }

  private void snapshot(String... rows) {
    node.pass(5 * Times.SECOND);
    long start = node.now();
    List.of(rows).forEach(row -> send("r", null, row));
    node.pass(Times.MILLISECOND);
    snapshot = ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, true, start, node.now());
    catchUp();
  }

  private void send(String op, String before, String after) {
    node.pass(Times.SECOND);
    String value =
        """
        {'before':%s,'after':%s,'op':'%s','ts_ms':%d,'source':{'connector':'postgresql','name':'db',\
        'schema':'public','table':'limits','ts_ms':%4$d,'lsn':%d}}"""
            .formatted(before, after, op, node.now() / Times.MILLISECOND, ++lsn);
    String key = OLDER.equals(before == null ? after : before) ? "{'id':1}" : "{'id':2}";
    topic.send(op.equals("t") ? "" : key.replace('\'', '"'), value.replace('\'', '"'), node.now());
  }

  private void catchUp() {
    for (int round = 0; round < 3; round++) {
      node.pass(Times.SECOND);
      node.restartReader();
      node.read(100);
      node.sweep();
      node.sweep();
    }
  }

  private Object amountAt(long instant) {
    return node.values(List.of("v@v1:amount"), 1, instant, instant).boxed(0);
  }
}
