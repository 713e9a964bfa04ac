package dev.furrow.timeline.placement;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.shards.ShardReport;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one leader has heard from each node. A node is live if it is heard and follows the feed,
 * dead if it has failed at either for too long, and neither while it or the leader is starting. It
 * may be {@linkplain SlowNodes slow} besides. The roster has no clock: its owner tells it how much
 * time has passed.
 */
public final class Roster {
  /** Seven heartbeats, and half of the three seconds in which writes must resume. */
  public static final Duration DEAD_AFTER = Duration.ofMillis(1_500);

  /** A node that speaks but hears nothing can't acknowledge a write either. */
  private static final Duration DEAF_AFTER = Duration.ofSeconds(1);

  /** How long a node must be up before it is handed work that others are doing well. */
  private static final Duration SETTLED_AFTER = Duration.ofSeconds(5);

  /** Copying stores because disks stalled for a moment would only stall them again. */
  private static final Duration LASTING_FAILURE = Duration.ofSeconds(30);

  /** Silences that began together are all this long before the first counts as a death. */
  private static final Duration MISSED_AFTER = Duration.ofSeconds(1);

  /** So many may be lost at once by chance, however small the cluster. */
  private static final int FEW = 2;

  private static final Duration BLAMED_FOR = Duration.ofSeconds(1);

  private static final Duration LONGEST_DOUBT = Duration.ofSeconds(10);

  private static final class Entry {
    long processId;
    long disk;
    Duration heardAt = Duration.ZERO;
    Duration followedAt = Duration.ZERO;
    Duration upSince = Duration.ZERO;
    Duration soundAt = Duration.ZERO;
    Duration inherited = Duration.ZERO;
    Duration blamedUntil = Duration.ZERO;
    boolean hasFollowed;
    boolean hungUp;
    Map<Symptom, Wait> waits = Map.of();
    Map<Integer, ShardReport> reports = Map.of();
  }

  private static final Entry UNHEARD = new Entry();

  private final Map<String, Entry> entries = new HashMap<>();
  private final SlowNodes slow = new SlowNodes();
  private final Bottlenecks bottlenecks = new Bottlenecks();
  private Duration now = Duration.ZERO;
  private @Nullable Duration manyMissedSince;

  public void advance(Duration elapsed) {
    now = now.plus(elapsed);
  }

  /** The time since the roster began. */
  public Duration now() {
    return now;
  }

  /** Counts a node as silent for this long already. */
  public void presumeSilent(String node, Duration silence) {
    entries.computeIfAbsent(node, _ -> new Entry()).heardAt = now.minus(silence);
  }

  /** Adds an earlier absence to a node's silence, once it has had time to be heard and is not. */
  public void inherit(String node, Duration absence) {
    entries.computeIfAbsent(node, _ -> new Entry()).inherited = absence;
  }

  /** Counts a node as dead until it is heard again. */
  public void presumeDead(String node) {
    if (!isSilent(node)) {
      presumeSilent(node, DEAD_AFTER.plusMillis(1));
    }
    entries.computeIfAbsent(node, _ -> new Entry()).hungUp = true;
  }

  /** Takes over an earlier verdict. Such a node has only a moment for its first heartbeat. */
  public void presumeSlow(String node, Symptom verdict) {
    if (!verdict.growsWithRequests()) {
      presumeDead(node);
    } else if (silence(node).compareTo(MISSED_AFTER) < 0) {
      presumeSilent(node, MISSED_AFTER);
    }
    slow.inherit(node, verdict, now);
  }

  /**
   * Takes in a heartbeat.
   *
   * @param disk of the node's seat in the registry, or 0
   * @param follows whether the node has applied a recent entry
   */
  public void heard(
      String node, long processId, long disk, boolean follows, List<ShardReport> reports) {
    boolean returned = isSilent(node) || processId(node) != processId;
    boolean wasLive = isLive(node);
    Entry entry = entries.computeIfAbsent(node, _ -> new Entry());
    if (returned || !wasLive) {
      entry.upSince = now;
    }
    if (returned || follows) {
      entry.followedAt = now;
      entry.hasFollowed = follows;
    }
    if (returned || reports.stream().noneMatch(ShardReport::failing)) {
      entry.soundAt = now;
    }
    if (entry.processId != 0 && entry.processId != processId) {
      slow.forget(node);
      entry.blamedUntil = Duration.ZERO;
    }
    entry.hungUp = false;
    entry.processId = processId;
    entry.disk = disk;
    entry.heardAt = now;
    entry.inherited = Duration.ZERO;
    entry.reports = HashMap.newHashMap(reports.size());
    reports.forEach(report -> entry.reports.put(report.shard(), report));
  }

  /** Takes in the waits that a heartbeat tells of. */
  public void heard(String node, Map<Symptom, Wait> waits) {
    entries.computeIfAbsent(node, _ -> new Entry()).waits = waits;
  }

  /** Has a node's link count as slow for a moment, which is enough for a verdict. */
  void blameLink(String node) {
    entries.computeIfAbsent(node, _ -> new Entry()).blamedUntil = now.plus(BLAMED_FOR);
  }

  /**
   * Forgets the missed nodes if they are half or more, since the listener itself is then cut off.
   * Its links return one by one, and it would blame the node behind the last.
   */
  public void forgetIfCutOff(List<String> nodes) {
    List<String> missed =
        nodes.stream().filter(node -> silence(node).compareTo(MISSED_AFTER) > 0).toList();
    if (2 * missed.size() >= nodes.size()) {
      missed.forEach(entries::remove);
      missed.forEach(slow::forget);
    }
  }

