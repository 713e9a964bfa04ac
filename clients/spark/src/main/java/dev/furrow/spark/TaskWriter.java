package dev.furrow.spark;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.core.Json;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;

/**
 * One task's part. Rows wait on the executor's disk until Spark lets this attempt commit, so that a
 * failed or speculative attempt stages nothing.
 */
final class TaskWriter implements DataWriter<InternalRow> {
  private static final int CHUNK_BYTES = 4 << 20;

  record Factory(
      Settings settings, long loadId, byte[] schema, byte[] omissible, StructType columns)
      implements DataWriterFactory {
    @Override
    public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
      return new TaskWriter(this);
    }

    /** Throws BAD_INPUT if the columns don't fit the table. */
    RowConverter converter() {
      var converter =
          new RowConverter(Json.read(schema, TableSchema.class), settings.isImport(), columns);
      converter.requireNoDoubtfulColumn(Json.read(omissible, Omissible.class));
      return converter;
    }
  }

  /** How many different rows a task staged. */
  record Staged(long rows) implements WriterCommitMessage {}

  private final Factory job;
  private final TableSchema table;
  private final RowConverter converter;
  private final List<Path> chunks = new ArrayList<>();
  private RowBatch.Builder batch;
  private List<String> lastIdentity = List.of();
  private long rows;

  private TaskWriter(Factory job) {
    this.job = job;
    table = Json.read(job.schema(), TableSchema.class);
    converter = job.converter();
    batch = RowBatch.builder(table);
  }

  @Override
  public void write(InternalRow row) throws IOException {
    List<String> identity = converter.identityOf(row);
    if (!identity.equals(lastIdentity)) {
      lastIdentity = identity;
      rows++;
    }
    if (batch.add(converter.convert(row)).bytes() >= CHUNK_BYTES) {
      Path chunk = Files.createTempFile("furrow-", ".rows");
      chunks.add(chunk);
      Files.write(chunk, batch.build().encode());
      batch = RowBatch.builder(table);
    }
  }

  @Override
  public WriterCommitMessage commit() throws IOException {
    try (FurrowClient client = job.settings().connect()) {
      Load load = client.load(job.loadId());
      Body rest = Body.rows(batch.build(), converter.absentFields());
      for (Path chunk : chunks) {
        load.stage(new Body(rest.contentType(), Files.readAllBytes(chunk)));
      }
      if (batch.size() > 0) {
        load.stage(rest);
      }
    }
    return new Staged(rows);
  }

  @Override
  public void abort() {}

  @Override
  public void close() throws IOException {
    for (Path chunk : chunks) {
      Files.deleteIfExists(chunk);
    }
  }
}
