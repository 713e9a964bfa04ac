package dev.furrow.core.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that come as columns of single values, each of which every row names. */
public interface ColumnValues {
  List<String> names();

  int size();

  /** A text that {@link UndeclaredNames#maySayDelete}; null for any other value. */
  @Nullable String wordAt(int column, int row);

  /** Hands a value to a cell, unless it is null. */
  void put(int column, int row, Cell cell);
}
