package dev.furrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.furrow.core.Times;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;

/** A real HTTP server whose answers, and faults, the test decides. */
final class FakeNode implements AutoCloseable {
  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  record Received(String path, String authorization, String key, String deadline, String body) {
    Received(String path, String authorization, String key, String body) {
      this(path, authorization, key, null, body);
    }
  }

  record Reply(int status, String body) {
    static final Reply SHED =
        new Reply(429, "{\"error\":{\"code\":\"overloaded\",\"message\":\"shed\"}}");
    static final Reply HANG_UP = new Reply(0, "");

    static Reply error(int status, String code) {
      return new Reply(status, "{\"error\":{\"code\":\"" + code + "\",\"message\":\"why\"}}");
    }
  }

  /** Every request but probes and those for the topology and the time. */
  final List<Received> received = new CopyOnWriteArrayList<>();

  /** How many of those, and of the questions for the time, came while it was frozen. */
  final AtomicInteger heldUp = new AtomicInteger();

  final AtomicInteger probes = new AtomicInteger();
  volatile boolean isReady = true;

  volatile Function<Received, Reply> answers = request -> new Reply(200, "{}");
  volatile String topology = "{\"shards\":0,\"nodes\":[],\"placement\":[]}";
  volatile LongSupplier time = Times::wallClock;

  /** The replies to the next questions for the time. */
  final Queue<Reply> insteadOfTime = new ConcurrentLinkedQueue<>();

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile CompletableFuture<Void> awake = CompletableFuture.completedFuture(null);

  private FakeNode(HttpServer server) throws IOException {
    this.server = server;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_000);
    server.setExecutor(threads);
    server.createContext("/", this::serve);
    server.start();
  }

  static FakeNode plain() throws IOException {
    return new FakeNode(HttpServer.create());
  }

  static FakeNode secure(SSLContext tls) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return new FakeNode(server);
  }

  URI url() {
    String scheme = server instanceof HttpsServer ? "https" : "http";
    return URI.create(scheme + "://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Keeps taking requests, and answers none until thawed. */
  void freeze() {
    awake = new CompletableFuture<>();
  }

  void thaw() {
    awake.complete(null);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Received request =
          new Received(
              exchange.getRequestURI().getRawPath(),
              exchange.getRequestHeaders().getFirst("Authorization"),
              exchange.getRequestHeaders().getFirst("Idempotency-Key"),
              exchange.getRequestHeaders().getFirst("Furrow-Deadline"),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      boolean housekeeping = List.of("/ready", "/v1/topology", "/v1/time").contains(request.path());
      if (!housekeeping) {
        received.add(request);
      }
      if (!awake.isDone() && (!housekeeping || request.path().equals("/v1/time"))) {
        heldUp.incrementAndGet();
      }
      awake.join();
      Reply reply = housekeeping ? housekeep(request) : answers.apply(request);
      if (!reply.equals(Reply.HANG_UP)) {
        byte[] body = reply.body().getBytes(UTF_8);
        if (reply.equals(Reply.SHED)) {
          exchange.getResponseHeaders().add("Furrow-Shed", "true");
        }
        exchange.sendResponseHeaders(reply.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Reply housekeep(Received request) {
    if (request.path().equals("/ready")) {
      probes.incrementAndGet();
      return isReady ? new Reply(200, "{}") : Reply.error(503, "unavailable");
    }
    if (!request.path().equals("/v1/time")) {
      return new Reply(200, topology);
    }
    return Objects.requireNonNullElseGet(
        insteadOfTime.poll(),
        () -> new Reply(200, "{\"time\":\"" + Times.format(time.getAsLong()) + "\"}"));
  }

  @Override
  public void close() {
    thaw();
    server.stop(0);
    threads.shutdownNow();
  }
}
