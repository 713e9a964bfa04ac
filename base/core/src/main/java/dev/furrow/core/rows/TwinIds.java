package dev.furrow.core.rows;

/**
 * A mirror's rows may share their entity, time and id, and differ in another column of their
 * primary key. The first has that id, and each further one has it with a hash of those columns
 * behind it.
 */
public final class TwinIds {
  private static final char SEPARATOR = '\u001f';
  private static final int SUFFIX = 13;

  /** The most bytes of an id that can have twins. */
  public static final int LONGEST_ID = RowBatch.MAX_ID_BYTES - SUFFIX;

  private TwinIds() {}

  /** The id of the twin with that {@link ChangeStamp#key}. */
  public static String of(String id, long key) {
    return "%s%c%012x".formatted(id, SEPARATOR, key);
  }

  /** The id that the database's row has. */
  public static String declared(String id) {
    int end = id.length() - SUFFIX;
    return end > 0 && id.charAt(end) == SEPARATOR ? id.substring(0, end) : id;
  }
}
