package dev.furrow.replication.simulation;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.replication.protocol.Environment;
import dev.furrow.replication.protocol.Message;
import dev.furrow.replication.protocol.MessageCodec;
import dev.furrow.replication.protocol.Replicas;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** One run of a node, from start to crash: the real {@link Replicas} in simulated surroundings. */
final class SimulatedProcess implements Environment {
  final SimulatedJournal journal;
  final Replicas replicas;
  final Map<Integer, SimulatedStore> stores = new TreeMap<>();
  final Feed feed = new Feed();
  Catalog catalog = Catalog.EMPTY;
  long pausedUntil;
  long clockJump;
  boolean dead;

  private final SimulatedNode node;
  private final Cluster cluster;
  private final World world;
  private final long processId;
  private final Queue<TimelineUpdate> updates = new ArrayDeque<>();
  private long stepAt = Long.MAX_VALUE;

  SimulatedProcess(SimulatedNode node, Cluster cluster) {
    this.node = node;
    this.cluster = cluster;
    this.world = cluster.world;
    processId = cluster.bug == Bug.PROCESS_ID_SURVIVES_RESTART ? 1 : world.uniqueId();
    journal = new SimulatedJournal(this, cluster, node.disk);
    replicas = new Replicas(this, node.disk.stores.keySet(), Duration.ZERO);
    journal.recover(replicas);
    tick();
  }

  private void tick() {
    after(
        40,
        () -> {
          replicas.step();
          report();
          tick();
        });
  }

  /** Runs on this process once it is not paused, unless it has died by then. */
  void after(long millis, Runnable action) {
    world.after(millis, () -> run(action));
  }

  void run(Runnable action) {
    if (dead) {
      return;
    }
    if (world.now() < pausedUntil) {
      after(pausedUntil - world.now(), action);
    } else {
      action.run();
    }
  }

  int usualSyncMillis() {
    return world.between(node.syncMillis - 7, node.syncMillis);
  }

  /** Updates may be late, but come in order. */
  void enqueue(TimelineUpdate update) {
    updates.add(update);
    after(
        world.latency(),
        () -> {
          TimelineUpdate next = updates.remove();
          catalog = next.catalog();
          replicas.onUpdate(next);
        });
  }

  private void report() {
    if (cluster.connects(node.name, Cluster.REGISTRY)) {
      var reports = replicas.reports();
      world.transmit(() -> cluster.leader.onReports(node.name, processId, reports));
    }
  }

  @Override
  public String node() {
    return node.name;
  }

  @Override
  public long processId() {
    return processId;
  }

  @Override
  public long nowMillis() {
    return world.now() * node.clockPercent / 100 + clockJump;
  }

  @Override
  public SimulatedJournal journal() {
    return journal;
  }

  @Override
  public SimulatedStore store(int shard) {
    return stores.computeIfAbsent(shard, _ -> new SimulatedStore(shard, this, cluster, node.disk));
  }

  @Override
  public void send(String to, Message message) {
    cluster.activity++;
    if (cluster.connects(node.name, to)) {
      Message received = MessageCodec.decode(MessageCodec.encode(List.of(message))).getFirst();
      world.transmit(
          () -> cluster.node(to).run(peer -> peer.replicas.onMessage(node.name, received)));
    }
    if (cluster.bug == Bug.FIRST_FOLLOWER_IS_ENOUGH
        && !world.stormy
        && message instanceof Message.Ack) {
      for (SimulatedNode other : cluster.nodes) {
        if (!other.name.equals(to)) {
          after(
              0, () -> cluster.node(to).run(peer -> peer.replicas.onMessage(other.name, message)));
        }
      }
    }
  }

  @Override
  public <T> void background(
      long bytes, Callable<T> work, Consumer<T> done, Consumer<Throwable> failed) {
    after(
        world.latency(),
        () -> {
          try {
            T result = work.call();
            after(world.latency(), () -> done.accept(result));
          } catch (RuntimeException e) {
            throw e;
          } catch (Exception e) {
            after(world.latency(), () -> failed.accept(e));
          }
        });
  }

  @Override
  public void stepBy(long millis) {
    if (millis < stepAt) {
      stepAt = millis;
      after(
          Math.ceilDiv((millis - nowMillis()) * 100, node.clockPercent),
          () -> {
            stepAt = Long.MAX_VALUE;
            replicas.step();
          });
    }
  }

  @Override
  public void reportSoon() {
    after(0, this::report);
  }
}
