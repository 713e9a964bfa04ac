package dev.furrow.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.files.ParquetChunks.Chunk;
import dev.furrow.files.ParquetChunks.Rows;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Writes arriving pieces as a Parquet file, and encodes its row groups on several threads. DuckDB
 * writes such a stream on one, and takes several times the CPU. See journal/lake.md.
 */
final class ParquetPieces {
  // Of the Arrow that makes a row group.
  private static final int LEAST_GROUP_BYTES = 1 << 20;
  private static final int MOST_GROUP_BYTES = 16 << 20;

  /**
   * At worst, while a group of long texts is encoded: as Arrow, as a page, packed and as a chunk.
   */
  private static final int COPIES_OF_A_GROUP = 10;

  private static final int VECTOR_ROWS = 2048;
  private static final int MOST_GROUP_ROWS = 60 * VECTOR_ROWS;
  private static final int MOST_AT_ONCE = Math.min(6, Runtime.getRuntime().availableProcessors());
  static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final List<Field> columns;
  private final Supplier<@Nullable ArrowPiece> pieces;
  private final int groupBytes;
  private final int groupRows;
  private final int groupsAtOnce;
  private final Deque<CompletableFuture<List<Chunk>>> encoding = new ArrayDeque<>();
  private final List<RowGroup> groups = new ArrayList<>();
  private @Nullable ArrowPiece piece;
  private int rowInPiece;
  private long position;

  /**
   * Waits for the first piece.
   *
   * @param memory about how many bytes it may hold
   */
  ParquetPieces(List<Field> columns, Supplier<@Nullable ArrowPiece> pieces, long memory) {
    // Another group is gathered meanwhile.
    groupBytes = Math.clamp(memory / (COPIES_OF_A_GROUP + 2), LEAST_GROUP_BYTES, MOST_GROUP_BYTES);
    groupsAtOnce = Math.clamp(memory / groupBytes / COPIES_OF_A_GROUP, 1, MOST_AT_ONCE);
    this.columns = columns;
    this.pieces = pieces;
    piece = pieces.get();
    long fitting = piece == null ? 0 : (long) groupBytes * piece.rows() / piece.bytes();
    groupRows = Math.clamp(fitting / VECTOR_ROWS * VECTOR_ROWS, VECTOR_ROWS, MOST_GROUP_ROWS);
  }

  /** How many rows suit a group. */
  int groupRows() {
    return groupRows;
  }

  /** Returns the number of rows. */
  long write(Path target, Map<String, String> notes) throws IOException {
    FileMetaData footer = new FileMetaData().setVersion(1).setColumn_orders(new ArrayList<>());
    footer.addToSchema(new SchemaElement("schema").setNum_children(0));
    try (OutputStream out = open(target)) {
      for (List<Rows> rows = take(groupRows, groupBytes);
          !rows.isEmpty();
          rows = take(groupRows, groupBytes)) {
        begin(List.of(), rows, out);
      }
      return finish(footer, notes, out);
    }
  }

  /** The same after the columns of another Parquet file, which must have as many rows. */
  long writeBeside(Path first, Path target, Map<String, String> notes) throws IOException {
    try (FileChannel given = FileChannel.open(first);
        OutputStream out = open(target)) {
      FileMetaData footer = PageChecksums.footerOf(given);
      for (RowGroup group : footer.getRow_groups()) {
        List<Rows> rows = take(Math.toIntExact(group.getNum_rows()), Long.MAX_VALUE);
        if (rows.stream().mapToInt(part -> part.to() - part.from()).sum() < group.getNum_rows()) {
          throw labelsChanged();
        }
        List<Chunk> copied = new ArrayList<>();
        for (ColumnChunk column : group.getColumns()) {
          copied.add(copy(column.getMeta_data(), given));
        }
        begin(copied, rows, out);
      }
      if (!take(1, Long.MAX_VALUE).isEmpty()) {
        throw labelsChanged();
      }
      return finish(footer, notes, out);
    }
  }

  static FurrowException labelsChanged() {
    return FurrowException.badInput("the labels changed while they were read; try again");
  }

