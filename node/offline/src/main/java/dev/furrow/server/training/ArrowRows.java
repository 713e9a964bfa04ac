package dev.furrow.server.training;

import static dev.furrow.core.TrainingColumns.DEGRADED;
import static dev.furrow.core.TrainingColumns.GONE;
import static dev.furrow.core.TrainingColumns.SIMULATED;
import static dev.furrow.core.TrainingColumns.STALE;

import dev.furrow.core.ScoreColumns;
import dev.furrow.core.Times;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Turns evaluated rows into an Arrow IPC stream of one batch. */
public final class ArrowRows {
  public static final String MEDIA_TYPE = "application/vnd.apache.arrow.stream";

  private final TrainingRows rows;
  private final int width;
  private final Map<String, IntPredicate> flags = new LinkedHashMap<>();
  private final ArrowLayout layout;

  private ArrowRows(TrainingRows rows, int width, boolean marksUnknown) {
    flags.put(STALE, rows::isStale);
    flags.put(DEGRADED, rows::isDegraded);
    flags.put(GONE, rows::isGone);
    if (marksUnknown) {
      flags.put(ScoreColumns.UNKNOWN_ENTITY, rows::isUnknown);
    }
    this.rows = rows;
    this.width = width;
    layout = new ArrowLayout(rows.size());
    long bitmap = Math.ceilDiv(rows.size(), Byte.SIZE);
    long numbers = (long) rows.size() * Long.BYTES;
    int[] nulls = new int[width];
    rows.forEachNull((_, column) -> nulls[column]++);
    for (int column = 0; column < width; column++) {
      if (rows.type(column) == ColumnType.STRING) {
        layout.addColumn(
            nulls[column], bitmap, (rows.size() + 1L) * Integer.BYTES, textBytes(column));
      } else {
        layout.addColumn(nulls[column], bitmap, numbers);
      }
    }
    layout.addColumn(0, 0, numbers);
    flags.forEach((_, _) -> layout.addColumn(0, 0, bitmap));
  }

  static byte[] encode(Recipe recipe, TrainingRows rows, boolean marksUnknown) {
    ArrowRows batch = new ArrowRows(rows, recipe.columns().size(), marksUnknown);
    return batch.layout.stream(batch.schema(recipe), batch::fill);
  }

  private long textBytes(int column) {
    long bytes = 0;
    for (int row = 0; row < rows.size(); row++) {
      bytes += rows.textLength(row, column);
    }
    return bytes;
  }

  private void fill(byte[] bytes, Iterator<ByteBuffer> places) {
    int[] validities = new int[width];
    int[] numbers = new int[width];
    for (int column = 0; column < width; column++) {
      ByteBuffer validity = places.next();
      validities[column] = validity.arrayOffset();
      Arrays.fill(bytes, validities[column], validities[column] + validity.capacity(), (byte) -1);
      if (rows.type(column) == ColumnType.STRING) {
        fillTexts(column, places.next(), places.next());
      } else {
        numbers[column] = places.next().arrayOffset();
      }
    }
    rows.forEachNull(
        (row, column) -> bytes[validities[column] + (row >> 3)] &= (byte) ~(1 << (row & 7)));
    rows.copyNumbers(bytes, numbers);
    ByteBuffer simulated = skipValidity(places);
    for (int row = 0; row < rows.size(); row++) {
      simulated.putLong(rows.simulated(row));
    }
    flags.values().forEach(isSet -> fillBits(skipValidity(places), isSet));
  }

  private void fillBits(ByteBuffer bits, IntPredicate isSet) {
    for (int row = 0; row < rows.size(); row++) {
      if (isSet.test(row)) {
        bits.put(row >> 3, (byte) (bits.get(row >> 3) | 1 << (row & 7)));
      }
    }
  }

  /** A column without nulls has a validity of no length. */
  private static ByteBuffer skipValidity(Iterator<ByteBuffer> places) {
    places.next();
    return places.next();
  }

  private void fillTexts(int column, ByteBuffer offsets, ByteBuffer texts) {
    offsets.putInt(0);
    for (int row = 0; row < rows.size(); row++) {
      offsets.putInt(texts.put(rows.utf8(row, column)).position());
    }
  }

  private Schema schema(Recipe recipe) {
    List<Field> fields = new ArrayList<>();
    for (int column = 0; column < recipe.columns().size(); column++) {
      MinorType type =
          switch (rows.type(column)) {
            case LONG -> MinorType.BIGINT;
            case DOUBLE -> MinorType.FLOAT8;
            case STRING -> MinorType.VARCHAR;
          };
      fields.add(Field.nullable(recipe.columns().get(column).label(), type.getType()));
    }
    fields.add(Field.notNullable(SIMULATED, MinorType.BIGINT.getType()));
    flags.keySet().forEach(name -> fields.add(Field.notNullable(name, MinorType.BIT.getType())));
    return new Schema(fields, Map.of("snapshot", Times.format(recipe.snapshot())));
  }
}
