package dev.furrow.store.segment;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps of a table's archived runs, so that no read of the present needs them. Each
 * entity that the <i>covered</i> runs have gets a record: a time, and a copy of every block of
 * theirs that reaches it. So for event times from then on, the record stands for those runs
 * exactly, whatever is visible. Which time is chosen only decides how often that is enough.
 *
 * <p>It is a {@link RecordFile}. A record has that time, a time before which they have no row of
 * the entity, a count, and for each block its segment's uid, its header, and its body.
 */
public final class CarriedRows {
  public static final String SUFFIX = ".carried";
  public static final CarriedRows NONE = new CarriedRows(null, new long[0], Times.NEVER, 0);
  private static final long MAGIC = 0x5243574F52525546L; // "FURROWCR"
  private static final int FORMAT = 1;

  /** What the manifest says of it. */
  public record Entry(int tableId, long uid, long bytes) {
    public String fileName() {
      return "table" + tableId + "-" + Long.toHexString(uid) + SUFFIX;
    }
  }

  private final @Nullable RecordFile records;
  private final long[] coveredUids;
  private final long readAt;
  private final long madeAt;

  private CarriedRows(@Nullable RecordFile records, long[] coveredUids, long readAt, long madeAt) {
    this.records = records;
    this.coveredUids = coveredUids;
    this.readAt = readAt;
    this.madeAt = madeAt;
  }

  public static CarriedRows open(ByteSource file) {
    Bytes.Reader in = RecordFile.readFooter(file).expectVersion(FORMAT, "a table's carried rows");
    RecordFile records = new RecordFile(file, HashIndex.read(in));
    long[] uids = new long[in.count()];
    Arrays.setAll(uids, _ -> in.int64());
    return new CarriedRows(records, uids, in.int64(), in.int64());
  }

  /** It was made for reads at this event time and later. */
  public long readAt() {
    return readAt;
  }

  /** And for what was visible at this acceptance time. */
  public long madeAt() {
    return madeAt;
  }

  public boolean covers(Run run) {
    return run.files().stream().allMatch(this::covers);
  }

  public boolean covers(SegmentFile file) {
    return Arrays.binarySearch(coveredUids, file.info().carriedUid()) >= 0;
  }

  /**
   * Adds an entity's blocks in place of some archived runs.
   *
   * @return the event time from which the set then lacks nothing that they have
   */
  public long standIn(List<Run> runs, EntityKey entity, BlockSet blocks) {
    long covered = Times.BEGINNING;
    long uncovered = Times.BEGINNING;
    for (Run run : runs) {
      if (covers(run.fileOf(entity.hash()))) {
        covered = Math.max(covered, run.maxTime() + 1);
      } else {
        uncovered = Math.max(uncovered, run.maxTime() + 1);
      }
    }
    if (records == null || covered <= blocks.from() || !records.find(entity, blocks)) {
      return uncovered;
    }
    // The set's own cursor is for whoever is told of each block.
    Buffer.Cursor in = new Buffer.Cursor().at(blocks.cursor.bytes(), blocks.cursor.position());
    long wholeFrom = in.int64();
    if (covered <= in.int64()) {
      return uncovered;
    }
    for (int left = in.count(); left > 0; left--) {
      SegmentFile origin = fileAmong(runs, entity, in.int64());
      BlockView block = blocks.draft();
      block.rows = in.count();
      block.flags = in.count();
      block.loadId = in.varint();
      block.minTime = in.int64();
      block.maxTime = block.minTime + in.varint();
      block.maxAccepted = in.int64();
      int length = in.count();
      int start = in.skip(length);
      if (origin != null) {
        block.ofArray(origin, in.bytes(), start, length);
        blocks.offer();
      }
    }
    return Math.max(uncovered, Math.min(covered, wholeFrom));
  }

  /** The covered runs have no earlier row of an entity. {@link Times#NEVER} if they have none. */
  public long firstTime(EntityKey entity, BlockSet scratch) {
    if (records == null || !records.find(entity, scratch)) {
      return Times.NEVER;
    }
    scratch.cursor.skip(Long.BYTES);
    return scratch.cursor.int64();
  }