  private OutputStream open(Path target) throws IOException {
    OutputStream out = new BufferedOutputStream(Files.newOutputStream(target), 1 << 16);
    out.write(MAGIC);
    position = MAGIC.length;
    return out;
  }

  private static Chunk copy(ColumnMetaData metadata, FileChannel file) throws IOException {
    long start = PageChecksums.startOf(metadata);
    int length = Math.toIntExact(metadata.getTotal_compressed_size());
    byte[] bytes = Channels.newInputStream(file.position(start)).readNBytes(length);
    metadata.unsetBloom_filter_offset();
    metadata.unsetBloom_filter_length();
    return new Chunk(moved(metadata, -start), bytes);
  }

  private static ColumnMetaData moved(ColumnMetaData metadata, long distance) {
    if (metadata.isSetDictionary_page_offset()) {
      metadata.setDictionary_page_offset(metadata.getDictionary_page_offset() + distance);
    }
    return metadata.setData_page_offset(metadata.getData_page_offset() + distance);
  }

  /** Fewer rows at the end, or once they have passed so many bytes. */
  private List<Rows> take(int wanted, long mostBytes) {
    List<Rows> rows = new ArrayList<>();
    for (long left = wanted, bytes = 0; left > 0 && bytes < mostBytes && piece != null; ) {
      int count = (int) Math.min(left, piece.rows() - rowInPiece);
      if (count == 0) {
        piece = pieces.get();
        rowInPiece = 0;
      } else {
        long fitting = (mostBytes - bytes) / Math.max(1, piece.bytes() / piece.rows());
        count = Math.clamp(fitting, 1, count);
        rows.add(new Rows(piece, rowInPiece, rowInPiece + count));
        bytes += (long) piece.bytes() * count / piece.rows();
        rowInPiece += count;
        left -= count;
      }
    }
    return rows;
  }

  private void begin(List<Chunk> copied, List<Rows> rows, OutputStream out) throws IOException {
    while (encoding.size() == groupsAtOnce || (!encoding.isEmpty() && encoding.peek().isDone())) {
      append(Futures.await(encoding.remove()), out);
    }
    encoding.add(CompletableFuture.supplyAsync(() -> encode(copied, rows)));
  }

  private List<Chunk> encode(List<Chunk> copied, List<Rows> rows) {
    List<Chunk> chunks = new ArrayList<>(copied);
    ParquetChunks encoder = new ParquetChunks(rows);
    try {
      for (int index = 0; index < columns.size(); index++) {
        chunks.add(encoder.encode(index, columns.get(index)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return chunks;
  }

  private void append(List<Chunk> chunks, OutputStream out) throws IOException {
    RowGroup group = new RowGroup().setNum_rows(chunks.getLast().metadata().getNum_values());
    long bytes = 0;
    for (Chunk chunk : chunks) {
      group.addToColumns(new ColumnChunk(0).setMeta_data(moved(chunk.metadata(), position)));
      bytes += chunk.metadata().getTotal_uncompressed_size();
      out.write(chunk.bytes());
      position += chunk.bytes().length;
    }
    groups.add(group.setTotal_byte_size(bytes));
  }

  private long finish(FileMetaData footer, Map<String, String> notes, OutputStream out)
      throws IOException {
    while (!encoding.isEmpty()) {
      append(Futures.await(encoding.remove()), out);
    }
    SchemaElement root = footer.getSchema().getFirst();
    root.setNum_children(root.getNum_children() + columns.size());
    for (Field column : columns) {
      footer.addToSchema(ParquetChunks.describe(column));
      if (footer.isSetColumn_orders()) {
        footer.addToColumn_orders(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()));
      }
    }
    notes.forEach(
        (key, value) -> footer.addToKey_value_metadata(new KeyValue(key).setValue(value)));
    footer
        .setRow_groups(groups)
        .setNum_rows(groups.stream().mapToLong(RowGroup::getNum_rows).sum());
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    Util.writeFileMetaData(footer.setCreated_by("furrow version 1 (build 1)"), encoded);
    encoded.writeTo(out);
    new DataOutputStream(out).writeInt(Integer.reverseBytes(encoded.size()));
    out.write(MAGIC);
    return footer.getNum_rows();
  }
}
