package dev.furrow.replication.protocol;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Salvage;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ShardMap;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Receipt;
import dev.furrow.store.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replication protocol of one node: a deterministic state machine over its copies and their
 * shared journal. One thread at a time calls it, and it never blocks.
 */
public final class Replicas implements Journal.Recovery {
  private static final long TRIM_MILLIS = 250;

  private final Environment environment;
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final FlushTurns flushTurns = new FlushTurns();
  private final UnshippedLog unshipped;
  private final UnfetchedLog unfetched;
  private @Nullable Catalog catalog;
  private long trimAt;

  /**
   * @param shardsOnDisk those that have files, so that any no longer wanted get deleted
   * @param absenceKept how long the journal grows for a member that is away or behind
   */
  public Replicas(Environment environment, Collection<Integer> shardsOnDisk, Duration absenceKept) {
    this.environment = environment;
    unshipped = new UnshippedLog(replicas);
    unfetched = new UnfetchedLog(replicas.values(), absenceKept.toMillis());
    shardsOnDisk.forEach(this::replica);
  }

  @Override
  public void recover(int shard, int epoch, long position, Journal.Slot slot) {
    replica(shard).log().recover(epoch, position, slot);
  }

  @Override
  public void recover(Cut cut, long sequence) {
    replica(cut.shard()).log().recover(cut, sequence);
  }

  /** The first update must be newer than the process: a copy that it does not list is deleted. */
  @SuppressWarnings("ReferenceEquality") // Most updates carry the very same catalog.
  public void onUpdate(TimelineUpdate update) {
    if (update.catalog() != catalog) {
      catalog = update.catalog();
      placeAll(catalog);
    }
    Map<Integer, Long> positions = new HashMap<>(update.positions());
    for (Cut cut : update.cuts()) {
      Replica replica = replicas.get(cut.shard());
      if (replica != null && replica.isPlaced()) {
        replica.log().add(cut);
        positions.merge(cut.shard(), cut.to(), Math::max);
      }
    }
    replicas.forEach((shard, replica) -> replica.feed(positions.get(shard), update.time()));
    step();
  }

  /** Children come first, to take their part of a log before its shard's retirement clears it. */
  private void placeAll(Catalog next) {
    if (!next.created()) {
      return;
    }
    ShardMap map = next.shardMap();
    List<ShardPlacement> all = new ArrayList<>(next.allPlacements());
    for (int begun = map.splits(); begun < next.splits().begun(); begun++) {
      map.childrenOf(begun).stream().map(next.placement(begun)::inheritedBy).forEach(all::add);
    }
    for (ShardPlacement placement : all.reversed()) {
      int shard = placement.shard();
      if (replicas.containsKey(shard) || placement.hosts(environment.node())) {
        int parent = map.parentOf(shard);
        boolean holdsParent =
            parent != ShardMap.NO_PARENT && all.get(parent).hosts(environment.node());
        Replica replica = replica(shard);
        replica.relate(
            holdsParent ? replica(parent) : null,
            shard >= map.idLimit(),
            next.splits().endOf(shard));
        replica.place(placement);
        for (int ancestor : map.ancestorsOf(shard)) {
          if (replica.isPlaced() && replicas.get(ancestor) instanceof Replica known) {
            replica.log().inherit(known.log());
          }
        }
      }
    }
  }

  public void onMessage(String from, Message message) {
    Replica replica = replicas.get(message.shard());
    if (replica != null && !bringsLostCut(message, replica.log())) {
      replica.receive(from, message);
    }
  }

  /** A node that holds such cuts answers fetches until it learns of their loss. */
  private static boolean bringsLostCut(Message message, ShardLog log) {
    return message instanceof Message.Supply supply
        && supply.cuts().stream().anyMatch(log::isUndone);
  }

