package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.StreamBeat;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.changes.ConnectorWatch;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Brokers;
import dev.furrow.server.kafka.client.Clients;
import dev.furrow.server.kafka.client.EndProbes;
import dev.furrow.server.kafka.client.EndProbes.Answer;
import dev.furrow.server.kafka.client.EndProbes.Probe;
import dev.furrow.server.kafka.client.PinnedConsumer;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.rejects.Reject;
import dev.furrow.timeline.Timeline;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking the broker about a topic, beside the reading: what partitions it has, and where they
 * end. A consumer's own lag figure will not do, since it stays at zero when the broker is cut off.
 */
final class TopicWatch implements TopicFacts, AutoCloseable {
  /** The admin client says what is wrong, once the brokers have not named the topic for so long. */
  private static final long DOUBT_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final long DESCRIBE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Otherwise it is asked only to see that it still works. */
  private static final long CHECK_NANOS = Duration.ofSeconds(15).toNanos();

  /** All topics probe on the same beats, so that their marks can share writes. */
  private static final int BEATS_PER_PROBE = 8;

  private static final long IDENTITY_NANOS = Duration.ofSeconds(5).toNanos();

  /** An end that has grown within this time shows a leader that had followers a moment ago. */
  private static final long GROWTH_NANOS = Duration.ofSeconds(2).toNanos();

  private static final String CONTROLLER = "controller";
  private static final String LEADER = "leader";

  private volatile Assignment assignment;
  private final Brokers brokers;
  private final Timeline timeline;
  private final ReaderStatus status;
  private final PendingPromises confirmations = new PendingPromises();
  private volatile Topic topic;
  private final Supplier<long[]> promises;
  private final Map<Integer, Probe> probes = new HashMap<>();

  /** Answers that show no new record, and so no sign that their leader still leads. */
  private final Map<Integer, Answer> unproven = new HashMap<>();

  private final Map<Integer, Answer> lastAnswered = new HashMap<>();
  private final Sightings sightings = new Sightings();
  private final ErasureOffsets erasureOffsets = new ErasureOffsets();

  /** By partition, the newest erasure when its last probe was made. */
  private final Map<Integer, Long> erasedBeforeProbe = new HashMap<>();

  private final Admin admin;
  private final @Nullable ConnectorWatch connector;
  private @Nullable CompletableFuture<Map<Integer, Start>> starts;
  private long describedAt = System.nanoTime();
  private long probedAt = describedAt - IDENTITY_NANOS;
  private @Nullable Future<TopicDescription> description;
  private int failedDescriptions;
  private volatile Map<Integer, Long> logStarts = Map.of();
  private long startsAskedAt = describedAt - CHECK_NANOS + DESCRIBE_NANOS;

  /** When the last description that named this same topic was asked for. */
  private long identifiedAt = describedAt;

  /**
   * @param time when the broker got the record there, or {@link Times#NEVER} if it does not say
   * @param isOldest whether the broker has nothing earlier
   */
  record Start(Position position, long time, boolean isOldest) {}

  /**
   * Waits for the broker's first description of the topic.
   *
   * @param relayed gives, by slot, the heartbeats that came over HTTP. They count once all that was
   *     in the topic is read.
   * @param connector gives those of a mirror
   */
  TopicWatch(
      Assignment assignment,
      Clients clients,
      Brokers brokers,
      Timeline timeline,
      ReaderStatus status,
      Supplier<long[]> relayed,
      @Nullable ConnectorWatch connector) {
    this.connector = connector;
    this.assignment = assignment;
    this.brokers = brokers;
    this.timeline = timeline;
    this.status = status;
    brokers.follow(assignment.partitions());
    if (connector != null) {
      connector.start();
    }
    admin = clients.admin();
    try {
      topic = topicOf(Futures.await(describe()));
    } catch (RuntimeException e) {
      admin.close(Duration.ZERO);
      throw e;
    }
    status.connected();
    if (connector != null && !assignment.onTrial()) {
      promises = connector::promises;
    } else {
      promises = isCaughtUp() ? () -> new long[] {timeline.time()} : relayed;
    }
  }

  @Override
  public @Nullable ChangeStamp snapshot() {
    return connector == null ? null : connector.snapshot();
  }

  @Override
  public void notice(ChangeStamp change) {
    Objects.requireNonNull(connector).notice(change);
  }

