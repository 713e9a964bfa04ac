package dev.furrow.server.serving;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.CompositeKey;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.LoadState;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.node.HeavyWork;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.timeline.Timeline;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.node.ObjectNode;

/** Shows every version of an entity's rows. */
public final class History implements RouteGroup {
  private static final int DEFAULT_ROWS = 10_000;
  private static final int MAX_ROWS = 100_000;

  /** An answer is put together in memory, so it ends sooner if its rows are wide or long. */
  public static final long MAX_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final long LIGHT_BYTES = 1 << 20;
  private static final int BYTES_PER_VALUE = 100;

  /**
   * One version of a row, as users see it.
   *
   * @param load null if streamed
   */
  public record Version(
      String target,
      @Micros long eventTime,
      @Nullable Object id,
      @Micros long acceptedAt,
      @Nullable Long load,
      RowVersion.Standing standing,
      boolean deleted,
      ObjectNode values) {

    /** About the memory that a row takes in an answer. */
    public static long weightOf(Table table, RowVersion row) {
      return (table.schema().fields().size() + 1L) * BYTES_PER_VALUE
          + row.values().stream()
              .mapToLong(value -> value instanceof String text ? 3L * text.length() : 0)
              .sum();
    }

    public static Version of(Table table, RowVersion row) {
      ObjectNode values = Json.MAPPER.createObjectNode();
      List<Field> fields = table.schema().fields();
      for (int i = 0; i < fields.size(); i++) {
        Field field = fields.get(i);
        values.putPOJO(
            field.name(),
            row.value(i) instanceof Long bits ? field.type().box(bits) : row.value(i));
      }
      Long load = row.loadId() == LoadState.STREAMED ? null : row.loadId();
      return new Version(
          table.name(),
          row.eventTime(),
          table.schema().hasIds() ? row.id() : null,
          row.acceptedAt(),
          load,
          row.standing(),
          row.retraction(),
          values);
    }
  }

  private record Query(
      EntityKey entity,
      @Nullable Entities entities,
      @Nullable String entityType,
      @Nullable String target,
      @Micros long from,
      @Micros long to,
      @Micros long asOf,
      int limit) {
    @JsonCreator
    Query {
      Bodies.required(entity, "entity");
      from = from == Times.NEVER ? Times.BEGINNING : from;
      limit = limit == 0 ? DEFAULT_ROWS : limit;
      if (limit < 0 || limit > MAX_ROWS) {
        throw FurrowException.badInput("limit must be from 1 to " + MAX_ROWS);
      }
    }

    /**
     * Joins a composite key, of which {@code entity} is the part that {@code entities} leaves out.
     */
    Query withWholeKey(Catalog catalog) {
      if (entities == null) {
        return this;
      }
      List<String> columns = catalog.table(Bodies.required(target, "target")).schema().keyColumns();
      List<@Nullable EntityKey> parts = new ArrayList<>();
      columns.forEach(column -> parts.add(entities.keys().getOrDefault(column, entity)));
      if (columns.stream().filter(entities.keys().keySet()::contains).count() < columns.size() - 1
          || !(CompositeKey.of(parts) instanceof EntityKey whole)) {
        throw FurrowException.badInput(target + " takes a key of each of " + columns);
      }
      return new Query(whole, null, entityType, target, from, to, asOf, limit);
    }
  }

  /** Writes rows as they are found, which takes a fraction of the memory of keeping them. */
  private static final class Page {
    final JsonGenerator out;
    final int limit;
    final boolean mayBeHeavy;
    int rows;
    long weight;
    boolean truncated;

    Page(JsonGenerator out, int limit, boolean mayBeHeavy) {
      this.out = out;
      this.limit = limit;
      this.mayBeHeavy = mayBeHeavy;
    }

    boolean add(Table table, RowVersion row) {
      weight += Version.weightOf(table, row);
      truncated = ++rows > limit || weight > MAX_BYTES;
      if (truncated) {
        return false;
      }
      if (weight > LIGHT_BYTES && !mayBeHeavy) {
        throw new HeavyWork();
      }
      out.writePOJO(Version.of(table, row));
      return true;
    }
  }

  private record Order(Actor recipient, Query query) {}

  private final Timeline timeline;
  private final Disclosures disclosures;
  private final ShardCall<byte[], byte[]> onAnyCopy;

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose takes up the inner future.
  public History(Timeline timeline, ShardCalls calls, Workers workers, Disclosures disclosures) {
    this.disclosures = disclosures;
    this.timeline = timeline;
    onAnyCopy =
        calls.cancellable(
            "history",
            ShardCalls.Pace.INTERACTIVE,
            (_, store, body, ticket) ->
                workers
                    .lightOrHeavy(
                        workers.interactive(),
                        ticket,
                        () -> answer(store, body, ticket, false),
                        () -> answer(store, body, ticket, true))
                    .thenCompose(answer -> answer));
  }

  @Override
  public void addTo(Routes routes) {
    routes.postAsync(
        "/v1/history",
        Access.role(Role.READER),
        request -> {
          Query query = request.json(Query.class).withWholeKey(timeline.catalog());

          return Instants.unlessUncommitted(
                  timeline,
                  query.asOf(),
                  time ->
                      onAnyCopy.on(
                          query.entity(), time, Json.bytes(new Order(request.actor(), query))))
              .thenApply(answer -> Response.of(Response.JSON, answer));
        });
  }

