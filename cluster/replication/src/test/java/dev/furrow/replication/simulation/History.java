package dev.furrow.replication.simulation;

import static dev.furrow.replication.simulation.Invariant.ACCEPTED_ONLY_ON_A_MAJORITY;
import static dev.furrow.replication.simulation.Invariant.LOADS_APPEAR_WHOLE;
import static dev.furrow.replication.simulation.Invariant.NOTHING_ACCEPTED_IS_LOST;
import static dev.furrow.replication.simulation.Invariant.ONE_WRITE_PER_POSITION;
import static dev.furrow.replication.simulation.Invariant.ONLY_WHOLE_COPIES_REFORM;
import static dev.furrow.replication.simulation.Invariant.PROMPT_COPIES_HOLD_EVERY_WRITE;
import static dev.furrow.replication.simulation.Invariant.READS_NEVER_CHANGE;
import static dev.furrow.replication.simulation.Invariant.WRITERS_ARE_TOLD_THE_TRUTH;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.ShardMap;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.protocol.Entry;
import dev.furrow.replication.simulation.SimulatedDisk.CutFact;
import dev.furrow.replication.simulation.SimulatedDisk.EntryFact;
import dev.furrow.replication.simulation.SimulatedDisk.Fact;
import dev.furrow.replication.simulation.Write.Accepted;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What really happened, seen from outside all nodes, and the checks of the invariants on it. */
final class History {
  private record Place(int shard, int epoch, long position) {}

  private record Chunk(int shard, Accepted row) {}

  /** The accepted positions whose entries, and whose times, a disk has. */
  private record Holdings(BitSet entries, BitSet times) {
    boolean reach(long position) {
      return entries.nextClearBit(1) > position && times.nextClearBit(1) > position;
    }
  }

  /** A disk that lost data, and how far each shard's log may have reached at the time. */
  private record Loss(Map<Integer, Long> logEnds, Map<Integer, Integer> epochs) {}

  private final Cluster cluster;
  private final Map<Place, Write> logged = new HashMap<>();
  private final Map<Integer, Long> logEnds = new HashMap<>();
  private final Map<Integer, List<Accepted>> accepted = new HashMap<>();
  private final Map<Write, Accepted> byWrite = new HashMap<>();
  private final Map<Integer, Long> closedAt = new HashMap<>();
  private final Set<Write> refused = new HashSet<>();
  private final Map<Long, List<Chunk>> confirmedChunks = new HashMap<>();
  private final List<Loss> unrepaired = new ArrayList<>();

  /** Nodes that have lost a copy, so that a report still on its way may claim too much. */
  private final Set<String> diminished = new HashSet<>();

  boolean everyCopyIsPrompt;

  History(Cluster cluster) {
    this.cluster = cluster;
  }

  static boolean wouldStore(Write write, long acceptedAt, Catalog catalog) {
    Load load = write.loadId() == 0 ? null : catalog.findLoad(write.loadId());
    return acceptedAt <= write.deadline()
        && (write.loadId() == 0 || (load != null && acceptedAt <= load.state().sealedAt()));
  }

  private List<Accepted> log(int shard) {
    return accepted.computeIfAbsent(shard, _ -> new ArrayList<>());
  }

  void onSplit(int parent, List<Integer> children) {
    closedAt.put(parent, cluster.leader.registry.time());
    for (int child : children) {
      log(child).addAll(log(parent));
      logEnds.put(child, (long) log(parent).size());
      for (Loss loss : unrepaired) {
        loss.logEnds().put(child, loss.logEnds().getOrDefault(parent, 0L));
        loss.epochs().put(child, loss.epochs().get(parent));
      }
    }
    cluster.tally(parent < cluster.shards ? "shards split" : "children split");
  }

  /** Whether a shard's log starts with another's, or is it. */
  private boolean descends(int shard, int from) {
    return shard == from
        || (shard > from && descends(ShardMap.of(cluster.shards).parentOf(shard), from));
  }

