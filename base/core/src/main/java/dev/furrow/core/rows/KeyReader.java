package dev.furrow.core.rows;

import dev.furrow.core.CompositeKey;
import dev.furrow.core.EntityKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a row's entity key of its one column, or of a composite key's several. */
final class KeyReader {
  private final List<String> columns;
  private final Row row;
  private final Row.Text[] parts;
  private final boolean[] given;
  private final @Nullable CompositeKey joined;

  KeyReader(List<String> columns, Row row) {
    this.columns = columns;
    this.row = row;
    parts = new Row.Text[columns.size()];
    given = new boolean[columns.size()];
    joined = columns.size() == 1 ? null : new CompositeKey(columns.size());
    Arrays.setAll(parts, part -> columns.size() == 1 ? row.entity : new Row.Text());
  }

  Converter converter(int part) {
    return new Converter.Key(parts[part], EntityKey.MAX_BYTES, given, part);
  }

  @Nullable String textOf(int part) {
    return given[part] ? parts[part].toString() : null;
  }

  void begin() {
    Arrays.fill(given, false);
  }

  /** Whether a part is null or absent, which an empty text is not. */
  boolean lacksAPart() {
    for (boolean isGiven : given) {
      if (!isGiven) {
        return true;
      }
    }
    return false;
  }

  void finish() {
    for (int i = 0; i < parts.length; i++) {
      Row.Text part = parts[i];
      if (!given[i] || part.length == 0) {
        throw RowReader.missing(columns.get(i));
      }
      part.length = EntityKey.canonicalLength(part.bytes, part.offset, part.length);
    }
    if (joined != null) {
      join(joined);
    }
    row.entityHash = EntityKey.hash(row.entity.bytes, row.entity.offset, row.entity.length);
  }

  private void join(CompositeKey key) {
    key.clear();
    for (Row.Text part : parts) {
      key.add(part.bytes, part.offset, part.length);
    }
    if (key.length() > EntityKey.MAX_BYTES) {
      throw RowChecks.inField(
          String.join(" and ", columns),
          "the key is over the limit of " + EntityKey.MAX_BYTES + " bytes");
    }
    row.entity.set(key.bytes(), 0, key.length());
  }

  /** Whether a part is 0, which Debezium makes up for a number that the database did not log. */
  boolean hasZero() {
    return IntStream.range(0, parts.length)
        .anyMatch(i -> given[i] && parts[i].length == 1 && parts[i].bytes[parts[i].offset] == '0');
  }
}
