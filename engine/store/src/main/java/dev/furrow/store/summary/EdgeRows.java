package dev.furrow.store.summary;

import dev.furrow.core.LoadState;
import dev.furrow.store.Block;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockPacker;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;

/** The rows that a summary's record keeps: their times and some fields, without ids. */
final class EdgeRows {
  private static final int MAX_TEXT_BYTES = 128 << 10;

  private final Dictionaries dictionaries;
  private final int[] columns;
  private final int width;
  private final Rows rows = new Rows();
  private final BlockHeader header = new BlockHeader();
  private final BlockPacker packer = new BlockPacker();
  private final Buffer body = new Buffer();

  EdgeRows(int[] fields, Dictionaries dictionaries) {
    this.dictionaries = dictionaries;
    columns = Arrays.stream(fields).map(field -> Columns.FIRST_FIELD + field).sorted().toArray();
    width = 1 + Arrays.stream(columns).max().orElse(Columns.FIRST_FIELD - 1);
    clear();
  }

  void clear() {
    rows.reset(width, dictionaries);
  }

  boolean areTextsTooLong() {
    return rows.texts().size() > MAX_TEXT_BYTES;
  }

  void add(BlockView block, int from, int to) {
    if (!areTextsTooLong()) {
      rows.appendWithoutIds(block.columns(), from, to, columns);
    }
  }

  void writeTo(Buffer record) {
    record.varint(Math.ceilDiv(rows.size(), Block.MAX_ROWS));
    for (int from = 0; from < rows.size(); from += Block.MAX_ROWS) {
      header.describe(rows, from, Math.min(rows.size(), from + Block.MAX_ROWS), LoadState.STREAMED);
      body.truncate(0);
      packer.pack(rows, from, header, body);
      record.varint(header.rows);
      record.varint(Buffer.zigzag(header.minTime));
      record.varint(header.maxTime - header.minTime);
      record.varint(body.size());
      record.append(body.bytes(), 0, body.size());
    }
  }
}
