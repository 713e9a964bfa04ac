package dev.furrow.store.block;

import dev.furrow.core.LoadState;
import dev.furrow.store.Block;
import dev.furrow.store.Dictionary;
import dev.furrow.store.NarrowColumns;
import dev.furrow.store.Segment;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.ByteSource;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A pooled handle on one block, wherever it is. It reads the body when first needed. */
public final class BlockView extends BlockHeader implements Block {
  private static final int PARSED_IN_PLACE = 1024;

  static final int INDEX_BITS = (1 << 28) - 1;

  /** Its place in its set. */
  public final int index;

  private final BlockSet set;
  private @Nullable Part part;
  private int ordinal;

  // The body is in one of three places: in rows from memory, in an array, or in the segment.
  private @Nullable PackedRows inRows;
  private byte @Nullable [] array;
  private long offset;
  private int length;
  private int checksum;
  private boolean isFormat1;

  // In a segment, a large block's body is in two pieces, and the fields above give its front.
  private long backOffset;
  private int backLength;
  private int backChecksum;

  /** What to read instead of the segment's file, if anything. */
  private @Nullable ByteSource scan;

  private @Nullable Columns loaded;

  BlockView(BlockSet set, int index) {
    this.set = set;
    this.index = index;
  }

  /** A block by itself, which threads can share, of the sorted rows {@code [from, to)}. */
  static BlockView of(Rows rows, int from, int to) {
    BlockSet own = new BlockSet();
    own.reset(rows.dictionaries(), Long.MIN_VALUE, Long.MAX_VALUE);
    BlockView block = new BlockView(own, 0);
    block.describe(rows, from, to, LoadState.STREAMED);
    Buffer body = new Buffer();
    new BlockPacker().pack(rows, from, block, body);
    byte[] bytes = body.toPaddedArray();
    block.ofArray(null, bytes, 0, body.size());
    PackedColumns columns = new PackedColumns();
    columns.parse(bytes, 0, block);
    var _ = columns.cell(Columns.ACCEPTED, 0); // the last thing that it would parse lazily
    block.loaded = columns;
    return block;
  }

  /** The same of all the rows, which a load may have brought. */
  public static BlockView of(Rows rows, long loadId) {
    BlockView block = of(rows, 0, rows.size());
    block.loadId = loadId;
    return block;
  }

  Dictionaries dictionaries() {
    return set.dictionaries();
  }

  /** Whether no row has an earlier streamed version, in this part or another. */
  public boolean hasOnlyFirstVersions() {
    return isSettled() && hasBody() && !(part instanceof StoredPart);
  }

  public void ofRows(Part owner, PackedRows rows) {
    locate(owner, null, 0, 0);
    inRows = rows;
    loaded = rows;
  }

  public void ofArray(@Nullable Part owner, byte[] bytes, int start, int bodyLength) {
    locate(owner, bytes, start, bodyLength);
  }

  public void ofFile(
      StoredPart owner, long start, int bodyLength, int bodyChecksum, int largeOrdinal) {
    locate(owner, null, start, bodyLength);
    checksum = bodyChecksum;
    ordinal = largeOrdinal;
  }

  /** Says that the bytes given to {@link #ofFile} are only the body's front. */
  public void withBack(long start, int bytes, int bytesChecksum) {
    backOffset = start;
    backLength = bytes;
    backChecksum = bytesChecksum;
  }

  /** Gives it a source of the same bytes as its segment's file has. */
  public void readThrough(ByteSource source) {
    scan = source;
  }

  /** Says that the body just located is of the older format. */
  public void inFormat1() {
    isFormat1 = true;
  }

  public boolean isFormat1() {
    return isFormat1;
  }

  private void locate(@Nullable Part owner, byte @Nullable [] bytes, long start, int bodyLength) {
    part = owner;
    array = bytes;
    offset = start;
    length = bodyLength;
    backLength = 0;
    scan = null;
    isFormat1 = false;
    ordinal = -1;
    inRows = null;
    loaded = null;
  }

  /** Lets go of the part, so that an idle reader does not keep a flushed memory table alive. */
  void release() {
    locate(null, null, 0, 0);
  }

