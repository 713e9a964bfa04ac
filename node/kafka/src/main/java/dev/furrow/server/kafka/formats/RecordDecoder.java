package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.PlaceholderException;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RollCall;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.Unlinkings;
import dev.furrow.server.ingest.WriterHeartbeat;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.LogSampler;
import dev.furrow.server.kafka.client.Secrets;
import dev.furrow.server.kafka.legacy.Truncations;
import dev.furrow.timeline.Timeline;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads a record's value as a row or a heartbeat. BAD_INPUT means that the record is at fault; any
 * other failure, that it must be tried again. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every use of array() goes with start().
public final class RecordDecoder implements AutoCloseable {
  /** Unpacked. Kafka's own limit is 1 MB, packed, unless it is raised. */
  public static final int LARGEST_RECORD = 8 << 20;

  private static final String HEARTBEAT = "_heartbeat";
  private static final byte[] HEARTBEAT_NAME = ('"' + HEARTBEAT + '"').getBytes(US_ASCII);

  private static final Pattern PLAIN_KEY = Pattern.compile("(?![{\"]|Struct\\{)[^\\p{Cc}\\uFFFD]+");

  /** Only records this short are searched for the name, so that events pay nothing for it. */
  private static final int LONGEST_HEARTBEAT = 200;

  private final Assignment assignment;
  private final @Nullable SchemaRegistry registry;
  private final @Nullable SchemaRegistry keyRegistry;
  private final LongSupplier present;
  private final RecordFormat whole;
  private final RecordFormat identity;
  private final RecordFormat timeless;
  private final RecordFormat flags;
  private final RecordFormat keyAlone;
  private final RejectTracer tracer;
  private final @Nullable ChangeDecoder changes;

  /** The parts of the key that even a record which is skipped must name. */
  private final BitSet namedParts = new BitSet();

  /** The fields that only an upgrade made optional. */
  private final int[] doubtedIfLeftOut;

  /** The one that gave the last row. */
  private RecordFormat last;

  /** The estimate of the present that was last confirmed, and what it turned out to be. */
  private long estimate = Times.BEGINNING;

  private long confirmed;

  /**
   * @param properties the table's, with their secrets resolved
   * @param present is asked before a row is refused as future-dated, since time may have leapt
   */
  public RecordDecoder(
      Assignment assignment, Map<String, String> properties, LongSupplier present) {
    this.present = present;
    this.assignment = assignment;
    KafkaSettings kafka = assignment.kafka();
    registry =
        kafka.format() != KafkaSettings.Format.JSON
            ? new SchemaRegistry(kafka.schemaRegistry(), kafka.topic(), properties)
            : null;
    keyRegistry =
        registry != null && kafka.connector() != null
            ? SchemaRegistry.ofKeys(kafka.schemaRegistry(), kafka.topic(), properties)
            : null;
    changes =
        kafka.connector() == null ? null : new ChangeDecoder(assignment, registry, keyRegistry);
    whole =
        changes == null
            ? new RecordFormat(assignment, RowReader.Scope.ALL, registry)
            : changes.newRows();
    identity = new RecordFormat(assignment, RowReader.Scope.IDENTITY, registry);
    timeless = new RecordFormat(assignment, RowReader.Scope.TIMELESS, registry);
    flags = new RecordFormat(assignment, RowReader.Scope.FLAGS, registry);
    keyAlone = new RecordFormat(assignment, RowReader.Scope.ENTITY, registry);
    if (kafka.skipWithoutKey()) {
      List.of(whole, identity, timeless, keyAlone)
          .forEach(format -> format.reader().allowRowsWithoutKey());
    }
    TableSchema schema = assignment.table().schema();
    for (int part = 0; part < schema.keyColumns().size(); part++) {
      String column = schema.keyColumns().get(part);
      boolean isOptional =
          kafka.optional().contains(column)
              || (schema.optional() != null && schema.optional().contains(column));
      namedParts.set(part, !isOptional && assignment.level().isAtLeast(Level.V0_5));
    }
    tracer = new RejectTracer(assignment, scope -> new RecordFormat(assignment, scope, registry));
    last = whole;
    doubtedIfLeftOut =
        RollCall.positions(schema, assignment.table().doubtedIfLeftOut(assignment.level())).stream()
            .toArray();
  }

  /** For records that are in the quarantine. */
  public static RecordDecoder outsideReader(Path dataFolder, Timeline timeline, Table table) {
    StreamSettings stream = table.stream();
    if (stream == null || stream.kafka() == null) {
      throw FurrowException.refused(table.name() + " has no Kafka topic, so it has no rejects");
    }
    return new RecordDecoder(
        new Assignment(
            table,
            stream.kafka(),
            stream.watermark(),
            List.of(),
            false,
            false,
            timeline.catalog().cluster().level()),
        Secrets.ofNode(dataFolder).resolve(table.team(), stream.kafka().properties()),
        timeline::now);
  }

  public Assignment assignment() {
    return assignment;
  }

  public RejectTracer tracer() {
    return tracer;
  }

