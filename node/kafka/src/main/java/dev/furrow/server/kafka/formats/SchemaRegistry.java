package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.catalog.definitions.KafkaProperties;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Fetches writers' schemas through the Confluent Schema Registry API. A team chooses the address,
 * so redirects are not followed and no reply is ever quoted.
 */
public final class SchemaRegistry implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int LONGEST_REPLY = 4 << 20;

  /** The registry's codes for a subject, a version and a schema that it lacks. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  /** How long a registry's copies get to hear of a new schema. Reading waits meanwhile. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(1_500).toNanos();

  /** Patience is spent at most this often, so that records with made-up ids stall nothing. */
  private static final long REST_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MOST_CONTEXTS = 50;
  private static final String NAME_A_CONTEXT =
      "end schema_registry in /contexts/.NAME, or in /contexts/:.: for the default one";

  private static final Pattern CONTEXT = Pattern.compile(":\\.[^:]*:");

  record Registered(String text, List<Reference> references, ReadingRules rules) {}

  /** Another schema, which one imports by that name. */
  public record Reference(String name, String subject, int version) {}

  private final String url;
  private final String subject;
  private final boolean namesContext;
  private final @Nullable String login;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private long fetchedBytes;
  private long gaveUpAt = System.nanoTime() - REST_NANOS;

  public SchemaRegistry(@Nullable String url, String topic, Map<String, String> properties) {
    this(url, topic, "-value", properties);
  }

  static SchemaRegistry ofKeys(@Nullable String url, String topic, Map<String, String> properties) {
    return new SchemaRegistry(url, topic, "-key", properties);
  }

  private SchemaRegistry(
      @Nullable String url, String topic, String part, Map<String, String> properties) {
    if (url == null || !url.matches("https?://[^?#@\\s]+")) {
      throw FurrowException.refused("the format needs a schema_registry such as https://host:8081");
    }
    this.url = url.replaceFirst("/+$", "");
    subject = topic + part;
    namesContext = this.url.matches(".*/contexts/[^/]+");
    login = properties.get(KafkaProperties.REGISTRY_LOGIN);
  }

  /** Throws BAD_INPUT only if the registry itself says that it has no such schema. */
  Registered schema(int id) {
    return await(() -> find("/schemas/ids/" + id), "schema " + id);
  }

  /**
   * Each context has its own ids, and the topic's subject tells which. If that lacks the id, the
   * registry answers from the default context, which may hold a stranger's schema.
   */
  private @Nullable Registered find(String path) {
    JsonNode offered = lookUp(path + "?subject=" + encoded(subject));
    if (offered != null && isTopics(offered.path("subject").asString(""))) {
      return registered(offered);
    }
    Registered inDefault = offered != null ? registered(offered) : fetch(path);
    if (inDefault != null && !namesContext && mayBeInAnotherContext(path)) {
      throw FurrowException.badInput(
          "the subject %s does not have this schema's id, and several of the registry's contexts may; %s"
              .formatted(subject, NAME_A_CONTEXT));
    }
    return inDefault;
  }

  /** An older registry's answer names no subject. */
  private boolean isTopics(String name) {
    return name.isEmpty() || CONTEXT.matcher(name).replaceFirst("").equals(subject);
  }

  private boolean mayBeInAnotherContext(String path) {
    List<String> others = contexts().stream().filter(name -> !name.equals(".")).toList();
    return others.size() > MOST_CONTEXTS
        || others.stream()
            .anyMatch(name -> lookUp(path + "?subject=" + encoded(":" + name + ":")) != null);
  }

  /** None for a registry that has no such thing. */
  private List<String> contexts() {
    HttpResponse<byte[]> reply = get("/contexts");
    if (reply.statusCode() == 404) {
      return List.of();
    }
    JsonNode body = bodyOf(reply);
    if (reply.statusCode() != 200 || !body.isArray()) {
      throw FurrowException.unavailable(
          "the schema registry did not list its contexts (HTTP %d); %s"
              .formatted(reply.statusCode(), NAME_A_CONTEXT));
    }
    return body.valueStream().map(name -> name.asString("")).toList();
  }

  /** A schema that was deleted may still be that of records in the topic. */
  Registered referenced(Reference reference) {
    String path =
        "/subjects/%s/versions/%d?deleted=true"
            .formatted(encoded(reference.subject()), reference.version());
    return await(() -> fetch(path), "schema for one of the imports");
  }

  /** Of all the schemas that it has given. */
  long fetchedBytes() {
    return fetchedBytes;
  }

  private static String encoded(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  /** An import is in the context of the schema that has it, unless it names its own. */
  private static String inContextOf(JsonNode reply, String subject) {
    Matcher context = CONTEXT.matcher(reply.path("subject").asString(""));
    return context.lookingAt() && !CONTEXT.matcher(subject).lookingAt()
        ? context.group() + subject
        : subject;
  }

  private Registered await(Supplier<@Nullable Registered> lookup, String what) {
    long start = System.nanoTime();
    boolean patient = start - gaveUpAt >= REST_NANOS;
    Registered schema = lookup.get();
    while (schema == null && patient && System.nanoTime() - start < PATIENCE_NANOS) {
      LockSupport.parkNanos(RETRY_NANOS);
      schema = lookup.get();
    }
    if (schema == null) {
      gaveUpAt = patient ? System.nanoTime() : gaveUpAt;
      throw FurrowException.badInput("the schema registry has no " + what);
    }
    return schema;
  }

  /** Null if the registry does not know it. */
  private @Nullable Registered fetch(String path) {
    return lookUp(path) instanceof JsonNode body ? registered(body) : null;
  }

  private static JsonNode bodyOf(HttpResponse<byte[]> reply) {
    try {
      return Json.MAPPER.readTree(reply.body());
    } catch (JacksonException e) {
      return Json.MAPPER.missingNode();
    }
  }

  private @Nullable JsonNode lookUp(String path) {
    HttpResponse<byte[]> reply = get(path);
    JsonNode body = bodyOf(reply);
    if (reply.statusCode() == 404 && NOT_FOUND.contains(body.path("error_code").asInt(0))) {
      return null;
    }
    if (reply.statusCode() != 200 || !body.path("schema").isString()) {
      throw FurrowException.unavailable(
          "the schema registry gave no schema (HTTP " + reply.statusCode() + ")");
    }
    fetchedBytes += reply.body().length;
    return body;
  }

  private static Registered registered(JsonNode body) {
    return new Registered(
        body.path("schema").stringValue(),
        body.path("references")
            .valueStream()
            .map(
                one ->
                    new Reference(
                        one.path("name").asString(""),
                        inContextOf(body, one.path("subject").asString("")),
                        one.path("version").asInt(0)))
            .toList(),
        ReadingRules.of(body));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpResponse<byte[]> get(String path) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path)).timeout(TIMEOUT);
    if (login != null) {
      request.header(
          "authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
    }
    try {
      return http.sendAsync(
              request.build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofByteArray(), LONGEST_REPLY))
          .get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw FurrowException.unavailable("interrupted");
    } catch (ExecutionException | TimeoutException e) {
      throw FurrowException.unavailable("the schema registry does not answer");
    }
  }
}
