package dev.furrow.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.FlatColumns;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.UndeclaredNames;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/** Reads Spark's rows by the same rules as files and JSON. */
final class RowConverter {
  private record Column(int index, Consumer<InternalRow> copy) {}

  private final RowReader reader;
  private final List<Column> columns = new ArrayList<>();
  private final List<Integer> absent = new ArrayList<>();
  private final List<String> ignored;
  private final StructType frame;
  private final List<Integer> identity;

  RowConverter(TableSchema table, boolean isImport, StructType frame) {
    reader = isImport ? RowReader.forImport(table) : new RowReader(table);
    List<String> names = List.of(frame.fieldNames());
    Predicate<String> isGiven = column -> indexOf(column, names) >= 0;
    FlatColumns flat =
        new FlatColumns(table, isGiven)
            .requireUnambiguous(
                names,
                isGiven,
                (column, member) -> {
                  int index = indexOf(column, names);
                  DataType type = frame.fields()[index].dataType();
                  columns.add(new Column(index, refuserOf(member, column, index, type)));
                  return hasMember(type, member);
                })
            .requireWholePaths(column -> true);
    ignored = new ArrayList<>(names);
    for (Cell cell : reader.cells()) {
      int index = indexOf(flat.nameOf(cell.name()), names);
      if (index >= 0) {
        columns.add(new Column(index, copier(index, frame.fields()[index].dataType(), cell)));
        ignored.remove(names.get(index));
      } else if (reader.requiredColumns().contains(cell.name())) {
        throw FurrowException.badInput("the data frame has no column " + cell.name());
      } else if (table.indexOf(cell.name()) >= 0) {
        absent.add(table.indexOf(cell.name()));
      }
    }
    this.frame = frame;
    identity =
        Stream.concat(table.keyColumns().stream(), Stream.of(table.timeColumn(), table.idColumn()))
            .filter(Objects::nonNull)
            .map(column -> indexOf(flat.nameOf(column), names))
            .toList();
  }

  /** The members of a map or a text show only in the rows. */
  private static Consumer<InternalRow> refuserOf(
      String member, String column, int index, DataType type) {
    Predicate<String> isPrinted = FlatColumns.printedMember(member).asPredicate();
    return row -> {
      boolean hasIt =
          type instanceof MapType map
              ? Stream.of(row.getMap(index).keyArray().toObjectArray(map.keyType()))
                  .anyMatch(key -> member.equals(key.toString()))
              : type instanceof StringType && isPrinted.test(row.getString(index));
      if (hasIt) {
        throw FlatColumns.unreadSign(column);
      }
    };
  }

  private static boolean hasMember(DataType type, String name) {
    return type instanceof StructType struct
        && Stream.of(struct.fields())
            .anyMatch(
                field -> field.name().equalsIgnoreCase(name) || hasMember(field.dataType(), name));
  }

  /** The frame's columns that tell one row from another; first the entity's. */
  List<String> identityColumns() {
    return identity.stream().map(i -> frame.fields()[i].name()).toList();
  }

  /** A row's values in those, as text, since Spark reuses their memory. */
  List<String> identityOf(InternalRow row) {
    return identity.stream()
        .map(i -> String.valueOf(row.get(i, frame.fields()[i].dataType())))
        .toList();
  }

  /** The frame's columns that the table does not declare. */
  List<String> ignoredColumns() {
    return ignored;
  }

  /**
   * Throws BAD_INPUT if a column that is not read may carry the rows' meaning. From then on, so
   * does {@link #convert} for a row in which one says so.
   */
  void requireNoDoubtfulColumn(Omissible omissible) {
    List<String> names = new ArrayList<>(ignored);
    ignored.forEach(name -> findOperations(name, frame.apply(name).dataType(), names));
    BitSet leftOut = new BitSet();
    absent.forEach(leftOut::set);
    var undeclared = new UndeclaredNames(reader.schema(), omissible, field -> "");
    undeclared.check(names, leftOut);
    for (String name : ignored) {
      int index = frame.fieldIndex(name);
      DataType type = frame.apply(name).dataType();
      if (hasTexts(type) && !reader.schema().ignoredNames().contains(name)) {
        List<String> sign = List.of(UndeclaredNames.withWordOfDeletion(name));
        // It comes after the declared columns, so the reader knows of a deletion by then.
        Consumer<InternalRow> refuser =
            row -> {
              if (saysDelete(row.get(index, type), type) && !reader.isDeletion()) {
                undeclared.check(sign, new BitSet());
              }
            };
        columns.add(new Column(index, refuser));
      }
    }
  }

