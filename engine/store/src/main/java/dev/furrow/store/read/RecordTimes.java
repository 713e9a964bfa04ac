package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Provenance;
import dev.furrow.store.Slice;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.Part;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/** Finds when the record behind a view's streamed row was written to its topic. */
public final class RecordTimes {
  private record Noted<T>(long acceptedAt, T record) {}

  private final BlockSet blocks;

  public RecordTimes(boolean residentOnly) {
    blocks = new BlockSet(residentOnly, null);
  }

  /** See {@link dev.furrow.store.StoreReader#writtenAt}. */
  public long writtenAt(Slice served, StoreTable table, EntityKey entity) {
    long time = served.block().time(served.from());
    long acceptedAt = served.acceptedAt(served.from());
    List<Noted<ChangeStamp>> stamps =
        notes(table.companion(Companion.STAMPS), entity, time, acceptedAt, ChangeStamp::of);
    if (!stamps.isEmpty()) {
      Noted<ChangeStamp> last = stamps.getLast();
      // A row that an incremental snapshot reads again keeps the stamp of its last change.
      boolean isReadAgain =
          stamps.stream().filter(one -> one.record.keyed(0).equals(last.record.keyed(0))).count()
              > 1;
      return isReadAgain ? last.acceptedAt : last.record.sentAt();
    }
    return notes(table.companion(Companion.RECORDS), entity, time, acceptedAt, Provenance::of)
        .stream()
        .filter(note -> note.acceptedAt == acceptedAt)
        .mapToLong(note -> note.record.writtenAt())
        .min()
        .orElse(Times.NEVER);
  }

  /** Oldest first. */
  private <T> List<Noted<T>> notes(
      StoreTable notes,
      EntityKey entity,
      long time,
      long acceptedBy,
      Function<IntToLongFunction, T> reader) {
    blocks.reset(Dictionaries.NONE, time, time + 1);
    for (Part part : notes.parts()) {
      if (part.overlaps(time, time + 1) && part.minAccepted() <= acceptedBy) {
        part.find(entity, blocks);
      }
    }
    List<Noted<T>> found = new ArrayList<>();
    for (int i = 0; i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      for (int row = block.firstRowFrom(time); row < block.firstRowFrom(time + 1); row++) {
        int own = row;
        long acceptedAt = block.columns().cell(Columns.ACCEPTED, row);
        if (acceptedAt <= acceptedBy) {
          found.add(new Noted<>(acceptedAt, reader.apply(cell -> block.value(cell, own))));
        }
      }
    }
    found.sort(Comparator.comparingLong(Noted::acceptedAt));
    return found;
  }

  /** See {@link BlockSet#release}. */
  public long release() {
    return blocks.release();
  }
}
