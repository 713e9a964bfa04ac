package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Arrays;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;

/** The result of a query of a Parquet file, a chunk at a time. */
final class ParquetScan implements AutoCloseable {
  private static final int CHUNK_ROWS = 2048;

  /** Some rows, which are not none. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Chunk(int rows, ParquetValues[] columns) {
    long bytes() {
      return Arrays.stream(columns).mapToLong(ParquetValues::bytes).sum();
    }
  }

  private final BufferAllocator memory = new RootAllocator();
  private final ArrowReader result;
  private final long totalRows;

  ParquetScan(Duck duck, String query, long totalRows) throws SQLException {
    this.totalRows = totalRows;
    result = duck.stream(query, memory, CHUNK_ROWS);
  }

  /** Call it only while the footer promises more rows. */
  Chunk next() {
    try {
      while (result.loadNextBatch()) {
        VectorSchemaRoot batch = result.getVectorSchemaRoot();
        if (batch.getRowCount() > 0) {
          return new Chunk(
              batch.getRowCount(),
              batch.getFieldVectors().stream()
                  .map(ParquetValues::new)
                  .toArray(ParquetValues[]::new));
        }
      }
    } catch (IOException _) {
      // Its text speaks of the driver and of scratch files.
    }
    throw FurrowException.badInput(
        "the file is damaged from about here on; it should have " + totalRows + " rows");
  }

  @Override
  public void close() {
    try (memory) {
      result.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
