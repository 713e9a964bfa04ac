package dev.furrow.server.gates;

import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Plan;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.scoresets.TableKeys;
import dev.furrow.server.serving.Others;
import dev.furrow.server.serving.PlanGrants;
import dev.furrow.server.training.Recipe;
import dev.furrow.server.training.Training;
import dev.furrow.server.training.TrainingRows;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Samples a feature on each of the last days, from the rows that a training set would have. */
public final class DistributionRoutes implements RouteGroup {
  private static final int ENTITIES_PER_DAY = 1_000;
  private static final int DEFAULT_DAYS = 7;
  private static final int MAX_DAYS = 31;
  private static final int MOST_WAITING = 64;

  private record Order(List<Integer> tableIds, long time, long snapshot, int limit) {}

  private final Timeline timeline;
  private final Training training;
  private final Disclosures disclosures;
  private final ShardCall<Order, EntityKey[]> sample;

  /** Each holds one day's rows, which may take a 16th of the heap. */
  private final FairPool threads =
      FairPool.patient(1, 2, MOST_WAITING, Background.BULK.threads("distribution"));

  public DistributionRoutes(
      Timeline timeline, ShardCalls calls, Training training, Disclosures disclosures) {
    this.timeline = timeline;
    this.training = training;
    this.disclosures = disclosures;
    sample =
        calls.json(
            "sample-keys",
            ShardCalls.Pace.BACKGROUND,
            Order.class,
            EntityKey[].class,
            (_, store, order) -> sampleOf(store, order));
  }

  @Override
  public void addTo(Routes routes) {
    routes
        .get("/v1/features/{ref}/distribution", Access.role(Role.READER), this::answer)
        .takes("days");
  }

  private Distribution answer(Request request) {
    int days = request.intQuery("days", DEFAULT_DAYS);
    if (days < 1 || days > MAX_DAYS) {
      throw FurrowException.badInput("days must be from 1 to " + MAX_DAYS);
    }
    long snapshot = timeline.time();
    Recipe recipe = Recipe.ofFeatures(List.of(request.parameter("ref")), snapshot);
    Restrictions restrictions = Restrictions.on(timeline.catalog(), recipe.refs());
    var grant =
        new Disclosures.Grant(
            request.actor(), Disclosures.Way.DISTRIBUTION, restrictions, snapshot);
    return Futures.await(threads.run(request.ticket(), () -> measure(recipe, days, grant)));
  }

  private Distribution measure(Recipe recipe, int days, Disclosures.Grant grant) {
    Plan plan = training.plan(recipe);
    List<Table> tables = tablesToSample(plan);
    List<Integer> tableIds = tables.stream().map(Table::id).toList();
    List<String> keyColumns = tables.getFirst().schema().keyColumns();
    TableSchema schema =
        TableSchema.view(0, "labels", Objects.requireNonNull(plan.subject()), plan.labelFields());
    int limit = Math.ceilDiv(ENTITIES_PER_DAY, timeline.shardMap().count());
    List<Distribution.Values> measured = new ArrayList<>();
    List<Distribution.Day> unmeasured = new ArrayList<>();
    Set<EntityKey> disclosed = new HashSet<>();
    Set<Others> linked = new HashSet<>();
    for (int ago = days; ago >= 0; ago--) {
      Ticket.current().check();
      long time = recipe.snapshot() - ago * Times.DAY;
      List<EntityKey> keys =
          sample
              .onAll(recipe.snapshot(), new Order(tableIds, time, recipe.snapshot(), limit))
              .stream()
              .flatMap(Stream::of)
              .toList();
      if (keys.isEmpty()) {
        unmeasured.add(Distribution.Day.unmeasured(time, "no entity had a row"));
        continue;
      }
      RowBatch labels = TableKeys.asRows(keys, keyColumns, schema, time);
      try {
        TrainingRows rows = Unmeasurable.ifRefused(() -> training.evaluate(recipe, labels)).kept();
        if (rows.size() == 0) {
          throw new Unmeasurable("every row is gone");
        }
        measured.add(Distribution.Values.of(time, rows, plan.type(0).equals(FieldType.STRING)));
        rows.others().forEach(found -> linked.add(found.withoutValues()));
        IntStream.range(0, labels.size()).mapToObj(labels::entity).forEach(disclosed::add);
      } catch (Unmeasurable _) {
        // The refusal's own words name an entity.
        unmeasured.add(Distribution.Day.unmeasured(time, "the feature was not available"));
      }
    }
    new PlanGrants(disclosures, grant, timeline.catalog(), plan)
        .recordAll(disclosed.stream(), List.copyOf(linked));
    return Distribution.of(measured, unmeasured);
  }

  /** Those of its tables whose key is all that the plan needs. Throws REFUSED if there is none. */
  private List<Table> tablesToSample(Plan plan) {
    Set<String> needed = new HashSet<>(plan.otherTypes());
    Stream.ofNullable(plan.subject()).forEach(needed::add);
    List<Table> tables =
        timeline.catalog().tablesBehind(plan.refs()).stream()
            .filter(table -> needed.equals(Set.copyOf(table.schema().keyColumns())))
            .toList();
    if (tables.isEmpty() || !plan.inputs().isEmpty()) {
      throw FurrowException.refused(
          "the feature %s depends on a request's inputs or on its other keys, so it has no distribution of its own; a monitor shows its drift"
              .formatted(plan.refs().getFirst()));
    }
    List<String> inOrder = tables.getFirst().schema().keyColumns();
    return tables.stream().filter(table -> table.schema().keyColumns().equals(inOrder)).toList();
  }

  /** The least hashes, so that the days share their entities and chance adds little drift. */
  private EntityKey[] sampleOf(ShardStore store, Order order) {
    Sight sight = Sight.at(order.snapshot(), timeline.catalog()::loadStates);
    Set<EntityKey> keys = new HashSet<>();
    for (int tableId : order.tableIds()) {
      long from = store.archived().localFrom(tableId);
      if (from <= order.time()) {
        keys.addAll(
            store.keys(tableId, new TimeRange(from, order.time() + 1), sight, 0, order.limit()));
      }
    }
    return keys.stream()
        .sorted(Comparator.comparing(EntityKey::hash, Long::compareUnsigned))
        .limit(order.limit())
        .toArray(EntityKey[]::new);
  }
}
