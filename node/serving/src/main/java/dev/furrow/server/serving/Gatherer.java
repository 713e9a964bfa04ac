package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.core.CompositeKey;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.ShardMap;
import dev.furrow.features.Gathered;
import dev.furrow.features.Plan;
import dev.furrow.features.PlanPart;
import dev.furrow.features.Values;
import dev.furrow.replication.Shards;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.node.GatheringInstant;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Room;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.PartReader.Answer;
import dev.furrow.server.serving.PartReader.Kind;
import dev.furrow.server.serving.PartReader.Lookup;
import dev.furrow.server.serving.PartReader.Order;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Plan#parts parts} of a plan, so that the subject's evaluator can finish it.
 *
 * <p>Parts whose keys the request gives are asked at once, and each linked part as soon as its link
 * has answered. Invariants:
 *
 * <ul>
 *   <li>The caller fixes the acceptance time. Every part and link is read at it, by a copy that has
 *       it. A copy that is late is raced against another, and the time never moves.
 *   <li>If any part fails, the whole does. A value is missing only if its key is null.
 *   <li>Parts that are asked at once may bring only short texts. If they have more, the request
 *       takes room, and asks again for one at a time.
 *   <li>Nothing is written, so any call may be repeated.
 * </ul>
 */
public final class Gatherer {
  /** One request's keys and times. For a training row, both times are the row's. */
  public record Ask(EntityKey entity, @Nullable Entities entities, long eventTime, long asOf) {
    /** Throws BAD_INPUT unless it has the keys that the plan needs. */
    public void requireKeys(Plan plan) {
      given().requireFor(plan.subject(), entity, plan.otherTypes());
    }

    private Entities given() {
      return Objects.requireNonNullElse(entities, Entities.NONE);
    }
  }

  /** One part's key and answer for each request. */
  private record Column(@Nullable EntityKey[] keys, Answer[] answers) {}

  /** Of all that one training call gathers. */
  private static final long MAX_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** What a value and a part are expected to take, on their way and in memory. */
  private static final int BYTES_PER_VALUE = 32;

  private static final int BYTES_PER_PART = 512;

  /** The texts that the parts of a request may bring at once, in equal shares. */
  private static final long SHORT_TEXT_BYTES = 32 << 10;

  private static final Duration ROOM_WAIT = Duration.ofSeconds(5);
  private static final Duration SUBJECT_WAIT = Duration.ofMillis(50);

  private final Timeline timeline;
  private final Shards shards;
  private final Evaluators evaluators;
  private final GatheringInstant instants;
  private final PartReader reader;
  private final LaggingParts lagging = new LaggingParts();
  private final Room longTexts =
      new Room(Runtime.getRuntime().maxMemory() / 16, "requests with long texts are under way");

  public Gatherer(
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      Workers workers,
      Evaluators evaluators,
      GatheringInstant instants,
      MeterRegistry metrics) {
    this.timeline = timeline;
    this.shards = shards;
    this.evaluators = evaluators;
    this.instants = instants;
    reader = new PartReader(timeline, shards, calls, workers, evaluators, metrics);
  }

  /** The instant at which a live score of this version should read. */
  long instantFor(ModelVersion version) {
    return instants.of(version);
  }

  /**
   * Completes with the wanted instant once the subject's copy has it, or after a short wait with
   * that copy's newest. Its own will not do at once, since a write waits only for its own shards.
   */
  CompletableFuture<Long> reach(long wanted, EntityKey subject, ShardStore store) {
    return store.readableAt() >= wanted
        ? CompletableFuture.completedFuture(wanted)
        : shards
            .awaitReadable(timeline.shardMap().shardOf(subject), wanted, SUBJECT_WAIT)
            .handle((_, _) -> Math.min(wanted, store.readableAt()));
  }

  /**
   * Never blocks, but evaluates what is quick and local. So it must not be called on a thread that
   * talks to peers, where its future may complete.
   */
  public CompletableFuture<Others> gather(Plan plan, Ask ask, boolean isReplay, Ticket ticket) {
    return gather(
        plan, ask, new Order(isReplay ? Kind.REPLAY : Kind.LIVE, ask.asOf()), ticket, true);
  }

  private CompletableFuture<Others> gather(
      Plan plan, Ask ask, Order order, Ticket ticket, boolean mayEvaluate) {
    return Futures.attempt(
            () ->
                gatherAll(
                    plan, _ -> true, List.of(ask), rationed(plan, order), ticket, mayEvaluate))
        .thenApply(List::getFirst)
        .exceptionallyCompose(
            failure ->
                FurrowException.of(failure).code() == ErrorCode.TOO_LARGE
                    ? gatherInTurn(plan, List.of(ask), order, ticket)
                    : CompletableFuture.failedFuture(failure));
  }

