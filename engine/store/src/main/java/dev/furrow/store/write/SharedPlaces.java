package dev.furrow.store.write;

import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RowBatch;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/** Finds the rows of one write that share an entity and a time, and may so be rivals. */
final class SharedPlaces {
  private static final int NONE = -1;
  private static final int OUT_OF_ORDER = -2;

  private SharedPlaces() {}

  /**
   * The rows from the first on that does not follow, in one partition, all that share its place. It
   * is exact for the rows asked about, except that it takes equal hashes for one place.
   */
  static BitSet outOfOrder(RowBatch rows, BitSet asked) {
    long askedBits = 0;
    for (int row = asked.nextSetBit(0); row >= 0; row = asked.nextSetBit(row + 1)) {
      askedBits |= 1L << placeOf(rows, row);
    }
    Long2IntMap lastRows = new Long2IntOpenHashMap(4 * asked.cardinality());
    lastRows.defaultReturnValue(NONE);
    BitSet found = new BitSet();
    for (int row = 0; askedBits != 0 && row < rows.size(); row++) {
      long place = placeOf(rows, row);
      if ((askedBits >>> place & 1) != 0) {
        int last = lastRows.put(place, row);
        if (last == OUT_OF_ORDER || (last != NONE && !follows(rows, row, last))) {
          lastRows.put(place, OUT_OF_ORDER);
          found.set(row);
        }
      }
    }
    return found;
  }

  /** The rows whose place an earlier one has, or one of an equal hash. */
  static BitSet repeated(RowBatch rows) {
    LongSet places = new LongOpenHashSet(rows.size());
    BitSet found = new BitSet();
    for (int row = 0; row < rows.size(); row++) {
      found.set(row, !places.add(placeOf(rows, row)));
    }
    return found;
  }

  private static long placeOf(RowBatch rows, int row) {
    return rows.entityHash(row) + rows.eventTime(row);
  }

  private static boolean follows(RowBatch rows, int row, int earlier) {
    return rows.provenance(row) instanceof Provenance record
        && rows.provenance(earlier) instanceof Provenance other
        && record.follows(other);
  }
}
