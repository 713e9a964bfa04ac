package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Verifies the checksums that Spark and others give Parquet's pages. DuckDB ignores them. */
final class PageChecksums {
  /** One column's pages in one row group. */
  record Chunk(String column, long offset, long values) {}

  private PageChecksums() {}

  static void verify(Path file, List<Chunk> chunks) {
    try (FileChannel channel = FileChannel.open(file)) {
      for (Chunk chunk : chunks) {
        InputStream pages = Channels.newInputStream(channel.position(chunk.offset()));
        if (!isIntact(new BufferedInputStream(pages), chunk.values())) {
          throw FurrowException.badInput(
              "the file is damaged: a page of the column %s fails its checksum"
                  .formatted(chunk.column()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
