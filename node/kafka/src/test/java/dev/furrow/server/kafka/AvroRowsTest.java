package dev.furrow.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AvroRowsTest {
  private static final String SCHEMA =
      """
      {"type": "record", "name": "Row", "fields": [
        {"name": "tags", "type": {"type": "array", "items": "long"}},
        {"name": "event_time", "type": {"type": "long", "logicalType": "timestamp-millis"}},
        {"name": "more", "type": {"type": "map", "values": ["null", "string"]}},
        {"name": "amount", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "borrower", "type": "string"}]}
      """;

  /** Any other failure makes the reader try the record again, and so stops its topic for good. */
  @Test
  void aDamagedRecordIsAlwaysBadInput() throws IOException {
    TableSchema table =
        TableSchema.view(1, "rows", "borrower", List.of(new Field("amount", FieldType.decimal(2))));
    Random random = new Random(1);
    int refused = 0;
    try (StandInRegistry registry = new StandInRegistry()) {
      registry.put("/schemas/ids/0", SCHEMA);
      AvroRows rows = new AvroRows(new RowReader(table), registry.client);
      for (int i = 0; i < 20_000; i++) {
        byte[] record = new byte[5 + random.nextInt(30)];
        for (int at = 5; at < record.length; at++) {
          record[at] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
        }
        try {
          rows.read(record, 0, record.length);
        } catch (FurrowException e) {
          assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT);
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(10_000);
  }
}
