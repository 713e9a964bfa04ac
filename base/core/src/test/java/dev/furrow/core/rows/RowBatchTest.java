package dev.furrow.core.rows;

import static dev.furrow.core.rows.JsonRowsTest.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowBatchTest {
  private final Random random = new Random(3);

  private RowBatch randomRows(int count) {
    RowBatch.Builder rows = RowBatch.builder(EVENTS);
    Row row = new Row(EVENTS.fields().size());
    for (int i = 0; i < count; i++) {
      row.clear().entity(EntityKey.of(random.nextInt(50))).time(anyTime());
      switch (random.nextInt(5)) {
        case 0 -> row.id("é" + i).setString(0, "fee").availableAt(anyTime());
        case 1 -> row.id(random.nextLong()).set(1, random.nextLong()).set(4, 1);
        case 2 -> row.id(i).setString(0, "").set(2, -i).setDouble(3, random.nextGaussian());
        case 3 -> row.id(i).set(2, 5).retract();
        default -> row.id(Long.MIN_VALUE).set(5, anyTime());
      }
      rows.add(row);
    }
    return rows.build();
  }

  private static List<List<Object>> contents(RowBatch rows) {
    List<List<Object>> all = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      List<Object> values = new ArrayList<>();
      values.add(rows.entity(row));
      values.add(rows.entityHash(row));
      values.add(rows.eventTime(row));
      values.add(rows.idText(row));
      values.add(rows.isRetraction(row));
      values.add(rows.availableAt(row));
      for (int field = 0; field < rows.fieldCount(); field++) {
        values.add(rows.boxed(field, row));
      }
      all.add(values);
    }
    return all;
  }

  /** On either side of 1970, but not so near that it is refused. */
  private long anyTime() {
    return (random.nextBoolean() ? 10_000 : -10_000) * Times.DAY + random.nextInt();
  }

  @Test
  void aWriteSurvivesItsCodec() {
    for (int count = 0; count < 200; count++) {
      RowBatch rows = randomRows(count);
      List<LaneMark> marks =
          List.of(new LaneMark(1, 3, 10, 20, count, 7L << 40), LaneMark.watermark(0, 3, -5));
      ShardWrite copy = ShardWrite.decode(new ShardWrite(16, count, rows, marks).encode());
      assertThat(copy.marks()).isEqualTo(marks);
      assertThat(copy.loadId()).isEqualTo(count);
      assertThat(contents(copy.rows())).isEqualTo(contents(rows));
      RowChecks.requireValid(EVENTS, copy.rows());
    }
  }

  @Test
  void aDecodedBatchCopiesAnyRangeOfItsNumbers() {
    RowBatch rows = randomRows(50);
    RowBatch decoded = RowBatch.decode(rows.encode());
    for (int field = 0; field < rows.fieldCount(); field++) {
      for (int from = 0; from <= 50 && rows.types().get(field).numeric(); from++) {
        long[] expected = new long[53];
        long[] found = new long[53];
        rows.copyValues(field, from, 50, expected, 3);
        decoded.copyValues(field, from, 50, found, 3);
        assertThat(found).isEqualTo(expected);
      }
    }
  }

  @Test
  void splittingKeepsEachShardsRowsInOrder() {
    RowBatch rows = randomRows(500);
    List<RowBatch> parts = rows.splitByShard(ShardMap.of(7));
    for (int shard = 0; shard < 7; shard++) {
      int owner = shard;
      assertThat(contents(parts.get(shard)))
          .isEqualTo(
              contents(rows).stream()
                  .filter(row -> ((EntityKey) row.get(0)).shard(7) == owner)
                  .toList());
    }
  }

  @Test
  void damagedBytesAreRefusedOrStillReadable() {
    byte[] intact = randomRows(20).encode();
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = intact.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        RowBatch rows = RowBatch.decode(bytes);
        RowChecks.requireValid(EVENTS, rows);
        assertThat(contents(RowBatch.decode(rows.encode()))).isEqualTo(contents(rows));
      } catch (FurrowException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void provenancesSurviveEncodingAndDamageIsRefusedOrReadable() {
    List<Provenance> records = new ArrayList<>();
    RowBatch.Builder builder = RowBatch.builder(EVENTS);
    for (int row = 0; row < 40; row++) {
      records.add(
          row % 3 == 0
              ? null
              : Provenance.of(cell -> cell == 0 ? random.nextInt(4) : random.nextLong()));
      builder.add(new Row(6).entity(EntityKey.of(row)).provenance(records.get(row)));
    }
    byte[] intact = builder.build().encode();
    RowBatch decoded = RowBatch.decode(intact);
    assertThat(IntStream.range(0, 40).mapToObj(decoded::provenance)).isEqualTo(records);
    assertThatThrownBy(() -> RowChecks.requireValid(EVENTS, decoded))
        .hasMessageContaining("only a topic's reader");

    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = intact.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(RowBatch.decode(bytes).encode()).isNotEmpty();
      } catch (FurrowException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aBinaryBatchCannotSmuggleWhatJsonRefuses() {
    Row row = new Row(6).entity(EntityKey.of(7)).setDouble(3, Double.NaN);
    assertThatThrownBy(
            () -> RowChecks.requireValid(EVENTS, RowBatch.builder(EVENTS).add(row).build()))
        .hasMessage("row 1: field 'rate': is not a valid double");
  }

  @Test
  void aSchemaSurvivesJson() {
    assertThat(Json.read(Json.bytes(EVENTS), TableSchema.class)).isEqualTo(EVENTS);
  }
}
