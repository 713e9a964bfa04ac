package dev.furrow.store.block;

import dev.furrow.core.rows.Uuids;

/** Packs the UUIDs that format 1 spells out, in rows on their way into a segment. */
public final class Recoder {
  private Recoder() {}

  /** The rows keep their meaning and order. */
  public static void recode(Rows rows, int from, int to) {
    for (int row = from; rows.hasTexts() && row < to; row++) {
      if (rows.isText(Columns.ID, row)) {
        recodeId(rows, row, rows.cell(Columns.ID, row));
      }
    }
  }

  private static void recodeId(Rows rows, int row, long reference) {
    byte[] text = rows.textBytes(reference);
    int at = rows.textStart(reference);
    if (Uuids.isCanonical(text, at, rows.textLength(reference))) {
      rows.setCell(
          Columns.KIND, row, rows.cell(Columns.KIND, row) ^ (Columns.TEXT_ID | Columns.UUID_ID));
      rows.setCell(Columns.ID, row, Uuids.high(text, at));
      rows.setCell(Columns.ID_LOW, row, Uuids.low(text, at));
    }
  }
}
