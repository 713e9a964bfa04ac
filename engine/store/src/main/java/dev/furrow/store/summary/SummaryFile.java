package dev.furrow.store.summary;

import dev.furrow.core.Bytes;
import dev.furrow.core.TimeRange;
import dev.furrow.store.SummaryWriter.Order;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.segment.HashIndex;
import dev.furrow.store.segment.RecordFile;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One range of hashes of a summary, as a {@link RecordFile}. The footer has the version, the {@link
 * Label}, the file's place in the summary, the layout, the index and the fields that its records'
 * rows keep. Releases before 0.7.0 neither write those fields nor read past the index. After its
 * key, a record has:
 *
 * <ol>
 *   <li>its horizon: a time after every row that the entity had, visible or not;
 *   <li>a byte that is 1 if any of those rows was from a patch;
 *   <li>the number of blocks, and for each its rows, first time, duration, length and body;
 *   <li>the notes.
 * </ol>
 *
 * <p>Damage condemns only the summary, which is then written again.
 *
 * @param fields null if its writer listed none
 * @param firstHash no later file has a hash before its own first
 */
@SuppressWarnings("ArrayRecordComponent")
record SummaryFile(
    Label label,
    int number,
    boolean isLast,
    long firstHash,
    byte[] layout,
    RecordFile records,
    @Nullable IntList fields,
    Health health) {
  static final long MAGIC = 0x4D53574F52525546L; // "FURROWSM"
  private static final int VERSION = 2;

  /** Like version 2, with a foreseen load after the label's other parts. */
  private static final int FORESEEING_VERSION = 3;

  /** As with a segment, reads take no reference, and one that outlasts this is refused. */
  private static final int GRACE_SECONDS = 10;

  /**
   * Tells the files of one summary from all others.
   *
   * @param uid random, and shared by the summaries that were written together
   * @param baseUid that of the summary that it supplements, or its own
   */
  record Label(
      int tableId, long uid, long baseUid, long asOf, TimeRange serves, long foreseenLoad) {
    boolean isBase() {
      return uid == baseUid;
    }

    /** Its own, unless it is a supplement's. */
    Label ofBase() {
      return new Label(tableId, baseUid, baseUid, asOf, serves, foreseenLoad);
    }
  }

  static SummaryFile open(Path path) throws IOException {
    Health health = new Health();
    ByteSource file = LocalFile.at(path, health);
    try {
      Bytes.Reader in = RecordFile.readFooter(file);
      int version = in.int8();
      if (version != VERSION && version != FORESEEING_VERSION) {
        throw file.damaged("it is of format " + version);
      }
      return new SummaryFile(
          new Label(
              in.count(),
              in.int64(),
              in.int64(),
              in.int64(),
              new TimeRange(in.int64(), in.int64()),
              version == FORESEEING_VERSION ? in.int64() : 0),
          in.count(),
          in.count() != 0,
          in.int64(),
          in.sized(),
          new RecordFile(file, HashIndex.read(in)),
          in.remaining() == 0 ? null : readFields(in),
          health);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private static IntList readFields(Bytes.Reader in) {
    return IntList.of(IntStream.range(0, in.count()).map(_ -> in.count()).toArray());
  }

  static byte[] footer(
      Label label, int number, boolean isLast, long firstHash, Order order, HashIndex index) {
    boolean foresees = label.foreseenLoad() != 0;
    Bytes.Writer out =
        new Bytes.Writer().int8(foresees ? FORESEEING_VERSION : VERSION).varint(label.tableId());
    out.int64(label.uid()).int64(label.baseUid()).int64(label.asOf());
    out.int64(label.serves().from()).int64(label.serves().to());
    if (foresees) {
      out.int64(label.foreseenLoad());
    }
    index.write(out.varint(number).varint(isLast ? 1 : 0).int64(firstHash).sized(order.layout()));
    out.varint(order.fields().length);
    IntStream.of(order.fields()).forEach(out::varint);
    return out.toArray();
  }

  void release() {
    CompletableFuture.delayedExecutor(GRACE_SECONDS, TimeUnit.SECONDS)
        .execute(records.file()::close);
  }
}
