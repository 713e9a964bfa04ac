package dev.furrow.core.rows;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The binary form of a {@link RowBatch}: the field types, then one column after another. Hashes are
 * computed again on reading, so they take no space and cannot be wrong.
 *
 * <p>Shards' logs have a compact form from level 6 on, which differs in its {@link IdColumn} and
 * {@link TextColumn}s. No client sends or gets that.
 */
final class RowCodec {

  private static final int VERSION = 1;
  private static final int COMPACT_VERSION = 2;
  private static final int MAX_FIELDS = 1 << 16;
  private static final List<FieldType.Kind> KINDS = List.of(FieldType.Kind.values());

  // The bits that say which optional columns follow.
  private static final int AVAILABLE_AT = 1;
  private static final int PROVENANCES = 2;
  private static final int STAMPS = 4;

  private static final BitSet NO_BITS = new BitSet(0);

  private RowCodec() {}

  static int likelySize(RowBatch batch, boolean isCompact) {
    int bytes = 128 + batch.entities.totalLength() + batch.ids.likelySize(isCompact);
    bytes += (batch.hasProvenances() ? 18 : 8) * batch.size;
    for (Column column : batch.columns) {
      bytes += 16 + (column.textual ? column.texts.likelySize(isCompact) : 6 * batch.size);
    }
    return bytes;
  }

  @SuppressWarnings("EnumOrdinal") // Kind promises its order.
  static void write(RowBatch batch, Bytes.Writer out, boolean isCompact) {
    int size = batch.size;
    out.int8(isCompact ? COMPACT_VERSION : VERSION).varint(size).varint(batch.columns.length);
    for (FieldType type : batch.types) {
      out.int8(type.kind().ordinal()).int8(type.scale());
    }
    batch.entities.writeTo(out);
    PackedNumbers.write(batch.times, size, out);
    batch.ids.writeTo(out, isCompact);
    out.sized(batch.retractions.toByteArray());
    out.int8(
        (batch.hasAvailableAt() ? AVAILABLE_AT : 0)
            | (batch.hasProvenances() ? PROVENANCES : 0)
            | (batch.hasStamps() ? STAMPS : 0));
    if (batch.availableAt != null) {
      PackedNumbers.write(batch.availableAt, size, out);
    }
    if (batch.provenances != null) {
      batch.provenances.writeTo(out);
    }
    if (batch.hasStamps()) {
      writeStamps(batch, out);
    }
    for (Column column : batch.columns) {
      out.sized(column.nulls.toByteArray());
      if (column.textual) {
        column.texts.writeTo(out, isCompact);
      } else {
        column.writeValues(size, out);
      }
    }
  }

  static int readSize(Bytes.Reader in) {
    return in.expectVersion(VERSION, "a batch of rows").count();
  }

  /** Reads a batch that ends the input. */
  static RowBatch readWhole(Bytes.Reader in) {
    return read(readSize(in), in, false);
  }

  /** The same in either form. */
  static RowBatch readLogged(Bytes.Reader in) {
    ByteBuffer input = in.require(1);
    return input.get(input.position()) == COMPACT_VERSION
        ? read(in.expectVersion(COMPACT_VERSION, "a batch of rows").count(), in, true)
        : readWhole(in);
  }

  private static RowBatch read(int size, Bytes.Reader in, boolean isCompact) {
    int fields = in.count();
    if (fields > MAX_FIELDS) {
      throw damaged(fields + " fields");
    }
    checkSize(size, fields);
    in.require(size); // Every key takes a byte, so a tiny body cannot claim many rows.
    in.require(2L * fields);
    FieldType[] types = new FieldType[fields];
    for (int field = 0; field < fields; field++) {
      types[field] = readType(in);
    }
    Texts entities = Texts.read(size, in);
    long[] hashes = new long[size];
    for (int row = 0; row < size; row++) {
      hashes[row] = EntityKey.hash(entities.bytes(), entities.offset(row), entities.length(row));
    }
    long[] times = readNumbers(size, in);
    IdColumn ids = IdColumn.read(size, in, isCompact);
    BitSet retractions = readBits(size, in);
    int optional = in.int8();
    if (optional > (AVAILABLE_AT | PROVENANCES | STAMPS)) {
      throw damaged("unknown columns");
    }
    long[] availableAt = (optional & AVAILABLE_AT) == 0 ? null : readNumbers(size, in);
    ProvenanceColumn provenances =
        (optional & PROVENANCES) == 0 ? null : ProvenanceColumn.read(size, in);
    ChangeStamp[] stamps = (optional & STAMPS) == 0 ? null : readStamps(size, in);
    Column[] columns = new Column[fields];
    for (int field = 0; field < fields; field++) {
      BitSet nulls = readBits(size, in);
      columns[field] =
          types[field].kind() == FieldType.Kind.STRING
              ? new Column(nulls, TextColumn.read(size, in, isCompact))
              : new Column(nulls, PackedNumbers.read(size, in));
    }
    if (in.remaining() > 0) {
      throw damaged("bytes after its end");
    }
    return new RowBatch(
        List.of(types),
        size,
        entities,
        hashes,
        times,
        ids,
        retractions,
        availableAt,
        provenances,
        stamps,
        columns);
  }

  static void checkSize(int rows, int fields) {
    int mostRows = RowBatch.MAX_CELLS / (fields + RowBatch.KEY_COLUMNS);
    if (rows > mostRows) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "one write to this table takes at most " + mostRows + " rows; send several");
    }
  }

  private static FieldType readType(Bytes.Reader in) {
    int kind = in.int8();
    int scale = in.int8();
    if (kind >= KINDS.size() || scale > FieldType.MAX_SCALE) {
      throw damaged("an unknown field type");
    }
    return new FieldType(KINDS.get(kind), scale);
  }

  private static void writeStamps(RowBatch batch, Bytes.Writer out) {
    long[][] columns = new long[ChangeStamp.CELLS][batch.size];
    for (int row = 0; row < batch.size; row++) {
      long[] cells = batch.stamp(row).cells();
      for (int cell = 0; cell < cells.length; cell++) {
        columns[cell][row] = cells[cell];
      }
    }
    for (long[] column : columns) {
      PackedNumbers.write(column, batch.size, out);
    }
  }

  private static ChangeStamp[] readStamps(int size, Bytes.Reader in) {
    PackedNumbers[] columns = new PackedNumbers[ChangeStamp.CELLS];
    Arrays.setAll(columns, cell -> PackedNumbers.read(size, in));
    ChangeStamp[] all = new ChangeStamp[size];
    Arrays.setAll(all, row -> ChangeStamp.of(cell -> columns[cell].get(row)));
    return all;
  }

  private static long[] readNumbers(int size, Bytes.Reader in) {
    return PackedNumbers.read(size, in).toArray(size);
  }

  static BitSet readBits(int size, Bytes.Reader in) {
    int length = in.count();
    BitSet bits = length == 0 ? NO_BITS : BitSet.valueOf(in.raw(length));
    if (bits.length() > size) {
      throw damaged("flags for rows that it lacks");
    }
    return bits;
  }

  static FurrowException damaged(String what) {
    return FurrowException.badInput("the batch of rows is damaged: it has " + what);
  }
}
