package dev.furrow.store;

/**
 * How far a store is purged. Purges are known by their instants. Two copies have the same rows if
 * their marks are equal and {@linkplain #isSettled settled}.
 */
public record PurgeMark(long begun, long ended) {
  public static final PurgeMark NONE = new PurgeMark(0, 0);

  public boolean isSettled() {
    return begun == ended;
  }
}
