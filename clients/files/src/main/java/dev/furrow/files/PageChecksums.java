package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Verifies the checksums that Spark and others give Parquet's pages. DuckDB ignores them. */
final class PageChecksums {
  /** The footer's length, and the magic number. */
  private static final int TAIL_BYTES = 8;

  private PageChecksums() {}

  static void verify(Path file) {
    try (FileChannel channel = FileChannel.open(file)) {
      for (ColumnMetaData chunk : chunksOf(channel)) {
        if (!isIntact(from(startOf(chunk), channel), chunk.getNum_values())) {
          throw FurrowException.badInput(
              "the file is damaged: a page of the column %s fails its checksum"
                  .formatted(String.join(".", chunk.getPath_in_schema())));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** DuckDB's parquet_metadata fails on statistics that it can't convert, in any column. */
  private static List<ColumnMetaData> chunksOf(FileChannel channel) throws IOException {
    return footerOf(channel).getRow_groups().stream()
        .flatMap(group -> group.getColumns().stream())
        .map(ColumnChunk::getMeta_data)
        .filter(chunk -> chunk.getNum_values() > 0)
        .toList();
  }

  static FileMetaData footerOf(FileChannel channel) throws IOException {
    long tail = channel.size() - TAIL_BYTES;
    int length = Integer.reverseBytes(new DataInputStream(from(tail, channel)).readInt());
    return Util.readFileMetaData(from(tail - length, channel));
  }

  /** Some writers give 0 as the offset of a dictionary that is not there. */
  static long startOf(ColumnMetaData chunk) {
    long dictionary = chunk.getDictionary_page_offset();
    long data = chunk.getData_page_offset();
    return dictionary == 0 ? data : Math.min(dictionary, data);
  }

  private static InputStream from(long offset, FileChannel channel) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(channel.position(offset)));
  }

  /** It stops at a page without a checksum, since a writer gives one to all or none. */
  private static boolean isIntact(InputStream pages, long values) {
    try {
      for (long left = values; left > 0; ) {
        PageHeader header = Util.readPageHeader(pages);
        if (!header.isSetCrc()) {
          return true;
        }
        CheckedInputStream body = new CheckedInputStream(pages, new CRC32());
        body.skipNBytes(header.getCompressed_page_size());
        if ((int) body.getChecksum().getValue() != header.getCrc()) {
          return false;
        }
        left -= valuesIn(header);
      }
      return true;
    } catch (IOException | RuntimeException unreadable) {
      return false;
    }
  }

  private static int valuesIn(PageHeader header) {
    if (header.isSetData_page_header_v2()) {
      return header.getData_page_header_v2().getNum_values();
    }
    return header.isSetData_page_header() ? header.getData_page_header().getNum_values() : 0;
  }
}
