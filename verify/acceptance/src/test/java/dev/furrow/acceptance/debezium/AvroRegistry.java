package dev.furrow.acceptance.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.furrow.core.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Takes schemas from Apicurio's real converter, and gives them out by Confluent's protocol. */
final class AvroRegistry implements AutoCloseable {
  private final HttpServer server;
  private final List<String> schemas = new CopyOnWriteArrayList<>();

  AvroRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/apis/registry/v2/groups/", this::register);
    server.createContext("/schemas/ids/", this::look);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** A connector's, for records in Confluent's framing. */
  Map<String, String> settings() {
    String prefix = "value.converter.apicurio.registry.";
    return Map.of(
        "value.converter",
        "io.apicurio.registry.utils.converter.AvroConverter",
        "value.converter.ignore.default.for.nullables",
        "true",
        "decimal.handling.mode",
        "precise",
        prefix + "url",
        url() + "/apis/registry/v2",
        prefix + "auto-register",
        "true",
        prefix + "dereference-schema",
        "true",
        prefix + "headers.enabled",
        "false",
        prefix + "as-confluent",
        "true");
  }

  private void register(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    schemas.add(Json.MAPPER.readTree(body).path("content").asString(body));
    int id = schemas.size() - 1;
    answer(exchange, Map.of("id", "schema" + id, "version", "1", "globalId", id, "contentId", id));
  }

  private void look(HttpExchange exchange) throws IOException {
    int id = Integer.parseInt(exchange.getRequestURI().getPath().replace("/schemas/ids/", ""));
    answer(exchange, Map.of("schema", schemas.get(id)));
  }

  private static void answer(HttpExchange exchange, Map<String, ?> body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(Json.bytes(body));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
