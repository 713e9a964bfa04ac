package dev.furrow.store.read;

import dev.furrow.core.FurrowException;
import dev.furrow.store.segment.ExtentFinder;
import dev.furrow.store.segment.ExtentFinder.Want;
import dev.furrow.store.segment.RecordFile;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An entity in one file: first the lines of the index, unless its place is known, then itself. */
final class EntityPiece extends Piece {
  private final Fetcher fetcher;
  private @Nullable RecordFile records;
  private Want want = Want.RECORD;

  /** Whether its range is known, and no longer a guess from the index. */
  private boolean isExact;

  EntityPiece(Fetch fetch, Fetcher fetcher) {
    super(fetch);
    this.fetcher = fetcher;
  }

  /** Finds what is in memory, and returns whether the extent's range has to be read. */
  boolean begin(RecordFile of, Want wanted) {
    records = of;
    want = wanted;
    fetcher.cache.find(this, fetch);
    isExact = record != UNKNOWN;
    if (isExact) {
      // The page cache lacked it when it was entered, and direct reads have not put it there.
      fetcher.noteNeed();
      return record != ABSENT && place < 0;
    }
    ExtentFinder.coverIndex(of, this);
    if (!file().holdsIndex() && !isResident()) {
      return true;
    }
    fetcher.finder.locate(of, want, this);
    return record > ABSENT && !isResident();
  }

  private boolean isResident() {
    // Other files are asked about only once for each entity, since its place is then cached.
    return file().holdsIndex()
        ? fetcher.isInPageCache(this)
        : file().isSurelyResident(start, size());
  }

  @Override
  boolean wantsMore() {
    RecordFile of = Objects.requireNonNull(records);
    try {
      if (record == UNKNOWN) {
        fetcher.finder.locate(of, want, this);
        if (record != ABSENT) {
          return record != UNKNOWN;
        }
      } else if (!isExact) {
        isExact = true;
        if (!ExtentFinder.trim(of, this)) {
          return true;
        }
      }
      if (want != Want.NEWEST_BLOCK_ONCE) {
        fetcher.cache.put(this, fetch);
      }
    } catch (FurrowException _) {
      // The damage is reported, and the request will meet it.
    }
    return false;
  }

  /** Without its summary, the request needs older runs. */
  @Override
  boolean suffices() {
    return record == ABSENT ? want != Want.RECORD : record != UNKNOWN && place >= 0;
  }
}