  private static Order rationed(Plan plan, Order order) {
    return order.allowing(SHORT_TEXT_BYTES / Math.max(1, plan.parts().size()));
  }

  /** It waits for room, since one lookup alone makes more requests at once than fit. */
  private CompletableFuture<Others> gatherInTurn(
      Plan plan, List<Ask> ask, Order order, Ticket ticket) {
    return longTexts
        .takeWhenFree(ticket, Values.MAX_TEXT_LENGTH, ROOM_WAIT)
        .thenCompose(
            memory -> readInTurn(plan, ask, order, ticket).whenComplete((_, _) -> memory.close()));
  }

  /** Stops at the part with which the request has more text than it may. */
  private CompletableFuture<Others> readInTurn(
      Plan plan, List<Ask> ask, Order order, Ticket ticket) {
    List<Column> columns = new ArrayList<>();
    CompletableFuture<Long> textLength = CompletableFuture.completedFuture(0L);
    for (PlanPart part : plan.parts()) {
      textLength =
          textLength.thenCompose(
              before -> {
                Column empty = new Column(new EntityKey[1], new Answer[1]);
                Column keyed =
                    part.link() instanceof PlanPart.Link link
                        ? follow(part, link, columns.get(link.part()), empty)
                        : takeKeys(plan, part, ask, empty);
                columns.add(keyed);
                return read(part, ask, keyed, order, ticket, false)
                    .thenApply(
                        found -> {
                          long length = before + Gathered.textLength(found.answers()[0].values());
                          Values.requireRoomForText(length);
                          return length;
                        });
              });
    }
    return textLength.thenApply(_ -> join(plan, columns, 0));
  }

  /**
   * The same for a live score that a caller waits for. If its lag is more than is tolerated, any of
   * the values may be missing.
   */
  CompletableFuture<Others> gatherInTime(Plan plan, Ask ask, long toleratedLag, Ticket ticket) {
    Order order = new Order(Kind.SCORE, ask.asOf()).tolerating(toleratedLag);
    if (!(lagging.toAskFirst(plan, toleratedLag) instanceof BitSet first)) {
      return gather(plan, ask, order, ticket, true);
    }
    return evaluators.after(
        Futures.attempt(
                () ->
                    gatherAll(plan, first::get, List.of(ask), rationed(plan, order), ticket, true))
            .handle((found, failure) -> failure == null ? found.getFirst() : Others.NONE),
        ticket,
        some ->
            Staleness.isTooStale(some.lag().micros(), toleratedLag)
                ? CompletableFuture.completedFuture(some)
                : gather(plan, ask, order, ticket, true));
  }

  /** The same for a replay, from a thread that has no evaluator of its own. */
  public CompletableFuture<Others> gatherElsewhere(Plan plan, Ask ask, Ticket ticket) {
    return gather(plan, ask, new Order(Kind.REPLAY, ask.asOf()), ticket, false);
  }

  /** The most rows for one call of {@link #forTraining}. */
  public static int maxRows(Plan plan) {
    long row =
        (long) BYTES_PER_VALUE * plan.gatheredCount() + (long) BYTES_PER_PART * plan.parts().size();
    return plan.hasParts() ? Math.clamp(MAX_BYTES / row, 1, Integer.MAX_VALUE) : Integer.MAX_VALUE;
  }

  /** Waits for each row's parts, as serving saw them or would have. */
  public List<Others> forTraining(
      Plan plan, List<Ask> rows, long snapshot, DraftViews draft, Ticket ticket) {
    return inBulk(new Order(Kind.TRAINING, snapshot, 0, draft), plan, rows, ticket);
  }

  /** The same at one snapshot, with a verdict on any lag beyond a tolerance. */
  public List<Others> forTrial(
      Plan plan, List<Ask> rows, long snapshot, long toleratedLag, Ticket ticket) {
    return inBulk(new Order(Kind.TRAINING, snapshot).tolerating(toleratedLag), plan, rows, ticket);
  }

  /** Waits for each row's parts, as a read has them. */
  public List<Others> forScoreSet(Plan plan, List<Ask> rows, long asOf, Ticket ticket) {
    return inBulk(new Order(Kind.SCORE_SET, asOf), plan, rows, ticket);
  }

  private List<Others> inBulk(Order order, Plan plan, List<Ask> rows, Ticket ticket) {
    long values = Math.max(1, (long) rows.size() * plan.gatheredCount());
    Ticket call = ticket.forAttempt();
    try {
      return Futures.await(
          gatherAll(plan, _ -> true, rows, order.allowing(MAX_BYTES / values), call, false));
    } finally {
      call.cancel(); // Once one shard has refused, the others work for nobody.
    }
  }

