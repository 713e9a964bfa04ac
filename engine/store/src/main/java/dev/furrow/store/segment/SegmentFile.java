package dev.furrow.store.segment;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.store.Block;
import dev.furrow.store.FileSet;
import dev.furrow.store.NotResidentException;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.StoredPart;
import dev.furrow.store.bytes.ArchiveCache;
import dev.furrow.store.bytes.ArchivedFile;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.legacy.DirectoryV1;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.segment.SegmentInfo.Bounds;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A segment: a magic number, entities in hash order, perhaps an {@link IdentityFilter}, a {@link
 * HashIndex} and a {@link SegmentFooter}.
 *
 * <p>An entity is the backs of its large blocks, their fronts, and then its record. The record has
 * its own length and checksum, the hash and key, and a {@link Directory} with the small bodies in
 * it. So a quiet entity costs one read, and a busy one only the columns and blocks that are needed.
 */
public final class SegmentFile implements StoredPart {
  /** A sample reads whole stretches of so many lines of the index, or about 80 entities. */
  private static final int STRETCH_LINES = 16;

  /** It reads about so many at least, so that its size does not depend on a few of them. */
  private static final int LEAST_STRETCHES = 8;

  /** The format that is written. */
  public static final int FORMAT = 2;

  static final long MAGIC = 0x4753574F52525546L; // "FURROWSG"

  /**
   * Point reads take no reference, which would be contended. Instead the mapping outlives its last
   * reference by this long, and a read paused for longer is refused.
   */
  private static final int GRACE_SECONDS = 10;

  private static final int MOST_EXPECTED_BYTES = 1 << 20;

  /** A busy entity's other blocks are mostly read from checkpoints. */
  private static final int MOST_EXPECTED_BLOCKS = 64;

  private final SegmentInfo info;
  private final ByteSource file;
  private final Dictionaries dictionaries;
  private final AtomicInteger references = new AtomicInteger(1);
  private volatile @Nullable Object attachment;
  private volatile boolean isRetired;

  // Null until the first read. Threads may race to set them, since all their fields are final.
  private @Nullable SegmentFooter footer;
  private @Nullable RecordFile records;

  /**
   * Reads nothing yet, unless the file is of format 1.
   *
   * @param saved receives the dictionaries in such a file: the table's own when a store opens
   */
  public SegmentFile(
      Path path, SegmentInfo info, Dictionaries dictionaries, Dictionaries saved, Health health) {
    this(new LocalFile(path, info.bytes(), health), info, dictionaries, saved);
  }

  /** One that is in the archive. */
  public SegmentFile(SegmentInfo info, Dictionaries dictionaries, ArchiveCache cache) {
    this(new ArchivedFile(info.file(), cache), info, dictionaries, Dictionaries.NONE);
  }

