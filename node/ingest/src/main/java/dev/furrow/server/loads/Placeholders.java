package dev.furrow.server.loads;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Sha256;
import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;

/**
 * A load must not store an erased entity's rows again, but it is published only if it has as many
 * identities as its loader sent. So each such row becomes the retraction of a row of nobody's.
 */
final class Placeholders {
  private static final String NOBODY = "(erased)";

  private Placeholders() {}

  static RowBatch forErased(RowBatch rows, TableSchema schema, Catalog catalog, long loadBegunAt) {
    long salt = catalog.cluster().createdAt();
    return catalog
        .erased(schema.id())
        .replace(
            rows,
            // Or a chunk that is sent again would count twice. Later erasures wait for the load.
            loadBegunAt,
            (kept, row) -> {
              String digest =
                  Sha256.hex(
                          new Bytes.Writer()
                              .int64(salt)
                              .sized(rows.entity(row).bytes())
                              .string(rows.idText(row))
                              .toArray())
                      .substring(0, 16);
              Row blank = new Row(rows.fieldCount()).time(rows.eventTime(row));
              kept.add(
                  (schema.hasIds()
                          ? blank.entity(EntityKey.of(NOBODY)).id(NOBODY + digest)
                          : blank.entity(EntityKey.of(NOBODY + digest)))
                      .retract());
            });
  }
}