  /** Called when the set needs the block's buffer for another. */
  void evict() {
    loaded = inRows;
  }

  public Columns columns() {
    Columns columns = loaded;
    return columns != null ? columns : load();
  }

  /**
   * Like {@link #columns}, for a glance at a few rows. A body that is in memory is not copied, so
   * the result holds only until {@code scratch} is used again.
   */
  Columns peek(PackedColumns scratch) {
    if (loaded != null || array == null || isFormat1) {
      return columns();
    }
    scratch.parse(array, (int) offset, this);
    return scratch;
  }

  @SuppressWarnings("ReferenceEquality")
  private Columns load() {
    Object source = array == null ? part : array == set.records.bytes() ? set : null;
    if (source != null && set.keptSlot(this, source, offset) instanceof BlockSet.Slot kept) {
      loaded = kept.columns;
      return kept.columns;
    }
    BlockSet.Slot slot = set.nextSlot(this);
    // In a long body that is not cached, parsing would wait for each column in turn. One
    // without a part has just been copied.
    if (array != null && (length <= PARSED_IN_PLACE || part == null)) {
      parse(array, (int) offset, slot);
    } else {
      // Room for the back is made now, so that fetching it does not move the front.
      slot.body.truncate(0);
      slot.body.truncate(slot.body.claim(length + backLength));
      copyFront(slot.body);
      parse(slot.body.bytes(), 0, slot);
    }
    slot.source = source;
    slot.offset = offset;
    loaded = slot.columns;
    return slot.columns;
  }

  private void parse(byte[] body, int start, BlockSet.Slot slot) {
    if (isFormat1) {
      slot.columns.parseFormat1(body, start, length, this);
    } else if (backLength > 0) {
      slot.columns.parseFront(body, this, slot);
    } else {
      slot.columns.parse(body, start, this);
    }
  }

  /** Appends the packed body, verified. */
  public void copyBody(Buffer target) {
    copyFront(target);
    if (backLength > 0) {
      copyFromFile(backOffset, backLength, backChecksum, target);
    }
  }

  /** Completes a buffer that starts with the body's front. */
  void fetchBack(Buffer body) {
    body.truncate(length);
    copyFromFile(backOffset, backLength, backChecksum, body);
  }

  private void copyFront(Buffer target) {
    if (array != null) {
      target.append(array, (int) offset, length);
    } else {
      copyFromFile(offset, length, checksum, target);
    }
  }

  private void copyFromFile(long start, int bytes, int expected, Buffer target) {
    ByteSource file = scan != null ? scan : ((StoredPart) Objects.requireNonNull(part)).file();
    file.copyVerified(start, bytes, expected, target, set.residentOnly());
  }

  /** Makes its rows the only ones in a buffer. */
  public void unpackTo(Rows target) {
    target.reset(columns().width(), set.dictionaries());
    target.append(this);
  }

  /** Makes one of its rows the only one in a buffer. */
  public void unpackTo(Rows target, int row) {
    target.reset(columns().width(), set.dictionaries());
    target.append(columns(), row, row + 1, 0);
  }

  /** Loads both blocks, in a way that leaves neither evicted by the other. */
  public void loadWith(BlockView other) {
    columns();
    other.columns();
    columns();
  }

  /** The size of its body. */
  long bytes() {
    return inRows != null ? inRows.bytes() : length + backLength;
  }

  /** Whether it is packed in columns, and so has something for {@link #copyBody}. */
  public boolean hasBody() {
    return inRows == null;
  }

  /** Whether the two are known, without a look at their rows, to share no identity. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isDisjointFrom(BlockView other) {
    if (loadId != other.loadId || isRedundant() || other.isRedundant()) {
      return false;
    }
    if (part == other.part) {
      return !(index < other.index ? this : other).has(CONTINUES);
    }
    return (isSettled() && earliestAccepted() > other.latestAccepted())
        || (other.isSettled() && other.earliestAccepted() > latestAccepted());
  }

  /**
   * Of two versions from one instant, the later in the log is in the block for which this is lower.
   * A directory lists blocks by time, so there the roles have to say.
   */
  public int logOrder() {
    boolean byRole = isRedundant() && part instanceof StoredPart;
    int rank = !byRole ? 1 : role() == ECHO ? 0 : 2;
    return rank * (INDEX_BITS + 1) + index;
  }

