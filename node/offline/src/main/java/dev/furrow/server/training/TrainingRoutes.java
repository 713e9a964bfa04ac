package dev.furrow.server.training;

import static dev.furrow.server.http.Bodies.required;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Plan;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.DefinitionFiles;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.LargeBodies;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Room;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.DraftViews;
import dev.furrow.server.serving.PlanGrants;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A client pins a snapshot, then sends its labels piece by piece, to any nodes. No node keeps
 * anything between the calls, so a set of any size takes bounded memory and survives any failure.
 */
public final class TrainingRoutes implements RouteGroup {
  private static final int BYTES_PER_CELL = 32;

  /** About what one call holds at its peak, in answers, vectors and the stream. */
  private static final long BYTES_PER_CALL = Training.MAX_CELLS * (long) BYTES_PER_CELL;

  private static final int CALLS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_CALL, 1, 16);

  private record Order(
      @Nullable String model,
      @Nullable Integer version,
      @Nullable List<String> features,
      @Nullable List<SourceFile> definitions,
      @Micros long snapshot,
      boolean hindsight,
      @Nullable JsonNode labels,
      byte @Nullable [] encodedLabels,
      byte @Nullable [] arrowLabels) {}

  private record Column(String name, String feature, ColumnType type) {}

  /**
   * @param entities the columns with the keys of the other entity types
   * @param inputs the fields that a label needs, which end with those columns
   * @param marksUnknown whether the rows end with a column for keys that no table has
   * @param takesArrow whether every node reads labels as Arrow
   */
  private record Outline(
      @Micros long snapshot,
      String entityColumn,
      List<String> entities,
      List<Field> inputs,
      List<Column> columns,
      int maxRows,
      boolean marksUnknown,
      boolean takesArrow) {}

  private final Timeline timeline;
  private final LargeBodies largeBodies;
  private final Workers workers;
  private final Training training;
  private final Disclosures disclosures;

  /** A quarter more than the largest calls take, so that a small one never waits for them. */
  private final Room memory =
      new Room(CALLS * BYTES_PER_CALL + BYTES_PER_CALL / 4, "training calls are under way");

  /** A team's further calls wait unparsed. */
  private final Map<Account, Semaphore> turns = new ConcurrentHashMap<>();

  public TrainingRoutes(
      Timeline timeline,
      LargeBodies largeBodies,
      Workers workers,
      Training training,
      Disclosures disclosures) {
    this.disclosures = disclosures;
    this.timeline = timeline;
    this.largeBodies = largeBodies;
    this.workers = workers;
    this.training = training;
  }

  @Override
  public void addTo(Routes routes) {
    routes.post("/v1/training-sets", Access.role(Role.READER), this::outline).onlyReads();
    routes
        .post("/v1/training-sets/rows", Access.role(Role.READER), this::rows)
        .onlyReads()
        .bodyLimit(Bodies.ROWS_LIMIT);
  }

  private Outline outline(Request request) {
    Order order = largeBodies.parse(request, Order.class);
    Recipe recipe =
        recipe(
            request,
            order,
            order.snapshot() == Times.NEVER ? Futures.await(timeline.barrier()) : order.snapshot());
    Plan plan = training.plan(recipe);
    Restrictions.on(training.catalog(recipe), recipe.refs()).require(request.actor());
    List<Column> columns =
        IntStream.range(0, plan.size())
            .mapToObj(
                i ->
                    new Column(
                        recipe.columns().get(i).label(),
                        plan.refs().get(i).toString(),
                        ColumnType.of(plan.type(i))))
            .toList();
    return new Outline(
        recipe.snapshot(),
        recipe.entityColumn(training.catalog(recipe)),
        plan.otherTypes(),
        plan.labelFields(),
        columns,
        training.advisedRows(recipe),
        marksUnknown(recipe),
        timeline.catalog().cluster().level().isAtLeast(Level.V0_6));
  }

  /** By the snapshot, so that every node gives a set the same columns, also when it is rebuilt. */
  private boolean marksUnknown(Recipe recipe) {
    return timeline.catalog().cluster().follows(Level.V0_6, recipe.snapshot());
  }

  private Response rows(Request request) throws InterruptedException {
    Semaphore turn =
        turns.computeIfAbsent(request.ticket().team(), _ -> new Semaphore(CALLS, true));
    turn.acquire();
    try {
      request.ticket().check();
      Order order = largeBodies.parse(request, Order.class);
      if (order.snapshot() == Times.NEVER) {
        throw FurrowException.badInput(
            "field snapshot is required; POST /v1/training-sets pins one");
      }
      Recipe recipe = recipe(request, order, order.snapshot());
      RowBatch labels = labels(order, recipe);
      Grant grant =
          new Grant(
              request.actor(),
              Way.TRAINING_SET,
              Restrictions.on(training.catalog(recipe), recipe.refs()),
              recipe.snapshot());
      try (var _ = memory.take(bytesFor(recipe, labels.size()), Ticket.FOREVER)) {
        boolean marksUnknown = marksUnknown(recipe);
        TrainingRows rows =
            marksUnknown
                ? training.evaluateFindingUnknown(recipe, labels)
                : training.evaluate(recipe, labels);
        byte[] stream =
            Futures.await(
                workers
                    .background()
                    .run(request.ticket(), () -> ArrowRows.encode(recipe, rows, marksUnknown)));
        new PlanGrants(disclosures, grant, training.catalog(recipe), training.plan(recipe))
            .recordAll(IntStream.range(0, labels.size()).mapToObj(labels::entity), rows.others());
        return Response.of(ArrowRows.MEDIA_TYPE, stream);
      }
    } finally {
      turn.release();
    }
  }

  private long bytesFor(Recipe recipe, long labels) {
    Plan plan = training.plan(recipe);
    long row =
        IntStream.range(0, plan.size())
            .mapToLong(
                i ->
                    plan.type(i).equals(FieldType.STRING)
                        ? 3L * RowReader.MAX_TEXT_BYTES
                        : BYTES_PER_CELL)
            .sum();
    return Math.min(BYTES_PER_CALL, labels * Math.max(16 * BYTES_PER_CELL, row));
  }

  private Recipe recipe(Request request, Order order, long snapshot) {
    Recipe recipe = recipe(order, snapshot);
    List<SourceFile> files = order.definitions();
    if (order.hindsight()
        && (files != null || !timeline.catalog().cluster().level().isAtLeast(Level.V0_6))) {
      throw FurrowException.refused(
          "hindsight takes no definitions, and needs any upgrade to be finished");
    }
    if (files == null) {
      return order.hindsight() ? recipe.withHindsight() : recipe;
    }
    if (order.model() != null) {
      throw FurrowException.badInput(
          "definitions go with features; a model pins only what is applied");
    }
    Catalog catalog = timeline.currentCatalog();
    return recipe.trying(
        largeBodies.plan(
            request,
            () ->
                DraftViews.of(
                    catalog,
                    DefinitionFiles.parse(request, "definitions", files),
                    recipe.refs(),
                    timeline.now(),
                    snapshot)));
  }

  private Recipe recipe(Order order, long snapshot) {
    if (snapshot == Times.BEGINNING
        || (snapshot > timeline.time() && snapshot > Futures.await(timeline.barrier()))) {
      throw FurrowException.refused(
          "the snapshot is not a committed instant; the newest is "
              + Times.format(timeline.time()));
    }
    List<String> features = order.features();
    if ((order.model() == null) == (features == null || features.isEmpty())) {
      throw FurrowException.badInput("give either model and version, or features");
    }
    return order.model() != null
        ? Recipe.ofModel(
            timeline.catalog(), order.model(), required(order.version(), "version"), snapshot)
        : Recipe.ofFeatures(
            required(features, "features").stream()
                .map(text -> required(text, "features"))
                .toList(),
            snapshot);
  }

  private RowBatch labels(Order order, Recipe recipe) {
    TableSchema schema =
        TableSchema.view(
            0,
            "labels",
            recipe.entityColumn(training.catalog(recipe)),
            training.plan(recipe).labelFields());
    List<String> keyFields = training.plan(recipe).otherTypes();
    return order.arrowLabels() instanceof byte[] stream
        ? Labels.readArrow(schema, keyFields, stream)
        : Labels.read(schema, keyFields, order.labels(), order.encodedLabels());
  }
}
