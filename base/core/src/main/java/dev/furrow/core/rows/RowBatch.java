package dev.furrow.core.rows;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.HashRange;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table in columns, in the order written; immutable. A batch may have fewer fields than
 * its table has by now, and is null in the rest.
 *
 * <p>An event id is a number or a text. Numbers order numerically and before texts, which order by
 * their unsigned bytes. A stored view's rows all have the id 0.
 */
public final class RowBatch {
  /** The media type of {@link #encode()}. */
  public static final String MEDIA_TYPE = "application/vnd.furrow.rows";

  /** The media type's parameter that lists, by position, the fields that no row named. */
  public static final String ABSENT = "absent";

  /** The same for those that only some rows named. */
  public static final String LEFT_OUT = "left_out";

  /** The most rows times columns in one batch, which bounds what a small body can unpack to. */
  public static final int MAX_CELLS = 1 << 24;

  /** Entity, hash, time and id. */
  public static final int KEY_COLUMNS = 4;

  public static final int MAX_ID_BYTES = 256;
  public static final RowBatch EMPTY = new Builder(List.of()).build();

  final List<FieldType> types;
  final int size;
  final Texts entities;
  final long[] hashes;
  final long[] times;
  final IdColumn ids;
  final BitSet retractions;
  final long @Nullable [] availableAt;
  final @Nullable ProvenanceColumn provenances;
  final ChangeStamp @Nullable [] stamps;
  final Column[] columns;

  RowBatch(
      List<FieldType> types,
      int size,
      Texts entities,
      long[] hashes,
      long[] times,
      IdColumn ids,
      BitSet retractions,
      long @Nullable [] availableAt,
      @Nullable ProvenanceColumn provenances,
      ChangeStamp @Nullable [] stamps,
      Column[] columns) {
    this.types = types;
    this.size = size;
    this.entities = entities;
    this.hashes = hashes;
    this.times = times;
    this.ids = ids;
    this.retractions = retractions;
    this.availableAt = availableAt;
    this.provenances = provenances;
    this.stamps = stamps;
    this.columns = columns;
  }

  public static Builder builder(TableSchema schema) {
    return new Builder(schema.types());
  }

  /**
   * Refuses, as bad input, bytes that {@link #encode()} cannot have written. It keeps them, so they
   * must not change.
   */
  public static RowBatch decode(byte[] bytes) {
    return RowCodec.readWhole(new Bytes.Reader(bytes));
  }

  /** How many rows an encoded batch claims to have, without unpacking it. */
  public static int sizeOf(byte[] bytes) {
    return RowCodec.readSize(new Bytes.Reader(bytes));
  }

  public byte[] encode() {
    return Bytes.written(RowCodec.likelySize(this, false), out -> RowCodec.write(this, out, false));
  }

  public int size() {
    return size;
  }

  public List<FieldType> types() {
    return types;
  }

  public int fieldCount() {
    return columns.length;
  }

  /** The canonical keys. */
  public Texts entities() {
    return entities;
  }

  public EntityKey entity(int row) {
    return EntityKey.ofCanonical(entities.copy(row));
  }

  public long entityHash(int row) {
    return hashes[row];
  }

  public long eventTime(int row) {
    return times[row];
  }

  public boolean hasTextId(int row) {
    return ids.isText(row);
  }

  /** 0 where the id is a text. */
  public long numericId(int row) {
    return ids.number(row);
  }

  public IdColumn ids() {
    return ids;
  }

  public String idText(int row) {
    return ids.text(row);
  }

  /** A retraction is null in every field. */
  public boolean isRetraction(int row) {
    return retractions.get(row);
  }

  /** Whether any row has its own {@code available_at}. */
  public boolean hasAvailableAt() {
    return availableAt != null;
  }

  /** {@link Times#NEVER} if the row has none. */
  public long availableAt(int row) {
    return availableAt == null ? Times.NEVER : availableAt[row];
  }

  /** Whether any row has a {@link #provenance}. */
  public boolean hasProvenances() {
    return provenances != null;
  }

  public @Nullable Provenance provenance(int row) {
    return provenances == null ? null : provenances.get(row);
  }

  public @Nullable ProvenanceColumn provenances() {
    return provenances;
  }

  /** The first retraction from this row on, or else {@link #size}. */
  public int nextRetraction(int from) {
    int row = retractions.nextSetBit(from);
    return row < 0 ? size : row;
  }

  /** Whether its rows are a mirror's. Then all have a {@link #stamp}. */
  public boolean hasStamps() {
    return stamps != null;
  }

  public ChangeStamp stamp(int row) {
    return requireNonNull(requireNonNull(stamps)[row]);
  }

  /** The same rows, with other provenances. */
  public RowBatch withProvenances(IntFunction<@Nullable Provenance> ofRow) {
    return with(availableAt, ProvenanceColumn.of(size, ofRow));
  }

