package dev.furrow.store.segment;

import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockPacker;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Recoder;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.FileOutput;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Writes the format that {@link SegmentFile} describes. Entities must come in order. */
final class SegmentWriter implements AutoCloseable {
  private static final int MAX_LISTED = 4096;

  /** Passing over this many small records costs about as much as going straight to one. */
  private static final int ENTITIES_PER_LISTED = 64;

  private final FileOutput out;
  private final RecordWriter records;
  private final BlockPacker packer = new BlockPacker();
  private final DirectoryWriter directory;
  private final Rows converted = new Rows();
  private final LongSortedSet loadIds = new LongAVLTreeSet();
  private final LongList busyRecords = new LongArrayList();
  private int earlierLargeBlocks;
  private long entities;
  private long lastLoadId = -1;
  private long rows;
  private long settledRows;
  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;
  private long baseTime;
  private long baseAccepted;

  SegmentWriter(Path path) throws IOException {
    records = new RecordWriter(path, SegmentFile.MAGIC);
    out = records.out();
    directory = new DirectoryWriter(out);
  }

  FileOutput out() {
    return out;
  }

  /**
   * Adds sorted rows as one block. The blocks of one load must come in order.
   *
   * @param flags any beyond those that the rows themselves show
   */
  void addBlock(Rows source, int from, int to, long loadId, int flags) throws IOException {
    Recoder.recode(source, from, to);
    BlockHeader entry = directory.begin();
    entry.describe(source, from, to, loadId);
    entry.flags |= flags;
    packer.pack(source, from, entry, directory.bodies());
    place(entry);
  }

  /** Adds a packed block as it is, or in the current format if it has an older one. */
  void copyBlock(BlockView block) throws IOException {
    if (block.isFormat1()) {
      block.unpackTo(converted);
      addBlock(converted, 0, block.rows, block.loadId, block.flags);
      return;
    }
    BlockHeader entry = directory.begin();
    entry.copyFrom(block);
    block.copyBody(directory.bodies());
    place(entry);
  }

  private void place(BlockHeader entry) throws IOException {
    directory.place();
    if (rows == 0) {
      baseTime = entry.maxTime;
      baseAccepted = entry.maxAccepted;
    }
    if (entry.loadId != lastLoadId) {
      lastLoadId = entry.loadId;
      loadIds.add(entry.loadId);
    }
    rows += entry.rows;
    settledRows += entry.role() == BlockHeader.MAIN ? 0 : entry.rows;
    minTime = Math.min(minTime, entry.minTime);
    maxTime = Math.max(maxTime, entry.maxTime);
  }

  /** Writes the record for the blocks added since the last. */
  void endEntity(long hash, Buffer key) throws IOException {
    directory.writeFronts();
    if (directory.largeBlocks() > earlierLargeBlocks && busyRecords.size() <= MAX_LISTED) {
      earlierLargeBlocks = directory.largeBlocks();
      busyRecords.add(out.position());
    }
    entities++;
    directory.writeTo(records.begin(hash, key), baseTime, baseAccepted);
    records.end();
  }

  long entities() {
    return entities;
  }

  /** The rows so far that have another role than the main one. */
  long settledRows() {
    return settledRows;
  }

  /** Ends the file and syncs it. */
  SegmentFooter finish(int tableId, int width, @Nullable IdentityFilter filter) throws IOException {
    // Nothing in a file is random, so copies that write the same rows write the same bytes.
    long uid = HexFormat.fromHexDigitsToLong(out.sha256(), 0, 2 * Long.BYTES) + tableId;
    IdentityFilter.Place place = filter == null ? IdentityFilter.Place.NONE : filter.writeTo(out);
    long[] loads = loadIds.toLongArray();
    boolean areRare = busyRecords.size() <= Math.min(MAX_LISTED, entities / ENTITIES_PER_LISTED);
    long[] listed = areRare ? busyRecords.toLongArray() : new long[0];
    SegmentFooter footer =
        new SegmentFooter(
            SegmentFile.FORMAT,
            uid,
            width,
            rows,
            directory.largeBlocks(),
            minTime,
            maxTime,
            baseTime,
            baseAccepted,
            loads,
            records.writeIndex(),
            place,
            listed);
    records.finish(footer.encode());
    return footer;
  }

  @Override
  public void close() throws IOException {
    records.close();
  }
}