  /** Whether the value is {@code {"_heartbeat": TIME, "producer": NAME}}, valid or not. */
  public boolean isHeartbeat(@Nullable ByteBuffer value) {
    return asHeartbeat(value) != null;
  }

  /** Null unless it {@link #isHeartbeat}, which it may be in a topic of any format. */
  public @Nullable WriterHeartbeat heartbeat(@Nullable ByteBuffer value, long now) {
    JsonNode beat = asHeartbeat(value);
    return beat == null
        ? null
        : WriterHeartbeat.read(
            assignment.table().schema(),
            assignment.rule(),
            beat.path(HEARTBEAT),
            beat.path("producer").stringValue(null),
            now);
  }

  private static @Nullable JsonNode asHeartbeat(@Nullable ByteBuffer value) {
    if (value == null || value.remaining() > LONGEST_HEARTBEAT || !namesHeartbeat(value)) {
      return null;
    }
    JsonNode beat;
    try {
      beat = Json.MAPPER.readTree(value.array(), start(value), value.remaining());
    } catch (RuntimeException e) {
      // Not only Jackson's own: a number may be too large for a BigDecimal.
      return null;
    }
    return beat.has(HEARTBEAT) && beat.size() == (beat.has("producer") ? 2 : 1) ? beat : null;
  }

  /** The row is valid until the next call. It must not be stored if it {@link #isSkipped}. */
  public Row row(@Nullable ByteBuffer value, long now) {
    if (value == null || !value.hasRemaining()) {
      throw unclearTombstone();
    }
    requireNotTooLarge(value);
    Row row = rowOrDeletion(value, now);
    if (isSkipped()) {
      requireKeyNamed(value);
    }
    return row;
  }

  /**
   * Takes the place of {@link #row} in a mirror.
   *
   * @param usualKey the further columns of earlier records' keys, if any has been seen
   * @param check throws BAD_INPUT for a new row that must not be stored
   */
  public ChangeDecoder.Decoded change(
      @Nullable ByteBuffer key,
      @Nullable List<String> usualKey,
      ByteBuffer value,
      long now,
      Consumer<Row> check) {
    return requireNonNull(changes)
        .read(
            key,
            usualKey,
            value,
            row -> {
              requireTimely(row, now);
              check.accept(row);
            });
  }

  static void requireNotTooLarge(ByteBuffer value) {
    if (value.remaining() > LARGEST_RECORD) {
      throw FurrowException.badInput(
          "the record is over the limit of %d MiB".formatted(LARGEST_RECORD >> 20));
    }
  }

  /** A key that is renamed or misspelt must not pass for null. */
  private void requireKeyNamed(ByteBuffer value) {
    var _ = keyAlone.read(value);
    for (int part : namedParts.stream().toArray()) {
      if (!keyAlone.named().get(part)) {
        TableSchema schema = assignment.table().schema();
        String column = schema.keyColumns().get(part);
        String cause =
            "the row does not name its key '%s'. Send it, if only as null, or add `optional: [%2$s]` or `renamed: {NEW_NAME: %2$s}` to `kafka`. Then replay"
                .formatted(String.join(".", schema.stepsTo(column)), column);
        throw marksDeletion(value)
            ? new UnappliedDeletionException(cause)
            : FurrowException.badInput(cause);
      }
    }
  }

  private Row rowOrDeletion(ByteBuffer value, long now) {
    try {
      Row row = read(whole, value, now);
      requireFixedEntity(whole.reader());
      // Even if it names no field, since they may all have been renamed.
      whole.reader().requireRealEntity();

      return row;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {

        throw e;
      }
      if (!marksDeletion(value)) {
        Truncations.refuse(value);
        // This reason goes before any other, since it marks more.
        requireFixedEntity(flags.reader());
        return skippedDespite(e, value);
      }
      if (e instanceof PlaceholderException) {
        throw new UnappliedDeletionException(e.getMessage());
      }
    }
    // A deletion needs no fields, so a bad one must not keep its row alive.
    try {
      return read(identity, value, now);
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      // One without a key needs no time either.
      if (assignment.sendsUnlinkings()
          && !(e instanceof PlaceholderException)
          && readUnlessBad(timeless, value) instanceof Row row
          && timeless.reader().isDeletedUpstream()
          && timeless.reader().lacksKey()) {
        last = timeless;
        return row;
      }
      throw new UnappliedDeletionException(e.getMessage());
    }
  }

  private static @Nullable Row readUnlessBad(RecordFormat format, ByteBuffer value) {
    try {
      return format.read(value);
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      return null;
    }
  }

  private void requireFixedEntity(RowReader reader) {
    if (reader.isUpdate() && !assignment.table().hasFixedEntity()) {
      throw FurrowException.badInput(RowReader.MAY_MOVE);
    }
  }

  /** Nothing is wrong with a record that is no row of this table. */
  private Row skippedDespite(FurrowException fault, ByteBuffer value) {
    if (assignment.kafka().skipWithoutKey()) {
      last = keyAlone;
      Row row = keyAlone.read(value);
      if (isSkipped()) {
        return row;
      }
    }
    throw fault;
  }

