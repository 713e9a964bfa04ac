package dev.furrow.faults.nemesis;

import dev.furrow.client.FurrowClient;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Recorder;
import dev.furrow.faults.workload.Cues;
import dev.furrow.faults.workload.Pace;
import dev.furrow.faults.workload.Workload;
import dev.furrow.local.Cables;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import dev.furrow.local.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Strikes a local cluster with one fault after another, and waits each time until it is whole. The
 * seed fixes the faults, their victims and their lengths, but not how the processes interleave.
 */
public final class Nemesis {
  /** How long a node may be away before its copies are rebuilt elsewhere. */
  public static final Duration REPLACE_AFTER = Duration.ofSeconds(10);

  /** The node whose folder is a {@link SmallDisk}, if one is. */
  public static final String ON_SMALL_DISK = "n2";

  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
  private static final Set<FaultKind> ONE_NODE =
      EnumSet.of(
          FaultKind.KILL,
          FaultKind.PAUSE,
          FaultKind.SLOW_NODE,
          FaultKind.RESTART,
          FaultKind.UPGRADE,
          FaultKind.KILL_TWICE,
          FaultKind.OLD_DISK,
          FaultKind.EMPTY_DISK,
          FaultKind.LONG_OUTAGE,
          FaultKind.ARCHIVE_AWAY);

  private static final List<FaultKind> BESIDE_A_SPLIT =
      List.of(
          FaultKind.KILL,
          FaultKind.PAUSE,
          FaultKind.KILL_TWICE,
          FaultKind.KILL_ALL,
          FaultKind.EMPTY_DISK);

  private final LocalCluster cluster;
  private final KafkaBroker broker;
  private final LastingFaults lasting;
  private final Health health;
  private final Clocks clocks;
  private final Upgrade upgrade;
  private final Backups backups;
  private final Recorder recorder;
  private final Workload workload;
  private final Consumer<String> log;
  private final SplittableRandom random;
  private final List<String> names;

  /** Damage can lie unnoticed, so it is kept to one node, and with that to a minority. */
  private String rotting;

  private boolean damaged;
  private int guests;

  public Nemesis(
      LocalCluster cluster,
      Cables cables,
      Brokers brokers,
      FurrowClient client,
      Backups backups,
      Recorder recorder,
      Workload workload,
      long seed,
      Consumer<String> log) {
    this.cluster = cluster;
    this.broker = brokers.first();
    lasting = new LastingFaults(cluster, cables, brokers, workload, this::await);
    this.health = new Health(cluster, client);
    this.clocks = new Clocks(cluster);
    upgrade = new Upgrade(cluster, health, this::incident);
    this.backups = backups;
    this.recorder = recorder;
    this.workload = workload;
    this.log = log;
    random = new SplittableRandom(seed);
    names = new ArrayList<>(cluster.nodes().stream().map(LocalNode::name).toList());
    rotting = anyNode();
  }

  /** Goes through the kinds in shuffled rounds. Stops early if the cluster does not recover. */
  public void run(List<FaultKind> kinds, int faults) throws IOException {
    List<FaultKind> round = new ArrayList<>();
    for (int i = 0; i < faults; i++) {
      if (round.isEmpty()) {
        round.addAll(kinds);
        Collections.shuffle(round, random);
      }
      if (!strike(round.removeLast())) {
        return;
      }
    }
    if (kinds.contains(FaultKind.ARCHIVE_AWAY)) {
      await("old runs to be in the archive, and sound", health::hasSoundArchive);
      if (!backups.hasArchived()) {
        awaitRestorePoint();
      }
    }
    // Else a cluster that failed every backup would pass, and nothing would be restored.
    if (backups.haveAllFailed() && !backups.take(() -> {}, this::incident)) {
      incident("no backup ever finished, not even after the last fault");
    }
  }

  /** Makes an instant from now on the one that the run restores. */
  public void awaitRestorePoint() {
    long now = Times.wallClock();
    await(
        "a new restore point",
        () -> Health.isKnown(() -> backups.noteArchived(health.restorePoint()) > now));
  }

