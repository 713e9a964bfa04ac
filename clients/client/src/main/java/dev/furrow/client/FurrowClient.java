package dev.furrow.client;

import static dev.furrow.client.Request.escape;
import static dev.furrow.client.Request.modelPath;

import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import tools.jackson.databind.JsonNode;

/**
 * A connection to a Furrow cluster, to be shared by a whole process.
 *
 * <p>Reads and scores go straight to the entity's shard, and to another copy when that node is slow
 * or gone. Changes are retried on other nodes under one idempotency key. Every failure is a {@link
 * dev.furrow.core.FurrowException}. Times are microseconds since 1970; see {@link Times}.
 *
 * <p>Futures complete on the client's own threads, so what depends on them must not block.
 */
public final class FurrowClient implements AutoCloseable {
  private record Table(TableSchema schema) {}

  private final Dispatcher dispatcher;
  private final Scores scores;
  private final Duration timeout;
  private final Map<String, WriteOrder> writeOrders = new ConcurrentHashMap<>();

  /** Connects on first use. */
  public FurrowClient(ClientConfig config) {
    this.dispatcher = new Dispatcher(config);
    this.scores = new Scores(dispatcher);
    this.timeout = config.timeout();
  }

  /** Takes one URL, or several with commas between them. */
  public static FurrowClient connect(String urls, String token) {
    return new FurrowClient(ClientConfig.of(urls, token));
  }

  public static FurrowClient fromEnvironment() {
    return new FurrowClient(ClientConfig.fromEnvironment(System.getenv()));
  }

  public Score score(ScoreRequest request) {
    return Futures.await(scoreAsync(request));
  }

  public CompletableFuture<Score> scoreAsync(ScoreRequest request) {
    return scores.ask(request);
  }

  public Reading read(ReadRequest request) {
    return Futures.await(readAsync(request));
  }

  public CompletableFuture<Reading> readAsync(ReadRequest request) {
    return call(Request.lookup("/v1/read", request.entity(), Body.call(request)), Reading.class);
  }

  /** Streams rows into a source or into {@code view@vN}, and returns once they are durable. */
  public Receipt write(String target, Body rows) {
    return awaitWrite(writeAsync(target, rows));
  }

  /** Of two writes of one row, the one that is called later wins. */
  public CompletableFuture<Receipt> writeAsync(String target, Body rows) {
    return orderOf(target).add(rows, () -> sendRows(target, rows));
  }

  /** Sits out an interrupt, and keeps its flag: a write that has ended must take no more effect. */
  static <T> T awaitWrite(CompletableFuture<T> write) {
    write.exceptionally(failure -> null).join();
    return Futures.await(write);
  }

  private WriteOrder orderOf(String target) {
    Request ask = Request.get("/v1/tables/" + escape(target));
    return writeOrders.computeIfAbsent(
        target,
        name ->
            new WriteOrder(
                new RowKeys(!isView(target), () -> call(ask, Table.class).thenApply(Table::schema)),
                timeout));
  }

  private CompletableFuture<Receipt> sendRows(String target, Body rows) {
    String path = targetPath(target) + (isView(target) ? "/rows" : "/events");
    return call(Request.post(path, rows), Receipt.class);
  }

  /** Promises that everything up to {@code time} has been sent. */
  public Receipt heartbeat(String target, long time) {
    return heartbeat(target, Map.of("time", Times.format(time)));
  }

  /** Promises that the named producer has sent everything up to {@code time}. */
  public Receipt heartbeat(String target, long time, String producer) {
    return heartbeat(target, Map.of("time", Times.format(time), "producer", producer));
  }

  private Receipt heartbeat(String target, Map<String, String> body) {
    Futures.await(orderOf(target).allEnded());
    return post(targetPath(target) + "/heartbeat", body, Receipt.class);
  }

  public Load begin(LoadRequest request) {
    return Load.begun(this, post("/v1/loads", request).path("id").asLong());
  }

  /** A load that this or another process began. */
  public Load load(long id) {
    return Load.joined(this, id);
  }

  /** Applies definitions, given as YAML or JSON text by file name, and returns what changed. */
  public JsonNode apply(Map<String, String> files) {
    return post(
        "/v1/apply",
        Map.of(
            "files",
            files.entrySet().stream()
                .map(file -> Map.of("name", file.getKey(), "text", file.getValue()))
                .toList()));
  }

  /** Registers a model given as YAML or JSON text, and returns its new version. */
  public int register(String model) {
    return post("/v1/models", Map.of("text", model)).path("version").asInt();
  }

  public AliasMove promote(String model, Promotion promotion) {
    return post(modelPath(model) + "/promote", promotion, AliasMove.class);
  }

  public AliasMove rollback(String model, Rollback rollback) {
    return post(modelPath(model) + "/rollback", rollback, AliasMove.class);
  }

  /** Makes an alias refuse requests until a version is promoted to it. */
  public void withdraw(String model, String alias, String reason) {
    post(modelPath(model) + "/withdraw", Map.of("alias", alias, "reason", reason));
  }

  /** The version that holds an alias. Linearizable. */
  public int resolve(String model, String alias) {
    return get(modelPath(model) + "/aliases/" + escape(alias)).path("version").asInt();
  }

  /** Asks where the shards are now, and routes by the answer from here on. */
  public Topology topology() {
    return Futures.await(dispatcher.refreshTopology());
  }

  public JsonNode get(String path) {
    return send(Request.get(path)).orThrow().json();
  }

  /** Sends any value that Jackson can write. */
  public JsonNode post(String path, Object body) {
    return send(Request.post(path, Body.forPath(path, body))).orThrow().json();
  }

  public <T> T post(String path, Object body, Class<T> answer) {
    Request request = Request.post(path, Body.forPath(path, body));
    return await(request, call(request, answer));
  }

  /** Returns a node's answer whatever its status, and throws only if no node gave one. */
  public Response send(Request request) {
    CompletableFuture<Response> answer = sendAsync(request);
    if (request.changesRegistry() && request.timeout() != null) {
      abandonOnInterrupt(answer);
    }
    return await(request, answer);
  }

  private void abandonOnInterrupt(CompletableFuture<Response> change) {
    CountDownLatch ended = new CountDownLatch(1);
    CompletableFuture<?> unused = change.whenComplete((response, failure) -> ended.countDown());
    try {
      ended.await();
    } catch (InterruptedException e) {
      dispatcher.abandon(change);
      Thread.currentThread().interrupt();
    }
  }

  private static <T> T await(Request request, CompletableFuture<T> answer) {
    boolean endsSoon = request.writesRows() || request.changesRegistry();
    return endsSoon ? awaitWrite(answer) : Futures.await(answer);
  }

  public CompletableFuture<Response> sendAsync(Request request) {
    return dispatcher.send(request);
  }

  /** Reads a successful answer as JSON, and fails on any other. */
  public <T> CompletableFuture<T> call(Request request, Class<T> answer) {
    return sendAsync(request).thenApply(response -> response.orThrow().as(answer));
  }

  /** Fails the calls that are still under way. */
  @Override
  public void close() {
    dispatcher.close();
  }

  /** Closes the client, and waits until none of its changes to the registry can take effect. */
  public void closeAndWaitOutChanges() {
    close();
    dispatcher.changesUnderWay().forEach(change -> change.exceptionally(failure -> null).join());
  }

  private static String targetPath(String target) {
    return (isView(target) ? "/v1/views/" : "/v1/sources/") + escape(target);
  }

  private static boolean isView(String target) {
    return target.contains("@");
  }
}
