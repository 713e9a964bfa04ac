package dev.furrow.store.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.store.RowVersion;
import dev.furrow.store.RowVersion.Standing;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.RowMerge;
import dev.furrow.store.block.Rows;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * Steps through one entity's identities in a time range, each with its versions. Very many versions
 * come in several pieces.
 */
final class Versions {
  static final int NONE = -1;

  private final BlockSet blocks;
  private final RowMerge merge;
  private final Visibility visibility;
  private final TimeRange range;
  private int from;
  private int to;

  Versions(BlockSet blocks, int width, Visibility visibility, TimeRange range) {
    this.blocks = blocks;
    this.merge = new RowMerge(blocks, width, this::publishedAt);
    this.visibility = visibility;
    this.range = range;
  }

  private long publishedAt(long loadId) {
    LoadState load = visibility.load(loadId);
    return load == null ? Long.MIN_VALUE : load.publishedAt();
  }

  boolean isFor(int width, TimeRange times) {
    return width() == width && range.equals(times);
  }

  /** Has it leave out what is erased of an entity. */
  Versions of(StoreTable table, EntityKey entity) {
    visibility.heedErasure(table, entity);
    return this;
  }

  /** Starts on the entity whose blocks the set now holds. */
  void begin() {
    visibility.focus(blocks);
    merge.reset();
    for (int i = 0; i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      merge.add(block, block.firstRowFrom(range.from()), block.firstRowFrom(range.to()));
    }
    to = 0;
  }

  /** Moves to the first piece of the next identity. Call it after the last piece of one. */
  boolean nextIdentity() {
    if (to == rows().size()) {
      if (!merge.next()) {
        return false;
      }
      to = 0;
    }
    takePieceFrom(to);
    return true;
  }

  boolean hasMorePieces() {
    return to == rows().size() && merge.isSplit();
  }

  /**
   * Moves to the identity's next piece, if it has one.
   *
   * @param kept versions of this piece, or {@link #NONE}, that the next is to start with
   */
  boolean nextPiece(int... kept) {
    if (!hasMorePieces()) {
      return false;
    }
    merge.nextKeeping(Arrays.stream(kept).filter(row -> row != NONE).distinct().sorted().toArray());
    takePieceFrom(0);
    return true;
  }

  private void takePieceFrom(int first) {
    from = first;
    to = first + 1;
    while (to < rows().size() && rows().sameIdentity(from, to)) {
      to++;
    }
  }

  /** Passes to the last piece, and returns how many versions come before the winner, or NONE. */
  long placeOfWinner() {
    long place = NONE;
    long passed = 0;
    for (int kept = 0; ; ) {
      int winner = winner();
      place = winner >= from + kept ? passed + winner - from - kept : place;
      passed += to - from - kept;
      if (!nextPiece(winner)) {
        return place;
      }
      kept = winner == NONE ? 0 : 1;
    }
  }

  /**
   * The piece is the rows {@code [from, to)} of these. The versions of the stream, and those of any
   * one load, are in the order of the log. Those of a later piece became visible no earlier.
   */
  Rows rows() {
    return merge.rows();
  }

  int width() {
    return merge.width();
  }

  int from() {
    return from;
  }

  int to() {
    return to;
  }

  long time() {
    return rows().cell(Columns.TIME, from);
  }

  Object id() {
    return rows().hasNumericId(from)
        ? (Object) rows().cell(Columns.ID, from)
        : new String(rows().spellId(from), UTF_8);
  }

  long loadId(int row) {
    return blocks.get(rows().source(row)).loadId;
  }

  /** The piece's winning version, which may be a retraction, or {@link #NONE}. */
  int winner() {
    int winner = NONE;
    long best = 0;
    for (int row = from; row < to; row++) {
      long precedence = visibility.precedence(loadId(row));
      boolean isStronger =
          precedence > best
              || (precedence == best && (winner == NONE || rank(row) >= rank(winner)));
      if (isStronger && isAccepted(row) && !isHidden(row)) {
        winner = row;
        best = precedence;
      }
    }
    return winner;
  }

  /** Passes to the last piece, and returns the version that is visible, or {@link #NONE}. */
  int visibleVersion() {
    int winner = winner();
    while (hasMorePieces() && nextPiece(winner)) {
      winner = winner();
    }
    return winner == NONE || rows().isRetraction(winner) ? NONE : winner;
  }

  long rank(int row) {
    return Visibility.rank(visibility.load(loadId(row)), rows(), row);
  }

  /** Whether the version had been accepted or published, even if it was reverted since. */
  boolean isAccepted(int row) {
    LoadState load = visibility.load(loadId(row));
    return (load != null || loadId(row) == LoadState.STREAMED)
        && acceptedAt(row) <= visibility.acceptedBy();
  }

  long acceptedAt(int row) {
    return visibility.acceptedAt(visibility.load(loadId(row)), rows(), row);
  }

  private boolean isHidden(int row) {
    LoadState load = visibility.load(loadId(row));
    return visibility.isHidden(load, time()) || visibility.isTakenBack(load, rows(), row);
  }

  @Nullable Object value(int column, int row) {
    return rows().value(column, row);
  }

  RowVersion copy(EntityKey entity, int row, boolean wins) {
    @Nullable Object[] values = new Object[rows().width() - Columns.FIRST_FIELD];
    for (int field = 0; field < values.length; field++) {
      values[field] = value(Columns.FIRST_FIELD + field, row);
    }
    return new RowVersion(
        entity,
        time(),
        id(),
        acceptedAt(row),
        loadId(row),
        rows().isRetraction(row),
        standing(row, wins),
        Collections.unmodifiableList(Arrays.asList(values)));
  }

  private Standing standing(int row, boolean wins) {
    if (wins) {
      return Standing.CURRENT;
    }
    if (visibility.precedence(loadId(row)) == Visibility.UNSEEN) {
      boolean isUnseen =
          visibility.load(loadId(row)) instanceof LoadState load
              && load.revertedAt() > visibility.acceptedBy()
              && load.isUnseenAt(visibility.acceptedBy());
      return isUnseen ? Standing.HIDDEN : Standing.REVERTED;
    }
    return isHidden(row) ? Standing.HIDDEN : Standing.SUPERSEDED;
  }
}