  private boolean strike(FaultKind kind) throws IOException {
    String victim = victim(kind);
    if (kind == FaultKind.OLD_DISK && !Files.exists(backup(victim))) {
      // The first old disk of a node is a picture of it from a little earlier.
      cluster.pause(victim);
      Disks.replace(backup(victim), data(victim));
      cluster.resume(victim);
      sleepMillis(3000, 4000);
    }
    sleepMillis(500, 1500);
    workload.startUpkeep();
    if (kind == FaultKind.KILL_DURING_MOVE) {
      drain(anyNode(), false);
      sleepMillis(0, 500);
    } else {
      List<Cues.Cue> moments = List.of(Cues.Cue.values());
      workload.cues().await(moments.get(random.nextInt(moments.size())));
      sleepMillis(0, 40);
    }
    long start = recorder.now();
    log.accept(Instant.now() + " " + kind + " " + victim);
    String detail = victim + inflict(kind, victim);
    Optional<String> problem = recover();
    if (kind == FaultKind.FLIPPED_BYTES && problem.isPresent()) {
      // The run has failed, but can still find more once an operator has swapped the disk.
      incident("after " + kind + " of " + detail + ", " + problem.get());
      cluster.kill(victim);
      Disks.replace(cluster.dir().resolveSibling("damaged-" + start), data(victim));
      Disks.empty(data(victim));
      cluster.launch(victim);
      problem = recover();
    }
    if (kind == FaultKind.KILL_DURING_MOVE && problem.isEmpty()) {
      names.forEach(name -> drain(name, true));
      problem = recover();
    }
    recorder.add(start, new Fact.Fault(kind.name(), detail, ONE_NODE.contains(kind)));
    problem.ifPresent(what -> incident("after " + kind + " of " + detail + ", " + what));
    if (!ONE_NODE.contains(kind)) {
      // Streams get the time to catch up, lest their lag be blamed on the next fault.
      sleepMillis(2000, 2001);
    }
    return problem.isEmpty();
  }

  private String victim(FaultKind kind) {
    String drawn = anyNode();
    String aimed = random.nextInt(3) == 0 ? health.leader().orElse(drawn) : drawn;
    return switch (kind) {
      case FLIPPED_BYTES -> rotting;
      // Else a shard could be left with a damaged copy alone, which nothing promises to outlive.
      case LOST_NODES -> damaged ? rotting : aimed;
      case FULL_DISK -> ON_SMALL_DISK;
      case UPGRADE -> upgrade.nextNode();
      case SLOW_DISK -> random.nextBoolean() ? health.leader().orElse(aimed) : aimed;
      default -> aimed;
    };
  }