  private static @Nullable SegmentFile fileAmong(List<Run> runs, EntityKey entity, long uid) {
    for (Run run : runs) {
      if (run.fileOf(entity.hash()).info().carriedUid() == uid) {
        return run.fileOf(entity.hash());
      }
    }
    return null;
  }

  /** Adds all of an entity's blocks in some archived runs, reading them only if it must. */
  public void find(List<Run> runs, EntityKey entity, BlockSet blocks) {
    BlockSet trial = new BlockSet(blocks.residentOnly(), null);
    trial.reset(Dictionaries.NONE, blocks.from(), blocks.to());
    if (standIn(runs, entity, trial) <= blocks.from()) {
      var _ = standIn(runs, entity, blocks);
    } else {
      runs.forEach(run -> run.fileOf(entity.hash()).expect(entity, blocks.from(), blocks.to()));
      runs.forEach(run -> run.find(entity, blocks));
    }
  }

  /** In order of hash and key. */
  public Stream<EntityKey> entities() {
    if (!(records instanceof RecordFile file)) {
      return Stream.empty();
    }
    long[] slots = new long[HashIndex.LINE_WORDS];
    Buffer record = new Buffer();
    Buffer.Cursor in = new Buffer.Cursor();
    return LongStream.range(0, file.index().lines())
        .flatMap(
            line -> {
              file.index().readLine(file.file(), line, slots);
              return Arrays.stream(slots, 0, HashIndex.SLOTS).filter(slot -> slot != 0);
            })
        .mapToObj(
            slot -> {
              record.truncate(0);
              file.readRecord(HashIndex.recordOffset(slot), record, in, false);
              in.skip(Long.BYTES);
              int length = in.count();
              int start = in.skip(length);
              return EntityKey.ofCanonical(Arrays.copyOfRange(in.bytes(), start, start + length));
            });
  }

  /** Call it before the file is deleted. Its last readers can still finish. */
  public void retire() {
    if (records instanceof RecordFile open) {
      open.file().holdOpen();
      SegmentFile.afterGrace(open.file()::close);
    }
  }

  /** Entities must come in order. */
  public static final class Writer implements AutoCloseable {
    private final RecordWriter out;
    private final Buffer scratch = new Buffer();

    public Writer(Path path) throws IOException {
      out = new RecordWriter(path, MAGIC);
    }

    /** The blocks are all of the covered runs' that reach {@code wholeFrom}, as they were found. */
    public void add(EntityKey entity, long wholeFrom, long firstTime, List<BlockView> blocks)
        throws IOException {
      scratch.truncate(0);
      scratch.append(entity.bytes(), 0, entity.bytes().length);
      Buffer record = out.begin(entity.hash(), scratch);
      record.fixed(wholeFrom, Long.BYTES);
      record.fixed(firstTime, Long.BYTES);
      record.varint(blocks.size());
      for (BlockView block : blocks) {
        scratch.truncate(0);
        block.copyBody(scratch);
        record.fixed(
            ((SegmentFile) Objects.requireNonNull(block.segment())).info().carriedUid(),
            Long.BYTES);
        record.varint(block.rows);
        record.varint(block.flags);
        record.varint(block.loadId);
        record.fixed(block.minTime, Long.BYTES);
        record.varint(block.maxTime - block.minTime);
        record.fixed(block.maxAccepted, Long.BYTES);
        record.varint(scratch.size());
        record.append(scratch.bytes(), 0, scratch.size());
      }
      out.end();
    }

    /** Syncs the file, and returns its size. */
    public long finish(List<Run> covered, long readAt, long madeAt) throws IOException {
      long[] uids =
          covered.stream()
              .flatMap(run -> run.files().stream())
              .mapToLong(file -> file.info().carriedUid())
              .sorted()
              .toArray();

      Bytes.Writer footer = new Bytes.Writer().int8(FORMAT);
      out.writeIndex().write(footer);
      footer.varint(uids.length);
      Arrays.stream(uids).forEach(footer::int64);
      out.finish(footer.int64(readAt).int64(madeAt).toArray());
      return out.position();
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
