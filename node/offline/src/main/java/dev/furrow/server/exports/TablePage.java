package dev.furrow.server.exports;

import dev.furrow.core.CompositeKey;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.Lifetime;
import dev.furrow.store.RowVersion;
import java.util.ArrayList;
import java.util.List;

/** Puts a table's rows into columns as they are read, so that no objects pile up. */
final class TablePage implements PageReader.Page {
  private final ArrowPage columns;
  private final TableSchema schema;
  private final boolean hasVersions;
  private final int keyParts;
  private final int fields;
  private final List<EntityKey> entities = new ArrayList<>();

  /**
   * @param own how many of the columns are the table's
   */
  TablePage(TableSchema schema, List<Field> all, int own, boolean hasVersions) {
    this.schema = schema;
    this.hasVersions = hasVersions;
    columns = new ArrowPage(all);
    keyParts = schema.keyColumns().size();
    fields = own - keyParts - (schema.hasIds() ? 2 : 1);
  }

  @Override
  public void add(EntityKey entity, List<Lifetime> rows) {
    entities.add(entity);
    byte[][] key =
        CompositeKey.partsOf(entity, keyParts).stream()
            .map(EntityKey::bytes)
            .toArray(byte[][]::new);
    for (Lifetime one : rows) {
      RowVersion row = one.row();
      for (byte[] part : key) {
        columns.addText(part);
      }
      if (schema.hasIds()) {
        columns.add(row.id().toString());
      }
      columns.addBits(row.eventTime());
      for (int field = 0; field < fields; field++) {
        columns.add(row.value(field));
      }
      columns.addBits(one.from());
      if (hasVersions) {
        columns.add(one.until() == Times.NEVER ? null : one.until());
      }
    }
  }

  @Override
  public long bytes() {
    return columns.bytes();
  }

  /** Each once. */
  List<EntityKey> entities() {
    return entities;
  }

  byte[] stream() {
    return columns.stream();
  }
}