  /** Makes the fault and takes it away again. Returns details for the record. */
  private String inflict(FaultKind kind, String victim) throws IOException {
    switch (kind) {
      case KILL, KILL_DURING_MOVE -> outage(victim, 0, 4000);
      case LONG_OUTAGE -> outage(victim, REPLACE_AFTER.toMillis(), REPLACE_AFTER.toMillis() + 4000);
      case PAUSE -> freeze(List.of(victim), () -> sleepMillis(500, 8000));
      case PAUSE_ALL -> freeze(names, () -> sleepMillis(500, 7000));
      case KILL_AND_PAUSE -> {
        String other = anyNodeBut(victim);
        freeze(List.of(other), () -> outage(victim, 1000, 7000));
        return ", with " + other + " paused";
      }
      case RESTART -> {
        cluster.process(victim).stop();
        cluster.launch(victim);
      }
      case UPGRADE -> {
        return upgrade.step(victim);
      }
      case KILL_ALL -> {
        names.parallelStream().forEach(cluster::kill);
        names.forEach(cluster::launch);
      }
      case KILL_TWICE -> {
        outage(victim, 0, 2000);
        sleepMillis(500, 3000);
        outage(victim, 0, 500);
      }
      case OLD_DISK -> {
        cluster.kill(victim);
        Disks.replace(data(victim), backup(victim));
        cluster.launch(victim);
      }
      case EMPTY_DISK -> {
        cluster.kill(victim);
        Disks.empty(data(victim));
        cluster.launch(victim);
      }
      case FLIPPED_BYTES -> {
        cluster.kill(victim);
        damaged = true;
        String where = Disks.flipByte(data(victim), random);
        cluster.launch(victim);
        return ", in " + where;
      }
      case WRONG_CLOCK -> {
        int seconds = random.nextInt(60, 600) * (random.nextBoolean() ? 1 : -1);
        return ", by " + putFarOff(victim, seconds) + " s";
      }
      case DRIFTED_CLOCK -> {
        int seconds = random.nextInt(1, 5) * (random.nextBoolean() ? 1 : -1);
        clocks.restart(victim, seconds);
        return ", by " + seconds + " s";
      }
      case WRONG_CLOCKS_AND_PAUSE -> {
        int seconds = random.nextBoolean() ? 86_400 : -86_400;
        for (String name : names) {
          if (!minority().contains(name) && clocks.isFarOff(name, seconds)) {
            correct(name);
          }
        }
        for (String name : minority()) {
          clocks.restart(name, seconds);
          recover().ifPresent(this::incident);
        }
        freeze(names.reversed().subList(0, minority().size()), () -> sleepMillis(3000, 6000));
        return ", with the clocks of " + minority() + " off by " + seconds + " s";
      }
      case WRONG_MAJORITY, WRONG_MAJORITY_AND_OUTAGE -> {
        int seconds = random.nextBoolean() ? random.nextInt(60, 600) : -random.nextInt(60, 600);
        setMostClocks(seconds);
        sleepMillis(3000, 8000);
        if (kind == FaultKind.WRONG_MAJORITY) {
          setMostClocks(0);
        } else {
          names.parallelStream().forEach(cluster::kill);
          sleepMillis(5000, 8000);
          names.forEach(cluster::launch);
        }
        await("the cluster's time to be right again", health::isOnTime);
        return ", with most clocks off by " + seconds + " s";
      }
      case BROKER_KILL -> {
        broker.process().kill();
        sleepMillis(0, 3000);
        broker.restart();
      }
      case BROKER_PAUSE -> {
        broker.process().pause();
        sleepMillis(3000, 8000);
        broker.process().resume();
      }
      case LOST_NODES -> {
        String other = anyNodeBut(victim);
        return " and " + other + lose(List.of(victim, other));
      }
      case JOIN_AND_LEAVE -> {
        return ", as " + joinAndLeave(victim) + " came and went";
      }
      case ARCHIVE_AWAY -> {
        backups.withoutArchive(() -> outage(victim, 1000, 6000));
        awaitRestorePoint();
      }
      case BACKUP -> {
        boolean kill = random.nextBoolean();
        Runnable fault =
            () -> {
              sleepMillis(500, 3000);
              if (kill) {
                outage(victim, 0, 2000);
              } else {
                freeze(List.of(victim), () -> sleepMillis(500, 4000));
              }
            };
        boolean finished =
            backups.take(fault, this::incident) || backups.take(() -> {}, this::incident);
        return (kill ? ", killed" : ", frozen") + (finished ? "" : "; the backup failed twice");
      }
      case SPLIT -> {
        return split(victim);
      }
      case SLOW_NODE -> {
        int percent = random.nextBoolean() ? 6 : 25;
        Throttle.run(cluster.process(victim), percent, Duration.ofSeconds(random.nextInt(8, 16)));
        return ", at " + percent + "%";
      }
      case OVERLOAD -> {
        boolean all = random.nextBoolean();
        List<String> urls = all ? cluster.urls() : List.of(cluster.node(victim).url());
        workload.flood(urls, Duration.ofSeconds(random.nextInt(6, 10)));
        sleepMillis(5000, 5001);
        return all ? " and all others" : "";
      }
      case CUT_LINK -> {
        String other = anyNodeBut(victim);
        lasting.cutLink(victim, other);
        return " and " + other;
      }
      case DEPOSED_BROKER -> lasting.deposeBroker();
      case SLOW_DISK -> lasting.slowDisk(victim);
      case FULL_DISK -> {
        for (int i = random.nextInt(10, 40); i > 0; i--) {
          Disks.fill(data(victim));
          Pace.sleep(Duration.ofMillis(200));
        }
        Disks.unfill(data(victim));
      }
    }
    return "";
  }

  /** The disks are kept until it is known that no shard needs them, so the run can go on. */
  private String lose(List<String> lost) throws IOException {
    lost.parallelStream().forEach(cluster::kill);
    if (!new Reforming(health, workload, recorder).await()) {
      lost.forEach(cluster::launch);
      return ", whose disks had to return";
    }
    for (String name : lost) {
      Disks.empty(data(name));
      cluster.forget(name);
    }
    for (String name : lost) {
      String heir = cluster.add("heir" + ++guests).name();
      names.set(names.indexOf(name), heir);
      rotting = rotting.equals(name) ? heir : rotting;
    }
    damaged = false;
    workload.useNodes(cluster.urls());
    lost.forEach(name -> await("the removal of " + name, () -> remove(name)));
    BooleanSupplier unseated = () -> lost.stream().allMatch(health::isKnownToHaveNoSeat);
    if (!Waiting.until(unseated, Duration.ofSeconds(1))) {
      // Nothing would show that the registry can't outlive two more. The run has failed, but goes
      // on.
      incident(lost + " were removed while the registry still counted on one of them");
      await("the seats of " + lost + " to move", unseated);
    }
    return ", for good";
  }

