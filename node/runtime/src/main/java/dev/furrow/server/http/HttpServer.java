package dev.furrow.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.furrow.net.Credentials;
import dev.furrow.net.Crew;
import dev.furrow.net.EventLoops;
import dev.furrow.net.LocalNode;
import dev.furrow.net.Strand;
import dev.furrow.server.scheduling.Accounts;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** A node's HTTP port. */
public final class HttpServer implements AutoCloseable {
  /** Hears of every answer, on an event loop. */
  @FunctionalInterface
  public interface Observer {
    void answered(Routes.Route route, int status, long nanos);
  }

  private static final int CORES_PER_HANDSHAKE = 2;
  private static final Duration DRAIN_TIME = Duration.ofSeconds(2);

  /** A connection's buffers, TLS and unfinished head take under half of this. */
  private static final int HEAP_PER_CONNECTION = 128 << 10;

  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(64, 2 << 10, RequestReader.READ_BYTES);

  private final ConnectionLimit limit = new ConnectionLimit(mostConnections());
  private final Crew crew =
      new Crew(Integer.getInteger("furrow.loops", Runtime.getRuntime().availableProcessors()));
  private final EventLoops loops;
  private final Freezes freezes = new Freezes();
  private final Admission admission = new Admission(Runtime.getRuntime().maxMemory());

  /** A handshake costs as much as dozens of scores, so a crowd of them is kept off the loops. */
  private final ExecutorService handshakes =
      Executors.newFixedThreadPool(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_HANDSHAKE),
          Thread.ofPlatform().name("tls-", 1).daemon().factory());

  private final Channel listener;

  public HttpServer(
      LocalNode self, Routes routes, Accounts accounts, Tokens tokens, Observer observer)
      throws IOException {
    Credentials keys = self.credentials();
    SslContext tls = keys == null ? null : keys.forClients();
    loops = new EventLoops("http", crew);
    listener =
        loops.listen(
            self.listenHost(),
            self.address().port(),
            channel -> {
              channel.config().setRecvByteBufAllocator(READS);

              if (tls != null) {
                channel.pipeline().addLast(tls.newHandler(channel.alloc(), handshakes));
              }
              channel
                  .pipeline()
                  .addLast(
                      new Connection(
                          routes,
                          new Authenticator(tokens, team -> limit.belongsTo(channel, team)),
                          admission,
                          accounts,
                          freezes,
                          (Strand) channel.eventLoop(),
                          observer));
              limit.opened(channel);
            });
  }

  public Crew crew() {
    return crew;
  }

  /** Half of the file descriptors are left for files and other nodes. */
  private static int mostConnections() {
    long descriptors =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return (int) Math.min(Runtime.getRuntime().maxMemory() / HEAP_PER_CONNECTION, descriptors / 2);
  }

  /** Stops accepting connections, and gives the requests under way a moment to finish. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    long deadline = System.nanoTime() + DRAIN_TIME.toNanos();
    while (!admission.idle() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    loops.close();
    freezes.close();
    handshakes.shutdown();
  }
}
