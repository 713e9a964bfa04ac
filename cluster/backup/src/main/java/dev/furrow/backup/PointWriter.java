package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.RegistryNews;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.store.Rounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a cluster's points. The package has the protocol. One thread at a time may step it. */
public final class PointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(PointWriter.class);
  private static final long SHORTEST_PERIOD = 5 * Times.SECOND;

  /** What a writer needs of the cluster. */
  public interface Cluster {
    RegistryNews newsAfter(long time, boolean withSnapshot);

    /** Names the newest entry that is known to be committed, for {@link LastRecord}. */
    @Nullable String witness();

    /** Calls a node's {@link Shipper}. */
    CompletableFuture<byte[]> ship(String node, byte[] request);
  }

  private final Supplier<BackupObjects> objects;
  private final Cluster cluster;
  private final Duration patience;
  private final Map<String, CompletableFuture<byte[]>> asked = new TreeMap<>();
  private final LogSources sources = new LogSources();

  /** Whether {@code last} is surely in the archive, in a chapter of this writer. */
  private boolean writing;

  /** The registry's lost times when the archive was last searched for what they abandoned. */
  private List<TimeRange> heeded = List.of();

  private @Nullable Point last;
  private volatile long through;
  private volatile long promised;
  private volatile long distrustedThrough;
  private volatile @Nullable String problem;

  /**
   * @param patience how long a step waits for the nodes. Later answers go into later points.
   */
  public PointWriter(
      Supplier<ObjectStore> store, String clusterId, Cluster cluster, Duration patience) {
    this.objects = () -> new BackupObjects(store.get(), clusterId);
    this.cluster = cluster;
    this.patience = patience;
  }

  /** How long a base and a chapter last. A restore replays this much, and pruning lags by twice. */
  public static long period(Duration window) {
    return Math.max(SHORTEST_PERIOD, Math.min(Rounds.LENGTH / 6, Times.of(window) / 4));
  }

  /** The newest instant that is known to be restorable, or 0. */
  public long through() {
    return through;
  }

  /** The same as of the point before, since only a later point shows that one is lost. */
  public long promised() {
    return promised;
  }

  /** Null unless the last step has left a point in the archive. For the thread that steps. */
  public @Nullable Shipped shipped() {
    if (!writing || last == null) {
      return null;
    }
    return new Shipped(
        last.time(),
        last.tracks().stream()
            .filter(track -> track.position() != AcceptedLog.NO_POSITION)
            .collect(Collectors.toMap(ArchivedProgress::shard, ArchivedProgress::position)));
  }

  /** What went wrong in the last step. */
  public @Nullable String problem() {
    return problem;
  }

  /** Asks for a new chapter and new bases, so that later instants need nothing from until then. */
  void startAfreshAfter(long time) {
    distrustedThrough = time;
  }

  /** Writes a point, and says whether more is waiting to be shipped. */
  public boolean step(Duration window) {
    boolean resumes = !writing;
    writing = false;
    try {
      if (resumes) {
        last = newestOfOwnHistory();
        through = last == null ? 0 : last.through();
        promised = Math.min(promised, through);
      } else {
        ask(Objects.requireNonNull(last), period(window));
      }
      return write(resumes, period(window));
    } catch (FurrowException e) {
      report(e.getMessage());
      return false;
    }
  }

  private @Nullable Point newestOfOwnHistory() {
    BackupObjects archived = objects.get();
    Lineage found = Lineage.of(archived);
    if (found == null) {
      return null;
    }
    long newest = found.head.time();
    List<TimeRange> lost = cluster.newsAfter(newest, false).catalog().cluster().lost();
    if (!lost.equals(heeded)
        && AbandonedHistory.find(
                found, lost.getLast(), () -> cluster.newsAfter(newest, false).time())
            instanceof AbandonedHistory abandoned) {
      LOG.warn(
          "The recovery left restore points behind that are dated up to {}. They are set aside",
          Times.format(newest));
      archived.setAside(abandoned);
      found = Lineage.of(archived);
    }
    heeded = lost;
    return found == null ? null : found.head;
  }

  private void report(@Nullable String found) {
    if (found != null && problem == null) {
      LOG.warn("The archive's restore points are held up: {}", found);
    }
    problem = found;
  }

  private void ask(Point from, long period) {
    RegistryNews news = cluster.newsAfter(from.time(), false);
    Chapter chapter = from.id().chapter();
    long time = Math.min(news.time(), chapter.end() - 1);
    long staleBy = Math.max(time - period, distrustedThrough);
    Map<String, List<ArchivedProgress>> byNode = new TreeMap<>();
    for (ArchivedProgress track : tracksAt(news).values()) {
      if (sources.of(track, news.catalog().placement(track.shard())) instanceof String node
          && !asked.containsKey(node)) {
        byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(track);
      }
    }
    byNode.forEach(
        (node, tracks) ->
            asked.put(
                node,
                Futures.attempt(
                    () ->
                        cluster.ship(
                            node, Json.bytes(new Order(chapter, time, period, staleBy, tracks))))));
    CompletableFuture.allOf(
            byNode.keySet().stream().map(asked::get).toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private boolean write(boolean resumes, long period) {
    Point before = last;
    long after = before == null ? 0 : before.time();
    RegistryNews news = cluster.newsAfter(after, false);
    if (news.time() <= after) {
      writing = !resumes;
      if (news.time() < after) {
        report(
            "the archive's newest point is of %s, which is yet to come"
                .formatted(Times.format(after)));
      }
      return false;
    }
    Chapter chapter = before == null || resumes ? null : before.id().chapter();
    if (chapter == null
        || news.time() >= chapter.end()
        || chapter.start() <= distrustedThrough
        || !registryGoesOn(news)) {
      news = cluster.newsAfter(after, true);
      chapter = new Chapter(news.time(), news.time() + period, UUID.randomUUID().toString());
      objects
          .get()
          .open(
              chapter,
              before == null ? null : before.id(),
              Objects.requireNonNull(news.snapshot()));
    }
    Map<Integer, ArchivedProgress> tracks = tracksAt(news);
    List<Stretch> stretches = new ArrayList<>();
    Catalog catalog = news.catalog();
    Map<String, Shipment> byNode = takeShipments();
    Collection<Shipment> shipments = byNode.values();
    for (Map.Entry<String, Shipment> sent : byNode.entrySet()) {
      for (Shipment.Part part : sent.getValue().parts()) {
        int shard = part.from().shard();
        if (part.from().equals(tracks.get(shard))
            && (!part.restarts()
                || sources.givesUp(sent.getKey(), part, catalog.placement(shard)))) {
          tracks.put(shard, after(part, news.time()));
          stretches.addAll(part.stretches());
        }
      }
    }
    boolean goesOn = registryGoesOn(news);
    Point point =
        Point.following(
            before,
            new Point.Id(chapter, news.time()),
            goesOn ? Objects.requireNonNull(before).registrySince() : news.time(),
            goesOn ? Objects.requireNonNull(news.rulings()) : List.of(),
            List.copyOf(tracks.values()),
            stretches,
            cluster.witness());
    objects.get().put(point);
    last = point;
    point.tracks().forEach(track -> sources.note(track, catalog.placement(track.shard())));
    through = point.through();
    promised = before == null ? 0 : before.through();
    writing = true;
    report(
        shipments.stream()
            .map(Shipment::problem)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
    return shipments.stream().anyMatch(Shipment::hasMore);
  }

  private boolean registryGoesOn(RegistryNews news) {
    return news.rulings() != null && isOfSameHistory(news);
  }

  /**
   * After a recovery, or on old machines, the last point may have cuts and rulings that the
   * registry has lost.
   */
  private boolean isOfSameHistory(RegistryNews news) {
    return last instanceof Point point
        && news.followsOn()
        && news.catalog().cluster().lost().stream().allMatch(lost -> lost.to() <= point.time());
  }

  /** The last point's tracks, for the shards that there are now. */
  private Map<Integer, ArchivedProgress> tracksAt(RegistryNews news) {
    Map<Integer, ArchivedProgress> known = new HashMap<>();
    if (last != null && isOfSameHistory(news)) {
      last.tracks().forEach(track -> known.put(track.shard(), track));
    }
    ShardMap map = news.catalog().shardMap();
    Map<Integer, ArchivedProgress> tracks = new TreeMap<>();
    for (int shard : map.ids()) {
      ArchivedProgress own = known.get(shard);
      for (int ancestor : own == null ? map.ancestorsOf(shard) : List.<Integer>of()) {
        own = known.getOrDefault(ancestor, own);
      }
      tracks.put(
          shard,
          own == null ? ArchivedProgress.unstarted(shard, news.time()) : own.inheritedBy(shard));
    }
    return tracks;
  }

  private Map<String, Shipment> takeShipments() {
    Map<String, Shipment> shipments = new TreeMap<>();
    for (var call : List.copyOf(new TreeMap<>(asked).entrySet())) {
      if (call.getValue().isDone()) {
        asked.remove(call.getKey());
        try {
          shipments.put(call.getKey(), Json.read(Futures.await(call.getValue()), Shipment.class));
        } catch (FurrowException e) {
          shipments.put(
              call.getKey(), new Shipment(List.of(), false, call.getKey() + ": " + e.getMessage()));
        }
      }
    }
    return shipments;
  }

  private static ArchivedProgress after(Shipment.Part part, long now) {
    ArchivedProgress track = part.from();
    if (part.restarts()) {
      // A node that is further behind may not have heard what the registry has lost.
      return part.end().time() < Math.max(track.since(), track.time())
          ? track
          : ArchivedProgress.startingAt(track.shard(), part.end());
    }
    ArchivedProgress reached = track.reaching(part.end());
    return part.base() instanceof Base base && track.canUse(base) && base.takenAt() <= now
        ? reached.with(base)
        : reached;
  }
}
