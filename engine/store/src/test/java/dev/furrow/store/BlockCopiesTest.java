package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.store.engine.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block's quick ways to many cells give what was written, from a tail and from a run. */
class BlockCopiesTest {
  private static final int TABLE = 16;
  private static final int ENTITIES = 12;

  @TempDir private Path folder;
  @AutoClose private Harness harness;

  /** By event time, which no two rows share. */
  private final Map<Long, @Nullable Object[]> written = new HashMap<>();

  private Random random;
  private int width;
  private int narrowColumns;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 17, 40, 70})
  void giveWhatWasWritten(int fields) {
    harness = new Harness(folder);
    random = new Random(fields);
    width = fields;
    writeRowsThatWiden();

    checkAll();
    harness.flush();
    checkAll();

    assertThat(narrowColumns).isGreaterThan(fields);
  }

  /** Half of the entities have one row. The others' rows come in no order, and in many layouts. */
  private void writeRowsThatWiden() {
    int[] bits = IntStream.range(0, width).map(_ -> random.nextInt(12)).toArray();
    for (int batch = 0; batch < ENTITIES / 2; batch++) {
      List<Written> rows = new ArrayList<>(List.of(row(batch, bits)));
      for (int i = 0; i < 100; i++) {
        rows.add(row(ENTITIES / 2 + random.nextInt(ENTITIES / 2), bits));
      }
      harness.write(TABLE, 0, Collections.nCopies(width, FieldType.LONG), rows);
      for (int field = 1; field < width; field++) {
        bits[field] = random.nextInt(40) == 0 ? 64 : Math.min(64, bits[field] + random.nextInt(4));
      }
    }
  }

  private Written row(int entity, int[] bits) {
    @Nullable Object[] values = new Object[width];
    for (int field = 0; field < width; field++) {
      long value = bits[field] == 0 ? 5 : random.nextLong() >> (Long.SIZE - bits[field]);
      values[field] = field % 3 == 0 && random.nextInt(5) == 0 ? null : value;
    }
    long time = random.nextLong(1_000) * 1_000 + written.size();
    written.put(time, values);
    return Written.row(entity, time, time, values);
  }

  private void checkAll() {
    StoreReader reader = Reader.waiting();
    for (int entity = 0; entity < ENTITIES; entity++) {
      int slices =
          reader.events(
              harness.store, TABLE, EntityKey.of(entity), 0, Times.NEVER, harness.sight());
      assertThat(slices).isPositive();
      for (int i = 0; i < 10 * slices; i++) {
        Block block = reader.slice(i % slices).block();
        // Some fields come twice, and two were added after the rows were written.
        int[] fields = random.ints(1 + random.nextInt(3 * width), 0, width + 2).sorted().toArray();
        int[] wanted = i == 0 ? IntStream.range(0, width + 2).toArray() : fields;
        checkRow(block, random.nextInt(block.rows()), wanted);
        checkNarrow(block, wanted);
      }
    }
  }

  private void checkRow(Block block, int row, int[] fields) {
    int[] places = IntStream.range(0, fields.length).map(i -> fields.length - 1 - i).toArray();
    long[] values = new long[fields.length];
    byte[] nulls = new byte[fields.length];
    block.row(row, fields, places, values, nulls);
    for (int i = 0; i < fields.length; i++) {
      assertThat(nulls[places[i]] == 1 ? null : (Object) values[places[i]])
          .isEqualTo(valueOf(block, row, fields[i]));
    }
  }

  private void checkNarrow(Block block, int[] fields) {
    int from = random.nextInt(block.rows());
    int to = random.nextInt(from, block.rows()) + 1;
    int offset = Block.MAX_ROWS - (to - from);
    NarrowColumns columns = new NarrowColumns();
    columns.reset(fields, IntStream.range(0, fields.length).toArray());
    block.narrowValues(columns, from, to, offset);
    for (int column = 0; column < fields.length; column++) {
      if (columns.field(column) == NarrowColumns.DROPPED) {
        continue;
      }
      narrowColumns++;
      for (int row = from; row < to; row++) {
        long copied = columns.values()[NarrowColumns.startOf(column) + offset + row - from];
        if (valueOf(block, row, fields[column]) instanceof Long value) {
          assertThat(copied).isEqualTo(value).isBetween((long) -Block.NARROW, Block.NARROW - 1L);
        } else {
          assertThat(columns.hasNulls(column)).isTrue();
        }
      }
    }
  }

  private @Nullable Object valueOf(Block block, int row, int field) {
    return field < width ? written.get(block.time(row))[field] : null;
  }
}