  /**
   * Fails with UNAVAILABLE or OVERLOADED only if the write can never be accepted.
   *
   * @param sentInEpoch the write is accepted before the next epoch starts, or never
   */
  public void write(int shard, int sentInEpoch, byte[] payload, CompletableFuture<Receipt> writer) {
    Replica replica = replicas.get(shard);
    if (replica == null) {
      writer.completeExceptionally(
          FurrowException.unavailable(environment.node() + " does not hold shard " + shard));
    } else {
      replica.write(sentInEpoch, payload, writer);
    }
  }

  /** See {@link AcceptedLog.Source#after}. */
  public Optional<AcceptedLog> acceptedAfter(int shard, long position, long time, long maxBytes) {
    return Optional.ofNullable(replicas.get(shard))
        .flatMap(replica -> replica.acceptedAfter(position, time, maxBytes));
  }

  /** Says through which positions the archive has the node's shards. */
  public void onShipped(Map<Integer, Long> positions) {
    unshipped.onShipped(positions);
  }

  /** See {@link HeldLog#after}. */
  public Salvage.Copy held(
      Catalog by, int shard, Progress flushed, long proved, Predicate<byte[]> fits) {
    List<ShardLog> logs =
        Stream.concat(Stream.of(shard), by.shardMap().ancestorsOf(shard).stream())
            .flatMap(each -> Stream.ofNullable(replicas.get(each)))
            .map(Replica::log)
            .toList();
    return new HeldLog(by.placement(shard), logs).after(flushed, proved, fits);
  }

  /** Call after each sync of the journal, and a few dozen times a second. */
  public void step() {
    replicas.values().forEach(Replica::step);
    if (environment.nowMillis() >= trimAt) {
      trimAt = environment.nowMillis() + TRIM_MILLIS;
      trimJournal();
    }
  }

  /**
   * Whoever needs the journal's old end has to flush. A shard that can't, for want of a majority or
   * of earlier entries, keeps only the files that hold its own records.
   */
  private void trimJournal() {
    Journal journal = environment.journal();
    long excess = journal.excessThrough();
    if (excess == 0) {
      return;
    }
    LongStream.Builder needed = LongStream.builder();
    NavigableSet<Integer> waiting = new TreeSet<>();
    for (Map.Entry<Integer, Replica> copy : replicas.entrySet()) {
      Replica replica = copy.getValue();
      long[] unflushed = replica.log().unflushed(excess).toArray();
      if (unflushed.length > 0) {
        Arrays.stream(unflushed).forEach(needed);
        waiting.add(copy.getKey());
      }
      if (!journal.isFailing()) {
        replica.lentRecords(excess).forEach(needed);
      }
    }
    Collection<Integer> due =
        journal.isFailing()
            ? waiting
            : flushTurns.take(
                waiting,
                replicas.size(),
                excess,
                journal.isExcessAwaited(),
                environment.nowMillis());
    due.forEach(shard -> replica(shard).requestFlush());
    long through = catalog == null ? excess : unwantedThrough(excess, catalog, journal);
    for (Journal.Stretch gone : journal.trim(through, needed.build().sorted().toArray())) {
      replicas.values().forEach(replica -> replica.log().trimmed(gone));
    }
  }

  /** The newest record of the excess that neither the archive nor an absent member is to get. */
  private long unwantedThrough(long excess, Catalog now, Journal journal) {
    boolean mayGrow =
        !journal.isFailing()
            && now.findNode(environment.node()) instanceof NodeRecord own
            && own.disk() == DiskRoom.AMPLE;
    long shipped = unshipped.allowsTrimThrough(excess, now, mayGrow);
    return unfetched.isKept(excess, mayGrow && !journal.isExcessAwaited(), environment.nowMillis())
        ? 0
        : shipped;
  }

  public List<ShardReport> reports() {
    return replicas.values().stream().map(Replica::report).filter(Objects::nonNull).toList();
  }

  public List<CopyStatus> status() {
    return replicas.values().stream().map(Replica::status).filter(Objects::nonNull).toList();
  }

  private Replica replica(int shard) {
    return replicas.computeIfAbsent(shard, _ -> new Replica(shard, environment));
  }
}
