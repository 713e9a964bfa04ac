package dev.furrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.testing.TestPorts;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NettyTransportTest {
  private static final MessageType ECHO = MessageType.AWAIT_WRITE;
  private static final MessageType NAME = MessageType.NODE_STATUS;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesLargeBodiesAndTheCallersName(boolean tls) throws IOException {
    ClusterIdentity cluster = cluster(tls);
    LocalNode callee = node(cluster, "b");
    byte[] body = new byte[5 << 20];
    new Random(1).nextBytes(body);
    try (var a = new NettyTransport(node(cluster, "a"));
        var b = new NettyTransport(callee)) {
      b.on(ECHO, (_, message) -> CompletableFuture.completedFuture(message));
      b.on(NAME, (from, _) -> CompletableFuture.completedFuture(from.getBytes(UTF_8)));

      assertThat(Futures.await(a.call(callee.address(), ECHO, body, PATIENCE))).isEqualTo(body);
      assertThat(Futures.await(a.call(callee.address(), NAME, body, PATIENCE)))
          .asString()
          .isEqualTo("a");
      assertThat(Futures.await(b.call(callee.address(), NAME, body, PATIENCE)))
          .asString()
          .isEqualTo("b");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeOfAnotherClusterReachesNoHandler(boolean tls) throws IOException {
    LocalNode callee = node(cluster(tls), "b");
    AtomicInteger handled = new AtomicInteger();
    try (var stranger = new NettyTransport(node(cluster(tls), "a"));
        var b = new NettyTransport(callee)) {
      b.on(ECHO, (_, _) -> CompletableFuture.completedFuture(new byte[handled.incrementAndGet()]));

      assertThat(failure(stranger, callee, ECHO, PATIENCE).code()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(handled).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeWithManyLinksClosesTheIdleOnesAndLosesNoCall(boolean tls) throws Exception {
    ClusterIdentity cluster = cluster(tls);
    LocalNode callee = node(cluster, "b");
    AtomicInteger hangUps = new AtomicInteger();
    Random random = new Random(1);
    try (var a = new NettyTransport(node(cluster, "a"), Duration.ofMillis(1));
        var b = new NettyTransport(callee)) {
      b.on(ECHO, (_, message) -> CompletableFuture.completedFuture(message));
      b.onHangUp(_ -> hangUps.incrementAndGet());
      for (int absent = 0; absent < NettyTransport.LINKS_KEPT; absent++) {
        a.send(callee.address().of("absent" + absent), ECHO, Transport.EMPTY);
      }
      for (int call = 0; call < 2_000 && hangUps.get() < 50; call++) {
        assertThat(a.call(callee.address(), ECHO, new byte[1], PATIENCE)).succeedsWithin(PATIENCE);
        Thread.sleep(Duration.ofNanos(random.nextInt(4_000_000)));
      }
      assertThat(hangUps).hasValueGreaterThanOrEqualTo(50);
    }
  }

  @Test
  void aNodeAtAnothersAddressGetsNoneOfItsMessages() throws IOException {
    ClusterIdentity cluster = cluster(false);
    LocalNode heir = node(cluster, "b");
    try (var a = new NettyTransport(node(cluster, "a"));
        var b = new NettyTransport(heir)) {
      b.on(NAME, (_, _) -> CompletableFuture.completedFuture(Transport.EMPTY));

      for (Transport caller : List.of(a, b)) {
        assertThat(caller.call(heir.address().of("b"), NAME, Transport.EMPTY, PATIENCE))
            .succeedsWithin(PATIENCE);
        assertThat(caller.call(heir.address().of("dead"), NAME, Transport.EMPTY, PATIENCE))
            .failsWithin(PATIENCE)
            .withThrowableThat()
            .withMessageContaining("unreachable");
      }
    }
  }

  /** A forwarded read may wait for a lock, and the leader sends its heartbeats to itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeartbeatDoesNotWaitForAnotherLanesHandler(boolean toItself) throws IOException {
    ClusterIdentity cluster = cluster(false);
    LocalNode callee = node(cluster, "b");
    CompletableFuture<Void> waiting = new CompletableFuture<>();
    CompletableFuture<byte[]> unlocked = new CompletableFuture<>();
    try (var b = new NettyTransport(callee);
        var a = new NettyTransport(node(cluster, "a"))) {
      b.on(
          ECHO,
          (_, _) -> {
            waiting.complete(null);
            return CompletableFuture.completedFuture(unlocked.join());
          });
      b.on(NAME, (_, _) -> CompletableFuture.completedFuture(Transport.EMPTY));
      Transport caller = toItself ? b : a;

      caller.send(callee.address(), ECHO, Transport.EMPTY);
      try {
        assertThat(waiting).succeedsWithin(PATIENCE);
        assertThat(caller.call(callee.address(), NAME, Transport.EMPTY, PATIENCE))
            .as("the heartbeat")
            .succeedsWithin(PATIENCE);
      } finally {
        unlocked.complete(Transport.EMPTY);
      }
    }
  }

  @Test
  void aRequestGoesFromOneServingLoopStraightToAnother() throws IOException {
    ClusterIdentity cluster = cluster(true);
    LocalNode callee = node(cluster, "b");
    MessageType where = MessageType.INTERACTIVE_CALL;
    Crew near = new Crew(2);
    Crew far = new Crew(2);
    try (var b = new NettyTransport(callee);
        var a = new NettyTransport(node(cluster, "a"));
        var _ = new EventLoops("near", near);
        var _ = new EventLoops("far", far)) {
      a.carryRequestsOn(near);
      b.carryRequestsOn(far);
      b.on(
          where,
          (_, _) -> {
            int isServingLoop = Crew.Member.ofThisThread() == null ? 0 : 1;
            return CompletableFuture.completedFuture(new byte[] {(byte) isServingLoop});
          });
      Supplier<CompletableFuture<byte[]>> ask =
          () -> a.call(callee.address(), where, Transport.EMPTY, PATIENCE);

      for (byte place = 0; place < 2; place++) {
        EventLoop loop = near.loopAt(place);
        CompletableFuture<byte[]> answer =
            CompletableFuture.completedFuture(null)
                .thenComposeAsync(
                    _ -> ask.get().thenApply(body -> loop.inEventLoop() ? body : Transport.EMPTY),
                    loop);
        assertThat(answer.join()).containsExactly(1);
      }
      assertThat(ask.get().join()).as("from another thread").containsExactly(0);
    }
  }

  /** The listener moves a connection to its lane's thread while the first messages wait. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLanesMessagesArriveInOrderFromTheFirst(boolean tls) throws IOException {
    ClusterIdentity cluster = cluster(tls);
    LocalNode callee = node(cluster, "b");
    AtomicInteger arrived = new AtomicInteger();
    try (var b = new NettyTransport(callee);
        var a = new NettyTransport(node(cluster, "a"))) {
      b.on(
          ECHO,
          (_, _) ->
              CompletableFuture.completedFuture(
                  new Bytes.Writer().int32(arrived.getAndIncrement()).toArray()));

      var places =
          Stream.generate(() -> a.call(callee.address(), ECHO, Transport.EMPTY, PATIENCE))
              .limit(5_000)
              .toList();

      assertThat(Futures.awaitAll(places)).map(place -> new Bytes.Reader(place).int32()).isSorted();
    }
  }

  /**
   * Small frames go straight to the socket, and must not pass large ones or those that it refused.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesOfAllSizesArriveWholeAndInOrderAtANodeThatWasNotReading(boolean tls)
      throws IOException {
    ClusterIdentity cluster = cluster(tls);
    LocalNode callee = node(cluster, "b");
    Random random = new Random(59);
    List<byte[]> bodies = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      bodies.add(new byte[random.nextInt(1 << random.nextInt(18))]);
      random.nextBytes(bodies.getLast());
    }
    List<byte[]> arrived = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> allSent = new CompletableFuture<>();
    try (var b = new NettyTransport(callee);
        var a = new NettyTransport(node(cluster, "a"))) {
      b.on(
          ECHO,
          (_, body) -> {
            arrived.add(body);
            if (arrived.size() == 2) {
              allSent.join();
            }
            return CompletableFuture.completedFuture(body);
          });
      List<CompletableFuture<byte[]>> echoes = new ArrayList<>();
      for (byte[] body : bodies) {
        echoes.add(a.call(callee.address(), ECHO, body, PATIENCE));
        Futures.await(echoes.getFirst());
      }
      allSent.complete(null);

      assertThat(Futures.awaitAll(echoes)).containsExactlyElementsOf(bodies);
      assertThat(arrived).containsExactlyElementsOf(bodies);
    }
  }

  @Test
  void aLinkThatWasResetConnectsAgainForTheNextCall() {
    EmbeddedChannel channel = new EmbeddedChannel(new Frame.Codec());
    AtomicInteger connections = new AtomicInteger();
    Link link =
        new Link(new NodeAddress("b", 1), channel.eventLoop(), _ -> connections.incrementAndGet());
    link.onTrusted(new FrameWriter(channel.pipeline().firstContext()));
    link.onClosed();

    var ping = link.call(NAME.id(), Transport.EMPTY, PATIENCE);
    channel.runPendingTasks();
    assertThat(ping).isNotDone();
    assertThat(connections).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aNodeOfAnEarlierReleaseIsTurnedAway(int protocol) throws IOException {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            Handshake.ofCaller(node(cluster(false), "b"), new Track(NAME.lane(), 0), _ -> {}));
    byte[] hello = new Bytes.Writer().int8(protocol).string("a").string("challenge").toArray();

    assertThatThrownBy(
            () -> channel.writeInbound(new Frame(Frame.HANDSHAKE, Frame.NO_REPLY, hello)))
        .hasMessageContaining("start them all on this release");
    assertThat(channel.outboundMessages()).as("its hello, and no signature").hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"-2, -1, false", "-1, 0, true", "0, 1, true", "1, 2, false"})
  void aPeerIsAnsweredIfItHasAnyLevelInCommon(int below, int above, boolean answered)
      throws IOException {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            Handshake.ofCaller(node(cluster(false), "b"), new Track(NAME.lane(), 0), _ -> {}));
    int oldest = (below > 0 ? Level.NEWEST : Level.OLDEST_RUN).number() + below;
    int newest = (above < 0 ? Level.OLDEST_RUN : Level.NEWEST).number() + above;
    Bytes.Writer hello = new Bytes.Writer().int8(7).varint(oldest).varint(newest);
    Frame frame =
        new Frame(Frame.HANDSHAKE, Frame.NO_REPLY, hello.string("a").string("challenge").toArray());

    if (answered) {
      channel.writeInbound(frame);
    } else {
      assertThatThrownBy(() -> channel.writeInbound(frame)).hasMessageContaining("a level of each");
    }
    assertThat(channel.outboundMessages()).hasSize(answered ? 2 : 1);
  }

  @Test
  void failuresSayWhetherTheMessageMayHaveBeenHandled() throws IOException {
    ClusterIdentity cluster = cluster(false);
    LocalNode callee = node(cluster, "b");
    try (var a = new NettyTransport(node(cluster, "a"));
        var b = new NettyTransport(callee)) {
      b.on(ECHO, (_, _) -> new CompletableFuture<>());
      b.on(
          NAME,
          (_, _) -> {
            throw new FurrowException(ErrorCode.REFUSED, "no", List.of("one", "two"));
          });

      assertThat(failure(a, callee, NAME, PATIENCE).reasons()).containsExactly("one", "two");
      assertThat(failure(a, callee, ECHO, Duration.ofMillis(50)).code())
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      assertThat(failure(a, node(cluster, "down"), ECHO, PATIENCE).code())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  /** A node that hangs up and then answers a ping passes for live until its silence is long. */
  @Test
  void aTransportThatHasBegunToCloseAnswersNoCall() throws IOException {
    ClusterIdentity cluster = cluster(false);
    LocalNode callee = node(cluster, "b");
    MessageType hold = MessageType.NODE_STATUS_OF;
    CompletableFuture<Void> held = new CompletableFuture<>();
    CompletableFuture<byte[]> released = new CompletableFuture<>();
    try (var a = new NettyTransport(node(cluster, "a"));
        var b = new NettyTransport(callee)) {
      b.on(NAME, (_, _) -> CompletableFuture.completedFuture(Transport.EMPTY));
      b.on(
          hold,
          (_, _) -> {
            held.complete(null);
            return CompletableFuture.completedFuture(released.join());
          });
      // Both wait for the handshake, so they arrive together.
      a.send(callee.address(), hold, Transport.EMPTY);
      var ping = a.call(callee.address(), NAME, Transport.EMPTY, PATIENCE);
      held.join();
      Thread closing = Thread.ofPlatform().start(b::close);
      while (closing.getState() != Thread.State.WAITING) {
        LockSupport.parkNanos(1_000_000);
      }
      released.complete(Transport.EMPTY);

      assertThat(ping).failsWithin(PATIENCE);
    }
  }

  @Test
  void aCallEndsWhenItsTransportCloses() throws IOException {
    LocalNode self = node(cluster(false), "a");
    CompletableFuture<byte[]> call;
    try (var a = new NettyTransport(self)) {
      CompletableFuture<Void> handled = new CompletableFuture<>();
      a.on(
          NAME,
          (_, _) -> {
            handled.complete(null);
            return new CompletableFuture<>();
          });
      call = a.call(self.address(), NAME, Transport.EMPTY, PATIENCE);
      handled.join();
    }

    assertThat(call).isCompletedExceptionally();
    assertThat(FurrowException.of(call.exceptionNow()).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void callsOnOneLinkEachExpireAtTheirOwnTime() throws IOException {
    ClusterIdentity cluster = cluster(false);
    LocalNode callee = node(cluster, "b");
    try (var a = new NettyTransport(node(cluster, "a"));
        var b = new NettyTransport(callee)) {
      b.on(ECHO, (_, _) -> new CompletableFuture<>());
      var patient = a.call(callee.address(), ECHO, Transport.EMPTY, Duration.ofHours(1));
      var later = a.call(callee.address(), ECHO, Transport.EMPTY, Duration.ofMillis(300));
      var sooner = a.call(callee.address(), ECHO, Transport.EMPTY, Duration.ofMillis(20));

      for (var call : List.of(sooner, later)) {
        assertThat(call).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("in time");
      }
      assertThat(patient).isNotDone();
    }
  }

  private static FurrowException failure(
      Transport from, LocalNode to, MessageType type, Duration timeout) {
    return catchThrowableOfType(
        FurrowException.class,
        () -> Futures.await(from.call(to.address(), type, Transport.EMPTY, timeout)));
  }

  private static ClusterIdentity cluster(boolean tls) {
    return ClusterIdentity.generate(List.of(), 1, 1, "", tls);
  }

  private static LocalNode node(ClusterIdentity cluster, String name) throws IOException {
    NodeAddress address = new NodeAddress("127.0.0.1", TestPorts.claim() - 1);
    return LocalNode.of(cluster, name, address, address.host(), "");
  }
}
