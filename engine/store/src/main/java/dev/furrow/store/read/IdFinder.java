package dev.furrow.store.read;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.Note;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.RowId;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.Table;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Finds an entity's events by id alone. No index leads there, so it reads all of their ids. */
public final class IdFinder {
  /**
   * The event times that one id has.
   *
   * @param streamed those at which its newest streamed version is no retraction
   * @param batched those at which a batch has it, whether that is published or not
   * @param published those of a batch that was. Only these are the same in every copy.
   */
  public record Places(
      NavigableSet<Long> streamed, NavigableSet<Long> batched, Set<Long> published) {}

  private record Identity(RowId id, long time) {}

  private final BlockSet blocks = new BlockSet();
  private final Health health;
  private final LongUnaryOperator publishedAt;
  private final long now;
  private long[] hashes = {};

  public IdFinder(Health health, LongUnaryOperator publishedAt, long now) {
    this.now = now;
    this.publishedAt = publishedAt;
    this.health = health;
  }

  /** Has an entry for each of the ids. */
  public Map<RowId, Places> places(Table table, EntityKey entity, Set<RowId> ids) {
    Map<RowId, Places> found = new HashMap<>();
    ids.forEach(id -> found.put(id, new Places(new TreeSet<>(), new TreeSet<>(), new TreeSet<>())));
    Map<Identity, Version> newest = new HashMap<>();
    visit(
        table,
        entity,
        ids,
        (id, version) -> {
          Places places = requireNonNull(found.get(id));
          Identity identity = new Identity(id, version.time());
          Version rival = newest.get(identity);
          if (version.block().loadId != LoadState.STREAMED) {
            places.batched().add(version.time());
            if (publishedAt.applyAsLong(version.block().loadId) < now) {
              places.published().add(version.time());
            }
          } else if (rival == null || Version.BY_STRENGTH.compare(version, rival) > 0) {
            newest.put(identity, version);
            if (version.isRetraction()) {
              places.streamed().remove(version.time());
            } else {
              places.streamed().add(version.time());
            }
          }
        });
    return found;
  }

  /** Visits what a companion table has for those ids, in no order. */
  public void notes(Table notes, EntityKey entity, Set<RowId> ids, Consumer<Note> visitor) {
    visit(
        notes,
        entity,
        ids,
        (_, at) -> visitor.accept(NoteFinder.read(at.block().columns(), at.row())));
  }

  private void visit(
      Table table, EntityKey entity, Set<RowId> ids, BiConsumer<RowId, Version> visitor) {
    // Copies purge at different moments, and must find the same.
    long erasedAt = table.erased().erasedAt(entity, now);
    LongSet wanted = new LongOpenHashSet();
    ids.forEach(id -> wanted.add(id.hash()));
    try (Table.Pinned pinned = table.pin(health, _ -> true)) {
      blocks.reset(table.dictionaries(), Times.BEGINNING, Times.NEVER);
      pinned.parts().forEach(part -> part.find(entity, blocks));
      for (int i = 0; i < blocks.size(); i++) {
        BlockView block = blocks.get(i);
        Columns rows = block.columns();
        hashes = hashes.length < block.rows ? new long[block.rows] : hashes;
        rows.copyIdHashes(0, block.rows, hashes);
        for (int row = 0; row < block.rows; row++) {
          if (wanted.contains(hashes[row])
              && ids.contains(RowId.of(rows, row))
              && !ErasedRows.covers(
                  erasedAt,
                  block.time(row),
                  block.loadId == LoadState.STREAMED
                      ? rows.cell(Columns.ACCEPTED, row)
                      : publishedAt.applyAsLong(block.loadId))) {
            visitor.accept(RowId.of(rows, row), Version.of(block, row, 0));
          }
        }
      }
    } finally {
      var _ = blocks.release();
    }
  }
}