  /** A bound on the acceptance times of its whole part. */
  public long latestAccepted() {
    return part == null ? Long.MAX_VALUE : part.maxAccepted();
  }

  /** No row was accepted before this. */
  public long earliestAccepted() {
    return part == null ? Long.MIN_VALUE : part.minAccepted();
  }

  /** Whether two versions of a row are both retractions, or agree in every field. */
  public boolean hasSameValues(int row, BlockView other, int otherRow) {
    loadWith(other);
    return columns().hasSameValues(row, other.columns(), otherRow, set.dictionaries());
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public long minTime() {
    return minTime;
  }

  @Override
  public long maxTime() {
    return maxTime;
  }

  @Override
  public long loadId() {
    return loadId;
  }

  @Override
  public @Nullable Segment segment() {
    return part instanceof StoredPart segment ? segment : null;
  }

  @Override
  public int ordinal() {
    return ordinal;
  }

  /** Where its body starts in its file, or {@code Long.MAX_VALUE} if that is already in memory. */
  public long fileOffset() {
    return array == null ? offset : Long.MAX_VALUE;
  }

  /** Where its body ends in its file, or 0 if that is already in memory. */
  public long fileEnd() {
    return array == null ? offset + length : 0;
  }

  @Override
  public void prefetch() {
    if (loaded == null && array == null && part instanceof StoredPart segment) {
      set.touched = segment.file().touchPages(offset, length);
    }
  }

  @Override
  public long time(int row) {
    return rows == 1 ? minTime : columns().cell(Columns.TIME, row);
  }

  @Override
  public int firstRowFrom(long time) {
    return time <= minTime ? 0 : time > maxTime ? rows : columns().firstRowFrom(time, 1, rows - 1);
  }

  @Override
  public void times(int from, int to, long[] target, int targetOffset) {
    columns().copy(Columns.TIME, from, to, target, targetOffset);
  }

  @Override
  public long value(int field, int row) {
    Columns columns = columns();
    int column = Columns.FIRST_FIELD + field;
    return column < columns.width() ? columns.cell(column, row) : 0;
  }

  @Override
  public void row(int row, int[] fields, int[] places, long[] values, byte[] nulls) {
    if (rows == 1 && array != null && !isFormat1) {
      OnlyRow.copy(array, (int) offset, fields, places, values, nulls);
    } else {
      columns().copyRow(row, fields, places, values, nulls);
    }
  }

  @Override
  public void values(int field, int from, int to, long[] target, int targetOffset) {
    Columns columns = columns();
    int column = Columns.FIRST_FIELD + field;
    if (column < columns.width()) {
      columns.copy(column, from, to, target, targetOffset);
    } else {
      Arrays.fill(target, targetOffset, targetOffset + to - from, 0);
    }
  }

  @Override
  public void narrowValues(NarrowColumns target, int from, int to, int targetOffset) {
    columns().copyNarrow(target, set.dictionaries(), from, to, targetOffset);
  }

  @Override
  public boolean hasNulls(int field) {
    Columns columns = columns();
    int column = Columns.FIRST_FIELD + field;
    return column >= columns.width() || columns.hasAbsent(column);
  }

  @Override
  public boolean isNull(int field, int row) {
    Columns columns = columns();
    int column = Columns.FIRST_FIELD + field;
    return column >= columns.width() || !columns.isPresent(column, row);
  }

  @Override
  public long presentBits(int field, int word) {
    Columns columns = columns();
    int column = Columns.FIRST_FIELD + field;
    return column < columns.width() ? columns.presentBits(column, word) : 0;
  }

  @Override
  public Dictionary dictionary(int field) {
    return set.dictionaries().of(Columns.FIRST_FIELD + field);
  }

  @Override
  public String text(int field, int row) {
    long value = value(field, row);
    return value < 0 ? columns().text(value) : dictionary(field).text((int) value);
  }

  @Override
  public int compareIds(int row, Block other, int otherRow) {
    BlockView view = (BlockView) other;
    loadWith(view);
    return columns().compareIds(row, view.columns(), otherRow);
  }
}
