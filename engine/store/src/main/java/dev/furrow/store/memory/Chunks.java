package dev.furrow.store.memory;

import dev.furrow.core.Times;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.LoneRows;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.RowLayout;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;

/**
 * A memory table's rows and texts. A row is packed once, into a chunk of its entity, and never
 * moves. One thread appends; others may read the rows whose {@link EntityHead} it has published.
 */
final class Chunks {
  // A tail has room from the start for the times that it will surely see.
  private static final long USUAL_LATENESS = 5 * Times.DAY;
  private static final long USUAL_LIFE = 9 * Times.HOUR;

  private static final int CACHE_LINE = 64;
  private static final int MOST_FOLLOWED = 3 << (RowLayout.NUMBER_BITS - 2);

  private final Slabs slabs;
  private final int width;
  private final Dictionaries dictionaries;
  private final boolean isTail;

  /** The rows of the last run. */
  final Buffer packed = new Buffer();

  private volatile RowLayout[] layouts = {};

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long prefetched;

  Chunks(Slabs slabs, int width, Dictionaries dictionaries, boolean isTail) {
    this.slabs = slabs;
    this.width = width;
    this.dictionaries = dictionaries;
    this.isTail = isTail;
  }

  /** Stores a text after its length, and returns the reference to put in a row. */
  long addText(byte[] bytes, int offset, int length) {
    int address = slabs.allocate(Integer.BYTES + length);
    NativeMemory.setWord(slabs.locate(address), length);
    NativeMemory.write(slabs.locate(address) + Integer.BYTES, bytes, offset, length);
    return ~(long) address;
  }

  /** Gets a run's rows ready to {@link #append}. */
  void pack(RowRun run) {
    if (layouts.length == 0) {
      adopt(firstLayout(run));
    }
    while (!newest().pack(run.cells(), run.marks, run.size(), packed)) {
      adopt(newest().widenedFor(run.cells(), run.size()));
    }
  }

  /** Makes a spill's layout the newest, unless too few numbers would be left for widening it. */
  boolean follow(RowLayout spilled) {
    if (layouts.length > 0 && newest().isLike(spilled)) {
      return true;
    }
    if (layouts.length >= MOST_FOLLOWED) {
      return false;
    }
    adopt(spilled.numbered(layouts.length));
    return true;
  }

  private RowLayout firstLayout(RowRun run) {
    long[] least = new long[Rows.strideOf(width)];
    Arrays.setAll(least, column -> run.cells()[run.start(column)]);
    long[] greatest = least.clone();
    if (isTail) {
      least[Columns.TIME] = least[Columns.ACCEPTED] - USUAL_LATENESS;
      greatest[Columns.ACCEPTED] += USUAL_LIFE;
      greatest[Columns.TIME] = greatest[Columns.ACCEPTED];
    }
    return RowLayout.first(least, greatest);
  }

  private void adopt(RowLayout layout) {
    RowLayout[] grown = Arrays.copyOf(layouts, layouts.length + 1);
    grown[grown.length - 1] = layout;
    layouts = grown;
  }

  RowLayout newest() {
    RowLayout[] all = layouts;
    return all[all.length - 1];
  }

  /** Adds a row of the packed run after an entity's others, and returns the head to publish. */
  long append(long head, int row, long textBytes) {
    RowLayout layout = newest();
    int rowBytes = layout.rowBytes();
    long roomy = head;
    if (!EntityHead.hasRoom(head, layout.number())) {
      int chunk =
          slabs.allocate(Long.BYTES + EntityHead.capacity(EntityHead.rows(head)) * rowBytes);
      NativeMemory.setWord(
          slabs.locate(chunk),
          EntityHead.allowsSkip(head, layout.number())
              ? EntityHead.skippingLink(head, before(head))
              : EntityHead.linkTo(head));
      roomy = EntityHead.withChunk(head, chunk, layout.number());
    }
    long location = firstRowOf(roomy) + (long) EntityHead.used(roomy) * rowBytes;
    NativeMemory.writeShort(location, packed.bytes(), row * rowBytes, rowBytes);
    return EntityHead.withRow(roomy, textBytes);
  }

  private long firstRowOf(long head) {
    return slabs.locate(EntityHead.address(head)) + Long.BYTES;
  }

  /** Where the newest row of a head is. */
  long lastRowOf(long head) {
    return firstRowOf(head)
        + (EntityHead.used(head) - 1L) * layouts[EntityHead.layout(head)].rowBytes();
  }

