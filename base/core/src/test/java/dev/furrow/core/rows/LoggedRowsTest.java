package dev.furrow.core.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.HashRange;
import dev.furrow.core.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows come out of a shard's log as they went in, whichever form each column takes. */
class LoggedRowsTest {
  private static final List<FieldType> TYPES = List.of(FieldType.STRING, FieldType.STRING);

  private final Random random = new Random(1);

  private record Given(String id, String first, String second, Provenance record) {}

  private List<Given> anyRows(int count) {
    int oddIds = random.nextInt(3) * count;
    int choices = 1 << random.nextInt(9);
    int longest = 1 << random.nextInt(8);
    int recordEvery = random.nextInt(3);
    return IntStream.range(0, count)
        .mapToObj(
            row ->
                new Given(
                    oddIds > 0 && random.nextInt(oddIds) < 2 ? oddId() : uuid(),
                    text(choices, longest),
                    random.nextInt(4) == 0 ? null : text(3, 20),
                    recordEvery > 0 && row % recordEvery == 0 ? record() : null))
        .toList();
  }

  private String uuid() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private String oddId() {
    return List.of("0", "-7", "é", "A" + uuid().substring(1)).get(random.nextInt(4));
  }

  /** They differ in one byte or only in length, so that a careless comparison confuses them. */
  private String text(int choices, int longest) {
    Random choice = new Random(random.nextInt(choices) * 7919L);
    char[] text = new char[longest - choice.nextInt(Math.min(longest, 3) + 1)];
    if (text.length > 0) {
      text[choice.nextInt(text.length)] = (char) choice.nextInt(30);
    }
    return new String(text);
  }

  private Provenance record() {
    return Provenance.of(cell -> cell == 0 ? random.nextInt(2) * 5L : random.nextLong());
  }

  private static RowBatch batchOf(List<Given> rows, RowBatch.Builder builder) {
    for (Given row : rows) {
      builder.add(
          new Row(2)
              .entity(EntityKey.of(7))
              .id(row.id())
              .setString(0, row.first())
              .setString(1, row.second())
              .provenance(row.record()));
    }
    return builder.build();
  }

  private static List<Given> contents(RowBatch rows) {
    List<Given> all = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      all.add(
          new Given(
              rows.idText(row),
              (String) rows.boxed(0, row),
              (String) rows.boxed(1, row),
              rows.provenance(row)));
    }
    return all;
  }

  private static byte[] logged(RowBatch rows, Level level) {
    return ShardWrite.streamed(16, rows, List.of()).encode(level);
  }

  @Test
  void bothFormsKeepEveryRow() {
    RowBatch last = new RowBatch.Builder(TYPES).build();
    for (int i = 0; i < 600; i++) {
      List<Given> rows = anyRows(1 + random.nextInt(200));
      last = batchOf(rows, i % 2 == 0 ? new RowBatch.Builder(TYPES) : RowBatch.Builder.like(last));
      assertThat(contents(last)).isEqualTo(rows);
      for (Level level : List.of(Level.V0_5, Level.V0_6)) {
        RowBatch read = ShardWrite.decode(logged(last, level)).rows();
        assertThat(contents(read)).isEqualTo(rows);
        assertThat(contents(read.within(HashRange.ALL))).isEqualTo(rows);
        assertThat(read.encode()).isEqualTo(last.encode());
        assertThat(RowBatch.decode(read.encode()).size()).isEqualTo(rows.size());
      }
    }
  }

  @Test
  void onlyALogAtLevelSixHasTheCompactForm() {
    RowBatch rows =
        batchOf(
            IntStream.range(0, 100)
                .mapToObj(row -> new Given(uuid(), "purchase", "online" + row % 3, null))
                .toList(),
            new RowBatch.Builder(TYPES));
    assertThat(logged(rows, Level.V0_5)).endsWith(rows.encode());
    byte[] compact = logged(rows, Level.V0_6);
    assertThat(compact.length).isLessThan(100 * (16 + 2 + 1) + 150);

    int header = logged(rows, Level.V0_5).length - rows.encode().length;
    assertThatThrownBy(() -> RowBatch.decode(Arrays.copyOfRange(compact, header, compact.length)))
        .hasMessageContaining("format version 2");
  }

  @Test
  void damageIsRefusedOrStillReadable() {
    int refused = 0;
    for (int i = 0; i < 200; i++) {
      byte[] intact = logged(batchOf(anyRows(12), new RowBatch.Builder(TYPES)), Level.V0_6);
      for (int trial = 0; trial < 100; trial++) {
        byte[] bytes = intact.clone();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        try {
          assertThat(ShardWrite.decode(bytes).rows().encode()).isNotEmpty();
        } catch (FurrowException e) {
          refused++;
        }
      }
    }
    assertThat(refused).isPositive();
  }
}
