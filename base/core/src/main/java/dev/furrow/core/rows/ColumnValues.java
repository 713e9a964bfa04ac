package dev.furrow.core.rows;

import java.util.List;

/** Rows that come as columns of single values, each of which every row names. */
public interface ColumnValues {
  List<String> names();

  int size();

  /** Hands a value to a cell, unless it is null. */
  void put(int column, int row, Cell cell);
}
