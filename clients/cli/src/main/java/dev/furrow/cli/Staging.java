package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FileDigests;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.files.InputFile;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A load that has begun: stages files into it, and publishes it. */
final class Staging {
  /** Publishing first compares the load with every row that it replaces. */
  private static final Duration PUBLISH_PATIENCE = Duration.ofHours(2);

  private final Session session;
  private final long id;
  private final LoadRequest request;

  private Staging(Session session, long id, LoadRequest request) {
    this.session = session;
    this.id = id;
    this.request = request;
  }

  static Staging begin(Session session, LoadRequest request) {
    return new Staging(session, session.client().begin(request).id(), request);
  }

  /** A load that any process began. */
  static Staging join(Session session, long id) {
    JsonNode load = session.client().get(path(id));
    return new Staging(session, id, Json.MAPPER.treeToValue(load, LoadRequest.class));
  }

  static String path(long id) {
    return "/v1/loads/" + id;
  }

  static List<LoadRequest.File> digests(Session session, List<InputFile> files) {
    return files.parallelStream()
        .map(
            file ->
                new LoadRequest.File(
                    session.buckets().shown(file.path().toString()), file.sha256()))
        .toList();
  }

  long id() {
    return id;
  }

  /**
   * Sends the files as the load's first run would have, unless it got to the end, and publishes.
   */
  void resume(List<InputFile> files, RowOptions options, PublishOptions publishing) {
    if (!request.files().isEmpty()) {
      List<LoadRequest.File> digests = digests(session, files);
      requireSameFiles(digests);
      if (request.options() != null) {
        KeptOptions kept = KeptOptions.decode(request.options());
        kept.requireSameArrangement(files, digests);
        kept.restoreInto(options, publishing);
      }
    }
    JsonNode load = session.client().get(path(id));
    switch (load.path("status").asString()) {
      case "staging" -> publish(publishing, stage(files, options));
      case "sealed" -> publishSealed(publishing, check(files, options), load.path("rows"));
      default -> publish(publishing, null);
    }
  }

  /**
   * It takes no more rows. Only the process that sent them all may allow for repeats, or chunks
   * that came twice would stand in for one that never came. So its count stays, or is made exact.
   */
  private void publishSealed(PublishOptions options, long inFiles, JsonNode stated) {
    Load.Options settings = options.settings(/* keepLastDuplicate= */ true);
    boolean stays = request.files().isEmpty() || stated.asLong(-1) == inFiles;
    publish(stays ? settings : settings.withRows(inFiles));
  }

  private void requireSameFiles(List<LoadRequest.File> digests) {
    List<LoadRequest.File> named = request.files();
    // A long list ends with one entry that stands for all.
    String given = combined(digests);
    if (!given.equals(combined(named)) && !given.equals(named.getLast().sha256())) {
      throw FurrowException.badInput(
          "these are not the files that load %d began with; see: furrow loads show %d"
              .formatted(id, id));
    }
  }

  private static String combined(List<LoadRequest.File> files) {
    return FileDigests.combined(files.stream().map(LoadRequest.File::sha256));
  }

  /** Reads every row, sends none, and returns how many there are. */
  long check(List<InputFile> files, RowOptions options) {
    return input(files, options).check();
  }

  long stage(List<InputFile> files, RowOptions options) {
    RowInput input = input(files, options);
    long rows = input.send(session.client().load(id)::stageAsync).rows();
    input.noteColumns();
    return rows;
  }

  /**
   * For files that this process sent. {@link Upload} keeps their order, so the later row wins.
   *
   * @param sent how many rows they had; null if an earlier run sent them
   */
  void publish(PublishOptions options, @Nullable Long sent) {
    Load.Options settings = options.settings(/* keepLastDuplicate= */ true);
    // A load that named no files may have other writers, whose rows are not in this count.
    publish(sent == null || request.files().isEmpty() ? settings : settings.withRowsRead(sent));
  }

  void publish(Load.Options settings) {
    Request publish = Request.post(path(id) + "/publish", Body.json(settings));
    try {
      JsonNode report =
          session.client().send(publish.withTimeout(PUBLISH_PATIENCE)).orThrow().json();
      String outcome =
          settings.dryRun()
              ? "This was a dry run."
              : "Published load " + id + " at " + report.path("accepted_at").asString() + ".";
      session.output().result(report, LoadReports.describe(report) + "\n" + outcome);
      if (report.has("warning")) {
        session.output().note("Warning: " + report.get("warning").asString());
      }
    } catch (FurrowException e) {
      throw !settings.dryRun() && (e.code() == ErrorCode.REFUSED || e.code().retryable())
          ? Advice.add(e, "What was staged is kept: furrow loads show|publish|abandon " + id)
          : e;
    }
  }

  /** If this fails, the load stays unpublished, which is as harmless. */
  void discard() {
    try {
      session.client().load(id).abandon();
    } catch (FurrowException e) {
      session.output().note("Load " + id + " is still open; see: furrow loads abandon " + id);
    }
  }

  private RowInput input(List<InputFile> files, RowOptions options) {
    TableCommand.Columns table = TableCommand.columns(session.client(), request.target());
    TableSchema schema = options.applyTo(table.schema(), session.client());
    Supplier<RowReader> readers =
        () ->
            request.kind() == LoadState.Kind.IMPORT
                ? RowReader.forImport(schema)
                : new RowReader(schema);

    int covered = session.client().get(path(id)).path("field_count").asInt();
    Omissible omissible = table.omissible().inLoad(schema, covered);
    Consumer<Row> check = timeCheck(table);
    return new RowInput(
        files, readers, omissible, options, (row, _) -> check.accept(row), session.output());
  }

  private Consumer<Row> timeCheck(TableCommand.Columns table) {
    Consumer<Row> ofTable = table.timeCheck(session.client());
    if (request.kind() == LoadState.Kind.PATCH || request.from() == null || request.to() == null) {
      return ofTable;
    }
    TimeRange range = new TimeRange(request.from(), request.to());
    Consumer<Row> ofLoad = row -> RowChecks.requireWithin(table.schema(), row.eventTime(), range);
    return ofLoad.andThen(ofTable);
  }
}
