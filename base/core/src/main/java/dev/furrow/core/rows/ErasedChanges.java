package dev.furrow.core.rows;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FileDigests;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;

/**
 * A change that dates a row before its entity's erasure is dropped. But if the entity has come
 * back, the row may have had a later time, and must leave that. So a deletion stands in for the
 * change, dated just after the erasure. No log may get an erased key or id again, so it travels
 * <em>sealed</em>, with only their hashes, and a store opens it if it has such rows.
 */
public record ErasedChanges(RowBatch kept, RowBatch sealed) {
  /** Takes out the rows that are erased by an acceptance time. */
  ErasedChanges without(ErasedRows erased, long asOf) {
    RowBatch others = erased.without(kept, asOf);
    if (others.size() == kept.size() || !kept.hasProvenances()) {
      return new ErasedChanges(others, sealed);
    }
    Set<EntityKey> returned = new HashSet<>();
    for (int row = 0; row < others.size(); row++) {
      returned.add(others.entity(row));
    }
    RowBatch.Builder allSealed = new RowBatch.Builder(kept.types());
    for (int row = 0; row < sealed.size(); row++) {
      allSealed.add(sealed, row);
    }
    RowBatch rest =
        erased.replace(
            kept,
            asOf,
            (inPlace, row) -> {
              EntityKey entity = kept.entity(row);
              Provenance record = kept.provenance(row);
              if (record == null || !mayMove(record)) {
                return;
              }
              Row deletion = deletion(record, kept.fieldCount());
              if (returned.contains(entity)) {
                // Its order among the entity's other rows matters.
                deletion.entity(entity).time(erased.erasedAt(entity, asOf) + 1);
                inPlace.add(
                    kept.hasTextId(row)
                        ? deletion.id(kept.idText(row))
                        : deletion.id(kept.numericId(row)));
              } else {
                allSealed.add(
                    deletion
                        .entity(EntityKey.of(entity.hash()))
                        .id(hashOfId(kept.idText(row)))
                        .time(0));
              }
            });
    return new ErasedChanges(rest, allSealed.size() == 0 ? RowBatch.EMPTY : allSealed.build());
  }

  /** Only level 5 judges records. */
  public static boolean mayMove(Provenance record) {
    return record.isJudged()
        && (record.kind() == Provenance.Kind.CHANGE
            ? record.role() != Provenance.KeyRole.SHARED
            : record.kind() == Provenance.Kind.ROW && record.role().mayNameRow());
  }

  /** What stands in for a record, as yet without an identity. */
  public static Row deletion(Provenance record, int fields) {
    return record.isOfSource()
        ? new Row(fields).retract().provenance(record)
        : new Row(fields).provenance(record.as(Provenance.Kind.ROW_DELETED));
  }

  public static long hashOfId(String id) {
    return ByteBuffer.wrap(FileDigests.newSha256().digest(id.getBytes(StandardCharsets.UTF_8)))
        .getLong();
  }

  /** The hash of the key that a sealed row is for. */
  public static long hashOfKey(RowBatch sealed, int row) {
    return Long.parseLong(sealed.entity(row).toString());
  }
}
