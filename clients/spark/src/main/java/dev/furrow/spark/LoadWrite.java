package dev.furrow.spark;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.connector.distributions.Distribution;
import org.apache.spark.sql.connector.distributions.Distributions;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.SortDirection;
import org.apache.spark.sql.connector.expressions.SortOrder;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.RequiresDistributionAndOrdering;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The driver's part: it begins one load, and publishes it when every task has staged its rows.
 *
 * <p>Only an exact count of the different rows shows one that a dead executor staged and its retry
 * did not repeat. So Spark is asked to put a row's repeats next to each other, in one task.
 */
final class LoadWrite implements RequiresDistributionAndOrdering, BatchWrite {
  private static final Logger LOG = LoggerFactory.getLogger(LoadWrite.class);

  private final Settings settings;
  private final LoadRequest request;
  private final StructType columns;
  private final List<NamedReference> identity;
  private long loadId;

  LoadWrite(Settings settings, StructType columns) {
    this.settings = settings;
    this.columns = columns;
    request = settings.load();
    try (FurrowClient client = settings.connect()) {
      // Fails here, before any task runs, if the columns don't fit.
      identity =
          tasks(client).converter().identityColumns().stream()
              .map(name -> Expressions.column("`" + name.replace("`", "``") + "`"))
              .toList();
    }
  }

  /** By the table's definition as it is now. */
  private TaskWriter.Factory tasks(FurrowClient client) {
    JsonNode table = client.get("/v1/tables/" + Request.escape(settings.target()));
    byte[] schema = Json.bytes(table.get("schema"));
    return new TaskWriter.Factory(
        settings, loadId, schema, Json.bytes(table.get("omissible")), columns);
  }

  /** By entity alone, so that a row whose id is drawn afresh still goes to the same task. */
  @Override
  public Distribution requiredDistribution() {
    return Distributions.clustered(new Expression[] {identity.get(0)});
  }

  @Override
  public SortOrder[] requiredOrdering() {
    return identity.stream()
        .map(column -> Expressions.sort(column, SortDirection.ASCENDING))
        .toArray(SortOrder[]::new);
  }

  @Override
  public BatchWrite toBatch() {
    return this;
  }

  @Override
  public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    try (FurrowClient client = settings.connect()) {
      loadId = client.begin(request).id();
      // The load covers the fields that the table has gained during the shuffle.
      TaskWriter.Factory tasks = tasks(client);
      List<String> ignored = tasks.converter().ignoredColumns();
      if (!ignored.isEmpty()) {
        LOG.warn("Ignored, since {} does not declare them: {}", settings.target(), ignored);
      }
      return tasks;
    } catch (FurrowException e) {
      abort(new WriterCommitMessage[0]); // Spark does that only once tasks have started.
      throw e;
    }
  }

  @Override
  public void commit(WriterCommitMessage[] messages) {
    long rows = Arrays.stream(messages).mapToLong(task -> ((TaskWriter.Staged) task).rows()).sum();
    try (FurrowClient client = settings.connect()) {
      LOG.info("Published {}", client.load(loadId).publish(settings.publishing().withRows(rows)));
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.REFUSED) {
        throw e;
      }
      String advice =
          ". The job abandons this load, so `furrow loads publish` can't follow; run the job again";
      throw new FurrowException(e.code(), e.getMessage() + advice, e.reasons());
    }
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