  /** Shows what would stop any request with a key in this shard: it reads every part here. */
  public Others probe(Plan plan, ShardStore store, EntityKey anyone, long asOf) {
    List<Column> columns = new ArrayList<>();
    for (PlanPart part : plan.parts()) {
      long time = part.readAt(0, timeline.catalog(), asOf, asOf);
      Answer answer = reader.probe(part, store, new Lookup(anyone, time, asOf));
      columns.add(new Column(new EntityKey[] {anyone}, new Answer[] {answer}));
    }
    return join(plan, columns, 0);
  }

  /**
   * @param isWanted of a part's place. The others' values are missing.
   */
  private CompletableFuture<List<Others>> gatherAll(
      Plan plan,
      IntPredicate isWanted,
      List<Ask> asks,
      Order order,
      Ticket ticket,
      boolean mayEvaluate) {
    asks.forEach(ask -> ask.requireKeys(plan));
    List<CompletableFuture<Column>> columns = new ArrayList<>();
    for (PlanPart part : plan.parts()) {
      Column column = new Column(new EntityKey[asks.size()], new Answer[asks.size()]);
      if (!isWanted.test(columns.size())) {
        Arrays.fill(column.answers(), missing(part, Feeds.Lag.NONE));
        columns.add(CompletableFuture.completedFuture(column));
      } else if (part.link() instanceof PlanPart.Link link) {
        CompletableFuture<Column> source = columns.get(link.part());
        Function<Column, CompletableFuture<Column>> next =
            links ->
                read(part, asks, follow(part, link, links, column), order, ticket, mayEvaluate);
        columns.add(
            mayEvaluate ? evaluators.after(source, ticket, next) : source.thenCompose(next));
      } else {
        columns.add(
            read(part, asks, takeKeys(plan, part, asks, column), order, ticket, mayEvaluate));
      }
    }
    return CompletableFuture.allOf(columns.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<Column> all = new ArrayList<>(columns.size());
              columns.forEach(column -> all.add(column.join()));
              Others[] rows = new Others[asks.size()];
              Arrays.setAll(rows, row -> join(plan, all, row));
              return Arrays.asList(rows);
            });
  }

  private static Column takeKeys(Plan plan, PlanPart part, List<Ask> asks, Column column) {
    for (int row = 0; row < asks.size(); row++) {
      Ask ask = asks.get(row);

      List<@Nullable EntityKey> keys = new ArrayList<>(part.keyColumns().size());
      for (String type : part.keyColumns()) {
        keys.add(type.equals(plan.subject()) ? ask.entity() : ask.given().keys().get(type));
      }
      if (keys.contains(Entities.ERASED_KEY)) {
        column.answers()[row] = Answer.GONE;
        continue;
      }
      column.keys()[row] = CompositeKey.of(keys);
      if (column.keys()[row] == null) {
        column.answers()[row] = missing(part, Feeds.Lag.NONE);
      }
    }
    return column;
  }

  private static Column follow(PlanPart part, PlanPart.Link link, Column links, Column column) {
    for (int row = 0; row < links.answers().length; row++) {
      byte[] values = links.answers()[row].values();
      if (Gathered.hasFailed(values)) {
        column.answers()[row] = links.answers()[row];
        continue;
      }
      column.keys()[row] = Gathered.keyOf(link, values);
      if (column.keys()[row] == null) {
        column.answers()[row] =
            new Answer(Gathered.unlinked(part, link, values), Feeds.Lag.NONE, 0);
      }
    }
    return column;
  }

  /** Fills in the answers of the rows that have a key, with one call for each of their shards. */
  private CompletableFuture<Column> read(
      PlanPart part,
      List<Ask> asks,
      Column column,
      Order order,
      Ticket ticket,
      boolean mayEvaluate) {
    BiFunction<LongList, Column, CompletableFuture<Column>> readAt =
        (times, into) ->
            Rerouting.start(
                timeline,
                map ->
                    order.kind().isBulk()
                        ? readRows(map, part, asks, times, into, order, ticket)
                        : readOnlyRow(
                            map,
                            part,
                            asks.getFirst(),
                            times.getLong(0),
                            into,
                            order,
                            ticket,
                            mayEvaluate));
    if (part.calendars().size() == 1) {
      return readAt.apply(timesOf(part, 0, asks, order), column);
    }
    // Calendars disagree only across a change of the clocks, so this is mostly one reading too.
    Map<LongList, CompletableFuture<Column>> readings = new HashMap<>();
    List<CompletableFuture<Column>> byCalendar = new ArrayList<>();
    for (int calendar = 0; calendar < part.calendars().size(); calendar++) {
      byCalendar.add(
          readings.computeIfAbsent(
              timesOf(part, calendar, asks, order),
              times -> readAt.apply(times, new Column(column.keys(), column.answers().clone()))));
    }
    return readings.size() == 1
        ? byCalendar.getFirst()
        : CompletableFuture.allOf(byCalendar.toArray(CompletableFuture[]::new))
            .thenApply(
                _ -> pick(part, byCalendar.stream().map(CompletableFuture::join).toList(), column));
  }

  private LongList timesOf(PlanPart part, int calendar, List<Ask> asks, Order order) {
    Catalog catalog = timeline.catalog();
    LongList times = new LongArrayList(asks.size());
    asks.forEach(
        ask ->
            times.add(
                part.readAt(calendar, catalog, ask.eventTime(), ask.asOf(), order.instant())));
    return times;
  }

  private static Column pick(PlanPart part, List<Column> byCalendar, Column into) {
    Arrays.setAll(
        into.answers(),
        row -> pick(part, byCalendar.stream().map(one -> one.answers()[row]).toList()));
    return into;
  }

  private static Answer pick(PlanPart part, List<Answer> byCalendar) {
    List<byte[]> values = byCalendar.stream().map(Answer::values).toList();
    for (Answer answer : byCalendar) {
      if (Gathered.hasFailed(answer.values())) {
        return answer;
      }
    }
    return new Answer(
        Gathered.pick(part, values),
        byCalendar.stream().map(Answer::lag).reduce(Feeds.Lag::worse).orElseThrow(),
        byCalendar.stream().distinct().mapToLong(Answer::nanos).sum());
  }

  private CompletableFuture<Column> readOnlyRow(
      ShardMap map,
      PlanPart part,
      Ask ask,
      long time,
      Column column,
      Order order,
      Ticket ticket,
      boolean mayEvaluate) {
    if (!(column.keys()[0] instanceof EntityKey key)) {
      return CompletableFuture.completedFuture(column);
    }
    return reader
        .read(part, map.shardOf(key), order, new Lookup(key, time, ask.asOf()), ticket, mayEvaluate)
        .thenApply(
            answer -> {
              column.answers()[0] = noted(part, order, answer);
              return column;
            });
  }

  private CompletableFuture<Column> readRows(
      ShardMap map,
      PlanPart part,
      List<Ask> asks,
      LongList times,
      Column column,
      Order order,
      Ticket ticket) {
    record Share(List<Integer> rows, List<Lookup> lookups) {}
    Map<Integer, Share> byShard = new HashMap<>();
    long[] hashes =
        Arrays.stream(column.keys()).mapToLong(key -> key == null ? 0 : key.hash()).toArray();
    int[] rows = IntStream.range(0, asks.size()).toArray();
    // So that a shard reads each key once, forwards in time.
    LongArrays.radixSortIndirect(rows, hashes, times.toLongArray(), /* stable= */ false);
    for (int row : rows) {
      if (column.keys()[row] instanceof EntityKey key) {
        Share share =
            byShard.computeIfAbsent(
                map.shardOf(key), _ -> new Share(new ArrayList<>(), new ArrayList<>()));
        share.rows().add(row);
        share.lookups().add(new Lookup(key, times.getLong(row), asks.get(row).asOf()));
      }
    }
    List<CompletableFuture<?>> calls = new ArrayList<>();
    byShard.forEach(
        (shard, share) ->
            calls.add(
                reader
                    .readAll(part, shard, order, share.lookups(), ticket)
                    .thenAccept(
                        answers -> {
                          for (int i = 0; i < share.rows().size(); i++) {
                            column.answers()[share.rows().get(i)] = answers.get(i);
                          }
                        })));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenApply(_ -> column);
  }

  private Answer noted(PlanPart part, Order order, Answer answer) {
    if (order.kind() == Kind.SCORE) {
      lagging.note(part, answer.lag().streamMicros(), order.toleratedLag());
    }
    return order.isRefusedFor(answer.lag()) ? missing(part, answer.lag()) : answer;
  }

  private static Answer missing(PlanPart part, Feeds.Lag lag) {
    return new Answer(Gathered.missing(part), lag, 0);
  }

  private static Others join(Plan plan, List<Column> columns, int row) {
    List<byte[]> values = new ArrayList<>(columns.size());
    List<@Nullable EntityKey> keys = new ArrayList<>(columns.size());
    Feeds.Lag lag = Feeds.Lag.NONE;
    long nanos = 0;
    for (int part = 0; part < columns.size(); part++) {
      Answer answer = columns.get(part).answers()[row];
      values.add(answer.values());
      keys.add(columns.get(part).keys()[row]);
      lag = lag.worse(answer.lag().ago(plan.parts().get(part).ago().shortest()));
      nanos += answer.nanos();
    }
    return new Others(new Gathered(values), lag, keys, nanos);
  }
}
