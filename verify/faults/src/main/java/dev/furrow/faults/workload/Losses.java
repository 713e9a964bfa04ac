package dev.furrow.faults.workload;

import static dev.furrow.core.Times.SECOND;

import dev.furrow.client.Request;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Fact.Loss.Cause;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Feeds {@link Table#LOSSY}, loses records of it, and makes up for them as docs/guides/gaps.md
 * says. For one thread only.
 */
final class Losses implements AutoCloseable {
  static final int ENTITIES = 8;

  /** Longer than an answer may be stale, so that answers are due to show each state. */
  private static final long PHASE = 8 * SECOND;

  /** Enough to open a gap, if these rejects did not name their entities. */
  private static final int BURST = 250;

  private static final List<Cause> CAUSES = List.of(Cause.values());
  private static final int TRIMMED = 20;
  private static final Duration BETWEEN_RECORDS = Duration.ofMillis(100);

  private final Session session;
  private final LossyTopic topic;
  private final SetUp setUp;
  private final Batches batches;
  private final List<Row> sent = new ArrayList<>();
  private int episodes;

  /** A load hides rows that come later for its range, so none does. */
  private long loadedUpTo;

  Losses(Session session, LossyTopic topic, SetUp setUp, Batches batches) {
    this.session = session;
    this.topic = topic;
    this.setUp = setUp;
    this.batches = batches;
  }

  /** One loss and its remedy, and a quiet time after it. The causes take turns. */
  void next(BooleanSupplier stopping, RandomGenerator random) {
    Cause cause = CAUSES.get(episodes++ % CAUSES.size());
    int partition = random.nextInt(LossyTopic.PARTITIONS);
    String timeFormat = "'burst" + episodes + "' yyyy-MM-dd HH:mm:ss.SSSSSS";
    long start = session.recorder.now();
    switch (cause) {
      case RETENTION -> topic.holdReadersBack(partition, () -> emitAndTrim(partition, random));
      case RACING_RETENTION -> emitAndTrim(partition, random);
      case REJECTS -> topic.emit(rows(BURST, partition, random), timeFormat);
    }
    trickle(PHASE, () -> false, random);
    // From here on, every shard has met the loss, so the gap is as large as it gets.
    session.sawPresent(random);
    session.awaitWatermark(Table.LOSSY, session.newest(), random);
    List<JsonNode> gaps = openGaps(random);
    if (random.nextInt(3) == 0) {
      gaps.forEach(gap -> accept(gap, random));
      trickle(PHASE / 4, stopping, random);
    }
    if (cause == Cause.REJECTS) {
      replay(timeFormat, random);
    } else {
      gaps.forEach(gap -> load(gap, stopping, random));
    }
    session.recorder.add(start, new Fact.Loss(cause));
    long loadedBy = session.newest();
    trickle(PHASE, stopping, random);
    // Only now, so that a close can't make up for a load that failed to end the refusals.
    if (cause != Cause.REJECTS) {
      gaps.forEach(gap -> closeGap(gap, loadedBy, random));
      trickle(PHASE / 2, stopping, random);
    }
  }

  private void emitAndTrim(int partition, RandomGenerator random) {
    topic.emit(rows(TRIMMED, partition, random), null);
    topic.trim(partition);
  }

  private void trickle(long length, BooleanSupplier stopping, RandomGenerator random) {
    long end = session.recorder.now() + length;
    while (session.recorder.now() < end && !stopping.getAsBoolean()) {
      topic.emit(rows(1, random.nextInt(LossyTopic.PARTITIONS), random), null);
      Pace.sleep(BETWEEN_RECORDS);
    }
  }

  private List<Row> rows(int count, int partition, RandomGenerator random) {
    return IntStream.range(0, count).mapToObj(_ -> row(partition, random)).toList();
  }

  private Row row(int partition, RandomGenerator random) {
    List<Integer> entities =
        IntStream.range(0, ENTITIES)
            .filter(one -> topic.partitionOf(one) == partition)
            .boxed()
            .toList();
    int entity = entities.get(random.nextInt(entities.size()));
    long lateness = random.nextLong(random.nextInt(4) == 0 ? 10 * SECOND : SECOND);
    long time = Math.max(loadedUpTo, session.newest() - lateness);
    sent.add(new Row(entity, time, sent.size() + 1L, Session.amount(random)));
    return sent.getLast();
  }

  private List<JsonNode> openGaps(RandomGenerator random) {
    Request list = Request.get("/v1/gaps?target=" + Table.LOSSY.targetIn(session.run));
    return session
        .insist("gaps", list, random)
        .path("gaps")
        .valueStream()
        .filter(gap -> gap.required("status").asString().equals("open"))
        .toList();
  }

  private void accept(JsonNode gap, RandomGenerator random) {
    String path = "/v1/gaps/" + gap.required("id").asLong() + "/accept";
    Fact accepted = new Fact.GapAccepted();
    session.insist(Session.post(path, Map.of("reason", "a test")), random, _ -> accepted, accepted);
  }

  /** Loads just the range that the gap names, which must therefore hold all that was lost. */
  private void load(JsonNode gap, BooleanSupplier stopping, RandomGenerator random) {
    long from = Session.time(gap, "from");
    long to = Session.time(gap, "to");
    loadedUpTo = Math.max(loadedUpTo, to);
    List<Row> rows = sent.stream().filter(row -> from <= row.time() && row.time() < to).toList();
    if (random.nextInt(4) == 0) {
      batches.load(Table.LOSSY, from, to, rows, true, random);
      trickle(PHASE / 4, stopping, random);
    }
    batches.load(Table.LOSSY, from, to, rows, false, random);
  }

  private void closeGap(JsonNode gap, long loadedBy, RandomGenerator random) {
    long id = gap.required("id").asLong();
    long to = Session.time(gap, "to");
    session.insist(
        Session.post("/v1/gaps/" + id + "/close", Map.of("reason", "none is dated ahead")),
        random,
        answer -> new Fact.GapClosed(id, to, loadedBy, Session.time(answer.json(), "accepted_at")),
        new Fact.Call("close of a gap"));
  }

  private void replay(String timeFormat, RandomGenerator random) {
    setUp.redefineLossySource(timeFormat, random);
    Map<String, ?> target = Map.of("target", Table.LOSSY.targetIn(session.run));
    session.insist("replay of rejects", Session.post("/v1/rejects/replay", target), random);
  }

  @Override
  public void close() {
    topic.close();
  }
}