  void onLogged(int shard, Entry entry) {
    Place place = new Place(shard, entry.epoch(), entry.position());
    Write write = Write.decode(entry.payload());
    Write before = logged.put(place, write);
    ONE_WRITE_PER_POSITION.require(before == null || before.equals(write), place::toString);
    logEnds.merge(shard, entry.position(), Math::max);
  }

  void onCut(Cut cut) {
    Catalog catalog = cluster.leader.registry.catalog();
    ShardPlacement placement = catalog.placement(cut.shard());
    for (long position = cut.from() + 1; position <= cut.to(); position++) {
      Write write = logged.get(new Place(cut.shard(), placement.epochNumber(), position));
      ACCEPTED_ONLY_ON_A_MAJORITY.require(write != null, () -> cut + " accepts what nobody wrote");
      WRITERS_ARE_TOLD_THE_TRUTH.require(!refused.contains(write), () -> write + " was refused");
      WRITERS_ARE_TOLD_THE_TRUTH.require(
          placement.epochNumber() <= write.epoch(), () -> write + " outlived its epoch");
      Accepted row = new Accepted(write, cut.time(), wouldStore(write, cut.time(), catalog));
      log(cut.shard()).add(row);
      byWrite.put(write, row);
      cluster.tally("writes accepted");
      if (cut.time() > write.deadline()) {
        cluster.tally("deadlines missed");
      }
    }
    long holders =
        placement.members().stream()
            .map(member -> holdings(member, cut.shard()).entries())
            .filter(entries -> entries.nextClearBit((int) cut.from() + 1) > cut.to())
            .count();
    ACCEPTED_ONLY_ON_A_MAJORITY.require(
        holders >= placement.majority() - unrepaired.size(),
        () -> cut + " is on " + holders + " of " + placement.members());
    PROMPT_COPIES_HOLD_EVERY_WRITE.require(
        !everyCopyIsPrompt || holders == placement.members().size(),
        () -> cut + " is on only " + holders + " of " + placement.members());
  }

  void onCopyLost(String node) {
    diminished.add(node);
  }

  void onReform(ShardPlacement placement) {
    int shard = placement.shard();
    List<String> whole =
        placement.members().stream()
            .filter(
                node -> diminished.contains(node) || holdings(node, shard).reach(log(shard).size()))
            .toList();
    ONLY_WHOLE_COPIES_REFORM.require(
        whole.contains(placement.primary()) && whole.size() >= placement.majority(),
        () -> "only " + whole + " hold everything in " + placement);
    cluster.tally("shards re-formed");
  }

  void onReceipt(int shard, Write write, Receipt receipt) {
    Accepted row = new Accepted(write, receipt.acceptedAt(), receipt.applied());
    WRITERS_ARE_TOLD_THE_TRUTH.require(
        row.equals(byWrite.get(write)), () -> "told " + row + ", but " + byWrite.get(write));
    if (write.loadId() != 0 && receipt.applied()) {
      confirmedChunks
          .computeIfAbsent(write.loadId(), _ -> new ArrayList<>())
          .add(new Chunk(shard, row));
    }
  }

  void onRefusal(Write write) {
    refused.add(write);
    WRITERS_ARE_TOLD_THE_TRUTH.require(!byWrite.containsKey(write), () -> write + " was accepted");
  }

  void checkReadable(Object copy, int shard, List<Accepted> rows, int checked, long time) {
    ShardMap map = cluster.leader.registry.catalog().shardMap();
    List<Accepted> truth = log(shard < map.idLimit() ? shard : map.parentOf(shard));
    int size = rows.size();
    READS_NEVER_CHANGE.require(
        time <= cluster.leader.registry.time()
            && time <= closedAt.getOrDefault(shard, Long.MAX_VALUE)
            && size <= truth.size()
            && rows.subList(checked, size).equals(truth.subList(checked, size))
            && (size == 0 || rows.getLast().time() <= time)
            && (size == truth.size() || truth.get(size).time() > time),
        () -> "%s shows %s at %d, but the log is %s".formatted(copy, rows, time, truth));
  }

