package dev.furrow.core.rows;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;

/** The bytes of one row of a log, which has a numeric id and is no retraction. */
public final class SingleRows {
  private static final int NULL = 0;
  private static final int NUMBER = 1;
  private static final int TEXT = 2;

  private SingleRows() {}

  public static boolean[] areTexts(TableSchema table) {
    boolean[] areTexts = new boolean[table.fields().size()];
    for (int field = 0; field < areTexts.length; field++) {
      areTexts[field] = table.fields().get(field).type().equals(FieldType.STRING);
    }
    return areTexts;
  }

  /** Fields are written by position, so a release that has more of them reads it too. */
  public static void write(Row row, boolean[] areTexts, Bytes.Writer out) {
    assert row.textId.length == 0 && !row.retraction;
    write(row.entity, out);
    out.int64(row.eventTime).int64(row.numericId).varint(areTexts.length);
    for (int field = 0; field < areTexts.length; field++) {
      if (!row.present[field]) {
        out.int8(NULL);
      } else if (areTexts[field]) {
        write(row.texts[field], out.int8(TEXT));
      } else {
        out.int8(NUMBER).int64(row.values[field]);
      }
    }
  }

  private static void write(Row.Text text, Bytes.Writer out) {
    out.varint(text.length).raw(text.bytes, text.offset, text.length);
  }

  public static Row read(Bytes.Reader in, Row row) {
    row.clear().entity(EntityKey.ofCanonical(in.sized())).time(in.int64()).id(in.int64());
    for (int field = 0, count = in.count(); field < count; field++) {
      int kind = in.int8();
      row.present[field] = kind != NULL;
      if (kind == TEXT) {
        row.texts[field].set(in.sized());
      } else if (kind == NUMBER) {
        row.values[field] = in.int64();
      }
    }
    return row;
  }
}
