package dev.furrow.server.exports;

import dev.furrow.core.CompositeKey;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.RowCells;
import java.util.ArrayList;
import java.util.List;

/** Puts a table's rows into columns as they are read, so that no objects pile up. */
final class TablePage implements PageReader.Page {
  private final ArrowPage columns;
  private final boolean hasIds;
  private final boolean hasVersions;
  private final int keyParts;
  private final boolean[] areTexts;
  private final List<EntityKey> entities = new ArrayList<>();
  private byte[][] key = {};

  /** Those of the entities that have ended. */
  private int keptRows;

  /**
   * @param own how many of the columns are the table's
   */
  TablePage(TableSchema schema, List<Field> all, int own, boolean hasVersions) {
    hasIds = schema.hasIds();
    this.hasVersions = hasVersions;
    columns = new ArrowPage(all);
    keyParts = schema.keyColumns().size();
    areTexts = new boolean[own - keyParts - (hasIds ? 2 : 1)];
    for (int field = 0; field < areTexts.length; field++) {
      areTexts[field] = schema.fields().get(field).type().equals(FieldType.STRING);
    }
  }

  @Override
  public void add(EntityKey entity, RowCells row, long from, long until) {
    if (columns.rows() == keptRows) {
      entities.add(entity);
      key =
          CompositeKey.partsOf(entity, keyParts).stream()
              .map(EntityKey::bytes)
              .toArray(byte[][]::new);
    }
    for (byte[] part : key) {
      columns.addText(part);
    }
    if (hasIds) {
      columns.addText(row.id().toString());
    }
    columns.addBits(row.eventTime());
    for (int field = 0; field < areTexts.length; field++) {
      if (row.isNull(field)) {
        columns.addNull();
      } else if (areTexts[field]) {
        columns.addText(row.text(field));
      } else {
        columns.addBits(row.bits(field));
      }
    }
    columns.addBits(from);
    if (hasVersions) {
      columns.add(until == Times.NEVER ? null : until);
    }
  }

  @Override
  public void endEntity(boolean isKept) {
    if (!isKept && columns.rows() > keptRows) {
      entities.removeLast();
      columns.truncate(keptRows);
    }
    keptRows = columns.rows();
  }

  @Override
  public long bytes() {
    return columns.bytes();
  }

  /** Each once. */
  List<EntityKey> entities() {
    return entities;
  }

  byte[] stream(String next) {
    return columns.stream(next);
  }
}
