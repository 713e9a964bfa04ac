package dev.furrow.acceptance.ingest;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.furrow.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A proxy before a node. It hangs up on the first write of rows, and keeps it for later. */
final class LateCourier implements AutoCloseable {
  private static final Set<String> OWN_HEADERS = Set.of("Host", "Content-length", "Connection");

  private final LocalNode node;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private final CompletableFuture<HttpRequest> kept = new CompletableFuture<>();
  private volatile boolean breaks;

  LateCourier(LocalNode node) throws IOException {
    this.node = node;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::carry);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Once it keeps a write, it hangs up on everything, as a link that is down. */
  CompletableFuture<?> breakAtFirstWrite() {
    breaks = true;
    return kept;
  }

  /** Delivers the first write, runs a step, and only then hangs up. Gives the lost status. */
  CompletableFuture<Integer> loseFirstAnswerAfter(Runnable step) {
    return kept.thenApply(
        _ -> {
          int status = deliver();
          step.run();
          return status;
        });
  }

  /** Passes the kept write on, and returns the status of the node's answer. */
  int deliver() {
    return send(kept.resultNow()).statusCode();
  }

  private void carry(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (breaks && kept.isDone()) {
        return;
      }
      HttpRequest request = copyOf(exchange);
      if (request.uri().getPath().equals("/v1/topology")) {
        return; // A client that learnt of the nodes could write past this proxy.
      }
      if (request.uri().getPath().matches(".*/(events|rows)")
          && request.method().equals("POST")
          && kept.complete(request)) {
        return;
      }
      HttpResponse<byte[]> answer = send(request);
      exchange.sendResponseHeaders(answer.statusCode(), answer.body().length);
      exchange.getResponseBody().write(answer.body());
    }
  }

  private HttpRequest copyOf(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.url() + exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    exchange
        .getRequestHeaders()
        .forEach(
            (name, values) -> {
              if (!OWN_HEADERS.contains(name)) {
                request.header(name, values.getFirst());
              }
            });
    return request.build();
  }

  private HttpResponse<byte[]> send(HttpRequest request) {
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  @Override
  public void close() {
    server.stop(0);
    client.close();
  }
}