  /**
   * Reads, only to bring it into the processor's cache, what the next row of some heads will need:
   * its room, or else the link that a new chunk goes by. The heads are spoilt.
   */
  long touchNext(long[] heads, int count) {
    RowLayout layout = newest();
    int rowBytes = layout.rowBytes();
    for (int i = 0; i < count; i++) {
      long first = firstRowOf(heads[i]);
      // The lowest bit says that there is a whole row to read.
      heads[i] =
          EntityHead.hasRoom(heads[i], layout.number())
              ? (first + (long) EntityHead.used(heads[i]) * rowBytes) << 1 | 1
              : (first - Long.BYTES) << 1;
    }
    // The fewer steps lie between two cache misses, the more of them overlap.
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += NativeMemory.word((heads[i] >>> 1) & -Long.BYTES);
    }
    for (int i = 0; i < count; i++) {
      long last = (heads[i] >>> 1) + (heads[i] & 1) * (rowBytes - 1);
      touched += NativeMemory.word(last & -Long.BYTES);
    }
    return touched;
  }

  /** The head without its newest chunk. */
  private long before(long head) {
    return EntityHead.before(head, linkOf(head));
  }

  private long linkOf(long head) {
    return NativeMemory.word(slabs.locate(EntityHead.address(head)));
  }

  int chainOf(long head) {
    long rest = head;
    while (EntityHead.rows(rest) > 0) {
      rest = before(rest);
    }
    return EntityHead.address(rest);
  }

  /** Copies and sorts a head's rows, and returns the number of the chain that has the older. */
  int gather(long head, PackedRows rows) {
    RowLayout[] known = layouts;
    rows.reset(known, width, EntityHead.rows(head));
    int end = touchAll(head, known);
    rows.claim(end);
    long rest = head;
    while (EntityHead.rows(rest) > 0) {
      // Chunks of one layout are placed together, in one long loop.
      RowLayout layout = known[EntityHead.layout(rest)];
      int lastRow = EntityHead.rows(rest);
      do {
        int length = EntityHead.used(rest) * layout.rowBytes();
        end -= length;
        NativeMemory.read(firstRowOf(rest), rows.array(), end, length);
        rest = before(rest);
      } while (EntityHead.rows(rest) > 0 && EntityHead.layout(rest) == layout.number());
      rows.place(end, layout, EntityHead.rows(rest), lastRow - EntityHead.rows(rest));
    }
    if (EntityHead.hasText(head)) {
      copyTexts(rows);
    }
    rows.sort();
    return EntityHead.address(rest);
  }

  /**
   * Copies and sorts the chunks that have rows which were accepted from a time on. Returns false,
   * and copies nothing, if the entity's chain may have such rows too.
   */
  boolean gatherSince(long head, long acceptedFrom, PackedRows rows) {
    RowLayout[] known = layouts;
    long older = head;
    while (EntityHead.rows(older) > 0 && lastAcceptedOf(older) >= acceptedFrom) {
      older = before(older);
    }
    int skipped = EntityHead.rows(older);
    if (skipped == 0 && EntityHead.address(older) != 0) {
      return false;
    }
    rows.reset(known, width, EntityHead.rows(head) - skipped);
    for (long chunk = head; EntityHead.rows(chunk) > skipped; chunk = before(chunk)) {
      int used = EntityHead.used(chunk);
      int firstRow = EntityHead.rows(chunk) - used - skipped;
      copy(firstRowOf(chunk), known[EntityHead.layout(chunk)], firstRow, used, rows);
    }
    if (rows.size() > 0) {
      if (EntityHead.hasText(head)) {
        copyTexts(rows);
      }
      rows.sort();
    }
    return true;
  }

  /** For a head that has rows. */
  long lastAcceptedOf(long head) {
    RowLayout layout = layouts[EntityHead.layout(head)];
    long bit = Byte.SIZE * lastRowOf(head) + layout.placeOf(Columns.ACCEPTED);
    // Only whole words that the cell lies in, since a slab may end with the row.
    int shift = (int) (bit & 63);
    long first = (bit >>> 6) * Long.BYTES;
    int bits = layout.bitsOf(Columns.ACCEPTED);
    long low = bits == 0 ? 0 : NativeMemory.word(first) >>> shift;
    long high = shift + bits > Long.SIZE ? NativeMemory.word(first + Long.BYTES) << -shift : 0;
    return layout.valueOf(Columns.ACCEPTED, low | high);
  }

  private static void copy(
      long location, RowLayout layout, int firstRow, int count, PackedRows rows) {
    int start = rows.claim(count * layout.rowBytes());
    NativeMemory.read(location, rows.array(), start, count * layout.rowBytes());
    rows.place(start, layout, firstRow, count);
  }

  /**
   * Returns the size of a head's rows. Each link is a cache miss. The next, and the rest of its
   * chunk, come meanwhile.
   */
  private int touchAll(long head, RowLayout[] known) {
    long touched = 0;
    int bytes = 0;
    for (long rest = head; EntityHead.rows(rest) > 0; ) {
      long chunk = slabs.locate(EntityHead.address(rest));
      int length = EntityHead.used(rest) * known[EntityHead.layout(rest)].rowBytes();
      long link = NativeMemory.word(chunk);
      rest = EntityHead.before(rest, link);
      if (link < 0) {
        touched += NativeMemory.word(slabs.locate(EntityHead.skippedTo(link)));
      }
      for (int at = length & -Long.BYTES; at > 0; at -= CACHE_LINE) {
        touched += NativeMemory.word(chunk + at);
      }
      bytes += length;
    }
    // The sum is used so that the loads are kept, but seldom stored, since readers share the field.
    if (touched == Long.MIN_VALUE) {
      prefetched = 0;
    }
    return bytes;
  }

  /** Reads, only to bring them into the processor's cache, the first rows of some heads. */
  long touchFirstRows(long[] heads, int count) {
    RowLayout[] known = layouts;
    long touched = 0;
    for (int i = 0; i < count; i++) {
      int bytes = known[EntityHead.layout(heads[i])].rowBytes();
      long row = firstRowOf(heads[i]);
      touched +=
          NativeMemory.word((row + bytes / 2) & -Long.BYTES)
              + NativeMemory.word((row + bytes - 1) & -Long.BYTES);
    }
    return touched;
  }

  /** Replaces heads with those before them. The loops are short, so their cache misses overlap. */
  void stepBack(long[] heads, int count, long[] links) {
    for (int i = 0; i < count; i++) {
      links[i] = slabs.locate(EntityHead.address(heads[i]));
    }
    for (int i = 0; i < count; i++) {
      links[i] = NativeMemory.word(links[i]);
    }
    for (int i = 0; i < count; i++) {
      heads[i] = EntityHead.before(heads[i], links[i]);
    }
  }

  /** Returns false, and adds no block, unless a head has just one row, and no text. */
  boolean offerIfLone(long head, LoneRows lone, BlockSet blocks) {
    boolean isLone = EntityHead.rows(head) == 1 && !EntityHead.hasText(head) && chainOf(head) == 0;
    if (isLone) {
      RowLayout layout = layouts[EntityHead.layout(head)];
      NativeMemory.read(firstRowOf(head), lone.roomFor(layout), 0, layout.rowBytes());
      lone.offer(layout, blocks);
    }
    return isLone;
  }

  /** Copies only the newest row of a head. */
  void gatherLast(long head, PackedRows rows) {
    rows.reset(layouts, width, 1);
    copy(lastRowOf(head), layouts[EntityHead.layout(head)], 0, 1, rows);
    copyTexts(rows);
    rows.sort();
  }

  private void copyTexts(PackedRows rows) {
    for (int row = 0; row < rows.size(); row++) {
      if ((rows.cell(Columns.KIND, row) & Columns.TEXT_ID) != 0) {
        copyText(rows.cell(Columns.ID, row), rows);
      }
    }
    for (int column = Columns.FIRST_FIELD; column < width; column++) {
      for (int row = dictionaries.isString(column) ? rows.size() - 1 : -1; row >= 0; row--) {
        long cell = rows.cell(column, row);
        if (cell < 0) {
          copyText(cell, rows);
        }
      }
    }
  }

  private void copyText(long reference, PackedRows rows) {
    appendText(reference, rows.placeText(reference, textLength(reference)));
  }

  int textLength(long reference) {
    return (int) NativeMemory.word(slabs.locate((int) ~reference));
  }

  void appendText(long reference, Buffer target) {
    int length = textLength(reference);
    int start = target.claim(length);
    NativeMemory.read(
        slabs.locate((int) ~reference) + Integer.BYTES, target.bytes(), start, length);
  }

  long heapBytes() {
    RowLayout[] all = layouts;
    return packed.bytes().length + (all.length == 0 ? 0 : all.length * all[0].bytes());
  }
}