  private static List<Table> tablesOf(Query query, Catalog catalog) {
    String type = query.entityType();
    if (query.target() != null) {
      Table table = catalog.table(query.target());
      if (type != null && !type.equals(EntityTypes.of(table))) {
        throw FurrowException.badInput(
            "the entity_type of " + table.name() + " is " + EntityTypes.of(table));
      }
      return List.of(table);
    }
    if (type != null) {
      EntityTypes.requireKnown(catalog, type);
      return catalog.tables().stream().filter(table -> EntityTypes.of(table).equals(type)).toList();
    }
    return catalog.tables();
  }

  /** The one type that has the key, where the query leaves it open among several. */
  private static Optional<String> impliedType(
      Query query, Catalog catalog, ShardStore store, long asOf) {
    if (query.target() != null
        || query.entityType() != null
        || EntityTypes.all(catalog).size() < 2) {
      return Optional.empty();
    }
    Set<String> types = EntityTypes.holding(store, catalog, query.entity(), asOf);
    EntityTypes.requireOne(types);
    return types.stream().findAny();
  }

  /** A query that names no start gets all that is retained. */
  private static long firstShown(Query query, Catalog catalog, Table table, Standings standings) {
    if (query.from() != Times.BEGINNING) {
      catalog.requireRetained(table.id(), query.from());
      return query.from();
    }
    catalog.requireRetained(table.id(), query.to() - 1);
    long served = standings.served() instanceof RowVersion row ? row.eventTime() : Times.NEVER;
    return Math.min(catalog.horizon(table.id()), served);
  }

  private static void writeHorizons(JsonGenerator out, Catalog catalog, List<Table> tables) {
    Map<String, String> horizons = new TreeMap<>();
    tables.stream()
        .filter(table -> catalog.horizon(table.id()) != Times.BEGINNING)
        .forEach(table -> horizons.put(table.name(), Times.format(catalog.horizon(table.id()))));
    if (!horizons.isEmpty()) {
      out.writePOJOProperty("retained_from", horizons);
    }
  }

  private CompletableFuture<byte[]> answer(
      ShardStore store, byte[] body, Ticket ticket, boolean mayBeHeavy) {
    Order order = Json.read(body, Order.class);
    Query query = order.query();
    long asOf = Instants.toRead(timeline, store, query.asOf());
    Catalog catalog = timeline.catalog();
    List<Table> tables = new ArrayList<>();
    List<String> withheld = new ArrayList<>();
    Optional<String> implied = impliedType(query, catalog, store, asOf);
    for (Table table : tablesOf(query, catalog)) {
      if (query.target() != null || Restrictions.on(catalog, table).admit(order.recipient())) {
        tables.add(table);
      } else {
        withheld.add(table.name());
      }
    }
    Grant grant =
        new Grant(order.recipient(), Way.HISTORY, Restrictions.onRows(catalog, tables), asOf);
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    try (JsonGenerator out = Json.MAPPER.createGenerator(bytes)) {
      out.writeStartObject().writeStringProperty("as_of", Times.format(asOf));
      long erasedAt = Times.BEGINNING;
      Page page = new Page(out.writeArrayPropertyStart("rows"), query.limit(), mayBeHeavy);
      for (Table table : tables) {
        Sight sight = Sight.at(asOf, catalog::loadStates);
        Standings standings = Standings.of(store, table, query.entity(), asOf, sight);
        long from = firstShown(query, catalog, table, standings);
        long horizon = catalog.horizon(table.id());
        TimeRange times = new TimeRange(from, query.to());
        LongSet shown = new LongOpenHashSet();
        store.history(
            table.id(),
            query.entity(),
            times,
            sight,
            row -> {
              ticket.check();
              // A purge takes the withdrawn rows between the one that is kept and the horizon.
              if (row.eventTime() > from && row.eventTime() < horizon) {
                return true;
              }
              shown.add(row.eventTime());
              return page.add(table, standings.mend(row));
            });
        if (!store
            .nulledKeys(table.id(), query.entity(), times)
            .goneFor(asOf, store.purgeMark().begun())
            .only(note -> note.key().field().isId() || shown.contains(note.key().eventTime()))
            .isEmpty()) {
          throw NulledKeys.gone();
        }
        if (implied.map(EntityTypes.of(table)::equals).orElse(true)) {
          store.erased(table.id()).requireKept(query.entity(), asOf);
          erasedAt = Math.max(erasedAt, store.erased(table.id()).erasedAt(query.entity(), asOf));
        }
      }
      out.writeEndArray().writeBooleanProperty("truncated", page.truncated);
      if (erasedAt != Times.BEGINNING) {
        out.writeStringProperty("erased_at", Times.format(erasedAt));
      }
      writeHorizons(out, catalog, tables);
      if (!withheld.isEmpty()) {
        out.writePOJOProperty("withheld", withheld);
      }
      out.writeEndObject().flush();
      byte[] answer = bytes.toByteArray();
      return disclosures.record(grant, query.entity()).thenApply(_ -> answer);
    }
  }
}
