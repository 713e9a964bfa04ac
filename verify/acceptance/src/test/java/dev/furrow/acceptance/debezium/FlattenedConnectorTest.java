package dev.furrow.acceptance.debezium;

import static dev.furrow.acceptance.debezium.Pipeline.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What becomes of the tables that read a real connector's flattened rows. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FlattenedConnectorTest {
  @RegisterExtension
  static final Pipeline PIPELINE =
      new Pipeline(TestCluster.atLevel5(1), KafkaConnect.Delivery.AT_LEAST_ONCE);

  private static final String ALL_MARKED = "marked marked marked";

  @Test
  @Order(1)
  void theUpgradeStepEndsAWrongValueAndThenItsMark() {
    Payments table = new Payments(PIPELINE, "bank", "payments");
    Map<String, String> flattening = flattening("old", "bank");
    flattening.put("transforms.flat.delete.tombstone.handling.mode", "rewrite");
    PIPELINE.run(flattening);
    String lines = "fixed_entity: true, whole_deletions: true, " + plainly(table, flattening);
    table.apply(table.definitions(lines.formatted(""), lines.formatted("keyed_by_row: true")));
    table.loadExport();
    table.sql("INSERT INTO @ VALUES (4, 2, now(), 7); UPDATE @ SET borrower = 3 WHERE id = 4");
    eventually().until(() -> table.served(3).equals("1 7 7"));
    Reading wrong = table.read(2);
    assertThat(wrong.values().get(1).value().asDouble())
        .as("with the row that moved")
        .isEqualTo(27);

    PIPELINE.cluster.cli().text("upgrade", "finish");
    eventually().until(() -> table.served(2).equals(ALL_MARKED));
    assertThat(PIPELINE.cluster.cli().text("gaps")).contains("flattened", "format: debezium");
    table.sql("INSERT INTO @ VALUES (5, 3, now(), 1)");
    eventually().until(() -> table.read(3).values().getFirst().value().asInt() == 2);

    PIPELINE.stop("old");
    table.sql("DELETE FROM @ WHERE id = 1");
    Map<String, String> whole = PIPELINE.settings("db", "bank");
    PIPELINE.run(whole);
    table.apply(table.following(whole));
    table.assertEqualsSql(Times.wallClock());
    table.sql("UPDATE @ SET borrower = 1 WHERE id = 3");
    table.assertEqualsSql(Times.wallClock());

    List<String> features = wrong.values().stream().map(Reading.Value::feature).toList();
    ReadRequest again = ReadRequest.of(EntityKey.of(2), features).withAsOf(wrong.asOf());
    assertThat(PIPELINE.client.read(again).values()).isEqualTo(wrong.values());
  }

  @Test
  @Order(2)
  void aNewTableGivesNoValueFromFlattenedRowsWhateverItDeclares() {
    Payments table = new Payments(PIPELINE, "shop", "payments");
    Map<String, String> flattening = flattening("flat", "shop");
    PIPELINE.run(flattening);
    String plain = plainly(table, flattening).formatted("");

    assertThatThrownBy(() -> table.apply(table.following(flattening)))
        .hasMessageContaining("take `flat` out of `transforms`");
    assertThatThrownBy(() -> table.apply(table.definitions("fixed_entity: true, " + plain, plain)))
        .hasMessageContaining("remove `fixed_entity`");
    table.apply(table.definitions(plain, plain));
    table.awaitWatermark(Times.wallClock());
    assertThat(table.read(1).values())
        .extracting(Reading.Value::status)
        .containsOnly(Reading.Status.NOT_AVAILABLE);

    // Its team's word that the rows never change holds for those that follow, too.
    for (var gap : PIPELINE.client.get("/v1/gaps").path("gaps")) {
      if (gap.path("target").asString().startsWith(table.source)) {
        PIPELINE.cluster.cli().text("gaps", "close", gap.path("id"), "--reason", "only inserts");
      }
    }
    PIPELINE.cluster.nodes().kill("n1");
    PIPELINE.cluster.nodes().startMissing();
    table.sql("INSERT INTO @ VALUES (4, 3, now(), 7)");
    eventually().untilAsserted(() -> assertThat(table.served()).isEqualTo(table.truth()));
  }

  private static Map<String, String> flattening(String name, String schema) {
    Map<String, String> settings = new HashMap<>(PIPELINE.settings(name, schema));
    settings.put("skipped.operations", "t");
    settings.put("transforms", "flat");
    settings.put("transforms.flat.type", "io.debezium.transforms.ExtractNewRecordState");
    settings.put("value.converter.schemas.enable", "false");
    return settings;
  }

  /** With a place for further lines of {@code kafka}. */
  private static String plainly(Payments table, Map<String, String> connector) {
    return "watermark: caught_up, kafka: {brokers: '%s', topic: %s, %%s}"
        .formatted(PIPELINE.broker.address(), table.topic(connector));
  }
}