  /** A source's posted rows, so that they take their place among its records. */
  public RowBatch asPosted(boolean isChangeFeed) {
    return withProvenances(
        row ->
            Provenance.POSTED_NOW.inSource(
                isChangeFeed, provenance(row) != null, isRetraction(row)));
  }

  /** The same rows, with other values of {@link #availableAt} and {@link #provenance}. */
  public RowBatch with(long @Nullable [] cells, @Nullable ProvenanceColumn all) {
    return new RowBatch(
        types, size, entities, hashes, times, ids, retractions, cells, all, stamps, columns);
  }

  /** The same rows, of which some are null in a field. */
  RowBatch withNulls(int field, BitSet rows) {
    Column[] others = columns.clone();
    others[field] = columns[field].withNulls(rows, size);
    return new RowBatch(
        types,
        size,
        entities,
        hashes,
        times,
        ids,
        retractions,
        availableAt,
        provenances,
        stamps,
        others);
  }

  public boolean hasNulls(int field) {
    return field >= columns.length || !columns[field].nulls.isEmpty();
  }

  public boolean isNull(int field, int row) {
    return field >= columns.length || columns[field].nulls.get(row);
  }

  /** A field that is not a string, in the form that {@link FieldType} describes; 0 if null. */
  public long value(int field, int row) {
    return columns[field].value(row);
  }

  /** Copies each {@link #value} of the rows {@code [from, to)}. */
  public void copyValues(int field, int from, int to, long[] target, int offset) {
    columns[field].copyValues(from, to, target, offset);
  }

  /** The first row from this one on in which a field is null, or else {@link #size}. */
  public int nextNull(int field, int from) {
    int row = columns[field].nulls.nextSetBit(from);
    return row < 0 ? size : row;
  }

  /** A string field. */
  public TextColumn texts(int field) {
    return columns[field].texts;
  }

  /** A row's fields alone. */
  public Row valuesOf(int row) {
    Row values = new Row(fieldCount());
    for (int field = 0; field < fieldCount(); field++) {
      if (!isNull(field, row) && columns[field].textual) {
        values.setString(field, texts(field).string(row));
      } else if (!isNull(field, row)) {
        values.set(field, value(field, row));
      }
    }
    return values;
  }

  /** A value as JSON shows it. Allocates. */
  public @Nullable Object boxed(int field, int row) {
    if (isNull(field, row)) {
      return null;
    }
    Column column = columns[field];
    return column.textual ? column.texts.string(row) : types.get(field).box(column.value(row));
  }

  /** A batch for each shard id, possibly empty, each in this batch's order. */
  public List<RowBatch> splitByShard(ShardMap map) {
    int shards = map.idLimit();
    int[] counts = new int[shards];
    for (int row = 0; row < size; row++) {
      counts[map.shardOf(hashes[row])]++;
    }
    Builder[] builders = new Builder[shards];
    for (int row = 0; row < size; row++) {
      int shard = map.shardOf(hashes[row]);
      if (builders[shard] == null) {
        builders[shard] = new Builder(types, counts[shard]);
      }
      builders[shard].add(this, row);
    }
    List<RowBatch> parts = new ArrayList<>(shards);
    for (Builder builder : builders) {
      parts.add(builder == null ? EMPTY : builder.build());
    }
    return parts;
  }

  /** The rows of some entities, in order. */
  public RowBatch within(HashRange wanted) {
    Builder some = new Builder(types);
    for (int row = 0; row < size; row++) {
      if (wanted.contains(hashes[row])
          || (hasStamps() && stamp(row).isOfWholeTable())
          || Unlinkings.isOne(this, row)) {
        some.add(this, row);
      }
    }
    return some.size() == 0 ? EMPTY : some.build();
  }

  /** Collects the rows of one batch; it is spent after {@link #build()}. */
  public static final class Builder {
    private final List<FieldType> types;
    private final Texts entities;
    private final IdColumn ids;
    private final BitSet retractions = new BitSet();
    private final Column[] columns;
    private long[] hashes;
    private long[] times;
    private long @Nullable [] availableAt;
    private ProvenanceColumn.@Nullable Builder provenances;
    private ChangeStamp @Nullable [] stamps;
    private int size;
    private long textBytes;

    public Builder(List<FieldType> types) {
      this(types, 16);
    }

    public Builder(List<FieldType> types, int expectedRows) {
      this(types, Math.max(1, expectedRows), null);
    }

    private Builder(List<FieldType> types, int capacity, @Nullable RowBatch model) {
      this.types = List.copyOf(types);
      entities = model == null ? new Texts(capacity) : model.entities.successor(capacity);
      ids = new IdColumn(capacity);
      hashes = new long[capacity];
      times = new long[capacity];
      columns = new Column[types.size()];
      Arrays.setAll(
          columns,
          field ->
              model == null
                  ? Column.empty(this.types.get(field), capacity)
                  : model.columns[field].successor(capacity));
    }