  void checkLoads(Object copy, int shard, List<Accepted> rows, long time, Catalog nodesCatalog) {
    List<Load> loads = cluster.leader.registry.catalog().loads();
    // The older ones were checked when they were new, and READS_NEVER_CHANGE keeps them so.
    for (Load load : loads.subList(Math.max(0, loads.size() - 2), loads.size())) {
      if (load.state().visibleAt(time) && cluster.world.chance(10)) {
        Load known = nodesCatalog.findLoad(load.id());
        LOADS_APPEAR_WHOLE.require(
            known != null
                && known.state().visibleAt(time)
                && confirmedChunks.getOrDefault(load.id(), List.of()).stream()
                    .allMatch(
                        chunk -> !descends(shard, chunk.shard()) || rows.contains(chunk.row())),
            () -> copy + " shows only part of load " + load.id());
      }
    }
  }

  void checkNothingIsLost() {
    for (ShardPlacement placement : cluster.leader.placements()) {
      int shard = placement.shard();
      Holdings all = new Holdings(new BitSet(), new BitSet());
      for (ShardPlacement keeper : cluster.leader.registry.catalog().allPlacements()) {
        if (descends(shard, keeper.shard())) {
          cluster
              .leader
              .registry
              .retainedCuts(keeper.shard())
              .forEach(cut -> mark(cut, all.times()));
          for (String node : keeper.hosts()) {
            Holdings one = holdings(node, keeper.shard());
            all.entries().or(one.entries());
            all.times().or(one.times());
          }
        }
      }
      NOTHING_ACCEPTED_IS_LOST.require(
          all.reach(log(shard).size()),
          () -> "shard %d is at %d, but disks have %s".formatted(shard, log(shard).size(), all));
    }
  }

  /** Claims the right to lose a disk's data: P1 covers only a minority at a time. */
  boolean tryToLoseData() {
    unrepaired.removeIf(this::isRepaired);
    if (unrepaired.size() >= (cluster.copies - 1) / 2) {
      return false;
    }
    Map<Integer, Integer> epochs = new HashMap<>();
    cluster.leader.placements().forEach(placed -> epochs.put(placed.shard(), placed.epochNumber()));
    return unrepaired.add(new Loss(new HashMap<>(logEnds), epochs));
  }

  /** True once all members hold whatever the lost disk may have vouched for. */
  private boolean isRepaired(Loss loss) {
    for (ShardPlacement placement : cluster.leader.placements()) {
      int shard = placement.shard();
      long end = loss.logEnds().getOrDefault(shard, 0L);
      boolean acksAreVoid = placement.epochNumber() > loss.epochs().get(shard);
      long needed = acksAreVoid ? Math.min(end, log(shard).size()) : end;
      if (!placement.members().stream().allMatch(node -> holdings(node, shard).reach(needed))) {
        return false;
      }
    }
    return true;
  }

  private Holdings holdings(String node, int shard) {
    SimulatedDisk disk = cluster.node(node).disk;
    List<Accepted> truth = log(shard);
    Holdings holdings = new Holdings(new BitSet(), new BitSet());
    holdings.entries().set(1, disk.store(shard).rows().size() + 1);
    holdings.times().or(holdings.entries());
    for (Fact fact : disk.journal.values()) {
      if (fact instanceof CutFact(Cut cut) && descends(shard, cut.shard())) {
        mark(cut, holdings.times());
      } else if (fact instanceof EntryFact(int of, Entry entry)
          && descends(shard, of)
          && entry.position() <= truth.size()
          && truth.get((int) entry.position() - 1).write().equals(Write.decode(entry.payload()))) {
        holdings.entries().set((int) entry.position());
      }
    }
    return holdings;
  }

  private static void mark(Cut cut, BitSet times) {
    times.set((int) cut.from() + 1, (int) cut.to() + 1);
  }
}
