package dev.furrow.replication.simulation;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.replication.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writers who stream rows and stage loads, and tell {@link History} what they are told. */
final class Workload {
  private static final LoadReport NO_DIFFERENCE = LoadReport.EMPTY;

  /** About as long as a write takes, so that some meet their deadline and some miss it. */
  private static final long ALLOWANCE = 60 * Times.MILLISECOND;

  private record Sent(SimulatedProcess to, CompletableFuture<Receipt> answer) {}

  private final Cluster cluster;
  private final World world;
  private final List<Sent> sent = new ArrayList<>();
  private long loadId;
  private boolean sealed;

  Workload(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    cluster.leader.commit(Events.DEFINE).result(Result.Applied.class);
  }

  /** Sometimes aims at a node that is not the primary, or at a load that is already sealed. */
  void writeSomething() {
    ShardPlacement placement = world.oneOf(cluster.leader.placements());
    SimulatedNode node =
        world.chance(75) ? cluster.node(placement.primary()) : world.oneOf(cluster.nodes);
    var _ = write(node, placement.shard(), world.chance(30) ? loadId : 0);
  }

  CompletableFuture<Receipt> write(SimulatedNode node, int shard, long forLoad) {
    long id = world.uniqueId();
    long deadline = id % 4 == 0 ? cluster.leader.registry.time() + ALLOWANCE : Times.NEVER;
    Write write = new Write(id, forLoad, deadline, cluster.leader.placement(shard).epochNumber());
    CompletableFuture<Receipt> answer = new CompletableFuture<>();
    // A future would swallow a violation, so the check runs as an event of its own.
    var _ =
        answer.whenComplete(
            (receipt, failure) -> world.after(0, () -> onAnswer(shard, write, receipt, failure)));
    node.run(
        process -> {
          sent.add(new Sent(process, answer));
          process.replicas.write(shard, write.epoch(), write.encode(), answer);
        });
    return answer;
  }

  private void onAnswer(int shard, Write write, Receipt receipt, Throwable failure) {
    if (failure == null) {
      cluster.history.onReceipt(shard, write, receipt);
    } else if (FurrowException.of(failure).code() != ErrorCode.OUTCOME_UNKNOWN) {
      cluster.history.onRefusal(write);
    }
  }

  /** Takes the current load one step further, or begins the next. */
  void advanceLoad() {
    Leader leader = cluster.leader;
    if (loadId != 0 && !sealed) {
      sealed = true;
      leader.commit(new Command.SealLoad(loadId)).result(Result.LoadChanged.class);
      return;
    }
    if (loadId != 0) {
      Command publish =
          new Command.PublishLoad(loadId, leader.registry.time(), NO_DIFFERENCE, 1, false);
      leader.commit(publish).result(Result.LoadChanged.class);
      cluster.tally("loads published");
    }
    loadId = leader.commit(Events.BEGIN_PATCH).result(Result.LoadChanged.class).id();
    sealed = false;
  }

  boolean everyWriterWasAnswered() {
    return sent.stream().allMatch(write -> write.to().dead || write.answer().isDone());
  }
}