  @Override
  public Topic topic() {
    return topic;
  }

  /** Watches an assignment that {@linkplain Assignment#onlyAdds only adds} partitions. */
  synchronized void extendTo(Assignment larger) {
    assignment = larger;
    topic = Topic.of(larger, topic.id(), topic.partitionCount());
    starts = null;
    probedAt -= IDENTITY_NANOS; // The new ones have no watermark until their ends are known.
    brokers.extendTo(larger.partitions());
  }

  boolean reachesLeaders() {
    return brokers.areInReach();
  }

  @Override
  public PendingPromises confirmations() {
    return confirmations;
  }

  @Override
  public boolean isSameTopic() {
    return System.nanoTime() - identifiedAt < IDENTITY_NANOS;
  }

  @Override
  public void requireSameTopic() {
    if (!Futures.await(describe()).topicId().equals(topic.id())) {
      throw PinnedConsumer.recreated();
    }
  }

  @Override
  public Map<Integer, Long> logStarts() {
    long now = System.nanoTime();
    if (now - startsAskedAt >= CHECK_NANOS) {
      startsAskedAt = now;
      var _ =
          listOffsets(topic.own(), OffsetSpec.earliest())
              .all()
              .thenApply(
                  found ->
                      logStarts =
                          found.entrySet().stream()
                              .collect(
                                  Collectors.toMap(
                                      one -> one.getKey().partition(),
                                      one -> one.getValue().offset())));
    }
    return logStarts;
  }

  @Override
  public Duration tombstoneLife() {
    String millis = setting("delete.retention.ms");
    return millis == null ? Duration.ofDays(1) : Duration.ofMillis(Long.parseLong(millis));
  }

  private @Nullable String setting(String key) {
    ConfigResource name = new ConfigResource(ConfigResource.Type.TOPIC, assignment.kafka().topic());
    try {
      ConfigEntry entry =
          Futures.await(admin.describeConfigs(List.of(name)).values().values().iterator().next())
              .get(key);
      return entry == null ? null : entry.value();
    } catch (FurrowException e) {
      return null;
    }
  }

  @Override
  public long reachedBy(int partition, long offset) {
    long seenAt = sightings.reachedBy(partition, offset);
    long createdAt = assignment.table().createdAt();
    return seenAt < createdAt + LossRecorder.MOMENT ? Math.min(seenAt, createdAt) : seenAt;
  }

  @Override
  public boolean cameAfterErasure(int partition, long offset, long erasedAt) {
    return erasureOffsets.lastBefore(partition, offset) >= erasedAt;
  }

  @Override
  public boolean cameBy(int partition, long offset, long time) {
    return sightings.reachedBy(partition, offset + 1) <= time;
  }

  /**
   * Never waits. Returns false once the topic or its leaders have changed, or its clients are
   * stuck.
   */
  boolean advance() {
    long now = System.nanoTime();
    if (brokers.haveMoved(now)) {
      return false;
    }
    reportSilentLeader();
    if (!followIdentity(now) || !settleAnswered(now)) {
      return false;
    }
    confirmUnproven(now);
    probe(now);
    return true;
  }

  /**
   * The same, but it waits until a {@code nanoTime} for what it has asked, and for what follows.
   */
  boolean advanceUntil(long deadline) {
    boolean goesOn = advance();
    while (goesOn && unanswered() instanceof Future<?> answer && isDoneBy(answer, deadline)) {
      goesOn = advance();
    }
    return goesOn;
  }

  @Override
  public boolean isSettled() {
    return unanswered() == null && unproven.isEmpty();
  }

  private @Nullable Future<?> unanswered() {
    long now = System.nanoTime();
    for (Probe probe : probes.values()) {
      if (now - probe.dueAt() >= 0) {
        return probe.answer();
      }
    }
    return description;
  }