  /** Compares the cluster's nodes with each other. Call this several times a second. */
  public void review(List<String> nodes) {
    slow.review(
        now,
        nodes.stream().collect(toMap(node -> node, this::waits)),
        nodes.stream().filter(this::isDead).collect(toSet()));
    bottlenecks.retain(slowNodes().keySet());
    slowNodes()
        .forEach(
            (node, verdict) ->
                bottlenecks.review(now, node, verdict, entry(node).waits, copiesLag(node)));
    long missed = nodes.stream().filter(this::isMissed).count();
    boolean areMany = missed > Math.max(FEW, Math.ceilDiv(nodes.size(), 3));
    manyMissedSince = areMany ? requireNonNullElse(manyMissedSince, now) : null;
  }

  private Map<Symptom, Wait> waits(String node) {
    Entry entry = entry(node);
    Map<Symptom, Wait> waits = new EnumMap<>(Symptom.class);
    if (entry.processId != 0) {
      waits.put(Symptom.LINK, Wait.of(Duration.ZERO));
      waits.putAll(entry.waits);
      if (now.compareTo(entry.blamedUntil) < 0) {
        waits.put(Symptom.LINK, Wait.of(BLAMED_FOR));
      }
      waits.put(Symptom.SILENCE, Wait.of(silence(node)));
      // It is no more ready to take another node's requests than a cold one.
      if (copiesLag(node).compareTo(ModelSpec.STRICT_LAG) > 0) {
        waits.put(Symptom.COLD, Wait.of(copiesLag(node)));
      }
    }
    return waits;
  }

  private Duration copiesLag(String node) {
    return Duration.ofMillis(
        entry(node).reports.values().stream().mapToLong(ShardReport::lagMillis).max().orElse(0));
  }

  private boolean isMissed(String node) {
    Entry entry = entry(node);
    return entry.processId != 0 && !entry.hungUp && silence(node).compareTo(MISSED_AFTER) > 0;
  }

  /**
   * Whether more nodes than a zone's share have just fallen silent, without hanging up. The
   * likelier cause is then overload or the leader's own link, and moving their work would only add
   * to it.
   */
  public boolean doubtsItsOwnHearing() {
    return manyMissedSince != null && now.minus(manyMissedSince).compareTo(LONGEST_DOUBT) < 0;
  }

  /** As of the last {@link #review}. */
  public Map<String, Symptom> slowNodes() {
    return slow.verdicts();
  }

  /**
   * The nodes that are still warming up. There are none unless most nodes can stand in for them, or
   * the first to be warm after a full stop would get every request.
   */
  public List<String> coldNodes(List<String> nodes) {
    List<String> cold =
        nodes.stream()
            .filter(node -> !isDead(node) && entry(node).waits.containsKey(Symptom.COLD))
            .toList();
    long out = nodes.stream().filter(n -> cold.contains(n) || isDead(n) || isSlow(n)).count();
    return 2 * out < nodes.size() ? cold : List.of();
  }

  public boolean isSlow(String node) {
    return slowNodes().containsKey(node);
  }

  /** Whether it is slow, and {@linkplain Bottlenecks must give up} its partitions and primaries. */
  boolean holdsUpStreams(String node) {
    return bottlenecks.contains(node);
  }

  public Duration silence(String node) {
    Entry entry = entry(node);
    return now.minus(entry.heardAt)
        .plus(now.compareTo(DEAD_AFTER) > 0 ? entry.inherited : Duration.ZERO);
  }

  public boolean isSilent(String node) {
    return silence(node).compareTo(DEAD_AFTER) > 0;
  }

  public boolean isDead(String node) {
    Entry entry = entry(node);
    boolean deaf =
        entry.processId != 0 && entry.heardAt.minus(entry.followedAt).compareTo(DEAF_AFTER) > 0;
    return deaf || isSilent(node);
  }

  public boolean isLive(String node) {
    return entry(node).hasFollowed && !isDead(node);
  }

  public boolean isSettled(String node) {
    return isUpFor(node, SETTLED_AFTER);
  }

  /** Whether nodes that came up at about the same time have had time to settle too. */
  boolean isLongSettled(String node) {
    return isUpFor(node, SETTLED_AFTER.multipliedBy(2));
  }

  private boolean isUpFor(String node, Duration span) {
    return isLive(node) && now.minus(entry(node).upSince).compareTo(span) >= 0;
  }

  /** Whether it has copies, and none of them is healthy. */
  public boolean hasNoHealthyCopy(String node) {
    Collection<ShardReport> reports = entry(node).reports.values();
    return !reports.isEmpty() && reports.stream().noneMatch(ShardReport::healthy);
  }

  /** Whether its copy of that shard fails, as when there is no room for it. */
  public boolean isFailing(String node, int shard) {
    return report(node, shard) instanceof ShardReport report && report.failing();
  }

  /** The same, and the node has not been without a failing copy for a while. */
  boolean keepsFailing(String node, int shard) {
    return isFailing(node, shard) && now.minus(entry(node).soundAt).compareTo(LASTING_FAILURE) >= 0;
  }

  /** Whether it has copies, and each of them keeps failing. */
  boolean isBroken(String node) {
    Set<Integer> shards = entry(node).reports.keySet();
    return !shards.isEmpty() && shards.stream().allMatch(shard -> keepsFailing(node, shard));
  }

  /** 0 if the node has not been heard. */
  public long processId(String node) {
    return entry(node).processId;
  }

  public long disk(String node) {
    return entry(node).disk;
  }

  /** The newest report of a live node. */
  public @Nullable ShardReport report(String node, int shard) {
    return isLive(node) ? entry(node).reports.get(shard) : null;
  }

  private Entry entry(String node) {
    return entries.getOrDefault(node, UNHEARD);
  }
}
