package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.KeyField;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Block;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.read.EventFinder;
import dev.furrow.store.read.NulledKeyFinder;
import java.util.List;
import java.util.Objects;

/**
 * What {@link NulledKeys} do to one read of a table. A value that lacks such a key is marked, and
 * one from before it went is gone. Values that don't read that field stay as they were.
 */
record ErasedKeyEffect(StoreReader reader, Values values, Modes modes) {
  /** Nearly always none, and then nothing else here need be called. */
  List<KeyReaders.Use> usesOf(int tableId, Read read) {
    if (!reader.keepsNulledKeys(read.store())) {
      return List.of();
    }
    Catalog catalog = read.catalog();
    boolean isBehind = catalog.purges().latest().instant() < read.store().purgeMark().begun();
    return read.plan().availability(catalog).keyReaders(catalog, isBehind).of(tableId);
  }

  /**
   * Those that files, summaries or live folds may not heed yet. They are of any event time, since a
   * live fold reads a row again when it leaves the window.
   *
   * @param purged the copy's last purge that had ended when the read chose its summary
   */
  NulledKeys unpurged(int tableId, Read read, long purged) {
    return reader
        .nulledKeys(read.store(), tableId, read.entity(), TimeRange.ALL, purged)
        .between(purged, Times.NEVER);
  }

  private NulledKeys find(int tableId, TimeRange times, Read read) {
    return reader.nulledKeys(read.store(), tableId, read.entity(), times, EventFinder.EVER);
  }

  /**
   * Judges a scan's own values, since another's windows may end elsewhere. Call it once the rows
   * are read, since a purge may have begun meanwhile.
   */
  void judgeAggregates(Plan.Scan scan, long first, long end, Read read, Sight sight, byte mode) {
    List<KeyReaders.Use> uses = usesOf(scan.tableId(), read);
    if (uses.isEmpty()) {
      return;
    }
    NulledKeys all = find(scan.tableId(), new TimeRange(first, end + 1), read);
    NulledKeys gone = goneFor(sight, all, read);
    NulledKeys lacking = lackingFor(sight, all);
    for (KeyReaders.Use use : uses) {
      if (!scan.places().contains(use.index())) {
        continue;
      }
      Window window = Objects.requireNonNull(use.window());
      long start = Math.max(window.start(end), Times.BEGINNING + 1);
      if (modes.of(use.index()) == mode && gone.newestIn(use.field()) >= start) {
        throw NulledKeys.gone();
      }
      if (modes.of(use.index()) == mode && lacking.newestIn(use.field()) >= start) {
        values.markDegraded(use.index());
      }
    }
  }

  /** Call it once the values are set from a stored view's row. */
  void judgeStored(int tableId, Slice found, Read read, Sight sight, byte mode) {
    List<KeyReaders.Use> uses = usesOf(tableId, read);
    if (uses.isEmpty()) {
      return;
    }
    long time = found.block().time(found.from());
    NulledKeys all = find(tableId, new TimeRange(time, time + 1), read);
    // Even after its purge, since a cache of latest rows outlasts that.
    Block shown =
        NulledKeyFinder.nulled(
            (BlockView) found.block(), all.between(Times.BEGINNING, sight.acceptedBy()));
    NulledKeys gone = goneFor(sight, all, read);
    Block purged = NulledKeyFinder.nulled((BlockView) found.block(), gone);
    for (KeyReaders.Use use : uses) {
      if (modes.of(use.index()) != mode) {
        continue;
      }
      if (gone.newestIn(use.field()) == time && purged.isNull(use.field(), found.from())) {
        throw NulledKeys.gone();
      }
      if (lackingFor(sight, all).newestIn(use.field()) == time
          && shown.isNull(use.field(), found.from())) {
        values.setNull(use.index(), Status.MISSING);
        values.markDegraded(use.index());
      }
    }
  }

  /**
   * Whether a mirrored view may have missed a change of a row from some event time on. It hears no
   * more of a row whose id is an erased key.
   */
  boolean lacksChanges(int tableId, long from, Read read, Sight sight) {
    return usesOf(tableId, read).stream().anyMatch(use -> use.field() == KeyField.VIEW_ID)
        && lackingFor(sight, find(tableId, new TimeRange(from, read.time() + 1), read))
                .newestIn(KeyField.VIEW_ID)
            != Times.BEGINNING;
  }

  private static NulledKeys goneFor(Sight sight, NulledKeys all, Read read) {
    return all.goneFor(sight.acceptedBy(), read.store().purgeMark().begun());
  }

  /** A simulated import's rows may have arrived without the key at any time up to the snapshot. */
  private static NulledKeys lackingFor(Sight sight, NulledKeys all) {
    return all.only(
        note ->
            note.acceptedAt()
                <= (note.key().changesStoredRows() ? sight.acceptedBy() : sight.importsBy()));
  }
}
