package dev.furrow.core.rows;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Makes valid rows of one table from input in any format, so that JSON, Avro and files all follow
 * the same rules. For each row, call {@link #begin()}, fill its {@link Cell}s and call {@link
 * #finish()}. Errors name the field and the cause; the caller adds the row. Not thread-safe.
 */
public final class RowReader {
  /** The column that marks a retraction. */
  public static final String DELETED = "_deleted";

  /** The column by which Debezium marks a row that its database has deleted. */
  public static final String DELETED_UPSTREAM = "__deleted";

  /** Where Debezium can put the operation of a row that it has flattened. */
  static final String OPERATION_UPSTREAM = "__op";

  /** The column that says when an imported row became known. */
  public static final String AVAILABLE_AT = "available_at";

  private static final String IN_ENVELOPE =
      "a deletion in Debezium's envelope is read only from a topic with `format: debezium`";

  /** The refusal of an {@linkplain #isUpdate update} by a table whose rows may change entity. */
  public static final String MAY_MOVE =
      "a change feed's row may be an update that takes it from another entity, which it"
          + " does not name; have the connector send whole changes to a topic, and read that with"
          + " `format: debezium`";

  private static final String NO_CENTURY =
      "its two-digit year may lie in any century; write the first possible year into the time format, as in dd.MM.yy{1930}";

  public static final int MAX_TEXT_BYTES = 64 * 1024;

  /** Of all of a row's texts. A store holds a dozen copies of a row while it sorts and packs it. */
  public static final int MAX_ROW_TEXT_BYTES = 1 << 20;

  private final TableSchema schema;
  private final Scope scope;
  private final int rowDepth;
  private final boolean isTimed;
  private final TimeReader times;

  private final Row row;
  private final KeyReader key;
  private boolean mayLackKey;
  private final Map<String, Cell> cells = new LinkedHashMap<>();

  /** By name or alias, the position of each field, or in {@link Scope#ENTITY} of each key part. */
  private final Map<String, Integer> fieldsByName = new HashMap<>();

  /** The aliases of columns that have a path, which are paths too. */
  private final Set<String> pathAliases = new HashSet<>();

  /** The columns that have aliases, by their own names. */
  private final Map<String, SharedColumn> shared = new LinkedHashMap<>();

  private final boolean mayHaveTooMuchText;
  private boolean deletedUpstream;
  private boolean hasUpstreamFlag;
  private boolean operationDeletes;
  private boolean hasReadUpdate;

  /** A field of the current row whose year has two digits, and may be a birth's or a loan's end. */
  private @Nullable String withoutCentury;

  /** What is wrong with the current row's time, unless it turns out to be a placeholder. */
  private @Nullable String mistakenTime;

  /**
   * If so, a retraction may have any time, since an earlier release may have stored a row there.
   */
  private boolean timeWasSpelt;

  /** Whether the current row is a deletion whose entity may be made up. */
  private boolean hasOwnFlag;

  private boolean mayBePlaceholder;

  /** Why the current record can't be applied, though it says that something was deleted. */
  private @Nullable String unclearDeletion;

  /** Which columns a reader takes. It ignores the others, whatever they hold. */
  public enum Scope {
    /** Only the entity. */
    ENTITY,
    /** Only those that mark a deletion. */
    FLAGS,
    /** Both, and the time. */
    PLACE,
    /** Also the id, and so all that identifies a row. */
    IDENTITY,
    /** The same without the time, which is enough to name a change feed's row. */
    TIMELESS,
    /**
     * All but those that mark a deletion, which mean nothing in a label. One with an erased key in
     * place of a number becomes a retraction, and so is gone.
     */
    UNFLAGGED,
    ALL
  }

  public RowReader(TableSchema schema) {
    this(schema, Scope.ALL);
  }

  public RowReader(TableSchema schema, Scope scope) {
    this(schema, scope, List.of());
  }

  private RowReader(TableSchema schema, Scope scope, List<String> keyFields) {
    this.schema = schema;
    this.scope = scope;
    rowDepth = schema.stepsToRow().size();
    isTimed = !schema.timeColumn().equals(TableSchema.NO_TIME);
    times = new TimeReader(schema.timeRules());
    row = new Row(schema.fields().size());
    key = new KeyReader(schema.keyColumns(), row);
    mayHaveTooMuchText =
        Collections.frequency(schema.types(), FieldType.STRING)
            > MAX_ROW_TEXT_BYTES / MAX_TEXT_BYTES;
    if (scope != Scope.FLAGS) {
      for (int part = 0; part < schema.keyColumns().size(); part++) {
        add(schema.keyColumns().get(part), key.converter(part));
        if (scope == Scope.ENTITY) {
          fieldsByName.put(schema.keyColumns().get(part), part);
        }
      }
      if (schema.idColumn() != null && takesId()) {
        add(schema.idColumn(), new Converter.Key(row.textId, RowBatch.MAX_ID_BYTES));
      }
      if (takesTime() && isTimed) {
        add(schema.timeColumn(), new Converter.Time(times, this::takeEventTime));
      }
    }
    boolean takesFields = scope == Scope.ALL || scope == Scope.UNFLAGGED;
    for (int index = 0; takesFields && index < schema.fields().size(); index++) {
      Field field = schema.fields().get(index);
      boolean isKey = keyFields.contains(field.name()) && field.type().equals(FieldType.STRING);
      add(
          field.name(),
          isKey
              ? new Converter.Key(row.texts[index], EntityKey.MAX_BYTES, row.present, index)
              : converter(field, index));
      fieldsByName.put(field.name(), index);
      if (scope == Scope.UNFLAGGED) {
        requireNonNull(cells.get(field.name())).takeErased(() -> row.retraction = true);
      }
    }
    if (takesFlags()) {
      addFlags();
    }
  }

  private boolean takesFlags() {
    return scope != Scope.UNFLAGGED && scope != Scope.ENTITY;
  }

  private boolean takesTime() {
    return scope != Scope.ENTITY && scope != Scope.TIMELESS;
  }

  private boolean takesId() {
    return scope != Scope.ENTITY && scope != Scope.PLACE;
  }

  private void takeEventTime(long micros) {
    row.time(micros);
    timeWasSpelt = times.wasSpelt() && !times.isCenturyEarly(micros);
    mistakenTime = times.isMistakenEventTime(micros) ? times.describeMistaken(micros) : null;
  }

  private static Converter strictTime(
      TimeReader times, LongPredicate isMistaken, LongConsumer target) {
    return new Converter.Time(
        times,
        micros -> {
          if (isMistaken.test(micros)) {
            throw FurrowException.badInput(times.describeMistaken(micros));
          }
          target.accept(micros);
        });
  }

  private void addFlags() {
    add(DELETED, new Converter.Flag(this::setRetraction));
    if (schema.columns().noneMatch(DELETED_UPSTREAM::equals)) {
      add(DELETED_UPSTREAM, new Converter.Flag(this::setDeletedUpstream));
    }
    if (!placesOfOperation(schema).isEmpty()) {
      add(OPERATION_UPSTREAM, new Converter.Word(this::takeFlattenedOperation));
    }
  }

  /** In the record, and then in each object that holds the row. None if the table declares it. */
  static List<List<String>> placesOfOperation(TableSchema schema) {
    if (schema
        .columns()
        .anyMatch(
            column ->
                column.equals(OPERATION_UPSTREAM)
                    || schema.stepsTo(column).contains(OPERATION_UPSTREAM))) {
      return List.of();
    }
    List<String> steps = schema.stepsToRow();
    return IntStream.rangeClosed(0, steps.size())
        .mapToObj(depth -> new DeletionSign(steps.subList(0, depth), OPERATION_UPSTREAM).steps())
        .toList();
  }

  private void takeFlattenedOperation(String op) {
    operationDeletes |= op.equals("d");
    hasUpstreamFlag |= op.equals("u");
  }

  private void setRetraction(long flag) {
    if (hasOwnFlag && row.retraction != (flag != 0)) {
      unclearDeletion = contradicted(DELETED);
    }
    row.retraction = flag != 0;
    hasOwnFlag = true;
  }

  private static String contradicted(String flag) {
    return "`" + flag + "` is both true and false in this row; give it once";
  }

  /** Whatever it says, the column shows that a source is a change feed. */
  private void setDeletedUpstream(long flag) {
    if (hasUpstreamFlag && deletedUpstream != (flag != 0)) {
      unclearDeletion = contradicted(DELETED_UPSTREAM);
    }
    deletedUpstream = flag != 0;
    hasUpstreamFlag = true;
    row.provenance = schema.hasIds() ? Provenance.POSTED : null;
  }

  /** The {@code keyFields} hold the keys of other entity types, and so follow a key's rules. */
  public static RowReader forLabels(TableSchema schema, List<String> keyFields) {
    return new RowReader(schema, Scope.UNFLAGGED, keyFields);
  }

  /** Lets any single value stand in these text fields, which only name a holdout's groups. */
  public RowReader withGroups(List<String> fields) {
    for (String name : fields) {
      int index = schema.indexOf(name);
      Converter group = new Converter.Group(row.texts[index], MAX_TEXT_BYTES, row.present, index);
      cells.put(name, new Cell(name, group, null));
    }
    return this;
  }

  /** A reader that also takes {@link #AVAILABLE_AT}. */
  public static RowReader forImport(TableSchema schema) {
    RowReader reader = new RowReader(schema);
    reader.add(
        AVAILABLE_AT,
        strictTime(reader.times, reader.times::isMistakenEventTime, reader.row::availableAt));
    return reader;
  }

  /** Reads one time, such as a heartbeat's, as the table reads its event times. */
  public static long time(TableSchema schema, String name, JsonNode value) {
    long[] time = {Times.NEVER};
    TimeReader times = new TimeReader(schema.timeRules());
    Converter converter = strictTime(times, times::isMistakenEventTime, at -> time[0] = at);
    new Cell(name, converter, null).text(value.asString(""));
    require(time[0] != Times.NEVER, name);
    return time[0];
  }

  /** Reads a column under another name too, unless that is a column's own. */
  public void alias(String name, String column) {
    Cell cell = cells.get(column);
    if (cell != null && !cells.containsKey(name)) {
      shared.computeIfAbsent(column, own -> new SharedColumn(own, valueOf(cell)));
      cells.put(name, cell.named(name, requireNonNull(shared.get(column))));
      fieldsByName.put(name, fieldOf(cell));
      if (schema.paths() != null && schema.paths().containsKey(column)) {
        pathAliases.add(name);
      }
    }
  }

  /** Always null for the marks of deletions, which have a rule of their own. */
  private Supplier<@Nullable Object> valueOf(Cell cell) {
    int part = schema.keyColumns().indexOf(cell.name());
    int field = fieldOf(cell);
    if (part >= 0) {
      return () -> key.textOf(part);
    }
    if (field >= 0) {
      return schema.fields().get(field).type().equals(FieldType.STRING)
          ? () -> row.present[field] ? row.texts[field].toString() : null
          : () -> row.present[field] ? row.values[field] : null;
    }
    if (cell.holdsTime()) {
      return () -> row.eventTime == Times.NEVER ? null : row.eventTime;
    }
    return () -> cell.holdsKey() && row.textId.length > 0 ? row.textId.toString() : null;
  }

  /** Where a record has each cell. */
  public RecordMember members() {
    RecordMember record = new RecordMember("");
    cells.forEach(
        (name, cell) ->
            record.add(
                pathAliases.contains(name) ? TableSchema.stepsOf(name) : schema.stepsTo(name),
                cell,
                fieldOf(cell),
                // A null in place of the whole row says nothing of its key.
                scope == Scope.ENTITY ? rowDepth : 0));
    if (takesFlags()) {
      DeletionSign.allOf(schema).forEach(sign -> watchFor(sign, record));
      placesOfOperation(schema).stream()
          .skip(1)
          .forEach(
              place -> record.add(place, requireNonNull(cells.get(OPERATION_UPSTREAM)), -1, 0));
    }
    return record;
  }

  /**
   * A flag counts in each object that holds the whole row. In any other, nobody knows what it
   * deletes.
   */
  private void watchFor(DeletionSign sign, RecordMember record) {
    if (sign.isOperation()) {
      record.add(
          sign.steps(),
          new Cell(sign.name(), new Converter.Word(this::takeOperation), null),
          -1,
          0);
    } else if (sign.object().size() <= rowDepth) {
      if (schema.columns().noneMatch(sign.name()::equals)) {
        record.add(sign.steps(), requireNonNull(cells.get(sign.name())), -1, 0);
      }
    } else if (sign.name().equals(DELETED_UPSTREAM)) {
      String stray =
          "`%s` is true, but some of the row's columns lie elsewhere"
              .formatted(String.join(".", sign.steps()));
      record.add(sign.steps(), new Cell(sign.name(), refusingIfSet(stray), null), -1, 0);
    }
    for (List<String> place : sign.flattened()) {
      Converter unread =
          sign.isOperation()
              ? new Converter.Word(this::takeOperation)
              : refusingIfSet(DeletionSign.unread(String.join(".", place)));
      record.add(place, new Cell(place.get(place.size() - 1), unread, null), -1, 0);
    }
  }

  private Converter refusingIfSet(String cause) {
    return new Converter.Flag(isSet -> unclearDeletion = isSet != 0 ? cause : unclearDeletion);
  }

  /** What Debezium's envelope says beside the row. */
  private void takeOperation(String op) {
    hasUpstreamFlag |= op.equals("u");
    if (op.equals("d") || op.equals("t")) {
      unclearDeletion = IN_ENVELOPE;
    }
  }

  /** The position of the field that a cell fills, or -1 for any other column. */
  int fieldOf(Cell cell) {
    return fieldsByName.getOrDefault(cell.name(), -1);
  }

  public TableSchema schema() {
    return schema;
  }

  /** Null for a column that the table does not declare. */
  public @Nullable Cell cell(String column) {
    return cells.get(column);
  }

  public List<Cell> cells() {
    return List.copyOf(cells.values());
  }

  /** The columns that every row needs. */
  public List<String> requiredColumns() {
    return Stream.concat(
            schema.keyColumns().stream(),
            Stream.of(schema.idColumn(), isTimed ? schema.timeColumn() : null))
        .flatMap(Stream::ofNullable)
        .distinct()
        .toList();
  }

  /**
   * From now on, {@link #finish} also gives a row that {@link #lacksKey}, which can't be stored.
   */
  public void allowRowsWithoutKey() {
    mayLackKey = true;
  }

  /** Whether the finished row's key, or a part of it, was null or absent. */
  public boolean lacksKey() {
    return mayLackKey && key.lacksAPart();
  }

  /** Whether Debezium may have made the finished row's key up, if it is a deletion's. */
  public boolean mayHaveMadeUpKey() {
    return !schema.hasWholeDeletions() && (key.hasZero() || key.lacksAPart());
  }

  public void begin() {
    if (!shared.isEmpty()) {
      shared.values().forEach(SharedColumn::begin);
    }
    withoutCentury = null;
    key.begin();
    row.clear().time(isTimed ? Times.NEVER : 0);
    deletedUpstream = false;
    hasUpstreamFlag = false;
    operationDeletes = false;
    hasOwnFlag = false;
    mayBePlaceholder = false;
    unclearDeletion = null;
  }

  /** Whether the current row is one that Debezium marked as deleted. */
  public boolean isDeletedUpstream() {
    return deletedUpstream;
  }

  /** Whether the current row has Debezium's mark, true or false, and so is from a change feed. */
  public boolean hasUpstreamFlag() {
    return hasUpstreamFlag;
  }

  /** Whether the current row is a change feed's update or insertion, which look alike. */
  public boolean isUpdate() {
    return hasUpstreamFlag && !isDeletion();
  }

  /** Whether any finished row was one. */
  public boolean hasReadUpdate() {
    return hasReadUpdate;
  }

  /** Whether either mark of a deletion has been read in the current row. */
  public boolean isDeletion() {
    return deletedUpstream || row.retraction || operationDeletes || unclearDeletion != null;
  }

  /** Whether the marks read so far make the current row a retraction. */
  public boolean isRetraction() {
    return row.retraction || (deletedUpstream && schema.hasIds());
  }

  /** The row, which is valid until the next {@link #begin()}. */
  public Row finish() {
    if (!shared.isEmpty()) {
      shared.values().forEach(SharedColumn::finish);
    }
    if (scope == Scope.FLAGS) {
      return row;
    }
    if (unclearDeletion != null) {
      throw FurrowException.badInput(unclearDeletion);
    }
    if (operationDeletes && !deletedUpstream && !row.retraction) {
      throw FurrowException.badInput(
          "`__op` says that this row is a deletion, but `__deleted` does not; read whole changes with `format: debezium`");
    }
    if (!lacksKey()) {
      key.finish();
    }
    if (schema.idColumn() != null && takesId()) {
      require(row.textId.length > 0, schema.idColumn());
      row.canonicalizeId();
    }
    require(row.eventTime != Times.NEVER || !takesTime(), schema.timeColumn());
    if (deletedUpstream) {
      applyDeletion();
    }
    if (mistakenTime != null && !(row.retraction && timeWasSpelt)) {
      throw RowChecks.inField(schema.timeColumn(), mistakenTime);
    }
    if (withoutCentury != null && !isDeletion()) {
      throw RowChecks.inField(withoutCentury, NO_CENTURY);
    }
    if (mayHaveTooMuchText && !row.retraction) {
      RowChecks.requireTextsFit(textBytes());
    }
    hasReadUpdate |= isUpdate();
    return row;
  }

  private long textBytes() {
    long bytes = 0;
    for (int field = 0; field < row.texts.length; field++) {
      bytes += row.present[field] ? row.texts[field].length : 0;
    }
    return bytes;
  }

  private void applyDeletion() {
    // The placeholder is the start of 1970, which may have been read in any time zone.
    if (Math.abs(row.eventTime) < Times.DAY) {
      throw new PlaceholderException(schema.timeColumn());
    }
    mayBePlaceholder = mayHaveMadeUpKey();
    if (lacksKey()
        || scope != Scope.ALL
        || row.present.length == 0
        || IntStream.range(0, row.present.length).anyMatch(i -> row.present[i])) {
      requireRealEntity();
    }
    if (schema.hasIds()) {
      row.retraction = true;
    } else {
      // Retracting a view's row would bring back the entity's earlier values.
      Arrays.fill(row.present, false);
    }
  }

  /**
   * For a row that names some field. Debezium makes up 0, a default or a null for each column that
   * was not logged, so only a deletion without fields is sure not to be such a one.
   */
  public void requireRealEntity() {
    if (mayBePlaceholder) {
      throw new PlaceholderException(schema.entityColumn());
    }
  }

  private static void require(boolean given, String column) {
    if (!given) {
      throw missing(column);
    }
  }

  static FurrowException missing(String column) {
    return RowChecks.inField(column, "is required, but is missing or empty");
  }

  private void add(String column, Converter converter) {
    cells.put(column, new Cell(column, converter, cells.get(column)));
  }

  private Converter converter(Field field, int index) {
    LongConsumer target = bits -> row.set(index, bits);

    return switch (field.type().kind()) {
      case STRING -> new Converter.Textual(row.texts[index], MAX_TEXT_BYTES, row.present, index);
      case LONG, DECIMAL -> new Converter.Exact(field.type().scale(), target);
      case DOUBLE -> new Converter.Real(target);
      case BOOLEAN -> new Converter.Flag(target);
      case TIMESTAMP ->
          strictTime(
              times,
              times::isMistakenValue,
              target.andThen(
                  micros -> {
                    if (times.wasCenturyAssumed()) {
                      withoutCentury = field.name();
                    }
                  }));
    };
  }
}
