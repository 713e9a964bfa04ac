package dev.furrow.server.loads;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.registry.UnseenField;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.ingest.DefinitionLease;
import dev.furrow.server.ingest.HiddenRows;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Watermarks;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows a table's columns, what its loads and stream cover, and how far it lags. */
public final class TableRoutes implements RouteGroup {
  /** Writers come here for the schema, so a dead shard must not keep them waiting. */
  private static final long PATIENCE_SECONDS = 3;

  record Question(int tableId, @Micros long time) {}

  record Standing(@Micros long watermark, long hiddenRows) {}

  /** The watermark, lag and hidden rows are left out while some shard does not answer. */
  private record Described(
      TableSchema schema,
      String team,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String description,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean retired,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration retention,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String retainedFrom,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String origin,
      boolean fixedEntity,
      Omissible omissible,
      List<String> problems,
      Coverage coverage,
      List<TimeRange> gaps,
      List<GapStanding> streamGaps,
      @Nullable String watermark,
      @Nullable Long lagMs,
      @Nullable Long hiddenRows,
      @Nullable String warning,
      @Nullable Object kafka) {}

  private final Timeline timeline;
  private final Function<Table, ?> topicReports;
  private final ShardCall<Question, Standing> standing;

  public TableRoutes(Timeline timeline, ShardCalls calls, Function<Table, ?> topicReports) {
    this.timeline = timeline;
    this.topicReports = topicReports;
    standing =
        calls.json(
            "table-standing",
            ShardCalls.Pace.INTERACTIVE,
            Question.class,
            Standing.class,
            (_, store, asked) ->
                new Standing(
                    Watermarks.of(timeline.catalog(), asked.tableId(), store, asked.time()),
                    HiddenRows.inShard(timeline.catalog().history(asked.tableId()), store)));
  }

  @Override
  public void addTo(Routes routes) {
    routes
        .get(
            "/v1/tables/{target}",
            Access.ANY_TOKEN,
            request -> describe(request.parameter("target")))
        .skipsBarrier();
  }

  private Described describe(String target) {
    Table table = DefinitionLease.catalog(timeline).table(target);
    long time = timeline.time();
    Catalog catalog = timeline.catalog();
    TableHistory history = catalog.history(table.id());
    Standing all = overAllShards(new Question(table.id(), time));
    long watermark = all == null ? Times.BEGINNING : history.watermark(all.watermark(), time);
    boolean known = watermark != Times.BEGINNING;
    Coverage coverage = history.coverage(time);
    long start = Math.min(coverage.start(), history.losses(time).refused().start());
    long horizon = catalog.horizon(table.id());
    return new Described(
        table.schema(),
        table.team(),
        catalog.description(table.name()),
        catalog.isRetired(table.name()),
        catalog.retentionOf(table.id()),
        horizon == Times.BEGINNING ? null : Times.format(horizon),
        table.origin() == Times.BEGINNING ? null : Times.format(table.origin()),
        table.hasFixedEntity(),
        catalog.omissible(table),
        UnseenField.of(catalog, table).stream().map(UnseenField::problem).toList(),
        coverage,
        coverage.gaps(new TimeRange(start, Times.NEVER)),
        history.standings(time).reversed(),
        known ? Times.format(watermark) : null,
        known
            ? catalog.cluster().clock().realLag(Math.max(0, time - watermark), time)
                / Times.MILLISECOND
            : null,
        all == null ? null : all.hiddenRows(),
        all == null || all.hiddenRows() == 0 ? null : HiddenRows.ADVICE,
        table.kafka() == null ? null : topicReports.apply(table));
  }

  private @Nullable Standing overAllShards(Question question) {
    try {
      List<Standing> shards =
          Futures.awaitAll(
                  standing.startOnAll(question.time(), question).stream()
                      .map(answer -> answer.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS))
                      .toList())
              .stream()
              .flatMap(List::stream)
              .toList();
      return new Standing(
          shards.stream().mapToLong(Standing::watermark).min().orElseThrow(),
          shards.stream().mapToLong(Standing::hiddenRows).sum());
    } catch (FurrowException e) {
      if (!e.code().retryable()) {
        throw e;
      }
      return null;
    }
  }
}