  private static boolean hasTexts(DataType type) {
    return type instanceof StringType
        || type instanceof BinaryType
        || type instanceof StructType
        || type instanceof MapType;
  }

  /** A list's items have operations of their own. */
  private static boolean saysDelete(Object value, DataType type) {
    if (value instanceof InternalRow members && type instanceof StructType struct) {
      return IntStream.range(0, struct.size())
          .filter(i -> !members.isNullAt(i))
          .anyMatch(
              i -> {
                DataType inner = struct.fields()[i].dataType();
                return saysDelete(members.get(i, inner), inner);
              });
    }
    if (value instanceof MapData entries && type instanceof MapType map) {
      return Stream.of(entries.valueArray().toObjectArray(map.valueType()))
          .anyMatch(item -> saysDelete(item, map.valueType()));
    }
    Object read = value instanceof byte[] bytes ? UTF8String.fromBytes(bytes) : value;
    return read instanceof UTF8String text
        && text.numBytes() > 0
        && UndeclaredNames.maySayDelete(text.numBytes(), text.getByte(0))
        && UndeclaredNames.saysDelete(text.toString());
  }

  private static void findOperations(String path, DataType type, List<String> found) {
    if (type instanceof StructType struct) {
      for (StructField field : struct.fields()) {
        if (UndeclaredNames.OPERATIONS.contains(field.name())) {
          found.add(path + "." + field.name());
        }
        findOperations(path + "." + field.name(), field.dataType(), found);
      }
    }
  }

  /** The positions of the table's fields that the frame has no column for. */
  List<Integer> absentFields() {
    return absent;
  }

  /** As in Spark, case does not matter, unless the table has a column in each spelling. */
  private int indexOf(String column, List<String> names) {
    Predicate<String> matches =
        name -> reader.cell(name) == null ? name.equalsIgnoreCase(column) : name.equals(column);
    int[] found =
        IntStream.range(0, names.size()).filter(i -> matches.test(names.get(i))).toArray();
    if (found.length > 1) {
      throw FurrowException.badInput("the data frame has two columns named " + column);
    }
    return found.length == 0 ? -1 : found[0];
  }

  /** Valid until the next call. */
  Row convert(InternalRow row) {
    reader.begin();
    for (Column column : columns) {
      if (!row.isNullAt(column.index())) {
        column.copy().accept(row);
      }
    }
    return reader.finish();
  }

  private static Consumer<InternalRow> copier(int i, DataType type, Cell cell) {
    if (type instanceof DecimalType decimal) {
      return row ->
          cell.number(row.getDecimal(i, decimal.precision(), decimal.scale()).toJavaBigDecimal());
    }
    // Sorted by a collation, a key's repeats need not be next to each other.
    return switch (type instanceof StringType && !cell.holdsKey() ? "string" : type.typeName()) {
      case "string" -> row -> cell.text(decode(row.getUTF8String(i).getBytes(), cell));
      case "long" -> row -> cell.number(row.getLong(i));
      case "integer" -> row -> cell.number((long) row.getInt(i));
      case "short" -> row -> cell.number((long) row.getShort(i));
      case "byte" -> row -> cell.number((long) row.getByte(i));
      case "double" -> row -> giveUnlessNaN(cell, row.getDouble(i));
      case "float" ->
          row -> {
            if (!Float.isNaN(row.getFloat(i))) {
              cell.float32(row.getFloat(i));
            }
          };
      case "boolean" -> row -> cell.bool(row.getBoolean(i));
      case "timestamp" -> row -> cell.instant(Times.instant(row.getLong(i)));
      case "timestamp_ntz" ->
          row ->
              cell.localTime(
                  LocalDateTime.ofInstant(Times.instant(row.getLong(i)), ZoneOffset.UTC));
      case "date" -> row -> cell.date(LocalDate.ofEpochDay(row.getInt(i)));
      case "void" -> row -> {};
      default -> throw cell.refusal("Furrow has no type for Spark's " + type.simpleString());
    };
  }

  /** Spark keeps any bytes as a string, and its own decoding would make different ones alike. */
  private static String decode(byte[] text, Cell cell) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString();
    } catch (CharacterCodingException e) {
      throw cell.refusal("the text is not UTF-8; read its source with the encoding that it has");
    }
  }

  /** A frame that came from pandas has NaN for a missing number. */
  private static void giveUnlessNaN(Cell cell, double value) {
    if (!Double.isNaN(value)) {
      cell.number(value);
    }
  }
}
