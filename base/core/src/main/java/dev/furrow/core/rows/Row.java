package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One row on its way into a {@link RowBatch.Builder}; reusable, so that reading allocates nothing.
 * Its setters take values that are valid already. {@link RowReader} fills one from users' input.
 */
public final class Row {
  /** Points at some UTF-8 in the input, so that it is copied only once: into the batch. */
  static final class Text {
    byte[] bytes = {};
    int offset;
    int length;

    @SuppressWarnings("ReferenceEquality")
    void set(byte[] source, int from, int count) {
      // It is usually the same array, and storing a reference costs the collector something.
      if (bytes != source) {
        bytes = source;
      }
      offset = from;
      length = count;
    }

    void set(byte[] source) {
      set(source, 0, source.length);
    }

    void setToCopyOf(Text other) {
      if (other.length > 0) {
        set(Arrays.copyOfRange(other.bytes, other.offset, other.offset + other.length));
      }
    }

    @Override
    public String toString() {
      return new String(bytes, offset, length, UTF_8);
    }
  }

  final Text entity = new Text();
  long entityHash;
  long eventTime;
  long numericId;
  final Text textId = new Text();
  boolean retraction;
  long availableAt = Times.NEVER;
  @Nullable Provenance provenance;
  @Nullable ChangeStamp stamp;
  final boolean[] present;
  final long[] values;
  final Text[] texts;

  public Row(int fieldCount) {
    present = new boolean[fieldCount];
    values = new long[fieldCount];
    texts = new Text[fieldCount];
    Arrays.setAll(texts, field -> new Text());
  }

  /** One that shares no bytes with its input. */
  public Row copy() {
    Row copy = new Row(present.length);
    copy.entity.setToCopyOf(entity);
    copy.textId.setToCopyOf(textId);
    copy.entityHash = entityHash;
    copy.numericId = numericId;
    copy.retraction = retraction;
    copy.stamp = stamp;
    for (int field = 0; field < present.length; field++) {
      if (present[field]) {
        copy.set(field, values[field]).texts[field].setToCopyOf(texts[field]);
      }
    }
    return copy.time(eventTime).availableAt(availableAt).provenance(provenance);
  }

  /** About how much of the heap a {@link #copy} takes, with its stamp. */
  public long heapBytes() {
    long bytes = 320L + entity.length + textId.length;
    for (Text text : texts) {
      bytes += 56 + text.length;
    }
    return bytes;
  }

  /** Forgets everything; all fields become null. */
  public Row clear() {
    entity.length = 0;
    numericId = 0;
    textId.length = 0;
    retraction = false;
    availableAt = Times.NEVER;
    provenance = null;
    stamp = null;
    Arrays.fill(present, false);
    return this;
  }

  public Row entity(EntityKey key) {
    entity.set(key.bytes());
    entityHash = key.hash();
    return this;
  }

  public String entityText() {
    return new String(entity.bytes, entity.offset, entity.length, StandardCharsets.UTF_8);
  }

  public Row time(long micros) {
    eventTime = micros;
    return this;
  }

  public Row id(long id) {
    numericId = id;
    textId.length = 0;
    return this;
  }

  /** Text that spells a whole number, such as "7" or "7.0", is that number. */
  public Row id(String id) {
    textId.set(id.getBytes(UTF_8));
    canonicalizeId();
    return this;
  }

  public Row idOf(Row other) {
    return other.textId.length == 0
        ? id(other.numericId)
        : id(new String(other.textId.bytes, other.textId.offset, other.textId.length, UTF_8));
  }

  void canonicalizeId() {
    textId.length = EntityKey.canonicalLength(textId.bytes, textId.offset, textId.length);
    numericId = 0;
    if (EventIds.isNumeric(textId.bytes, textId.offset, textId.length)) {
      id(EventIds.number(textId.bytes, textId.offset, textId.length));
    }
  }

  /** Sets a field that is not a string, in the form that {@code FieldType} describes. */
  public Row set(int field, long bits) {
    values[field] = bits;
    present[field] = true;
    return this;
  }

  public Row setDouble(int field, double value) {
    return set(field, Double.doubleToLongBits(value));
  }

  public Row setString(int field, @Nullable String value) {
    if (value != null) {
      texts[field].set(value.getBytes(UTF_8));
    }
    present[field] = value != null;
    return this;
  }

  public Row retract() {
    retraction = true;
    return this;
  }

  public Row availableAt(long micros) {
    availableAt = micros;
    return this;
  }

  public Row provenance(@Nullable Provenance record) {
    provenance = record;
    return this;
  }

  public @Nullable Provenance provenance() {
    return provenance;
  }

  public Row stamp(ChangeStamp place) {
    stamp = place;
    return this;
  }

  public ChangeStamp stamp() {
    return Objects.requireNonNull(stamp);
  }

  /**
   * A hash of its fields, which a null field leaves alone. Every copy of a shard must agree on it.
   */
  public long digest() {
    long sum = 0;
    for (int field = 0; field < present.length; field++) {
      if (present[field]) {
        Text text = texts[field];
        long spelt = EntityKey.hash(text.bytes, text.offset, text.length);
        sum += Hashing.xxh3_64().hashLongLongLongToLong(field, values[field], spelt);
      }
    }
    return sum;
  }

  /** Whether no field holds anything but null, 0 or an empty text. */
  public boolean isBlank() {
    return IntStream.range(0, present.length)
        .allMatch(field -> !present[field] || (values[field] == 0 && texts[field].length == 0));
  }

  /** The position of the first field that holds exactly this text, or -1. */
  public int fieldWith(byte[] text) {
    for (int field = 0; field < texts.length; field++) {
      Text own = texts[field];
      if (present[field]
          && Arrays.equals(own.bytes, own.offset, own.offset + own.length, text, 0, text.length)) {
        return field;
      }
    }
    return -1;
  }

  public String idText() {
    return textId.length == 0
        ? Long.toString(numericId)
        : new String(textId.bytes, textId.offset, textId.length, UTF_8);
  }

  public long entityHash() {
    return entityHash;
  }

  public EntityKey entityKey() {
    return EntityKey.ofCanonical(
        Arrays.copyOfRange(entity.bytes, entity.offset, entity.offset + entity.length));
  }

  public long eventTime() {
    return eventTime;
  }

  public boolean isRetraction() {
    return retraction;
  }
}
