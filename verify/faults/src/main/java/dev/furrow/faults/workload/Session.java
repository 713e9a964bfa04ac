package dev.furrow.faults.workload;

import dev.furrow.client.Body;
import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Recorder;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** What the workers of one run share: the client, the recorder, and the instants seen so far. */
final class Session implements AutoCloseable {
  static final int ENTITIES = 48;

  static final Duration ONE_NODE_TIMEOUT = Duration.ofSeconds(2);

  private static final Set<Table> WITH_NUMBERS = EnumSet.of(Table.EVENTS, Table.BUSY, Table.DEEP);
  private static final long PATIENCE = 3 * Times.MINUTE;

  /** A call whose time is up is {@code EXPIRED} if the node notices before the client does. */
  private static final Set<ErrorCode> WORTH_REPEATING =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.EXPIRED,
          ErrorCode.OVERLOADED,
          ErrorCode.OUTCOME_UNKNOWN,
          ErrorCode.STALE,
          ErrorCode.INTERNAL);

  final String run;
  final boolean wide;
  final ClientConfig config;
  final FurrowClient client;
  final Recorder recorder;
  final Cues cues = new Cues();
  volatile List<URI> nodes;

  private final AtomicLong newest = new AtomicLong();
  private final List<Long> instants = new ArrayList<>();

  Session(String run, boolean wide, ClientConfig config, Recorder recorder) {
    this.run = run;
    this.wide = wide;
    this.config = config;
    this.client = new FurrowClient(config);
    this.recorder = recorder;
    this.nodes = config.urls();
  }

  /** Another caller of the same cluster, whose calls go into the same history. */
  Session withNewToken(Map<String, ?> wanted) {
    String token = client.post("/v1/tokens", wanted).required("token").asString();
    String urls = nodes.stream().map(URI::toString).collect(Collectors.joining(","));
    return new Session(
        run, wide, ClientConfig.of(urls, token).withCaFile(config.caFile()), recorder);
  }

  /** The workload's idea of the present, so that no clock of its own has to be right. */
  long newest() {
    return newest.get();
  }

  void saw(long instant) {
    if (newest.getAndAccumulate(instant, Math::max) < instant) {
      synchronized (instants) {
        instants.add(instant);
      }
    }
  }

  void sawPresent(RandomGenerator random) {
    saw(time(insist("status", Request.get("/v1/status"), random), "time"));
  }

  void awaitWatermark(Table table, long time, RandomGenerator random) {
    Request state = Request.get("/v1/tables/" + table.nameIn(run));
    SetUp.await(
        "the watermark of " + table,
        () -> time(insist("table", state, random), "watermark") >= time);
  }

  /** A committed instant, or the microsecond before one, that is not before {@code floor}. */
  long someInstant(RandomGenerator random, long floor) {
    synchronized (instants) {
      int reach = random.nextBoolean() ? instants.size() : Math.min(instants.size(), 20);
      long instant = instants.get(instants.size() - 1 - random.nextInt(reach));
      return Math.max(floor, instant - random.nextInt(2));
    }
  }

  Request toAnyNode(Request request, RandomGenerator random) {
    return request.onlyTo(pick(nodes, random)).withTimeout(ONE_NODE_TIMEOUT);
  }

  /** Half of all requests bypass the client's routing and retries. */
  Request eitherWay(Request request, RandomGenerator random) {
    return random.nextBoolean() ? request : toAnyNode(request, random);
  }

  /** Makes one call and records it, as {@code failed} if it fails. */
  Op<?> call(Request request, Function<Response, Fact> answered, Fact failed) {
    return record(attempt(recorder.now(), request, answered, failed));
  }

  /**
   * Repeats a call under its idempotency key until its outcome is known, and records one operation.
   * The first attempt may go straight to a node.
   */
  Op<?> insist(
      Request request, RandomGenerator random, Function<Response, Fact> answered, Fact failed) {
    long start = recorder.now();
    Op<?> op = attempt(start, eitherWay(request, random), answered, failed);
    while (WORTH_REPEATING.contains(op.error()) && recorder.now() - start < PATIENCE) {
      record(
          new Op<>(start, op.end(), op.node(), op.error(), op.message(), new Fact.Call("retry")));
      Pace.sleep(Duration.ofMillis(100));
      op = attempt(start, request, answered, failed);
    }
    if (WORTH_REPEATING.contains(op.error())) {
      recorder.note(new Fact.Incident("no answer for minutes to " + request.path()));
    }
    return record(op);
  }

  /** The same for a call that is only counted. Returns a missing node if it was refused. */
  JsonNode insist(String what, Request request, RandomGenerator random) {
    List<JsonNode> answer = new ArrayList<>();
    Fact call = new Fact.Call(what);
    insist(
        request,
        random,
        response -> {
          answer.add(response.json());
          return call;
        },
        call);
    return answer.isEmpty() ? MissingNode.getInstance() : answer.getLast();
  }

  private Op<?> attempt(
      long start, Request request, Function<Response, Fact> answered, Fact failed) {
    String node = request.node() == null ? null : request.node().getAuthority();
    Response response;
    try {
      response = client.send(request).orThrow();
    } catch (FurrowException e) {
      return new Op<>(start, recorder.now(), node, e.code(), e.getMessage(), failed);
    }
    long end = recorder.now();
    return new Op<>(start, end, node, null, null, answered.apply(response));
  }

  Op<?> record(Op<?> op) {
    recorder.add(op);
    saw(op.fact().instant());
    return op;
  }

  /** Applies one file of definitions, and returns when that took effect, or 0. */
  long apply(String name, String text, RandomGenerator random) {
    Map<String, ?> files = Map.of("files", List.of(Map.of("name", name, "text", text)));
    long instant = time(insist("apply", post("/v1/apply", files), random), "accepted_at");
    saw(instant);
    return instant;
  }

  static Request post(String path, Object body) {
    return Request.post(path, Body.json(body));
  }

  /** A time in an answer, or 0 if it is null or absent. */
  static long time(JsonNode answer, String field) {
    return answer.hasNonNull(field) ? Times.parse(answer.get(field).asString()) : 0;
  }

  static Map<String, Object> json(Row row) {
    Map<String, Object> json = new HashMap<>();
    json.put("entity", row.entity());
    json.put("event_time", Times.format(row.time()));
    if (row.id() != 0) {
      json.put("id", row.id());
    }
    if (row.amount() == null) {
      json.put("_deleted", true);
    } else {
      json.put("amount", row.amount());
    }
    return json;
  }

  List<Map<String, Object>> json(Table table, List<Row> rows) {
    List<Map<String, Object>> body = new ArrayList<>();
    for (Row row : rows) {
      body.add(json(row));
      if (wide && WITH_NUMBERS.contains(table) && row.amount() != null) {
        body.getLast().put("price", Row.price(row.amount()));
        body.getLast().put("ratio", Row.ratio(row.amount()));
      }
      if (table == Table.SHOPS) {
        body.getLast().put("shop_id", body.getLast().remove("entity"));
      }
      if (table == Table.DEEP && row.amount() != null) {
        body.getLast().put("shop", Row.shop(row.amount()));
      }
    }
    return body;
  }

  static long amount(RandomGenerator random) {
    return random.nextLong(1, 1L << 30);
  }

  static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public void close() {
    client.close();
  }
}
