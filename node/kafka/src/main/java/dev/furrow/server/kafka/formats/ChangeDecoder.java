package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.RowReader.Scope;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TwinIds;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.rejects.Reject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads Debezium's envelopes as the rows of a mirror. Not thread-safe. */
public final class ChangeDecoder {
  /**
   * What a record comes to. Its rows are valid until the next is read.
   *
   * @param stamp null if not even that can be read
   * @param rows those that can be read, whatever else is wrong. Each has its own stamp.
   * @param keyColumns those of its key besides the entity, time and id, unless they are the usual
   */
  public record Decoded(
      @Nullable ChangeStamp stamp,
      List<Row> rows,
      @Nullable Fault fault,
      @Nullable List<String> keyColumns) {
    /** Whether its fault may concern any entity. */
    public boolean isUntraced() {
      return fault != null && fault.entity() == null;
    }
  }

  /**
   * Why a record must be kept as a reject.
   *
   * @param entity the only one whose values may be wrong for it, if that is known
   * @param row the only one of its rows that may be, if that is known
   */
  public record Fault(
      String reason, @Nullable EntityKey entity, @Nullable Row row, boolean mayHaveTwin) {
    Fault(String reason, @Nullable EntityKey entity, @Nullable Row row) {
      this(reason, entity, row, false);
    }

    /** One that stays valid when the next record is read. */
    public Fault copy() {
      return new Fault(reason, entity, row == null ? null : row.copy(), mayHaveTwin);
    }

    public @Nullable RejectMark markFor(Reject reject, Table table, long readAt) {
      if (entity == null) {
        return null;
      }
      long latest = LostTimes.lastDated(table, readAt);
      return new RejectMark(
          table.id(),
          entity,
          reject.markId(table.id()),
          row == null ? Times.BEGINNING : row.eventTime(),
          row == null ? latest : row.eventTime(),
          reject.isDeletion(),
          // A view's stored rows have no id, so another of that time would pass for this one, as a
          // twin would.
          row == null || !table.schema().hasIds() || mayHaveTwin
              ? null
              : RejectMark.Identity.of(row),
          reject.provenance().writtenAt(),
          Times.NEVER,
          null);
    }
  }

  private static final String BEFORE = "before";
  private static final String AFTER = "after";
  private static final byte[] UNAVAILABLE = "__debezium_unavailable_value".getBytes(UTF_8);

  /** The ways to read one of an envelope's two rows. */
  private record Half(String name, RecordFormat entity, RecordFormat identity, RecordFormat whole) {
    void prepareFor(RecordOutline envelope) {
      entity.prepareFor(envelope);
      identity.prepareFor(envelope);
      whole.prepareFor(envelope);
    }
  }

  private final Assignment assignment;
  private final Connector connector;
  private final TableSchema schema;
  private final Half before;
  private final Half after;

  /** Null before level 7. */
  private final @Nullable RecordKeys keys;

  ChangeDecoder(
      Assignment assignment,
      @Nullable SchemaRegistry registry,
      @Nullable SchemaRegistry keyRegistry) {
    this.assignment = assignment;
    connector = requireNonNull(assignment.table().connector());
    schema = assignment.table().schema();
    before = half(BEFORE, registry);
    after = half(AFTER, registry);
    keys =
        assignment.level().isAtLeast(Level.V0_7)
            ? new RecordKeys(assignment, registry, keyRegistry)
            : null;
  }

  private Half half(String name, @Nullable SchemaRegistry registry) {
    String id = schema.hasIds() ? schema.idColumn() : connector.viewId();
    if (!schema.hasIds() && (schema.timeColumn().equals(id) || schema.keyColumns().contains(id))) {
      id = null;
    }
    // A database's column means nothing here, even if it is called `_deleted`.
    List<RecordFormat> formats =
        Stream.of(
                new RowReader(schema, Scope.ENTITY),
                new RowReader(schema.reading(id, List.of()), Scope.UNFLAGGED),
                new RowReader(schema.reading(id, schema.fields()), Scope.UNFLAGGED))
            .map(reader -> new RecordFormat(assignment, reader, registry).ofEnvelopes(name))
            .toList();
    if (assignment.kafka().skipWithoutKey()) {
      formats.forEach(format -> format.reader().allowRowsWithoutKey());
    }
    return new Half(name, formats.get(0), formats.get(1), formats.get(2));
  }

  /** The one that reads each new row's fields. */
  RecordFormat newRows() {
    return after.whole;
  }