    /** For about as many rows as another batch has, with texts as long. */
    public static Builder like(RowBatch earlier) {
      return new Builder(earlier.types, earlier.size + earlier.size / 4 + 2, earlier);
    }

    public int size() {
      return size;
    }

    /** The memory that the rows take, which is about the most that they encode to. */
    public long bytes() {
      int cells =
          columns.length
              + KEY_COLUMNS
              + (hasProvenances() ? Provenance.CELLS : 0)
              + (stamps == null ? 0 : ChangeStamp.CELLS);
      return textBytes + (long) size * Long.BYTES * cells;
    }

    public Builder add(Row row) {
      begin(row.entityHash, row.eventTime, row.retraction, row.availableAt);
      if (row.provenance != null) {
        provenances().set(size, row.provenance);
      }
      setStamp(row.stamp);
      addKey(row.entity.bytes, row.entity.offset, row.entity.length);
      textBytes += ids.add(row.numericId, row.textId.bytes, row.textId.offset, row.textId.length);
      for (int field = 0; field < columns.length; field++) {
        Column column = columns[field];
        if (row.retraction || !row.present[field]) {
          column.addNull(size);
        } else if (column.textual) {
          Row.Text text = row.texts[field];
          addText(column.texts, text.bytes, text.offset, text.length);
        } else {
          column.set(size, row.values[field]);
        }
      }
      size++;
      return this;
    }

    /** Copies a row of another batch of the same table. */
    public Builder add(RowBatch from, int row) {
      return add(from, row, from.availableAt(row));
    }

    /** The same with another value in the cell of {@link #availableAt}. */
    public Builder add(RowBatch from, int row, long cell) {
      textBytes += ids.add(from.ids, row);
      return addBesideId(from, row, cell);
    }

    /** The same as a view's row. */
    public Builder addWithoutId(RowBatch from, int row, long cell) {
      ids.add(0);
      return addBesideId(from, row, cell);
    }

    private Builder addBesideId(RowBatch from, int row, long cell) {
      begin(from.hashes[row], from.times[row], from.isRetraction(row), cell);
      if (from.provenances != null) {
        provenances().set(size, from.provenances, row);
      }
      setStamp(from.hasStamps() ? from.stamp(row) : null);
      addKey(from.entities.bytes(), from.entities.offset(row), from.entities.length(row));
      for (int field = 0; field < columns.length; field++) {
        Column column = columns[field];
        if (from.isNull(field, row)) {
          column.addNull(size);
        } else if (column.textual) {
          TextColumn texts = from.texts(field);
          addText(column.texts, texts.bytes(), texts.offset(row), texts.length(row));
        } else {
          column.set(size, from.value(field, row));
        }
      }
      size++;
      return this;
    }

    public RowBatch build() {
      return new RowBatch(
          types,
          size,
          entities,
          hashes,
          times,
          ids,
          retractions,
          availableAt,
          hasProvenances() ? provenances().build() : null,
          stamps,
          columns);
    }

    private void begin(long hash, long time, boolean retraction, long available) {
      if (size == hashes.length) {
        grow(2 * size);
      }
      hashes[size] = hash;
      times[size] = time;
      if (retraction) {
        retractions.set(size);
      }
      if (availableAt == null && available != Times.NEVER) {
        availableAt = new long[hashes.length];
        Arrays.fill(availableAt, Times.NEVER);
      }
      if (availableAt != null) {
        availableAt[size] = available;
      }
    }

    private boolean hasProvenances() {
      return provenances != null && !provenances.isEmpty();
    }

    private ProvenanceColumn.Builder provenances() {
      if (provenances == null) {
        provenances = new ProvenanceColumn.Builder(hashes.length);
      }
      return provenances;
    }

    private void setStamp(@Nullable ChangeStamp stamp) {
      if (stamp != null) {
        stamps = stamps == null ? new ChangeStamp[hashes.length] : stamps;
        stamps[size] = stamp;
      }
    }

    private void grow(int capacity) {
      if (stamps != null) {
        stamps = Arrays.copyOf(stamps, capacity);
      }
      hashes = Arrays.copyOf(hashes, capacity);
      times = Arrays.copyOf(times, capacity);
      if (availableAt != null) {
        availableAt = Arrays.copyOf(availableAt, capacity);
      }
      for (Column column : columns) {
        column.grow(capacity);
      }
    }

    private void addKey(byte[] bytes, int offset, int length) {
      entities.add(bytes, offset, length);
      textBytes += length;
    }

    private void addText(TextColumn to, byte[] bytes, int offset, int length) {
      to.add(bytes, offset, length);
      textBytes += length;
    }
  }
}
