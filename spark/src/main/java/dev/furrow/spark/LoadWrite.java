package dev.furrow.spark;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.Request;
import dev.furrow.core.Json;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.spark.TaskWriter.Staged;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The driver's part: it begins one load, and publishes it when every task has staged its rows. */
final class LoadWrite implements BatchWrite {
  private static final Logger LOG = LoggerFactory.getLogger(LoadWrite.class);

  private static final Duration COMPARISON = Duration.ofHours(2);

  private final Settings settings;
  private final StructType columns;
  private long loadId;

  LoadWrite(Settings settings, StructType columns) {
    this.settings = settings;
    this.columns = columns;
  }

  @Override
  public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    try (FurrowClient client = settings.connect()) {
      byte[] schema =
          Json.bytes(client.get("/v1/tables/" + Request.escape(settings.target())).get("schema"));
      // Fails here, before any task runs, if the columns don't fit.
      var converter =
          new RowConverter(Json.read(schema, TableSchema.class), settings.isImport(), columns);
      if (!converter.ignoredColumns().isEmpty()) {
        LOG.warn(
            "Ignored, since {} does not declare them: {}",
            settings.target(),
            converter.ignoredColumns());
      }
      loadId = client.begin(settings.load()).id();
      return new TaskWriter.Factory(settings, loadId, schema, columns);
    }
  }

  @Override
  public void commit(WriterCommitMessage[] messages) {
    List<Staged> tasks = Arrays.stream(messages).map(Staged.class::cast).toList();
    long rows = tasks.stream().mapToLong(Staged::rows).sum();
    try (FurrowClient client = settings.connect()) {
      // The count also shows rows that a dead executor staged, and that its retry did not repeat.
      // A frame's own repeats would leave room for those, so none may come with them.
      boolean hasLeftovers = tasks.stream().anyMatch(Staged::isRetry) && rowsSent(client) > rows;
      Load.Options options = settings.publishing();
      Load.Options counted = hasLeftovers ? options.withRows(rows) : options.withRowsRead(rows);
      LOG.info("Published {}", client.load(loadId).publish(counted));
    }
  }

  private long rowsSent(FurrowClient client) {
    Request dryRun =
        Request.post("/v1/loads/" + loadId + "/publish", Body.json(Map.of("dry_run", true)));
    return client
        .send(dryRun.withTimeout(COMPARISON))
        .orThrow()
        .json()
        .required("rows_sent")
        .asLong();
  }

  @Override
  public void abort(WriterCommitMessage[] messages) {
    if (loadId != 0) {
      try (FurrowClient client = settings.connect()) {
        client.load(loadId).abandon();
      }
    }
  }
}
