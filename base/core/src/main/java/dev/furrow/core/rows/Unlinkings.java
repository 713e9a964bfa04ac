package dev.furrow.core.rows;

import dev.furrow.core.EntityKey;

/**
 * An <em>unlinking</em> stands for a change whose entity is null. It may end a row of any entity,
 * so every shard gets it, in its place among the topic's rows. From a table's first on, a shard
 * notes which entity has each row.
 */
public final class Unlinkings {
  private static final EntityKey NOBODY = EntityKey.of(Long.MIN_VALUE);
  private static final long ANY_TIME = 0;

  private Unlinkings() {}

  /** As yet without its id. */
  public static Row of(Provenance record, int fields) {
    return new Row(fields)
        .entity(NOBODY)
        .time(ANY_TIME)
        .provenance(record.as(Provenance.Kind.UNLINKING));
  }

  /** One that ends no row, and only starts the notes. */
  public static Row announcement(int fields) {
    return of(Provenance.POSTED_NOW, fields);
  }

  public static RowBatch announcedWith(RowBatch rows) {
    RowBatch.Builder all = new RowBatch.Builder(rows.types(), rows.size() + 1);
    for (int row = 0; row < rows.size(); row++) {
      all.add(rows, row);
    }
    all.add(announcement(rows.fieldCount()));
    return all.build();
  }

  /** A retraction's has its time, and ends no row of another. */
  public static boolean reaches(RowBatch rows, int row, long time) {
    return rows.eventTime(row) == ANY_TIME || rows.eventTime(row) == time;
  }

  public static boolean areAmong(RowBatch rows) {
    ProvenanceColumn records = rows.provenances();
    return records != null
        && !records.rowsWith(record -> record.kind() == Provenance.Kind.UNLINKING).isEmpty();
  }

  public static boolean isOne(RowBatch rows, int row) {
    Provenance record = rows.provenance(row);
    return record != null && record.kind() == Provenance.Kind.UNLINKING;
  }
}