  /** See {@link RecordDecoder#change}. */
  Decoded read(
      @Nullable ByteBuffer key,
      @Nullable List<String> usualKey,
      ByteBuffer value,
      Consumer<Row> check) {
    RecordOutline outline;
    Envelope envelope;
    ChangeStamp stamp;
    Map<String, String> inKey = keys == null ? null : keys.undeclaredIn(key);
    List<String> usual = keys == null || usualKey == null ? null : keys.undeclaredAmong(usualKey);
    List<String> keyColumns =
        inKey == null ? Objects.requireNonNullElse(usual, List.of()) : List.copyOf(inKey.keySet());
    List<String> news = inKey == null || keyColumns.equals(usual) ? null : keyColumns;
    long oldKey = 0;
    long newKey = 0;
    try {
      RecordDecoder.requireNotTooLarge(value);
      outline = after.whole.outline(value);
      envelope = new Envelope(outline.tree());
      stamp = envelope.stamp(connector);
      requireRows(envelope);
      before.prepareFor(outline);
      after.prepareFor(outline);
      if (keys != null) {
        boolean isOfBinlog = stamp.kind() == ChangeStamp.Kind.CHANGE && envelope.isOfBinlog();
        stamp =
            stamp
                .with(isOfBinlog ? ChangeStamp.Kind.BINLOG_CHANGE : stamp.kind(), 0)
                .keyed(ChangeStamp.WHOLE_ID);
        Map<String, String> given = Objects.requireNonNullElse(inKey, Map.of());
        if (hasBefore(envelope)) {
          oldKey = keys.hashOf(outline.rows().apply(BEFORE), BEFORE, keyColumns, given);
        }
        if (hasAfter(envelope)) {
          newKey = keys.hashOf(outline.rows().apply(AFTER), AFTER, keyColumns, given);
        }
      }
    } catch (FurrowException e) {
      return new Decoded(
          null, List.of(), new Fault(Reject.DELETION + reasonOf(e), null, null), null);
    }
    List<Row> rows = new ArrayList<>(2);
    Fault old = hasBefore(envelope) ? takeOld(envelope, outline.rows().apply(BEFORE), rows) : null;
    long lost =
        !rows.isEmpty() && unlessBad(before.whole, outline.rows().apply(BEFORE)) instanceof Row was
            ? was.digest()
            : 0;
    int retractions = rows.size();
    Fault fresh =
        hasAfter(envelope) ? takeNew(envelope, outline.rows().apply(AFTER), check, rows) : null;
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      if (!keyColumns.isEmpty() && row.idText().getBytes(UTF_8).length > TwinIds.LONGEST_ID) {
        String reason =
            "the id of a table whose key has further columns may have %d bytes"
                .formatted(TwinIds.LONGEST_ID);
        Fault tooLong = new Fault(reason, null, null);
        return new Decoded(stamp, List.of(), tooLong, null);
      }
      boolean arrives = hasBefore(envelope) && !row.isRetraction() && envelope.mayShareIds();
      row.stamp(
          stamp
              .with(
                  arrives ? ChangeStamp.Kind.INSERTION : stamp.kind(),
                  i < retractions ? -lost : row.digest())
              .keyed(i < retractions ? oldKey : newKey));
    }
    if (rows.size() == 2 && oldKey == newKey && isSameRow(rows.getFirst(), rows.getLast())) {
      rows.removeFirst();
      rows.getFirst()
          .stamp(stamp.with(stamp.kind(), rows.getFirst().digest() - lost).keyed(newKey));
    }
    if (old != null && fresh != null && !Objects.equals(old.entity, fresh.entity)) {
      return new Decoded(
          stamp, rows, new Fault(old.reason, null, null), usual == null ? news : null);
    }
    if ((old != null ? old : fresh) instanceof Fault(var reason, var entity, var row, var _)) {
      // It may only have a new name for its id. But a replay needs the columns, if none are known.
      return new Decoded(
          stamp,
          rows,
          new Fault(reason, entity, row, !keyColumns.isEmpty()),
          usual == null ? news : null);
    }
    return new Decoded(stamp, rows, null, news);
  }

  private static boolean hasBefore(Envelope envelope) {
    return envelope.op().equals("u") || envelope.op().equals("d");
  }

  private static boolean hasAfter(Envelope envelope) {
    return !envelope.op().equals("d") && !envelope.op().equals("t");
  }

  private static void requireRows(Envelope envelope) {
    if (hasBefore(envelope) && !envelope.has(BEFORE)) {
      throw FurrowException.badInput(
          "the change has no `before`, so it does not say which row it replaces; %s, and have the connector take a new snapshot"
              .formatted(envelope.cure()));
    }
    if (hasAfter(envelope) && !envelope.has(AFTER)) {
      throw FurrowException.badInput("the change has no `after`");
    }
  }

  private @Nullable Fault takeOld(Envelope envelope, ByteBuffer value, List<Row> rows) {
    try {
      Row row = before.identity.read(value);
      if (mayBeMadeUp(row, value)) {
        throw FurrowException.badInput("it has only placeholders");
      }
      if (!isSkipped(before, value)) {
        rows.add(retractionOf(row));
      }
      return null;
    } catch (FurrowException e) {
      String reason =
          "%s`before` does not say which row it was: %s. If the database does not log whole rows, %s, and have the connector take a new snapshot"
              .formatted(Reject.DELETION, reasonOf(e), envelope.cure());
      EntityKey entity = entityOf(before, value);
      boolean isReal = entity != null && !before.entity.reader().mayHaveMadeUpKey();
      return new Fault(reason, isReal ? entity : null, null);
    }
  }

  /** Debezium gives a null, a 0 or the start of 1970 for each column that was not logged. */
  private boolean mayBeMadeUp(Row identity, ByteBuffer value) {
    if (Math.abs(identity.eventTime()) < Times.DAY) {
      return true;
    }
    RowReader reader = before.identity.reader();
    return (reader.mayHaveMadeUpKey()
            || (reader.schema().hasIds() && identity.idText().equals("0")))
        && !schema.fields().isEmpty()
        && unlessBad(before.whole, value) instanceof Row row
        && before.whole.named().cardinality() == schema.fields().size()
        && row.isBlank();
  }

  private @Nullable Fault takeNew(
      Envelope envelope, ByteBuffer value, Consumer<Row> check, List<Row> rows) {
    try {
      if (!isSkipped(after, value)) {
        Row row = after.whole.read(value);
        if (row.fieldWith(UNAVAILABLE) >= 0) {
          throw RowChecks.inField(
              schema.fields().get(row.fieldWith(UNAVAILABLE)).name(),
              "is a placeholder for a large value that the database did not log; %s, and have the connector take a new snapshot"
                  .formatted(envelope.cure()));
        }
        check.accept(row);
        rows.add(row);
      }
      return null;
    } catch (FurrowException e) {
      String reason = reasonOf(e);
      EntityKey entity = entityOf(after, value);
      Row row = entity == null ? null : unlessBad(after.identity, value);
      if (row != null) {
        rows.add(retractionOf(row)); // Whatever it held before is out of date.
      }
      return new Fault(reason, entity, row);
    }
  }

  /**
   * Whether it is no row of this table. A key that is renamed or misspelt must not pass for null.
   */
  private boolean isSkipped(Half half, ByteBuffer value) {
    if (!assignment.kafka().skipWithoutKey()) {
      return false;
    }
    var _ = half.entity.read(value);
    int unnamed = half.entity.named().nextClearBit(0);
    if (unnamed < schema.keyColumns().size()) {
      throw FurrowException.badInput(
          "`%s` does not name the key '%s'; add `renamed: {NEW_NAME: %2$s}` to `kafka`. Then replay"
              .formatted(half.name, schema.keyColumns().get(unnamed)));
    }
    return half.entity.reader().lacksKey();
  }

  private static @Nullable EntityKey entityOf(Half half, ByteBuffer value) {
    return unlessBad(half.entity, value) instanceof Row row && !half.entity.reader().lacksKey()
        ? row.entityKey()
        : null;
  }

  private static Row retractionOf(Row identity) {
    return new Row(0)
        .entity(identity.entityKey())
        .time(identity.eventTime())
        .idOf(identity)
        .retract();
  }

  private static boolean isSameRow(Row one, Row other) {
    return one.eventTime() == other.eventTime()
        && one.entityKey().equals(other.entityKey())
        && one.idText().equals(other.idText());
  }

  private static @Nullable Row unlessBad(RecordFormat format, ByteBuffer value) {
    try {
      return format.read(value);
    } catch (FurrowException e) {
      var _ = reasonOf(e);
      return null;
    }
  }

  /** Throws any failure that is not the record's own. */
  private static String reasonOf(FurrowException failure) {
    if (failure.code() != ErrorCode.BAD_INPUT) {
      throw failure;
    }
    return failure.getMessage();
  }
}
