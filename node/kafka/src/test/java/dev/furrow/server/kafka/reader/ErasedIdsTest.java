package dev.furrow.server.kafka.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.features.Values;
import dev.furrow.store.block.RowId;
import dev.furrow.store.read.MirrorNotes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shop's feed has borrowers' keys as its ids, and one of those is erased. */
class ErasedIdsTest {
  private static final String GONE = "zqxgone7731";
  private static final long MONDAY = OneShardNode.START - 3 * Times.DAY;
  private static final long TUESDAY = MONDAY + Times.DAY;
  private static final String BORROWERS =
      "{name: z, team: t, entity: borrower, id: id, time: at, feed: batch}";

  private final ModelTopic topic = new ModelTopic();
  @TempDir private Path folder;
  @AutoClose private OneShardNode node;
  private long position;

  /** A copy gives the same answers whether or not it has rewritten its files yet. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMirroredViewKeepsItsValuesAndMarksThoseThatMayMissAChange(boolean rewrites)
      throws IOException {
    defineMirroredView();
    change(null, visit(1, "bob", MONDAY, 5));
    change(null, visit(1, "ann", TUESDAY, 6));
    change(null, visit(1, GONE, TUESDAY, 70));
    change(null, visit(2, "bob", TUESDAY, 8));
    long before = node.now();
    node.flush();
    assertThat(files()).contains(GONE);

    node.erase("borrower", EntityKey.of(GONE));
    node.noteKeys();
    if (rewrites) {
      node.purgeNotedKeys();
    }
    assertThat(value("w@v1:amount", 1, before)).isEqualTo("70");
    assertThat(value("w@v1:amount", 1, node.now())).isEqualTo("70 marked");
    assertThat(value("w@v1:amount", 2, node.now())).isEqualTo("8");

    change(visit(1, GONE, TUESDAY, 70), visit(1, GONE, TUESDAY, 71));
    change(null, visit(1, "al", TUESDAY, 9));
    assertThat(value("w@v1:amount", 1, node.now())).isEqualTo("5 marked");
    change(null, visit(1, "bob", TUESDAY + Times.HOUR, 10));
    assertThat(value("w@v1:amount", 1, node.now())).isEqualTo("10");
    if (rewrites) {
      awaitNoFileWith(GONE);
    }
  }

  @Test
  void aMirroredViewsRowLosesTheHashFromWhichANumberCanBeWorkedOut() throws IOException {
    defineMirroredView();
    change(null, visit(1, "4711", TUESDAY, 70));
    node.flush();
    ByteBuffer link = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    // A block has a column's least value in zigzag form.
    String stored =
        new String(link.putLong(2 * MirrorNotes.linkOf(RowId.of(4711L))).array(), ISO_8859_1);
    assertThat(files().contains(stored)).isTrue();

    node.erase("borrower", EntityKey.of(4711));
    node.noteKeys();
    node.purgeNotedKeys();

    awaitNoFileWith(stored);
    assertThat(value("w@v1:amount", 1, node.now())).isEqualTo("70 marked");
  }

  @Test
  void aFormerFlattenedFeedLosesThemInItsNotesToo() throws IOException {
    node = new OneShardNode(folder, topic, new Random(1), Level.V0_5);
    String yaml =
        """
        sources: [{name: s, team: t, entity: shop, id: borrower, time: at, fields: {amount: long}, fixed_entity: true,
          watermark: caught_up, complete_from: 2000-01-01T00:00:00Z, kafka: {brokers: 'localhost:9092', topic: flat}}, %s]
        views: [{name: v, version: 1, team: t, source: s, features: {total: {agg: sum, of: amount, window: 30d}}}]"""
            .formatted(BORROWERS);
    node.define(yaml);
    for (String row :
        List.of(
            visit(1, "bob", MONDAY, 5), visit(1, GONE, MONDAY, 70), visit(1, GONE, TUESDAY, 70))) {
      send(row.replace("}", ",\"__deleted\":false}"));
    }
    assertThat(value("v@v1:total", 1, node.now())).isEqualTo("75");
    node.flush();
    assertThat(files()).contains(GONE);
    node.upgradeTo(Level.V0_6);
    node.define(yaml.replace("fixed_entity: true", "fixed_entity: false"));

    node.erase("borrower", EntityKey.of(GONE));
    node.noteKeys();
    node.purgeNotedKeys();

    assertThat(value("v@v1:total", 1, node.now())).isEqualTo("5 marked");
    awaitNoFileWith(GONE);
  }

  private void defineMirroredView() {
    node = new OneShardNode(folder, topic, new Random(1), Level.NEWEST);
    node.define(
        """
        views: [{name: w, version: 1, team: t, entity: shop, id: borrower, time: at, features: {amount: long}, feed: stream,
          kafka: {brokers: 'localhost:9092', topic: db.public.visits, format: debezium, connector: %s}}]"""
            .formatted(Connectors.JSON));
    node.define("sources: [%s]".formatted(BORROWERS));
  }

  private static String visit(long shop, String borrower, long time, long amount) {
    return "{\"shop\":%d,\"borrower\":\"%s\",\"at\":\"%s\",\"amount\":%d}"
        .formatted(shop, borrower, Times.format(time), amount);
  }

  private void change(String before, String after) {
    send(
        """
        {"before":%s,"after":%s,"op":"%s","ts_ms":%d,"source":{"connector":"postgresql","name":"db",\
        "db":"shop","schema":"public","table":"visits","ts_ms":%4$d,"lsn":%d}}"""
            .formatted(
                before,
                after,
                before == null ? "c" : "u",
                node.now() / Times.MILLISECOND,
                ++position));
  }

  private void send(String record) {
    topic.send("visit", record, node.now());
    node.pass(Times.SECOND);
    node.read(10);
  }

  private String value(String ref, long shop, long asOf) {
    Values values = node.values(List.of(ref), shop, asOf, asOf);
    return values.boxed(0) + (values.isDegraded(0) ? " marked" : "");
  }

  private void awaitNoFileWith(String bytes) {
    node.flush();
    await("the deletion of every file with the key")
        .atMost(Duration.ofMinutes(1))
        .ignoreException(NoSuchFileException.class)
        .until(() -> !files().contains(bytes));
  }

  private String files() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }
}
