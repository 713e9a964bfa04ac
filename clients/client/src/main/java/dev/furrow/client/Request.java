package dev.furrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.EntityKey;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP call, for {@link FurrowClient#send}.
 *
 * @param path starts with a slash and may have a query; see {@link #escape}
 * @param accept the media type to ask for, if not JSON
 * @param idempotencyKey sent with every attempt, so that a retried change happens once
 * @param entity makes this a lookup, which goes to the entity's shard and is hedged
 * @param node the only node to ask, once, whatever it answers
 * @param timeout for all attempts together; the client's default if null
 */
public record Request(
    String method,
    String path,
    Body body,
    @Nullable String accept,
    @Nullable String idempotencyKey,
    @Nullable EntityKey entity,
    @Nullable URI node,
    @Nullable Duration timeout) {

  private static final String SCORE = "/score";
  private static final Pattern WRITES_ROWS =
      Pattern.compile("/v1/(sources|views|loads)/[^/]+/(events|rows)|/push|/write-to-online-store");

  /** The posts that the registry has no part in. Some must work while it is away. */
  private static final Pattern BESIDE_THE_REGISTRY =
      Pattern.compile(
          "/v1/(read|history|training-sets|exports|nightly|backups|simulation/.*)|/v2/.*|/get-online-features"
              + "|/v1/.*/(score|search|keys|rows|heartbeat|scrub|read|renew)");

  private static final Pattern LONG_JOBS = Pattern.compile("/v1/(nightly|backups|.*/scrub)");

  public static Request get(String path) {
    return new Request("GET", path, Body.EMPTY, null, null, null, null, null);
  }

  /** A call that may change something. It gets a random idempotency key. */
  public static Request post(String path, Body body) {
    return new Request("POST", path, body, null, UUID.randomUUID().toString(), null, null, null);
  }

  /** A quick call about one entity, which is harmless when made twice. */
  public static Request lookup(String path, EntityKey entity, Body body) {
    return new Request("POST", path, body, null, null, entity, null, null);
  }

  /** For a caller that wants a score's bytes as they came. */
  public static Request score(ScoreRequest request) {
    return lookup(modelPath(request.model()) + SCORE, request.entity(), Body.call(request));
  }

  /** {@link Response#as} reads JSON and CBOR. */
  public Request accepting(String mediaType) {
    return new Request(method, path, body, mediaType, idempotencyKey, entity, node, timeout);
  }

  public Request withIdempotencyKey(String key) {
    return new Request(method, path, body, accept, key, entity, node, timeout);
  }

  public Request withTimeout(Duration limit) {
    return new Request(method, path, body, accept, idempotencyKey, entity, node, limit);
  }

  public Request onlyTo(URI url) {
    return new Request(
        method,
        path,
        body,
        accept,
        idempotencyKey,
        entity,
        ClientConfig.parseUrl(url.toString()),
        timeout);
  }

  /** Makes a name safe as one segment of a path or one value of a query. */
  public static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace("%40", "@");
  }

  static String modelPath(String model) {
    return "/v1/models/" + escape(model);
  }

  boolean isLookup() {
    return entity != null;
  }

  boolean isScore() {
    return isLookup() && path.endsWith(SCORE);
  }

  /** A caller that names the node makes its own attempts. */
  boolean writesRows() {
    return mayChangeState() && node == null && WRITES_ROWS.matcher(path).matches();
  }

  boolean changesRegistry() {
    return mayChangeState()
        && node == null
        && !writesRows()
        && !BESIDE_THE_REGISTRY.matcher(path).matches();
  }

  /** Whether its work grows with the cluster's data, so that no usual limit fits it. */
  boolean isLongJob() {
    return mayChangeState() && LONG_JOBS.matcher(path).matches();
  }

  boolean mayChangeState() {
    return idempotencyKey != null;
  }
}
