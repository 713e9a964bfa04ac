package dev.furrow.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to one node, for one kind of call. Only that loop uses it, so it
 * needs no locks.
 *
 * <p>Exchanges travel in runs, and a waiting run takes whichever connection comes first, a new one
 * or one that has just been answered. Most runs are of one. But scores that come thick and fast
 * linger to make a longer one, since a write and a wake-up cost a node half as much as a score.
 *
 * <p>A TLS handshake costs as much as dozens of scores, so a slow node must not be met with a flood
 * of them. They are paced, and scores that have to wait share a few connections in longer runs. One
 * that a slow score holds up does not count among those few.
 */
final class Pool {
  private static final int MAX_CONNECTIONS = 128;
  private static final int MAX_CONNECTING = 8;
  private static final int MAX_SCORING_CONNECTIONS = 8;
  private static final long HANDSHAKE_PAUSE_MILLIS_PER_CONNECTION = 2;
  private static final long HELD_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int LONGEST_RUN = 16;

  /** In the usual 8 KiB, an answer of many megabytes is copied again for each thousand. */
  private static final HttpDecoderConfig WHOLE_READS =
      new HttpDecoderConfig().setMaxChunkSize(1 << 20);

  private static final int MAX_ANSWER_BYTES = 1 << 30;
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Netty would look a name up on the loop, which has the timers and the other nodes' calls. */
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("furrow-lookup", true));

  private final EventLoop loop;
  private final String host;
  private final int port;
  private final long lingerNanos;
  private final ScoreGaps gaps;
  private final int maxConnecting;

  /** The connections that await scores, with the {@code nanoTime} of their runs. */
  private final Map<Connection, Long> scoring = new HashMap<>();

  private final Bootstrap bootstrap;
  private final Deque<Connection> idle = new ArrayDeque<>();
  private final WaitingRuns waiting = new WaitingRuns();
  private final List<Exchange> lingering = new ArrayList<>();
  private @Nullable Future<?> lingerEnd;
  private boolean growsLater;
  private boolean lingeringPaid;
  private int connections;
  private int connecting;

  Pool(
      EventLoop loop,
      Endpoint node,
      AsciiString authorization,
      @Nullable SslContext tls,
      Duration linger) {
    this.loop = loop;
    this.lingerNanos = linger.toNanos();
    this.maxConnecting = tls == null ? MAX_CONNECTING : 1;
    this.gaps = new ScoreGaps(lingerNanos, System.nanoTime());
    this.host = node.url.getHost();
    this.port = node.url.getPort();
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.SO_KEEPALIVE, true)
            // A socket that took a dead local node's port must not keep it from listening again.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc(), host, port));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(WHOLE_READS, false, false),
                            new HttpObjectAggregator(MAX_ANSWER_BYTES),
                            new Connection(Pool.this, channel, node, authorization));
                  }
                });
  }

  void send(Exchange exchange) {
    if (!exchange.request().isScore() || !shouldLinger()) {
      send(List.of(exchange));
      return;
    }
    lingering.add(exchange);
    if (lingering.size() == LONGEST_RUN) {
      endLinger();
    } else if (lingerEnd == null) {
      lingerEnd = loop.schedule(this::endLinger, lingerNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** A caller that waits for each answer before it asks again is never held up. */
  private boolean shouldLinger() {
    boolean isNextDue = gaps.promisesAnother(System.nanoTime());
    return lingerEnd != null || (isNextDue && (lingeringPaid || connections > idle.size()));
  }

  private void endLinger() {
    if (lingerEnd != null) {
      lingerEnd.cancel(false);
      lingerEnd = null;
    }
    List<Exchange> run = List.copyOf(lingering);
    lingering.clear();
    lingeringPaid = run.size() > 1;
    send(run);
  }

  private void send(List<Exchange> run) {
    Connection connection = idle.pollFirst();
    if (connection != null) {
      sendOn(connection, run);
      return;
    }
    List<Exchange> last = waiting.newest();
    if (last != null && mayJoin(last, run)) {
      last.addAll(run);
    } else {
      waiting.add(run);
    }
    grow();
  }

  private boolean mayJoin(List<Exchange> first, List<Exchange> second) {
    return scoresShare(first) && scoresShare(second) && first.size() + second.size() <= LONGEST_RUN;
  }

  private boolean scoresShare(List<Exchange> run) {
    return lingerNanos > 0 && run.get(0).request().isScore();
  }

  private void sendOn(Connection connection, List<Exchange> run) {
    if (scoresShare(run)) {
      scoring.put(connection, System.nanoTime());
    }
    connection.send(run);
  }

  void release(Connection connection) {
    scoring.remove(connection);
    List<Exchange> next = waiting.take();
    if (next == null) {
      idle.addFirst(connection);
    } else {
      sendOn(connection, next);
    }
  }

  void forget(Connection connection) {
    idle.remove(connection);
    if (scoring.remove(connection) != null) {
      grow();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void grow() {
    while (needsConnection()) {
      connections++;
      connecting++;
      CompletableFuture.supplyAsync(() -> new InetSocketAddress(host, port), LOOKUPS)
          .thenAcceptAsync(this::connect, loop);
    }
    if (!growsLater && waiting.size() > 0 && scoring.size() >= MAX_SCORING_CONNECTIONS) {
      growsLater = true;
      loop.schedule(this::growAgain, HELD_UP_NANOS / 4, TimeUnit.NANOSECONDS);
    }
  }

  private void connect(InetSocketAddress address) {
    if (address.isUnresolved()) {
      connections--;
      failWaiting(new UnknownHostException(host));
      connectAgain();
      return;
    }
    ChannelFuture attempt = bootstrap.connect(address);
    attempt.addListener(done -> connected(attempt));
  }

  private void growAgain() {
    growsLater = false;
    long now = System.nanoTime();
    scoring.values().removeIf(sentAt -> now - sentAt > HELD_UP_NANOS);
    grow();
  }

  private boolean needsConnection() {
    List<Exchange> next = waiting.oldest();
    return next != null
        && connecting < Math.min(waiting.size(), maxConnecting)
        && connections < MAX_CONNECTIONS
        && (scoring.size() < MAX_SCORING_CONNECTIONS || !scoresShare(next));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void connected(ChannelFuture attempt) {
    Channel channel = attempt.channel();
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (!attempt.isSuccess() || tls == null) {
      opened(channel, attempt.cause());
      connectAgain();
      return;
    }
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              opened(channel, handshake.cause());
              long pause = connections * HANDSHAKE_PAUSE_MILLIS_PER_CONNECTION;
              loop.schedule(this::connectAgain, pause, TimeUnit.MILLISECONDS);
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void opened(Channel channel, @Nullable Throwable failure) {
    if (failure != null) {
      connections--;
      failWaiting(failure);
      return;
    }
    release(channel.pipeline().get(Connection.class));
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connections--;
              grow();
            });
  }

  private void connectAgain() {
    connecting--;
    grow();
  }

  private void failWaiting(Throwable cause) {
    for (Exchange exchange : waiting.takeAll()) {
      exchange.failed(cause);
    }
  }
}
