package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.net.LocalNode;
import dev.furrow.registry.Command;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the registry of a reader that can't reach its brokers, or get its writes to the shards, so
 * that another node may try. It outlives a reader, and only one uses it at a time.
 */
public final class Reach {
  private static final Logger LOG = LoggerFactory.getLogger(Reach.class);

  /** A broker counts as reached for 6 s after its last answer, and Kafka replaces one after 9. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  /**
   * Readers that start together are slow for want of CPU and of the brokers' time. To move their
   * partitions would only start more of them, so each is given longer, the more they are.
   */
  private static final long START_NANOS_PER_READER = Duration.ofMillis(300).toNanos();

  private static final int MOST_READERS_COUNTED = 100;

  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a failed trial shows in the node's waits, which is enough for a verdict. */
  private static final Duration FAILURE_SHOWS = Duration.ofSeconds(2);

  private final LocalNode localNode;
  private final Timeline timeline;
  private final int tableId;
  private long patientSince = System.nanoTime();
  private volatile long reportedAt = patientSince - REPEAT_NANOS;
  private volatile long trialFailedAt = patientSince - FAILURE_SHOWS.toNanos();
  private volatile boolean mustProveLink;
  private final AtomicBoolean trialHasSent = new AtomicBoolean();

  public Reach(LocalNode localNode, Timeline timeline, int tableId) {
    this.localNode = localNode;
    this.timeline = timeline;
    this.tableId = tableId;
  }

  /** Call this as a reader starts. */
  void begin() {
    Partitions topic = timeline.catalog().findPartitions(tableId);
    int readers = topic == null ? 0 : Set.copyOf(topic.owners().values()).size();
    patientSince =
        System.nanoTime()
            + Math.clamp(readers - 3, 0, MOST_READERS_COUNTED) * START_NANOS_PER_READER;
  }

  /** The gauge of {@link dev.furrow.timeline.placement.Symptom#LINK}. Any thread may read it. */
  public Duration linkWait() {
    return System.nanoTime() - trialFailedAt < FAILURE_SHOWS.toNanos()
        ? FAILURE_SHOWS
        : Duration.ZERO;
  }

  /**
   * Whether it was cut off, and has passed no trial since. A slow link can lose the brokers too.
   */
  boolean mustProveLink() {
    return mustProveLink;
  }

  /** The leader may find the link slow before the reader does. Any thread may say so. */
  public void noteLinkFoundSlow() {
    failTrialIfItSent();
    mustProveLink = true;
  }

  /** Kept here, since the jam that a trial causes may end it before the verdict comes. */
  void noteTrialSends() {
    trialHasSent.set(true);
  }

  void noteTrialPassed() {
    trialHasSent.set(false);
    mustProveLink = false;
  }

  /** The leader then finds the node slow, and says when it is tried again. */
  void failTrialIfItSent() {
    if (!trialHasSent.getAndSet(false) || !mustProveLink) {
      return;
    }
    trialFailedAt = System.nanoTime();
    LOG.warn(
        "{}: this node's writes are slow, so it takes no partitions for now",
        timeline.catalog().table(tableId).name());
    report(false);
  }

  /** Call this after every round, and every failure to start one. It never waits. */
  void note(boolean reachesBrokers, boolean reachesShards) {
    long now = System.nanoTime();
    Partitions topic = timeline.catalog().findPartitions(tableId);
    boolean reaches = reachesBrokers && reachesShards;
    boolean isOverdue = !reaches && now - patientSince > PATIENCE_NANOS;
    if (reaches || isOverdue) {
      patientSince = now;
    }
    if (topic == null || (!isOverdue && topic.cutOffAt().isEmpty())) {
      return;
    }
    if (isOverdue) {
      mustProveLink = true;
    }
    String self = localNode.name();
    List<String> others =
        topic.owners().values().stream().filter(owner -> !owner.equals(self)).toList();
    if (!others.isEmpty() && topic.cutOffAt().keySet().containsAll(others)) {
      // The other readers fare no better, so the fault is not this node's.
      mustProveLink = false;
    }
    if ((isOverdue || (reaches && topic.cutOffAt().containsKey(self)))
        && now - reportedAt >= REPEAT_NANOS) {
      report(reaches);
    }
  }

  private void report(boolean reaches) {
    reportedAt = System.nanoTime();
    Command report = new Command.ReportReach(tableId, localNode.name(), reaches);
    var _ = timeline.submit(Actor.CLUSTER, null, report);
  }
}
