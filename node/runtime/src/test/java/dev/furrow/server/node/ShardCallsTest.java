package dev.furrow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Bytes;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Patience;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.Crew;
import dev.furrow.net.EventLoops;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Ticket;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Node a calls copies on b and c. No alarm can ring within one turn of its loop. */
class ShardCallsTest {
  private static final int B_FIRST = 0;
  private static final int C_FIRST = 1;

  private record Sent(String node, CompletableFuture<byte[]> reply) {
    void answer() {
      reply.complete(new Bytes.Writer().varint(0).sized(new byte[1]).toArray());
    }
  }

  private final List<Sent> sent = new ArrayList<>();
  private final Accounts accounts = new Accounts(new SimpleMeterRegistry());
  private final EventLoops loops = new EventLoops("test", new Crew(1));
  private final Workers workers = new Workers();
  private final ShardCall<byte[], byte[]> function;

  ShardCallsTest() {
    PaperTimeline timeline = new PaperTimeline(Level.NEWEST, "a", "b", "c");
    timeline.change(placed(B_FIRST, "b", "c"), placed(C_FIRST, "c", "b"));
    ClusterIdentity identity = ClusterIdentity.generate(List.of(), 1, 1, "", false);
    LocalNode self = LocalNode.of(identity, "a", new NodeAddress("127.0.0.1", 1), "127.0.0.1", "");
    Shards none =
        (Shards)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Shards.class}, (_, _, _) -> null);
    function =
        new ShardCalls(self, new Wire(), timeline.view, none, workers, accounts)
            .binary("any", ShardCalls.Pace.INTERACTIVE, (_, _, body) -> body);
  }

  @AfterEach
  void close() {
    loops.close();
    workers.close();
  }

  private static Change placed(int shard, String... nodes) {
    return new Change.PutPlacement(
        new ShardPlacement(shard, List.of(nodes), List.of(), List.of(), List.of()));
  }

  private void onTheLoop(Runnable test) {
    Futures.await(loops.group().submit(test));
  }

  /** A loop rings its alarms in order, however late it is. */
  private void afterAlarmsOf(Duration time, Runnable test) {
    Futures.await(loops.group().schedule(test, time.toNanos(), TimeUnit.NANOSECONDS));
  }

  private Ticket newRequest() {
    return Ticket.forRead(
        accounts.ofTeam("cards"), System.nanoTime() + Duration.ofHours(1).toNanos());
  }

  private CompletableFuture<byte[]> call(Ticket request, int shard) {
    return request.call(() -> function.on(shard, 0, new byte[0]));
  }

  private static void pause(Duration length) {
    for (long end = System.nanoTime() + length.toNanos(); System.nanoTime() - end < 0; ) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }

  private List<String> nodesAsked() {
    return sent.stream().map(Sent::node).toList();
  }

  @Test
  void aStalledNodesCallIsRacedSoonWhereOthersWereQuick() {
    onTheLoop(
        () -> {
          for (int made = 0; made < 1_000; made++) {
            var _ = call(newRequest(), B_FIRST);
            sent.removeLast().answer();
          }
        });
    List<CompletableFuture<byte[]>> held = new ArrayList<>();
    onTheLoop(() -> held.add(call(newRequest(), B_FIRST)));

    afterAlarmsOf(
        Patience.LEAST.multipliedBy(2),
        () -> {
          assertThat(nodesAsked()).containsExactly("b", "c");
          sent.getLast().answer();
          assertThat(held.getFirst()).isCompleted();
        });
  }

  @Test
  void aRequestsCallsGoToOneNodeIfTheyCan() {
    onTheLoop(
        () -> {
          for (Ticket request : List.of(newRequest(), newRequest())) {
            boolean isFirst = sent.isEmpty();
            for (int shard : isFirst ? List.of(B_FIRST, C_FIRST) : List.of(C_FIRST, B_FIRST)) {
              var _ = call(request, shard);
              sent.getLast().answer();
            }
          }

          assertThat(nodesAsked()).containsExactly("b", "b", "c", "c");
        });
  }

  @Test
  void whenEveryNodeKeepsStallingRacesAddATwentiethAtMost() {
    int calls = 5_000;
    for (int round = 0; round < calls / 100; round++) {
      onTheLoop(this::makeAHundredCallsOfWhichFortyStall);
      afterAlarmsOf(
          Duration.ofMillis(40),
          () -> {
            pause(Patience.LEAST.multipliedBy(2)); // A prompt answer would earn a refund.
            List.copyOf(sent).forEach(Sent::answer);
          });
    }

    int reserve = 100;
    assertThat(sent.size()).isBetween(calls + calls / 40, calls + calls / 20 + reserve);
  }

  private void makeAHundredCallsOfWhichFortyStall() {
    for (int made = 0; made < 100; made++) {
      var _ = call(newRequest(), made % 2);
      if (made >= 40) {
        sent.getLast().answer();
      }
    }
  }

  private final class Wire implements Transport {
    @Override
    public CompletableFuture<byte[]> call(
        NodeAddress to, MessageType type, byte[] body, Duration timeout) {
      if (type == MessageType.PING_COPY) {
        return CompletableFuture.completedFuture(EMPTY);
      }
      sent.add(new Sent(to.listener(), new CompletableFuture<>()));
      return sent.getLast().reply();
    }

    @Override
    public void send(NodeAddress to, MessageType type, byte[] body) {}

    @Override
    public void on(MessageType type, Handler handler) {}

    @Override
    public void onHangUp(Consumer<String> listener) {}
  }
}
