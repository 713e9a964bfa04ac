package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.shards.FeedKey;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.changes.ConnectorLag;
import dev.furrow.server.kafka.changes.ProvenCommit;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.ReaderRoom;
import dev.furrow.server.kafka.formats.ChangeDecoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Lets a mirror's changes through to one cursor's feeds a heartbeat at a time, so that each write
 * takes its shard from one commit of the database to another.
 *
 * <p>Any write that does not, because the changes outgrow their room or another node reads some
 * partitions, says so with a {@link ChangeStamp.Kind#TEAR}.
 */
final class ChangeGate {
  /** The cursor's feeds and bad records. */
  interface Outlet {
    /** Returns whether the writes have no room for more. */
    boolean give(HeldChanges.Change change);

    /** Makes one write for each shard, with these watermarks by partition. */
    void write(long[] watermarks);
  }

  /** No watermark would ever pass a change that is dated far ahead. */
  private static final long LONGEST_LEAD = 10 * Times.SECOND;

  private final Cursor.Context context;
  private final Bookmarks place;
  private final List<ShardFeed> feeds;
  private final @Nullable Position[] stops;
  private final Outlet outlet;
  private final HeldChanges held;
  private final ConnectorLag connectorLag;
  private final long[] noWatermarks;

  /** False on a trial, which stores nothing, and before level 7. */
  private final boolean holds;

  /** When the newest change was sent that has been let through since the last write. */
  private long givenThrough = Times.BEGINNING;

  /**
   * @param feeds the cursor's, which it keeps changing
   * @param stops are set before each write, to where each partition's held changes begin
   */
  ChangeGate(
      Cursor.Context context,
      Bookmarks place,
      List<ShardFeed> feeds,
      @Nullable Position[] stops,
      Outlet outlet) {
    this.context = context;
    this.place = place;
    this.feeds = feeds;
    this.stops = stops;
    this.outlet = outlet;
    held = new HeldChanges(stops.length);
    connectorLag = new ConnectorLag(stops.length);
    noWatermarks = new long[stops.length];
    Arrays.fill(noWatermarks, Times.BEGINNING);
    holds = context.assignment().level().isAtLeast(Level.V0_7) && !context.assignment().onTrial();
  }

  /** Call it before the cursor passes the record. */
  void hold(
      ConsumerRecord<ByteBuffer, ByteBuffer> record, ChangeDecoder.Decoded decoded, long now) {
    held.dropFrom(record.partition(), place.offsets()[record.partition()]);
    if (decoded.stamp() == null) {
      return;
    }
    var change = HeldChanges.Change.of(record, decoded, now, place.position(record.partition()));
    ChangeStamp stamp = change.stamp();
    connectorLag.note(stamp, now);
    context.watch().notice(stamp);
    if (decoded.keyColumns() instanceof List<String> columns) {
      boolean isOfSnapshot = stamp.kind() == ChangeStamp.Kind.SNAPSHOT_ROW;
      context.destination().noteFeedKey(new FeedKey(columns, stamp.sentAt(), isOfSnapshot));
    }
    held.add(change);
  }

  boolean isFull() {
    return held.bytes() > ReaderRoom.heldBytes();
  }

  /** Whether it could use a spare part of the heap. */
  boolean holdsMuch() {
    return held.bytes() > ReaderRoom.heldBytesWithoutSpare() / 4;
  }

  /**
   * Has the outlet write all that is due.
   *
   * @param watermarks by partition, as they would be if nothing were held. It lowers them.
   */
  void endRound(long[] watermarks) {
    // A partition may be read to an earlier heartbeat than the others, or to none.
    Set<ProvenCommit> reached = new HashSet<>();
    long through = Times.NEVER;
    for (int partition : place.partitions()) {
      long offset = place.offsets()[partition];
      held.dropFrom(partition, offset);
      if (ProvenCommit.of(context.watch().confirmations().confirmed(partition, offset))
          instanceof ProvenCommit commit) {
        reached.add(commit);
      }
      through = Math.min(through, watermarks[partition]);
    }
    boolean hasCommit = through != Times.BEGINNING;
    boolean waits = holds && place.partitions().size() == stops.length;
    release(change -> hasCommit && reached.stream().allMatch(commit -> commit.includes(change)));
    boolean tears = !waits || isFull();
    if (tears) {
      release(_ -> true);
    }
    for (int partition : place.partitions()) {
      long mark = waits ? through : watermarks[partition];
      if (held.first(partition) instanceof HeldChanges.Change first) {
        mark = Math.min(mark, first.sentAt() - 1);
      }
      watermarks[partition] = connectorLag.watermark(partition, mark);
    }
    write(watermarks, tears);
  }

  private void release(Predicate<ChangeStamp> isDue) {
    held.release(
        isDue,
        change -> {
          long sentAt = Math.min(change.sentAt(), change.readAt() + LONGEST_LEAD);
          givenThrough = Math.max(givenThrough, sentAt);
          if (outlet.give(change)) {
            write(noWatermarks, /* tears= */ true);
          }
        });
  }

  private void write(long[] watermarks, boolean tears) {
    for (int partition = 0; partition < stops.length; partition++) {
      stops[partition] =
          held.first(partition) instanceof HeldChanges.Change first ? first.before() : null;
    }
    // After the watermarks are known, so that none passes a snapshot that the shards lack.
    ChangeStamp snapshot = context.watch().snapshot();
    for (ShardFeed feed : feeds) {
      boolean isTorn = holds && tears && feed.isWithinRound();
      if (snapshot != null) {
        feed.announce(snapshot);
      }
      if (isTorn) {
        feed.add(ChangeStamp.unlogged(ChangeStamp.Kind.TEAR, false, givenThrough, 0).asRow());
      }
    }
    givenThrough = Times.BEGINNING;
    outlet.write(watermarks);
  }
}
