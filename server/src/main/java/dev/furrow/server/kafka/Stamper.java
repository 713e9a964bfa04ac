package dev.furrow.server.kafka;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Stamp;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Stamps the records of a view's feed. Rows that are accepted together have no order but that of
 * their stamps, so among an entity's records these keep the partition's order, whatever the
 * timestamps say.
 */
final class Stamper {
  /** A timestamp may be any number, and must leave room for the records after it. */
  private static final long LATEST = Times.parse("2100-01-01T00:00:00Z");

  /** The last time that was given, by entity and partition. */
  private final Long2LongLinkedOpenHashMap recent = new Long2LongLinkedOpenHashMap();

  long stamp(
      Stamp.Kind kind, long entityHash, ConsumerRecord<ByteBuffer, ?> record, long writtenAt) {
    long line = entityHash + record.partition();
    // A row follows a deletion of its own millisecond.
    long step = kind == Stamp.Kind.RECORD ? 0 : Times.MILLISECOND;
    long earliest = recent.get(line) + step;
    long stamp = Stamp.of(kind, Math.max(Math.min(writtenAt, LATEST), earliest), keyOf(record));
    recent.putAndMoveToLast(line, Stamp.writtenAt(stamp));
    return stamp;
  }

  /** Forgets the records that no later one can share an instant with. */
  void keepLast(int unconfirmedRows) {
    while (recent.size() > unconfirmedRows) {
      recent.removeFirstLong();
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // With the buffer's own offset.
  private static int keyOf(ConsumerRecord<ByteBuffer, ?> record) {
    ByteBuffer key = record.key();
    if (key == null) {
      return Stamp.NO_KEY;
    }
    long hash = EntityKey.hash(key.array(), key.arrayOffset() + key.position(), key.remaining());
    return Stamp.key(hash + record.partition());
  }
}
