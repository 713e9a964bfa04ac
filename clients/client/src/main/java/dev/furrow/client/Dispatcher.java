package dev.furrow.client;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Patience;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AsciiString;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Starts calls on the event loops, and keeps the routes and the nodes' health up to date. */
final class Dispatcher implements AutoCloseable {
  private static final long REFRESH_EVERY = TimeUnit.SECONDS.toNanos(2);
  private static final long LOOK_EVERY = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REFRESH_DELAY = TimeUnit.SECONDS.toNanos(1);
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  final RetryBudget budget = new RetryBudget();
  final Patience patience;

  private final ClientConfig config;
  private final Router router;
  private final EventLoopGroup group;
  private final List<Loop> loops = new ArrayList<>();
  private final AtomicLong nextLook = new AtomicLong(System.nanoTime());
  private final AtomicLong nextProbe = new AtomicLong(nextLook.get());
  private volatile long nextRefresh = nextLook.get();
  private final AtomicBoolean refreshPlanned = new AtomicBoolean();
  private final Set<RegistryChange> changes = ConcurrentHashMap.newKeySet();
  private final ClusterTime time = new ClusterTime(this);
  private @Nullable SslContext tls;

  Dispatcher(ClientConfig config) {
    this.config = config;
    this.patience = new Patience(config.hedgeAfter(), Endpoint.FROZEN_AFTER, config.hedgeAfter());
    this.router = new Router(config.urls());
    this.tls = config.caFile() == null ? null : tlsContext(config);
    this.group = Loop.newThreads(config.threads());
    AsciiString authorization = AsciiString.of("Bearer " + config.token());
    for (int i = 0; i < config.threads(); i++) {
      EventLoop thread = group.next();
      loops.add(
          new Loop(
              thread,
              node ->
                  new Pool(
                      thread, node, authorization, node.secure() ? tls() : null, config.linger())));
    }
  }

  CompletableFuture<Response> send(Request request) {
    if (request.node() == null) {
      budget.earn();
    }
    if (request.isLookup() || request.writesRows()) {
      refreshSometimes();
    } else if (request.node() == null) {
      refreshLater();
    }
    Duration timeout =
        Objects.requireNonNullElse(
            request.timeout(), request.isLookup() ? config.lookupTimeout() : config.timeout());
    if (request.writesRows()) {
      RowWrite write = new RowWrite(this, time, request, timeout);
      write.start();
      return write.result;
    }
    if (request.changesRegistry()) {
      RegistryChange change = new RegistryChange(this, time, request, timeout);
      changes.add(change);
      CompletableFuture<?> unused =
          change.result.whenComplete((response, failure) -> changes.remove(change));
      change.start();
      return change.result;
    }
    return call(request, timeout, request.isScore() ? newCallId() : Map.of(), null).result;
  }

  /** By this, gates and monitors count a score's hedges and retries as one request. */
  private static Map<String, String> newCallId() {
    return Map.of("furrow-call-id", Long.toHexString(ThreadLocalRandom.current().nextLong()));
  }

  /** Has the change with this result try no more. It ends once it can no longer take effect. */
  @SuppressWarnings("ReferenceEquality")
  void abandon(CompletableFuture<Response> result) {
    changes.stream().filter(change -> change.result == result).forEach(RegistryChange::abandon);
  }

  List<CompletableFuture<Response>> changesUnderWay() {
    return changes.stream().map(change -> change.result).toList();
  }

  Call call(
      Request request, Duration timeout, Map<String, String> headers, @Nullable URI askFirst) {
    Loop loop = loopFor(request);
    Call call =
        new Call(
            this,
            loop,
            request,
            timeout.toNanos(),
            headers,
            askFirst == null ? null : router.endpoint(askFirst));
    loop.submit(call);
    return call;
  }

  /**
   * Scores for one node can share a write only on one loop, so they keep to it while it has time.
   */
  private Loop loopFor(Request request) {
    EntityKey entity = request.entity();
    if (entity != null && request.isScore()) {
      Loop usual = loops.get(router.primaryNumber(entity) % loops.size());
      if (!usual.isBusy()) {
        return usual;
      }
    }
    return loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
  }

  List<Endpoint> route(Request request) {
    return request.node() == null
        ? router.route(request.entity())
        : List.of(router.endpoint(request.node()));
  }

  CompletableFuture<Topology> refreshTopology() {
    return call(Request.get("/v1/topology"), config.timeout(), Map.of(), null)
        .result
        .thenApply(
            response -> {
              Topology topology = response.orThrow().as(Topology.class);
              router.update(topology);
              return topology;
            });
  }

  /**
   * Sooner while the cluster may be about to call a node slow or dead. A failed refresh leaves the
   * old routes, which still work.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void refreshSometimes() {
    long now = System.nanoTime();
    long due = nextLook.get();
    if (now - due >= 0
        && nextLook.compareAndSet(due, now + LOOK_EVERY)
        && (now - nextRefresh >= 0 || router.suspectsANode())) {
      nextRefresh = now + REFRESH_EVERY;
      refreshTopology();
    }
  }

  /** A command that makes a call or two has ended by then, and never pays for it. */
  private void refreshLater() {
    if (refreshPlanned.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(REFRESH_DELAY, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(
              () -> {
                refreshPlanned.set(false);
                refreshSometimes();
              });
    }
  }

  /**
   * A few times a second in all. When every node is avoided, a probe of each by every client would
   * outnumber the scores.
   */
  void probeOneOf(List<Endpoint> avoided) {
    long now = System.nanoTime();
    long due = nextProbe.get();
    Endpoint node = avoided.get(ThreadLocalRandom.current().nextInt(avoided.size()));
    if (now - due >= 0
        && node.isLongAvoided(now)
        && nextProbe.compareAndSet(due, now + LOOK_EVERY)) {
      probeSometimes(node);
    }
  }

  /** A node that says it is ready stops being avoided, as after any other success. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void probeSometimes(Endpoint node) {
    if (node.claimProbe()) {
      send(Request.get("/ready").onlyTo(node.url).withTimeout(PROBE_TIMEOUT))
          .whenComplete(
              (response, failure) -> {
                if (failure != null) {
                  node.avoid();
                }
              });
    }
  }

  boolean isClosed() {
    return group.isShuttingDown();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public synchronized void close() {
    if (!isClosed()) {
      loops.forEach(loop -> loop.thread.execute(loop::close));
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  /** Loading the trust store is slow, so it waits for the first node that needs it. */
  private synchronized SslContext tls() {
    if (tls == null) {
      tls = tlsContext(config);
    }
    return tls;
  }

  private static SslContext tlsContext(ClientConfig config) {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
      if (config.caFile() != null) {
        builder.trustManager(config.caFile().toFile());
      }
      return builder.build();
    } catch (SSLException | IllegalArgumentException e) {
      throw FurrowException.badInput(
          "could not read the CA certificate " + config.caFile() + ": " + e.getMessage());
    }
  }
}
