package dev.furrow.store;

/** A version of a row, which may be valid only during a visit. */
public interface RowCells {
  long eventTime();

  /** For a row of a load, when the load was published. */
  long acceptedAt();

  /** A {@code Long} or a {@code String}; 0 in a stored view. */
  Object id();

  boolean isNull(int field);

  /** Of a field that is present and no string, in the encoding of its type. */
  long bits(int field);

  /** Of a string that is present. */
  String text(int field);

  /** One that stays valid. */
  RowVersion copy();
}