  private String split(String victim) throws IOException {
    FaultKind meanwhile = BESIDE_A_SPLIT.get(random.nextInt(BESIDE_A_SPLIT.size()));
    int count = health.client().topology().shards() + 4;
    await(
        "a split to start",
        () ->
            Health.isKnown(
                () ->
                    health
                        .client()
                        .post("/v1/shards/split", Map.of("to", count))
                        .has("accepted_at")));
    sleepMillis(0, 2500);
    String detail = inflict(meanwhile, victim);
    await(
        "the split to end",
        () ->
            Health.isKnown(
                () -> !health.client().get("/v1/shards").required("splitting").asBoolean()));
    return ", by " + meanwhile + detail + " on the way to " + count + " shards";
  }

  private String joinAndLeave(String victim) {
    String guest = "guest" + ++guests;
    cluster.add(guest);
    await("copies on " + guest, () -> health.isKnownToHoldCopies(guest, true));
    sleepMillis(0, 1000);
    outage(random.nextBoolean() ? guest : victim, 0, 3000);
    recover().ifPresent(this::incident);
    drain(guest, false);
    await("the draining of " + guest, () -> health.isKnownToHoldCopies(guest, false));
    await("the removal of " + guest, () -> remove(guest));
    cluster.forget(guest);
    return guest;
  }

  private boolean remove(String name) {
    try {
      health.client().post("/v1/nodes/" + name + "/remove", Map.of());
      return true;
    } catch (FurrowException stillInUse) {
      return false;
    }
  }

  private void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(condition, RECOVERY_LIMIT)) {
      incident("waited in vain for " + what);
    }
  }

  private List<String> minority() {
    return names.subList(0, (names.size() - 1) / 2);
  }

  private void setMostClocks(int seconds) {
    for (String name : names.subList(0, names.size() / 2 + 1)) {
      clocks.restart(name, seconds);
      await(name + " to be ready", () -> health.isReady(cluster.node(name)));
    }
  }

  /**
   * Most clocks may be far off, but not in one direction: the cluster's time would follow them.
   * Returns the error that the clock was given.
   */
  private int putFarOff(String victim, int seconds) {
    for (int error : List.of(seconds, -seconds)) {
      if (othersFarOff(victim, error).size() < minority().size()) {
        clocks.restart(victim, error);
        return error;
      }
    }
    correct(othersFarOff(victim, seconds).getFirst());
    clocks.restart(victim, seconds);
    return seconds;
  }

  private List<String> othersFarOff(String victim, int direction) {
    return names.stream()
        .filter(name -> !name.equals(victim) && clocks.isFarOff(name, direction))
        .toList();
  }

  private void correct(String name) {
    clocks.restart(name, 0);
    recover().ifPresent(this::incident);
  }

  private void outage(String name, long leastMillis, long mostMillis) {
    cluster.kill(name);
    sleepMillis(leastMillis, mostMillis);
    cluster.launch(name);
  }

  private void freeze(List<String> frozen, Runnable meanwhile) {
    frozen.forEach(cluster::pause);
    meanwhile.run();
    frozen.forEach(cluster::resume);
  }

  private void drain(String name, boolean cancel) {
    try {
      health.client().post("/v1/nodes/" + name + "/drain", Map.of("cancel", cancel));
    } catch (FurrowException e) {
      incident("could not change the draining of " + name + ": " + e.getMessage());
    }
  }

  /** A node that stops by itself is an incident. It is started once more, as a supervisor would. */
  private Optional<String> recover() {
    List<String> revived = new ArrayList<>();
    BooleanSupplier isWhole =
        () -> {
          for (String name : names) {
            if (!cluster.process(name).isAlive() && !revived.contains(name)) {
              incident(name + " stopped by itself; see " + cluster.node(name).log());
              revived.add(name);
              cluster.launch(name);
            }
          }
          // Twice, since a cluster that has just become whole may start to rebalance.
          return IntStream.range(0, 2).allMatch(_ -> health.problem().isEmpty());
        };
    return Waiting.until(isWhole, RECOVERY_LIMIT)
        ? Optional.empty()
        : Optional.of("the cluster did not recover: " + health.problem().orElse("it wavers"));
  }

  private void incident(String what) {
    log.accept(Instant.now() + " INCIDENT " + what);
    recorder.note(new Fact.Incident(what));
  }

  private String anyNode() {
    return names.get(random.nextInt(names.size()));
  }

  private String anyNodeBut(String name) {
    return names.get((names.indexOf(name) + random.nextInt(1, names.size())) % names.size());
  }

  private Path data(String name) {
    return Path.of(cluster.node(name).dataDir());
  }

  private Path backup(String name) {
    return cluster.dir().resolveSibling("old-disks").resolve(name);
  }

  private void sleepMillis(long least, long most) {
    Pace.sleep(Duration.ofMillis(random.nextLong(least, most)));
  }
}