  private SegmentFile(
      ByteSource file, SegmentInfo info, Dictionaries dictionaries, Dictionaries saved) {
    this.info = info;
    this.dictionaries = dictionaries;
    this.file = file;
    try {
      footer = info.format() == FORMAT ? null : readOwnFooter(saved);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Whether {@link #records} is known without a read. */
  public boolean isOpen() {
    return footer != null;
  }

  private SegmentFooter footer() {
    SegmentFooter known = footer;
    if (known == null) {
      known = readOwnFooter(new Dictionaries());
      footer = known;
    }
    return known;
  }

  private SegmentFooter readOwnFooter(Dictionaries saved) {
    // The magic number is not worth a call to the archive.
    SegmentFooter found = isArchived() ? SegmentFooter.read(file, saved) : readFooter(file, saved);
    if (found.uid() != info.uid()) {
      throw file.damaged("it is another segment than the manifest names");
    }
    return found;
  }

  private static SegmentFooter readFooter(ByteSource file, Dictionaries saved) {
    if (file.word(0) != MAGIC) {
      throw file.damaged("it is not a segment");
    }
    return SegmentFooter.read(file, saved);
  }

  /**
   * Adds what a file says of itself to what only its writer knows.
   *
   * @param entities 0 to estimate them
   */
  public static SegmentInfo describe(
      ByteSource file, int tableId, long run, Bounds accepted, long checksum, long entities) {
    SegmentFooter footer = readFooter(file, new Dictionaries());
    return describe(footer, file.path(), file.size(), tableId, run, accepted, checksum, entities);
  }

  static SegmentInfo describe(
      SegmentFooter footer,
      Path path,
      long bytes,
      int tableId,
      long run,
      Bounds accepted,
      long checksum,
      long entities) {
    HashIndex index = footer.index();
    return new SegmentInfo(
        tableId,
        footer.uid(),
        run,
        String.valueOf(path.getFileName()),
        footer.format(),
        bytes,
        checksum,
        new Bounds(index.minHash(), index.maxHash()),
        new Bounds(footer.minTime(), footer.maxTime()),
        accepted,
        LongStream.of(footer.loadIds()).boxed().toList(),
        footer.width(),
        footer.rows(),
        entities > 0 ? entities : Math.min(footer.rows(), 9 * index.homeLines() / 2),
        "",
        null);
  }

  public SegmentInfo info() {
    return info;
  }

  @Override
  public void find(EntityKey entity, BlockSet blocks) {
    if (blocks.residentOnly() && (!isOpen() || isArchived())) {
      throw new NotResidentException();
    }
    if (records().find(entity, blocks)) {
      addBlocks(blocks.cursor, blocks);
    }
  }

  @Override
  public boolean isArchived() {
    return file instanceof ArchivedFile;
  }

  /** If it is archived, starts to fetch an entity's rows of some event times. It never waits. */
  public void expect(EntityKey entity, long from, long to) {
    if (file instanceof ArchivedFile archived && !(isOpen() && records().isAtHand(entity.hash()))) {
      archived.cache().scout(() -> fetch(entity, from, to));
    }
  }

  private void fetch(EntityKey entity, long from, long to) {
    if (attachment == null && archivedSidecar() instanceof ByteSource sidecar) {
      sidecar.readAhead(0, 1);
      sidecar.readAhead(sidecar.size() - 1, 1);
    }
    BlockSet blocks = new BlockSet();
    if (requestWhole(entity, blocks)) {
      return;
    }
    blocks.reset(dictionaries, from, to);
    find(entity, blocks);
    for (int i = 0; i < Math.min(blocks.size(), MOST_EXPECTED_BLOCKS); i++) {
      blocks.get(i).prefetch();
    }
  }

  /** Asks for all of an entity's blocks, if one call can bring them. */
  private boolean requestWhole(EntityKey entity, BlockSet blocks) {
    blocks.reset(dictionaries, TimeRange.ALL.from(), TimeRange.ALL.to());
    find(entity, blocks);
    long start = file.size();
    long end = 0;
    for (int i = 0; i < blocks.size(); i++) {
      start = Math.min(start, blocks.get(i).fileOffset());
      end = Math.max(end, blocks.get(i).fileEnd());
    }
    if (end <= start || end - start > MOST_EXPECTED_BYTES) {
      return false;
    }
    file.readAhead(start, end - start);
    return true;
  }

  @Override
  public @Nullable ByteSource archivedSidecar() {
    return file instanceof ArchivedFile archived
            && info.archived() instanceof SegmentInfo.Archived(_, _, FileSet.File sidecar, _)
            && sidecar != null
        ? new ArchivedFile(sidecar, archived.cache())
        : null;
  }

  /** Reads a directory, but only as far back as the set's range reaches. */
  void addBlocks(Buffer.Cursor directory, BlockSet blocks) {
    if (footer().format() == FORMAT) {
      Directory.read(directory, this, footer(), blocks);
    } else {
      DirectoryV1.read(directory, this, footer(), blocks);
    }
  }

  @Override
  public void findKeys(long hash, Collection<EntityKey> keys) {
    Cursor cursor = new SegmentCursor(this, records().index().home(hash));
    while (cursor.next() && Long.compareUnsigned(cursor.hash(), hash) <= 0) {
      if (cursor.hash() == hash) {
        keys.add(EntityWalk.toEntity(cursor.key()));
      }
    }
  }

  @Override
  public Cursor cursor() {
    return SegmentCursor.scanning(this);
  }

  @Override
  public void forEachRun(Consumer<List<Block>> visitor) {
    BlockSet blocks = new BlockSet();
    long[] listed = footer().busyRecords();
    SegmentCursor cursor = SegmentCursor.scanning(this);
    for (int left = largeBlockCount(), visited = 0; left > 0; visited++) {
      if (listed.length > 0) {
        cursor.moveTo(listed[visited]);
      } else if (!cursor.next()) {
        return;
      }
      left -= visitRuns(cursor, blocks, visitor);
    }
  }

  @Override
  public void sampleRuns(
      double share, RandomGenerator random, ObjDoubleConsumer<List<Block>> visitor) {
    long lines = records().index().lines();
    double shareRead = Math.max(share, (double) LEAST_STRETCHES * STRETCH_LINES / lines);
    if (shareRead >= 1 || largeBlockCount() == 0 || footer().busyRecords().length > 0) {
      forEachRun(run -> visitor.accept(run, share));
      return;
    }
    BlockSet blocks = new BlockSet();
    SegmentCursor cursor = SegmentCursor.scanning(this);
    for (long line = 0; line < lines; line += STRETCH_LINES) {
      if (random.nextDouble() < shareRead) {
        for (cursor.keepTo(line, line + STRETCH_LINES); cursor.next(); ) {
          var _ = visitRuns(cursor, blocks, run -> visitor.accept(run, share / shareRead));
        }
      }
    }
  }

  /** Those of a cursor's entity. Returns how many blocks they have. */
  private int visitRuns(SegmentCursor cursor, BlockSet blocks, Consumer<List<Block>> visitor) {
    Background.pace();
    blocks.reset(dictionaries, TimeRange.ALL.from(), TimeRange.ALL.to());
    cursor.addBlocks(blocks);
    int visited = 0;
    List<Block> run = new ArrayList<>();
    for (int i = blocks.size() - 1; i >= 0; i--) {
      BlockView block = blocks.get(i);
      if (block.isRedundant()) {
        continue; // as reads of values do
      }
      if (!run.isEmpty() && !block.follows(run.getLast())) {
        visitor.accept(run);
        run = new ArrayList<>();
      }
      if (block.ordinal() >= 0) {
        run.add(block);
        visited++;
      }
    }
    if (!run.isEmpty()) {
      visitor.accept(run);
    }
    return visited;
  }

  @Override
  public boolean retain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  @Override
  public void release() {
    if (references.decrementAndGet() == 0) {
      afterGrace(this::unmap);
    }
  }

  static void afterGrace(Runnable closing) {
    CompletableFuture.delayedExecutor(GRACE_SECONDS, TimeUnit.SECONDS).execute(closing);
  }

  /** Call it before the file is deleted, so that its last readers can finish. */
  public void retire() {
    isRetired = true;
    file.holdOpen();
  }

  @Override
  public boolean isRetired() {
    return isRetired;
  }

  private void unmap() {
    try (file) {
      if (attachment instanceof AutoCloseable closeable) {
        closeable.close();
      }
    } catch (Exception e) {
      LoggerFactory.getLogger(SegmentFile.class).warn("Could not close {}", file.path(), e);
    }
  }

  @Override
  public ByteSource file() {
    return file;
  }

  public RecordFile records() {
    RecordFile known = records;
    if (known == null) {
      known = new RecordFile(file, footer().index());
      records = known;
    }
    return known;
  }

  /** Reads the filter of its whole run, if it has one. */
  @Nullable IdentityFilter readFilter() {
    IdentityFilter.Place place = footer().filter();
    return place.length() == 0 ? null : IdentityFilter.read(file, place);
  }

  public long bytes() {
    return file.size();
  }

  @Override
  public long rows() {
    return info.rows();
  }

  @Override
  public int tableId() {
    return info.tableId();
  }

  @Override
  public long uid() {
    return info.uid();
  }

  @Override
  public long minTime() {
    return info.times().min();
  }

  @Override
  public long maxTime() {
    return info.times().max();
  }

  @Override
  public long minAccepted() {
    return info.accepted().min();
  }

  @Override
  public long maxAccepted() {
    return info.accepted().max();
  }

  @Override
  public int width() {
    return info.width();
  }

  @Override
  public long[] loadIds() {
    return footer().loadIds();
  }

  @Override
  public int largeBlockCount() {
    return footer().largeBlocks();
  }

  @Override
  public Path sidecar(String name) {
    return file.path().resolveSibling(file.path().getFileName() + "." + name);
  }

  @Override
  public @Nullable Object attachment() {
    return attachment;
  }

  @Override
  public void attach(Object value) {
    attachment = value;
  }
}
