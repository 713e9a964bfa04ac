package dev.furrow.server.kafka.formats;

import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Provenance.Clock;
import dev.furrow.core.rows.Provenance.KeyRole;
import dev.furrow.core.rows.Provenance.Kind;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.Stamp;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.node.Watermarks;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Gives rows the {@link Provenance} of their records, for a reader and a replay alike. */
public final class Provenances {
  /** What a record says of its row. */
  public enum Form {
    ROW,
    /** It has {@code _deleted}. */
    RETRACTION,
    /** It has {@code __deleted}. */
    DELETION,
    TOMBSTONE;

    public static Form of(Row row, boolean saidDeleted) {
      if (saidDeleted) {
        return DELETION;
      }
      return row.isRetraction() ? RETRACTION : ROW;
    }
  }

  private Provenances() {}

  /**
   * Its timestamp has no say yet, since only its row shows what that is worth.
   *
   * @param watermark its partition's from before it
   */
  @SuppressWarnings("ByteBufferBackingArray") // With the buffer's own offset.
  public static Provenance of(
      ConsumerRecord<ByteBuffer, ?> record, int topicIdentity, long watermark, long now) {
    ByteBuffer key = record.key();
    return new Provenance(
        Kind.ROW,
        topicIdentity,
        record.partition(),
        record.leaderEpoch().orElse(Position.NO_EPOCH),
        record.offset(),
        Math.min(now, watermark),
        key == null
            ? Provenance.NO_KEY
            : EntityKey.hash(key.array(), key.arrayOffset() + key.position(), key.remaining()));
  }

  /** At level 4 a source's event has none, unless it is a change feed's. */
  public static boolean isNeeded(Assignment assignment, Row row) {
    return assignment.level().isAtLeast(Level.V0_5)
        || assignment.table().kind() == Table.Kind.STORED_VIEW
        || row.provenance() != null;
  }

  /**
   * Adds what the record's timestamp is worth, and what the definition says of its key. Many
   * producers give a record its row's time, which says nothing of when it was written.
   */
  static Provenance judge(
      Assignment assignment,
      Provenance source,
      long timestamp,
      long rowTime,
      Form form,
      long readAt) {
    Provenance record = notBefore(source, Math.min(timestamp, readAt));
    if (!assignment.level().isAtLeast(Level.V0_5) || record.topic() == Provenance.UNKNOWN_TOPIC) {
      return record;
    }

    KeyRole role = roleOfKey(assignment, record, form);
    if (form != Form.TOMBSTONE
        && (Math.abs(timestamp - rowTime) < Times.MILLISECOND
            || timestamp > readAt + Watermarks.CLOCK_SKEW)) {
      // Only its row's date says how long it may have waited.
      long allowedAt = rowTime - Times.of(assignment.table().greatestMaxFuture());
      return notBefore(source, Math.min(allowedAt, readAt)).judged(Clock.DOUBTED, role);
    }
    boolean isTrusted = timestamp > 0 && timestamp == record.writtenAt();
    return record.judged(isTrusted ? Clock.TRUSTED : Clock.DOUBTED, role);
  }

  public static Provenance notBefore(Provenance record, long time) {
    return record.writtenFrom(Math.max(record.writtenAt(), time));
  }

  private static KeyRole roleOfKey(Assignment assignment, Provenance record, Form form) {
    Boolean isOfRow = assignment.kafka().keyedByRow();
    boolean hasKey = record.key() != Provenance.NO_KEY;
    if (assignment.table().kind() != Table.Kind.STORED_VIEW || form == Form.RETRACTION) {
      return KeyRole.NONE;
    }
    if (isOfRow == null) {
      return assignment.table().hasFixedEntity() || (hasKey && form != Form.ROW)
          ? KeyRole.UNKNOWN
          : KeyRole.NONE;
    }
    if (isOfRow) {
      return hasKey ? KeyRole.ROW : KeyRole.UNKNOWN;
    }
    return KeyRole.SHARED;
  }

  /**
   * Gives a row the provenance of its record.
   *
   * @param readAt when the reader met the record
   */
  public static void give(
      RecordDecoder decoder, Row row, Provenance source, long timestamp, Form form, long readAt) {
    Assignment assignment = decoder.assignment();
    Table table = assignment.table();
    Provenance record = judge(assignment, source, timestamp, row.eventTime(), form, readAt);
    if (form == Form.ROW && record.isJudged() && decoder.isPartial()) {
      record = record.partial();
    }
    if (table.kind() != Table.Kind.STORED_VIEW) {
      row.provenance(
          record.inSource(table.hasFixedEntity(), row.provenance() != null, row.isRetraction()));
    } else if (form == Form.ROW || form == Form.RETRACTION) {
      row.provenance(record);
    } else if (!isKeyedBy(row.entityHash(), record, table)
        || !mayTakeEntity(assignment, record, form)) {
      row.provenance(record.as(Kind.ROW_DELETED));
    } else {
      KeyRole role = assignment.kafka().keyedByEntity() ? KeyRole.NONE : record.role();
      row.provenance(record.as(Kind.ENTITY_DELETED).judged(record.clock(), role));
      // An entity is gone at once, though the row that its record names is dated ahead.
      if (row.eventTime() > readAt) {
        row.time(notBefore(source, Math.min(timestamp, readAt)).writtenAt());
      }
    }
  }

  /**
   * A row's id may spell its entity by chance, and a database may have many rows under that key.
   */
  private static boolean mayTakeEntity(Assignment assignment, Provenance record, Form form) {
    KafkaSettings kafka = assignment.kafka();
    return !record.isJudged()
        || form == Form.TOMBSTONE
        || (kafka.keyedByRow() == null
            ? !assignment.table().hasFixedEntity()
            : kafka.keyedByRow() && kafka.keyedByEntity());
  }

  /** Earlier releases kept less of a reject's key, or nothing. */
  private static boolean isKeyedBy(long entityHash, Provenance record, Table table) {
    if (record.topic() != Provenance.UNKNOWN_TOPIC) {
      return record.key() == entityHash;
    }
    return record.key() == Provenance.NO_KEY
        ? table.kafka() != null && table.kafka().keyedByEntity()
        : record.key() == Stamp.key(entityHash + record.partition());
  }
}
