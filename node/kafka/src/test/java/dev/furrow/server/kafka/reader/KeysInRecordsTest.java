package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.features.Values;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record of one entity names a borrower, who is erased. */
class KeysInRecordsTest {
  private static final String FED =
      "team: t, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, kafka: {brokers: 'localhost:1', topic: sales}";
  private static final String SALES =
      """
      sources: [{name: sales, entity: shop, id: %s, max_future: %s, fields: {payer: {type: string, key_of: borrower}}, FED}]
      views: [{name: v, version: 1, team: t, source: sales, features: {payers: {agg: count_distinct, of: payer, window: 30d}}}]"""
          .replace("FED", FED);

  private final ModelTopic topic = new ModelTopic();
  @TempDir private Path folder;
  @AutoClose private OneShardNode node;

  @BeforeEach
  void start() {
    node = new OneShardNode(folder, topic, new Random(1), Level.NEWEST);
  }

  @ParameterizedTest
  @CsvSource({
    "id,       false, true,  1 marked",
    "id,       true,  true,  1 marked",
    "borrower, false, true,  1 marked",
    "borrower, true,  true,  1 marked",
    "id,       false, false, 2",
    "id,       true,  false, 2",
    "borrower, false, false, 2",
  })
  void aRowThatIsDatedAheadLosesTheKeyIfItWasSentBeforeTheErasure(
      String id, boolean isReplayed, boolean isSentBefore, String payers) {
    String first = SALES.formatted(id, isReplayed ? "1m" : "1h");
    node.define(
        first.replace(
            "}]\nviews",
            "}, {name: z, team: t, entity: borrower, id: id, time: at, feed: batch}]\nviews"));
    sell("bob", node.now());
    if (!isSentBefore) {
      erase("ann");
    }
    sell("ann", node.now() + 30 * Times.MINUTE);
    if (isReplayed) {
      node.read(10);
    }
    if (isSentBefore) {
      erase("ann");
    }
    if (isReplayed) {
      node.define(SALES.formatted(id, "1h"));
      assertThat(node.replay().replayed()).isEqualTo(1);
    }
    node.pass(Times.HOUR);
    node.read(10);

    Values values = node.values(List.of("v@v1:payers"), 1, node.now(), node.now());
    assertThat(values.boxed(0) + (values.isDegraded(0) ? " marked" : "")).isEqualTo(payers);
  }

  @ParameterizedTest
  @CsvSource({"receiver, true", "sender, false"})
  void aRejectHoldsItUpIfAnotherTableFindsItsKeyElsewhereInTheRecord(String path, boolean isHeld) {
    String source =
        "sources: [{name: %s, entity: {name: borrower, path: %s}, id: id, fields: {amount: long}, %s}]";
    node.define(source.formatted("sent", "sender", FED));
    node.define(source.formatted("other", path, FED));
    String record =
        "{\"sender\":\"bob\",\"receiver\":\"ann\",\"id\":1,\"at\":\"%s\",\"amount\":\"bad\"}";
    topic.send("bob", record.formatted(Times.format(node.now())), node.now());
    node.read(10);

    erase("ann");

    assertThat(node.isAnyErasureHeldUpByRejects()).isEqualTo(isHeld);
  }

  @Test
  void soDoesABadChangeThatMovesARowAwayFromTheBorrower() {
    node.define(
        """
        sources: [{name: loans, team: t, entity: borrower, id: id, time: at, fields: {amount: long},
          kafka: {brokers: 'localhost:9092', topic: db.public.loans, format: debezium, connector: %s}}]"""
            .formatted(Connectors.JSON));
    String row = "{\"borrower\":\"%s\",\"id\":1,\"at\":\"2027-02-01T00:00:00Z\",\"amount\":%s}";
    topic.send(
        "1",
        """
        {"before":%s,"after":%s,"op":"u","ts_ms":%d,"source":{"connector":"postgresql","name":"db",\
        "db":"shop","schema":"public","table":"loans","ts_ms":%3$d,"lsn":1}}"""
            .formatted(
                row.formatted("ann", 5),
                row.formatted("bob", "\"bad\""),
                node.now() / Times.MILLISECOND),
        node.now());
    node.read(10);

    erase("ann");
    assertThat(node.isAnyErasureHeldUpByRejects()).isTrue();

    node.discard();
    assertThat(node.isAnyErasureHeldUpByRejects()).isFalse();
  }

  private void sell(String payer, long time) {
    String row =
        "{\"shop\":1,\"id\":\"of %s\",\"borrower\":\"%1$s\",\"payer\":\"%1$s\",\"at\":\"%2$s\"}";
    topic.send("1", row.formatted(payer, Times.format(time)), node.now());
  }

  private void erase(String borrower) {
    node.pass(Times.MINUTE);
    node.erase("borrower", EntityKey.of(borrower));
    node.pass(Times.MINUTE);
  }
}