  /** Whether the last row had no key, under {@code skip_without_key}. Its time may be NEVER. */
  public boolean isSkipped() {
    return last.reader().lacksKey();
  }

  /** What every shard gets for a record that {@link #isSkipped}; null if it names no row. */
  public @Nullable Row unlinking(ByteBuffer value, Provenance source, long timestamp, long readAt) {
    Row timed = readUnlessBad(identity, value);
    Row row = timed == null ? readUnlessBad(timeless, value) : timed;
    if (row == null) {
      return null;
    }
    // A time that can't be read may be the timestamp.
    long time = timed == null ? timestamp : timed.eventTime();
    Provenance record =
        Provenances.judge(assignment, source, timestamp, time, Provenances.Form.DELETION, readAt);
    TableSchema schema = assignment.table().schema();
    Row unlinking = Unlinkings.of(record, schema.fields().size());
    if (timed != null && timed.isRetraction() && !identity.reader().isDeletedUpstream()) {
      unlinking.time(time);
    }
    if (assignment.table().kind() == Table.Kind.SOURCE) {
      return unlinking.idOf(row);
    }
    return record.role().mayNameRow() && record.key() != Provenance.NO_KEY ? unlinking : null;
  }

  private boolean marksDeletion(ByteBuffer value) {
    var _ = readUnlessBad(flags, value);
    return flags.reader().isDeletion();
  }

  /** A view whose records are keyed by entity has no values for it from its tombstone's time on. */
  public Row tombstone(ConsumerRecord<ByteBuffer, ByteBuffer> record, boolean otherKeys, long now) {
    TableSchema schema = assignment.table().schema();
    String key = plainText(record.key());
    if (schema.hasIds() || !assignment.kafka().keyedByEntity() || otherKeys || key == null) {
      throw unclearTombstone();
    }
    try {
      return new Row(schema.fields().size())
          .entity(EntityKey.of(key))
          .time(record.timestamp() > 0 ? Math.min(now, LogSampler.timeOf(record)) : now);
    } catch (FurrowException e) {
      throw unclearTombstone();
    }
  }

  /** Null for a key in JSON, in Avro or in any other bytes. */
  private static @Nullable String plainText(@Nullable ByteBuffer key) {
    String text = key == null ? "" : UTF_8.decode(key.duplicate()).toString();
    return PLAIN_KEY.matcher(text).matches() ? text : null;
  }

  private static FurrowException unclearTombstone() {
    return new UnappliedDeletionException("a tombstone does not say which row it deletes");
  }

  /** Whether the last row was one that Debezium marked as deleted. */
  public boolean saidDeleted() {
    return last.reader().isDeletedUpstream();
  }

  /** A deletion needs no fields. */
  boolean deletes(Row row) {
    return row.isRetraction() || saidDeleted();
  }

  /** The fields that the last row named, unless it {@link #deletes}. */
  BitSet named() {
    return whole.named();
  }

  boolean isPartial() {
    for (int field : doubtedIfLeftOut) {
      if (!named().get(field)) {
        return true;
      }
    }
    return false;
  }

  private Row read(RecordFormat format, ByteBuffer value, long now) {
    last = format;
    Row row = format.read(value);
    requireTimely(row, now);
    return row;
  }

  private void requireTimely(Row row, long now) {
    Table table = assignment.table();
    requireNotFuture(table.schema(), row.eventTime(), now);
    RowChecks.requireFromOrigin(
        table.schema(), table.origin(), row.eventTime(), row.isRetraction());
  }

  /** A poll's records share an estimate, so a flood of such rows asks once for each poll. */
  private void requireNotFuture(TableSchema schema, long eventTime, long now) {
    try {
      RowChecks.requireNotFuture(schema, eventTime, now);
    } catch (FurrowException perhapsEarly) {
      if (estimate != now) {
        confirmed = present.getAsLong();
        estimate = now;
      }
      RowChecks.requireNotFuture(schema, eventTime, confirmed);
    }
  }

  List<String> undeclaredInRow() {
    // An envelope says itself what is deleted, so other columns matter only as a field's new name.
    return changes != null && named().cardinality() == assignment.table().schema().fields().size()
        ? List.of()
        : whole.undeclaredInRow();
  }

  public Set<String> undeclared() {
    return whole.undeclared();
  }

  @Override
  public void close() {
    if (registry != null) {
      registry.close();
    }
    if (keyRegistry != null) {
      keyRegistry.close();
    }
  }

  private static int start(ByteBuffer value) {
    return value.arrayOffset() + value.position();
  }

  private static boolean namesHeartbeat(ByteBuffer value) {
    byte[] bytes = value.array();
    int length = HEARTBEAT_NAME.length;
    for (int i = start(value); i <= start(value) + value.remaining() - length; i++) {
      if (bytes[i + 2] == 'h' && Arrays.equals(bytes, i, i + length, HEARTBEAT_NAME, 0, length)) {
        return true;
      }
    }
    return false;
  }
}