  private static boolean isDoneBy(Future<?> answer, long deadline) {
    try {
      var _ = answer.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | CancellationException | TimeoutException _) {
      // Whoever takes the answer sees how it ended.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return answer.isDone();
  }

  private void reportSilentLeader() {
    if (brokers.silentLeader() instanceof InetSocketAddress leader) {
      status.problem(
          LEADER,
          "the broker at %s:%d leads a partition, and does not answer"
              .formatted(leader.getHostString(), leader.getPort()));
    } else {
      status.solved(LEADER);
    }
  }

  /** Returns false if the topic has changed, or the admin client is stuck. */
  private boolean followIdentity(long now) {
    brokers
        .lastView()
        .filter(
            view ->
                view.id().equals(topic.id()) && view.partitions().size() == topic.partitionCount())
        .filter(view -> view.askedAt() - identifiedAt > 0)
        .ifPresent(view -> identifiedAt = view.askedAt());
    Future<TopicDescription> asked = description;
    boolean doubts = failedDescriptions > 0 || now - identifiedAt > DOUBT_NANOS;
    if (asked == null && now - describedAt >= (doubts ? DESCRIBE_NANOS : CHECK_NANOS)) {
      description = describe();
      describedAt = now;
    }
    if (asked == null || !asked.isDone()) {
      return true;
    }
    description = null;
    try {
      TopicDescription found = Futures.await(asked);
      status.connected();
      failedDescriptions = 0;
      identifiedAt = describedAt;
      return topicOf(found).equals(topic);
    } catch (FurrowException e) {
      status.failed(e);
      failedDescriptions++;
      if (asked.exceptionNow() instanceof UnknownTopicOrPartitionException) {
        identifiedAt = now - IDENTITY_NANOS;
        return true;
      }
      // The admin client waits for an hour at a broker that took its connection and then hung.
      return failedDescriptions == 1 || !brokers.haveAnsweredSince(describedAt);
    }
  }

  @Override
  public Map<Integer, Start> starts() {
    return Futures.await(sharedStarts());
  }

  /** Every shard asks at about the same moment, and one answer does for all that are waiting. */
  private synchronized CompletableFuture<Map<Integer, Start>> sharedStarts() {
    if (starts == null || starts.isDone()) {
      starts = CompletableFuture.supplyAsync(this::askForStarts, Thread::startVirtualThread);
    }
    return starts;
  }

  private Map<Integer, Start> askForStarts() {
    // Asked first: a record that arrives between the two calls then lies after this end.
    Map<TopicPartition, ListOffsetsResultInfo> ends = Futures.await(offsets(OffsetSpec.latest()));
    long startTime = assignment.kafka().startTime(assignment.table().createdAt());
    Map<TopicPartition, ListOffsetsResultInfo> found = Futures.await(offsets(atTime(startTime)));
    // Asked last: retention may have removed records that the search would have found.
    Map<TopicPartition, ListOffsetsResultInfo> oldests =
        Futures.await(offsets(OffsetSpec.earliest()));
    boolean brokerStamps = "LogAppendTime".equals(setting("message.timestamp.type"));
    Map<Integer, Start> answer = new HashMap<>();
    ends.forEach(
        (partition, end) -> {
          ListOffsetsResultInfo first = found.getOrDefault(partition, end);
          ListOffsetsResultInfo oldest = oldests.getOrDefault(partition, end);
          ListOffsetsResultInfo start =
              startTime == Times.BEGINNING ? oldest : first.offset() < 0 ? end : first;
          // The broker gives a timestamp only when it is asked by time.
          boolean timed =
              brokerStamps && first.timestamp() >= 0 && first.offset() >= start.offset();
          answer.put(
              partition.partition(),
              new Start(
                  Position.of(start),
                  timed ? Reject.timeOf(first.timestamp()) : Times.NEVER,
                  start.offset() <= oldest.offset()));
        });
    return answer;
  }

  @Override
  public Position oldest(int partition) {
    ListOffsetsResult found = listOffsets(List.of(partition), OffsetSpec.earliest());
    return Position.of(Futures.await(found.partitionResult(assignment.topicPartition(partition))));
  }

  /** Each of the node's partitions so many records before its end, or at its oldest; waits. */
  long[] nearEnds(long records) {
    long[] offsets = new long[topic.partitionCount()];
    Futures.await(offsets(OffsetSpec.latest()))
        .forEach((at, end) -> offsets[at.partition()] = end.offset() - records);
    Futures.await(offsets(OffsetSpec.earliest()))
        .forEach(
            (at, oldest) ->
                offsets[at.partition()] = Math.max(offsets[at.partition()], oldest.offset()));
    return offsets;
  }

  private static OffsetSpec atTime(long micros) {
    return OffsetSpec.forTimestamp(Math.max(0, micros / Times.MILLISECOND));
  }

  @Override
  public long answerTimeAfter(long now) {
    return beforeProbedBeat(now, StreamBeat.PERIOD_NANOS / 2);
  }

  private static long beforeProbedBeat(long now, long lead) {
    return StreamBeat.beatAfter(now + 2 * lead, BEATS_PER_PROBE) - lead;
  }

  private boolean isCaughtUp() {
    return assignment.rule().kind() == Watermark.Kind.CAUGHT_UP;
  }

  /** Each partition goes at its own pace, so one without a leader holds back no other. */
  private void probe(long now) {
    boolean isOverdue = now - probedAt > BEATS_PER_PROBE * StreamBeat.PERIOD_NANOS;
    long dueAt = isOverdue ? now : beforeProbedBeat(now, StreamBeat.PERIOD_NANOS * 3 / 4);
    long[] promised = promises.get();
    long erasedAt = timeline.catalog().erasures().newestAt();
    for (int at : topic.own()) {
      if (!probes.containsKey(at)
          && (isCaughtUp()
              || !confirmations.isNewest(at, promised)
              || !cameAfterErasure(at, Long.MAX_VALUE, erasedAt))
          && brokers.leaderOf(at) instanceof EndProbes leader) {
        Probe probe =
            new Probe(assignment.topicPartition(at), dueAt, promises, new CompletableFuture<>());
        probes.put(at, probe);
        erasedBeforeProbe.put(at, erasedAt);
        leader.add(probe);
        probedAt = dueAt;
      }
    }
  }

  /** Ends are asked for by the topic's name. Returns false if that now means another topic. */
  private boolean settleAnswered(long now) {
    for (Probe probe : List.copyOf(probes.values())) {
      int partition = probe.partition().partition();
      if (probe.answer().isDone()) {
        probes.remove(partition);
        if (probe.answer().isCancelled()) {
          continue;
        }
        Answer answer = probe.answer().resultNow();
        if (!answer.topicId().equals(topic.id())) {
          return false;
        }
        settle(partition, answer, now);
      }
    }
    return true;
  }

  private void settle(int partition, Answer probe, long now) {
    if (brokers.isDeposed(partition, probe.end())) {
      return;
    }
    sightings.note(partition, probe.end(), timeline.now());
    erasureOffsets.note(
        partition, probe.end().offset(), Objects.requireNonNull(erasedBeforeProbe.get(partition)));
    Answer before = lastAnswered.put(partition, probe);
    // A deposed leader has no followers, so its end can't grow.
    boolean grows =
        before != null
            && probe.end().offset() > before.end().offset()
            && now - before.askedAt() < GROWTH_NANOS;
    if (grows || Arrays.stream(probe.promised()).allMatch(time -> time == Times.BEGINNING)) {
      unproven.remove(partition);
      confirmations.add(partition, probe.end(), probe.promised());
    } else {
      unproven.put(partition, probe);
    }
  }

  private void confirmUnproven(long now) {
    unproven.entrySet().removeIf(at -> brokers.isDeposed(at.getKey(), at.getValue().end()));
    for (int partition : List.copyOf(unproven.keySet())) {
      if (brokers.vouchFor(partition, now)) {
        Answer probe = Objects.requireNonNull(unproven.remove(partition));
        confirmations.add(partition, probe.end(), probe.promised());
      }
    }
    if (!unproven.isEmpty() && brokers.lackController()) {
      status.problem(
          CONTROLLER,
          "no broker within reach hears from Kafka's controller, so a silent partition may have a new leader elsewhere");
    } else {
      status.solved(CONTROLLER);
    }
  }

  private Future<Map<TopicPartition, ListOffsetsResultInfo>> offsets(OffsetSpec which) {
    return listOffsets(topic.own(), which).all();
  }

  /** The latest offset counts uncommitted records too: what waits behind them is still waiting. */
  private ListOffsetsResult listOffsets(List<Integer> partitions, OffsetSpec which) {
    return admin.listOffsets(
        partitions.stream().collect(Collectors.toMap(assignment::topicPartition, _ -> which)));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private Future<TopicDescription> describe() {
    String name = assignment.kafka().topic();
    return admin.describeTopics(List.of(name)).topicNameValues().values().iterator().next();
  }

  private Topic topicOf(TopicDescription found) {
    return Topic.of(assignment, found.topicId(), found.partitions().size());
  }
}
