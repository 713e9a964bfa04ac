package dev.furrow.features.fold;

import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.Types;
import dev.furrow.store.Block;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;

/** The values by which {@code latest_per} groups rows: a String, or else a Long. */
final class GroupKeys {
  /** Is told a row by its {@linkplain Fold#place place}. */
  interface Visitor {
    void visit(Object key, long place);
  }

  static final Comparator<Object> ORDER =
      (one, other) ->
          one instanceof String text
              ? text.compareTo((String) other)
              : ((Long) one).compareTo((Long) other);

  /** A text counts as one group more for each so many characters. */
  private static final int CHARS_PER_GROUP = 128;

  private final LongSet seen = new LongOpenHashSet();

  /**
   * Visits each key's last row in each piece of a batch. A piece is sorted, so no other can count.
   */
  void forEachNewest(
      BatchFolder folder, PackedSlots steps, int run, Selection passing, Visitor visitor) {
    Batch batch = folder.rows();
    FoldColumn column = folder.column(steps, run);
    boolean isDouble = steps.orderMask(run) != 0;
    for (int piece = batch.pieces() - 1; piece >= 0; piece--) {
      int start = batch.startOf(piece);
      seen.clear();
      for (int row = passing.last(start, batch.startOf(piece + 1));
          row >= 0;
          row = passing.last(start, row)) {
        long value = isDouble ? Types.withoutNegativeZero(column.value(row)) : column.value(row);
        if (seen.add(value)) {
          visitor.visit(
              column.isString() ? column.text((int) value) : (Object) value,
              batch.placeOf(piece, row));
        }
      }
    }
  }

  /** That of a row which has one. */
  static Object of(Expr.Variable field, Block block, int row) {
    if (field.type().equals(FieldType.STRING)) {
      return block.text(field.slot(), row);
    }
    long value = block.value(field.slot(), row);
    return field.type().equals(FieldType.DOUBLE) ? Types.withoutNegativeZero(value) : value;
  }

  /** How many groups one counts as. */
  static int weightOf(Object key) {
    return 1 + (key instanceof String text ? text.length() / CHARS_PER_GROUP : 0);
  }

  /** About the memory that one takes in a map. */
  static int bytesOf(Object key) {
    return key instanceof String text ? 120 + text.length() : 100;
  }
}
