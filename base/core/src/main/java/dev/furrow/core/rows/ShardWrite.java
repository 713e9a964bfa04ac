package dev.furrow.core.rows;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.HashRange;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of one entry in a shard's log, stored whole or not at all.
 *
 * @param loadId {@link LoadState#STREAMED}, or the load that stages these rows
 * @param deadline if its cut is later than this, it is not stored
 * @param fieldsKnown how many fields the table had when the rows were read, or 0 for any number. It
 *     is not stored once a further one counts as whole, since its values may have been dropped.
 * @param replay null unless a replay of rejects wrote it
 * @param rejectMarks rows that put or retract {@link RejectMark}s
 * @param riders for other tables, each at most once
 * @param id null unless its sender may repeat it, with no offset to tell that by
 * @param sealedChanges see {@link ErasedChanges}
 */
public record ShardWrite(
    int tableId,
    long loadId,
    RowBatch rows,
    List<LaneMark> marks,
    long deadline,
    int fieldsKnown,
    @Nullable Replay replay,
    RowBatch rejectMarks,
    List<Rider> riders,
    @Nullable WriteId id,
    RowBatch sealedChanges) {
  /** The progress of a stream that has no rows for the shard. */
  public record Rider(int tableId, List<LaneMark> marks) {}

  /**
   * A replay chooses its rows by what it has read, so the write is not stored if one of its rows or
   * notes has got a streamed version since.
   *
   * @param readAt the acceptance time that it read at
   * @param notes rows of the table {@link TableSchema#REPLAYED_ID}
   */
  public record Replay(long readAt, RowBatch notes) {}

  /** {@link #sealedChanges}, and then a write in any other version. */
  private static final int WITH_SEALED = 33;

  /** An {@link #id}, and then a write in any other version. */
  private static final int WITH_ID = 32;

  private static final int VERSION = 7;

  /** Has no {@link #riders}. */
  private static final int SIXTH_VERSION = 6;

  /** Has no {@link #rejectMarks}, and always a {@link #replay}. */
  private static final int FIFTH_VERSION = 5;

  /** Has no {@link #replay}. */
  private static final int FOURTH_VERSION = 4;

  /** Has no {@link #fieldsKnown}. */
  private static final int THIRD_VERSION = 3;

  /** The same bytes as the third, but its marks {@link LaneMark#startsAnywhere start anywhere}. */
  private static final int SECOND_VERSION = 2;

  private static final int FIRST_VERSION = 1;

  public ShardWrite {
    marks = List.copyOf(marks);
  }

  public ShardWrite(int tableId, long loadId, RowBatch rows, List<LaneMark> marks) {
    this(
        tableId,
        loadId,
        rows,
        marks,
        Times.NEVER,
        0,
        null,
        RowBatch.EMPTY,
        List.of(),
        null,
        RowBatch.EMPTY);
  }

  public static ShardWrite streamed(int tableId, RowBatch rows, List<LaneMark> marks) {
    return new ShardWrite(tableId, LoadState.STREAMED, rows, marks);
  }

  public static ShardWrite staged(int tableId, long loadId, RowBatch rows) {
    return new ShardWrite(tableId, loadId, rows, List.of());
  }

  public ShardWrite withDeadline(long time) {
    return new ShardWrite(
        tableId,
        loadId,
        rows,
        marks,
        time,
        fieldsKnown,
        replay,
        rejectMarks,
        riders,
        id,
        sealedChanges);
  }

  public ShardWrite withId(@Nullable WriteId given) {
    return new ShardWrite(
        tableId,
        loadId,
        rows,
        marks,
        deadline,
        fieldsKnown,
        replay,
        rejectMarks,
        riders,
        given,
        sealedChanges);
  }

  /** For rows that were read by this definition. */
  public ShardWrite readBy(TableSchema schema) {
    return new ShardWrite(
        tableId,
        loadId,
        rows,
        marks,
        deadline,
        schema.fields().size(),
        replay,
        rejectMarks,
        riders,
        id,
        sealedChanges);
  }

  public ShardWrite by(Replay writer) {
    return new ShardWrite(
        tableId,
        loadId,
        rows,
        marks,
        deadline,
        fieldsKnown,
        writer,
        rejectMarks,
        riders,
        id,
        sealedChanges);
  }

  public ShardWrite marking(RowBatch changes) {
    return new ShardWrite(
        tableId,
        loadId,
        rows,
        marks,
        deadline,
        fieldsKnown,
        replay,
        changes,
        riders,
        id,
        sealedChanges);
  }

  public ShardWrite carrying(List<Rider> others) {
    return new ShardWrite(
        tableId,
        loadId,
        rows,
        marks,
        deadline,
        fieldsKnown,
        replay,
        rejectMarks,
        others,
        id,
        sealedChanges);
  }

  /** A child's part of a write to its parent. Each child gets all marks, and all rejects. */
  public ShardWrite within(HashRange hashes) {
    return new ShardWrite(
        tableId,
        loadId,
        tableId == TableSchema.REJECTS_ID ? rows : rows.within(hashes),
        marks,
        deadline,
        fieldsKnown,
        replay == null ? null : new Replay(replay.readAt(), replay.notes().within(hashes)),
        rejectMarks.within(hashes),
        riders,
        id,
        sealedChanges);
  }

  /**
   * Whether its reader must read its records again, as it had not heard of an erasure. Only the
   * reader can tell which side of that a record is on, and mark the values that lack it.
   */
  public boolean overlooks(ErasedRows erased, long asOf) {
    return !erased.isEmpty() && !marks.isEmpty() && erased.wasAnyUnderWay(rows, rejectMarks, asOf);
  }

  /** Its marks still advance. A load's rows stay, since they are counted when it is published. */
  public ShardWrite without(ErasedRows erased, long asOf) {
    return erased.isEmpty() || loadId != LoadState.STREAMED
        ? this
        : with(new ErasedChanges(rows, sealedChanges).without(erased, asOf))
            .marking(erased.withoutMarksUnderWay(rejectMarks, asOf));
  }

  public ShardWrite with(ErasedChanges others) {
    return new ShardWrite(
        tableId,
        loadId,
        others.kept(),
        marks,
        deadline,
        fieldsKnown,
        replay,
        rejectMarks,
        riders,
        id,
        others.sealed());
  }

  /** What takes the place of a write that came too late. */
  public ShardWrite emptied() {
    return new ShardWrite(tableId, loadId, RowBatch.EMPTY, List.of());
  }

  /** In a form that every release which may be running can read. */
  public byte[] encode() {
    return encode(Level.OLDEST_RUN);
  }

  /** For the log of a cluster at some level. */
  public byte[] encode(Level level) {
    boolean isCompact = level.isAtLeast(Level.V0_6);
    return Bytes.written(
        36 * (1 + marks.size() + riders.size()) + RowCodec.likelySize(rows, isCompact),
        out -> writeTo(out, isCompact));
  }

  private void writeTo(Bytes.Writer out, boolean isCompact) {
    if (sealedChanges.size() > 0) {
      out.int8(WITH_SEALED).sized(sealedChanges.encode());
    }
    if (id != null) {
      id.writeTo(out.int8(WITH_ID));
    }
    if (replay != null || rejectMarks.size() > 0 || !riders.isEmpty()) {
      out.int8(VERSION)
          .varint(fieldsKnown)
          .sized(rejectMarks.encode())
          .int8(replay == null ? 0 : 1);
      if (replay != null) {
        out.int64(replay.readAt()).sized(replay.notes().encode());
      }
      out.varint(riders.size());
      riders.forEach(rider -> writeMarks(rider.marks(), out.varint(rider.tableId())));
    } else if (fieldsKnown > 0) {
      out.int8(FOURTH_VERSION).varint(fieldsKnown);
    } else {
      out.int8(marks.stream().anyMatch(LaneMark::startsAnywhere) ? SECOND_VERSION : THIRD_VERSION);
    }
    writeMarks(marks, out.int64(deadline).varint(tableId).varint(loadId));
    RowCodec.write(rows, out, isCompact);
  }

  private static void writeMarks(List<LaneMark> marks, Bytes.Writer out) {
    out.varint(marks.size());
    for (LaneMark mark : marks) {
      out.varint(mark.lane()).varint(mark.laneCount());
      out.int64(mark.fromOffset()).int64(mark.toOffset()).int64(mark.watermark());
      // No lineage is negative, so its complement says that a print follows.
      if (mark.print() == LaneMark.NO_PRINT) {
        out.varint(mark.lineage());
      } else {
        out.varint(~mark.lineage()).int64(mark.print());
      }
    }
  }

  public static ShardWrite decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  /** It reads to the buffer's end, and keeps its array. */
  public static ShardWrite decode(ByteBuffer bytes) {
    Bytes.Reader in = new Bytes.Reader(bytes);
    RowBatch sealedChanges =
        nextOf(bytes) == WITH_SEALED
            ? RowBatch.decode(in.expectVersion(WITH_SEALED, "a shard write").sized())
            : RowBatch.EMPTY;
    WriteId id =
        nextOf(bytes) == WITH_ID
            ? WriteId.readFrom(in.expectVersion(WITH_ID, "a shard write"))
            : null;
    int first = nextOf(bytes);
    int version = first >= FIRST_VERSION ? Math.min(first, VERSION) : VERSION;
    in.expectVersion(version, "a shard write");
    int fieldsKnown = version >= FOURTH_VERSION ? in.count() : 0;
    RowBatch rejectMarks = version >= SIXTH_VERSION ? RowBatch.decode(in.sized()) : RowBatch.EMPTY;
    boolean isReplay = version >= SIXTH_VERSION ? in.int8() != 0 : version == FIFTH_VERSION;
    Replay replay = isReplay ? new Replay(in.int64(), RowBatch.decode(in.sized())) : null;
    List<Rider> riders = new ArrayList<>();
    for (int left = version == VERSION ? in.count() : 0; left > 0; left--) {
      riders.add(new Rider(in.count(), readMarks(version, in)));
    }
    long deadline = version == FIRST_VERSION ? Times.NEVER : in.int64();
    int tableId = in.count();
    long loadId = in.varint();
    List<LaneMark> marks = readMarks(version, in);
    return new ShardWrite(
        tableId,
        loadId,
        RowCodec.readLogged(in),
        marks,
        deadline,
        fieldsKnown,
        replay,
        rejectMarks,
        riders,
        id,
        sealedChanges);
  }

  private static int nextOf(ByteBuffer bytes) {
    return bytes.hasRemaining() ? bytes.get(bytes.position()) : VERSION;
  }

  private static List<LaneMark> readMarks(int version, Bytes.Reader in) {
    List<LaneMark> marks = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      int lane = in.count();
      int laneCount = in.count();
      long from = in.int64();
      long to = in.int64();
      long watermark = in.int64();
      long lineage = version == FIRST_VERSION ? LaneMark.NO_LINEAGE : in.varint();
      long print = lineage < 0 ? in.int64() : LaneMark.NO_PRINT;
      marks.add(
          new LaneMark(
              lane,
              laneCount,
              from,
              to,
              watermark,
              lineage < 0 ? ~lineage : lineage,
              version <= SECOND_VERSION,
              print));
    }
    return marks;
  }
}
