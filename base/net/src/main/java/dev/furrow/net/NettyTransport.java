package dev.furrow.net;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Repeated;
import dev.furrow.net.MessageType.Lane;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transport over TCP, with mutual TLS if the cluster has it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class NettyTransport implements Transport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);
  private static final AttributeKey<Caller> CALLER = AttributeKey.valueOf("caller");

  /** A small cluster keeps its idle links, which spares it handshakes as a node fails. */
  static final int LINKS_KEPT = 16;

  private static final Duration IDLE_AFTER = Duration.ofSeconds(30);

  private record Caller(String node, FrameWriter replies) {}

  private record Route(NodeAddress to, Track track) {}

  private final LocalNode self;

  /** One thread for the listener and the control lane, which no other lane's work holds up. */
  private final EventLoops control;

  /** Few, so that a write's arrival and its way on to the copies seldom take two threads. */
  private final EventLoops data;

  private final EventLoops bulk;
  private final Map<Lane, EventLoop> selfLoops = new EnumMap<>(Lane.class);
  private final @Nullable SslContext listenerTls;
  private final @Nullable SslContext callerTls;
  private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
  private final Map<Lane, LongAdder> received = new EnumMap<>(Lane.class);
  private final Map<Route, Link> links = new ConcurrentHashMap<>();

  /** A loop that closes drops its timers, which would leave these waiting for ever. */
  private final Set<CompletableFuture<byte[]>> unanswered = ConcurrentHashMap.newKeySet();

  /**
   * A TLS handshake computes for milliseconds. On an event loop, a few hundred at once would hold
   * up heartbeats until the node was taken for dead.
   */
  private final ExecutorService handshakes =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("peer-tls-", 1).daemon().factory());

  private volatile Consumer<String> hangUps = _ -> {};
  private volatile @Nullable Crew serving;
  private volatile boolean closed;

  /** Starts listening. Until a type has its handler, calls of that type are UNAVAILABLE. */
  public NettyTransport(LocalNode self) throws IOException {
    this(self, IDLE_AFTER);
  }

  NettyTransport(LocalNode self, Duration idleAfter) throws IOException {
    this.self = self;
    Credentials keys = self.credentials();
    listenerTls = keys == null ? null : keys.forListener();
    callerTls = keys == null ? null : keys.forCaller();
    control = new EventLoops("peer-control", 1);
    int cores = Runtime.getRuntime().availableProcessors();
    data = new EventLoops("peer", Math.clamp(cores / 8, 1, 4));
    bulk = new EventLoops("peer-bulk", Math.clamp(cores / 2, 1, 4));
    for (Lane lane : Lane.values()) {
      selfLoops.put(lane, loopFor(new Track(lane, 0)));
      received.put(lane, new LongAdder());
    }
    control.listen(self.listenHost(), self.address().peerPort(), this::accept);
    Repeated.on(control.group(), "idle-links", idleAfter, this::closeIdleLinks);
  }

  private void closeIdleLinks() {
    if (links.size() > LINKS_KEPT) {
      links.values().forEach(Link::closeIfIdle);
    }
  }

  /** Names the loops that serve clients, for {@link Lane#REQUESTS}. */
  public void carryRequestsOn(Crew crew) {
    serving = crew;
  }

  private EventLoop loopFor(Track track) {
    if (track.lane() == Lane.REQUESTS && serving instanceof Crew crew) {
      EventLoop loop = crew.loopAt(track.number());
      if (!loop.isShuttingDown()) {
        return loop;
      }
    }
    EventLoops loops =
        switch (track.lane()) {
          case CONTROL -> control;
          case DATA, REQUESTS -> data;
          case BULK -> bulk;
        };
    return loops.group().next();
  }

  /** Any of the serving loops may take another node's requests. */
  private EventLoop loopForAccepted(Track track) {
    return track.lane() == Lane.REQUESTS
            && serving instanceof Crew crew
            && !crew.group().isShuttingDown()
        ? crew.newStrand()
        : loopFor(track);
  }

  private EventLoop selfLoop(MessageType type) {
    return requireNonNull(selfLoops.get(type.lane()));
  }

  @Override
  public void on(MessageType type, Handler handler) {
    LongAdder count = requireNonNull(received.get(type.lane()));
    Handler counted =
        (from, body) -> {
          count.increment();
          return handler.handle(from, body);
        };
    if (handlers.putIfAbsent(type.id(), counted) != null) {
      throw new IllegalStateException("two handlers for message type " + type.id());
    }
  }

  /** How many messages and calls this node has been sent on a lane, not counting replies. */
  public long received(Lane lane) {
    return requireNonNull(received.get(lane)).sum();
  }

  @Override
  public void onHangUp(Consumer<String> listener) {
    hangUps = listener;
  }

  @Override
  public void send(NodeAddress to, MessageType type, byte[] body) {
    if (closed) {
      return;
    }
    if (to.reaches(self.name(), self.address())) {
      selfLoop(type).execute(() -> dispatch(self.name(), type.id(), body));
    } else {
      link(to, type).send(type.id(), body);
    }
  }

  @Override
  @SuppressWarnings("UndefinedEquals") // The set goes by identity.
  public CompletableFuture<byte[]> call(
      NodeAddress to, MessageType type, byte[] body, Duration timeout) {
    if (closed) {
      return CompletableFuture.failedFuture(FurrowException.unavailable("this node is stopping"));
    }
    CompletableFuture<byte[]> reply =
        to.reaches(self.name(), self.address())
            ? callSelf(type, body, timeout)
            : link(to, type).call(type.id(), body, timeout);
    unanswered.add(reply);
    reply.whenComplete((_, _) -> unanswered.remove(reply));
    if (closed) {
      abandon(reply);
    }
    return reply;
  }

  private static void abandon(CompletableFuture<byte[]> reply) {
    reply.completeExceptionally(
        new FurrowException(ErrorCode.OUTCOME_UNKNOWN, "this node stopped before the answer came"));
  }

  private CompletableFuture<byte[]> callSelf(MessageType type, byte[] body, Duration timeout) {
    EventLoop selfLoop = selfLoop(type);
    CompletableFuture<byte[]> reply =
        CompletableFuture.completedFuture(body)
            .thenComposeAsync(message -> dispatch(self.name(), type.id(), message), selfLoop);
    Runnable expire =
        () ->
            reply.completeExceptionally(
                new FurrowException(ErrorCode.OUTCOME_UNKNOWN, "this node did not answer in time"));
    var timer = selfLoop.schedule(expire, timeout.toNanos(), TimeUnit.NANOSECONDS);
    reply.whenComplete((_, _) -> timer.cancel(false));
    return reply;
  }

  private Link link(NodeAddress to, MessageType type) {
    return links.computeIfAbsent(
        new Route(to, Track.forThisThread(type.lane())),
        route -> {
          EventLoop loop = loopFor(route.track());
          return new Link(to, loop, link -> connect(route, loop, link));
        });
  }

  private void connect(Route route, EventLoop loop, Link link) {
    NodeAddress to = route.to();
    data.connect(
        loop,
        to.host(),
        to.peerPort(),
        channel -> {
          if (callerTls != null) {
            channel
                .pipeline()
                .addLast(
                    callerTls.newHandler(channel.alloc(), to.host(), to.peerPort(), handshakes));
          }
          Consumer<String> onTrusted =
              peer -> {
                if (to.isFor(peer)) {
                  link.onTrusted(writerOf(channel));
                } else {
                  channel.close();
                }
              };
          setUp(channel, Handshake.ofCaller(self, route.track(), onTrusted), link::onReply);
        },
        link::onClosed);
  }

  private void accept(Channel channel) {
    if (listenerTls != null) {
      channel.pipeline().addLast(listenerTls.newHandler(channel.alloc(), handshakes));
    }
    Consumer<String> onTrusted =
        peer -> {
          channel.attr(CALLER).set(new Caller(peer, writerOf(channel)));
          channel.closeFuture().addListener(_ -> hangUps.accept(peer));
        };
    Handshake handshake = Handshake.ofListener(self, this::loopForAccepted, onTrusted);
    setUp(channel, handshake, frame -> answer(channel, frame));
  }

  private static FrameWriter writerOf(Channel channel) {
    return new FrameWriter(channel.pipeline().context(Frame.Codec.class));
  }

  private static void setUp(Channel channel, Handshake handshake, Consumer<Frame> receiver) {
    channel
        .config()
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(Link.MAX_QUEUED_BYTES / 2, Link.MAX_QUEUED_BYTES));
    channel
        .pipeline()
        .addLast(
            new Frame.Codec(),
            handshake,
            new SimpleChannelInboundHandler<Frame>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, Frame frame) {
                receiver.accept(frame);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (!(cause instanceof IOException)) {
                  LOG.warn(
                      "Closing the connection with {}: {}",
                      channel.remoteAddress(),
                      CertificateChecks.rootOf(cause).toString());
                }
                context.close();
              }
            });
  }

  private void answer(Channel channel, Frame frame) {
    Caller caller = channel.attr(CALLER).get();
    CompletableFuture<byte[]> reply = dispatch(caller.node(), frame.type(), frame.body());
    long call = frame.call();
    if (call != Frame.NO_REPLY) {
      reply.whenComplete(
          (body, failure) ->
              caller
                  .replies()
                  .write(
                      failure == null
                          ? new Frame(Frame.REPLY, call, body)
                          : Frame.failure(call, FurrowException.of(failure))));
    }
  }

  private CompletableFuture<byte[]> dispatch(String from, int type, byte[] body) {
    if (closed) {
      // The loops close one by one, and a ping answered meanwhile would pass this node for live.
      return CompletableFuture.failedFuture(
          FurrowException.unavailable("node " + self.name() + " is stopping"));
    }
    Handler handler = handlers.get(type);
    if (handler == null) {
      return CompletableFuture.failedFuture(
          FurrowException.unavailable("node " + self.name() + " is still starting"));
    }
    try {
      return handler.handle(from, body);
    } catch (RuntimeException e) {
      if (!(e instanceof FurrowException)) {
        LOG.error("The handler of message type {} failed", type, e);
      }
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() {
    closed = true;
    hangUps = _ -> {};
    control.close();
    data.close();
    bulk.close();
    handshakes.shutdown();
    unanswered.forEach(NettyTransport::abandon);
  }
}
