package dev.furrow.server.http;

import dev.furrow.core.FurrowException;
import dev.furrow.server.node.NotFoundCheck;
import dev.furrow.server.scheduling.Account;
import dev.furrow.timeline.Timeline;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API's table of routes, filled before the server starts.
 *
 * <p>A GET that needs a token starts only once this node has everything that was committed before
 * the call, and is refused otherwise. {@link Route#skipsBarrier} is the exception.
 */
public final class Routes {
  public static final int DEFAULT_BODY_LIMIT = 1 << 20;

  /** Runs on a virtual thread, so it may wait. Returns a {@link Response} or a value for JSON. */
  @FunctionalInterface
  public interface Handler {
    Object handle(Request request) throws Exception;
  }

  /** Runs on an event loop, so it must not wait. */
  @FunctionalInterface
  public interface AsyncHandler {
    CompletableFuture<Response> handle(Request request);
  }

  /** One method on one pattern, such as {@code /v1/models/{name}/score}. */
  public static final class Route {
    private final HttpMethod method;
    private final String pattern;

    /**
     * The pattern up to its first parameter, the segments of the rest, and the parameters' names.
     */
    private final String fixedStart;

    private final String[] segments;
    private final @Nullable String[] names;
    final Access access;
    final AsyncHandler handler;
    boolean runsOnLoop;
    boolean changes;
    boolean endsWithItsCaller;
    boolean isVital;
    boolean givesOwnView;
    private boolean awaitsBarrier;
    int bodyLimit = DEFAULT_BODY_LIMIT;
    Function<FurrowException, Response> errors = Response::error;
    private List<String> queryNames = List.of();

    /** What each team is told when it is shed, which must cost as little as can be. */
    final Map<Account, Response> sheddings = new ConcurrentHashMap<>();

    private Route(
        HttpMethod method, String pattern, Access access, Function<Route, AsyncHandler> handler) {
      this.method = method;
      this.pattern = pattern;
      fixedStart = pattern.split("\\{", 2)[0];
      segments = pattern.substring(fixedStart.length()).split("/", -1);
      names = new String[segments.length];
      for (int i = 0; i < segments.length; i++) {
        if (segments[i].startsWith("{")) {
          names[i] = segments[i].substring(1, segments[i].length() - 1);
        }
      }
      this.access = access;
      this.changes = method.equals(HttpMethod.POST);
      this.handler = handler.apply(this);
    }

    /** For a change that works long first, and checks its ticket only until it changes anything. */
    public Route endsWithItsCaller() {
      endsWithItsCaller = true;
      return this;
    }

    /** Lets a POST run beside its connection's other requests, as a GET does. */
    public Route onlyReads() {
      changes = false;
      return this;
    }

    /** For a GET that gives this node's own view, or that judges the age of its answer itself. */
    public Route skipsBarrier() {
      awaitsBarrier = false;
      givesOwnView = true;
      return this;
    }

    /** For a GET with next to no work and a tiny answer, which no crowd may hold up or refuse. */
    public void vital() {
      isVital = true;
    }

    public void bodyLimit(int bytes) {
      bodyLimit = bytes;
    }

    /** For a protocol that has its own form of errors. */
    public Route errorsAs(Function<FurrowException, Response> form) {
      errors = form;
      return this;
    }

    /** Names the query parameters that the call takes. */
    public void takes(String... names) {
      queryNames = List.of(names);
    }

    public int bodyLimit() {
      return bodyLimit;
    }

    public String method() {
      return method.name();
    }

    public String pattern() {
      return pattern;
    }

    /** A misspelt {@code as_of} would otherwise be answered for the present. */
    private void requireKnown(Collection<String> asked) {
      for (String name : asked) {
        if (!queryNames.contains(name)) {
          throw FurrowException.badInput(
              "%s has no query parameter '%s'; it takes %s"
                  .formatted(
                      pattern,
                      name,
                      queryNames.isEmpty() ? "none" : String.join(", ", queryNames)));
        }
      }
    }

    private @Nullable Map<String, String> match(String path) {
      if (!path.startsWith(fixedStart)) {
        return null;
      }
      // Every score comes this way, so the path is not split.
      Map<String, String> parameters = Map.of();
      int from = fixedStart.length();
      for (int i = 0; i < segments.length; i++) {
        int slash = path.indexOf('/', from);
        int to = slash < 0 ? path.length() : slash;
        if ((slash < 0) != (i == segments.length - 1)) {
          return null;
        }
        if (names[i] instanceof String name) {
          String value = QueryStringDecoder.decodeComponent(path.substring(from, to));
          parameters = parameters.isEmpty() ? Map.of(name, value) : with(parameters, name, value);
        } else if (to - from != segments[i].length() || !path.startsWith(segments[i], from)) {
          return null;
        }
        from = to + 1;
      }
      return parameters;
    }

    private static Map<String, String> with(Map<String, String> known, String name, String value) {
      Map<String, String> all = new HashMap<>(known);
      all.put(name, value);
      return all;
    }
  }

  record Match(Route route, Map<String, String> parameters) {}

  private final Timeline timeline;
  private final NotFoundCheck notFoundCheck;
  private final List<Route> routes = new ArrayList<>();
  private final WaitingCalls waiters = new WaitingCalls();

  public Routes(Timeline timeline) {
    this.timeline = timeline;
    notFoundCheck = new NotFoundCheck(timeline);
  }

  public Route get(String pattern, Access access, Handler handler) {
    Route route =
        add(HttpMethod.GET, pattern, access, self -> afterBarrier(self, offLoop(self, handler)));
    // Some need no token, and a body that is announced but never sent would hold its room.
    route.bodyLimit(0);
    route.awaitsBarrier = !access.equals(Access.PUBLIC);
    return route;
  }

  public Route post(String pattern, Access access, Handler handler) {
    return add(HttpMethod.POST, pattern, access, self -> offLoop(self, handler));
  }

  /** A call that only reads, and is quick enough for an event loop. */
  public Route postAsync(String pattern, Access access, AsyncHandler handler) {
    Route route = add(HttpMethod.POST, pattern, access, _ -> handler);
    route.runsOnLoop = true;
    routes.addFirst(routes.removeLast());
    return route.onlyReads();
  }

  public List<Route> all() {
    return List.copyOf(routes);
  }

  /**
   * The first route that fits: those of the event loops, and then the others as they were added.
   */
  Match find(String method, String uri) {
    QueryStringDecoder decoder = new QueryStringDecoder(uri);
    String path = decoder.rawPath();
    String hint = "";
    for (Route route : routes) {
      Map<String, String> parameters = route.match(path);
      if (parameters != null && route.method().equals(method)) {
        // Browsers, probes and other protocols' clients add parameters of their own.
        if (path.startsWith("/v1/")) {
          route.requireKnown(decoder.parameters().keySet());
        } else if (route.method.equals(HttpMethod.POST)
            && decoder.parameters().containsKey("as_of")) {
          route.requireKnown(List.of("as_of"));
        }
        return new Match(route, parameters);
      }
      hint = parameters == null ? hint : "; use " + route.method;
    }
    throw FurrowException.notFound("there is no call " + method + " " + path + hint);
  }

  private Route add(
      HttpMethod method, String pattern, Access access, Function<Route, AsyncHandler> handler) {
    Route route =
        new Route(method, pattern, access, self -> confirmingAbsence(handler.apply(self)));
    routes.add(route);
    return route;
  }

  private AsyncHandler confirmingAbsence(AsyncHandler handler) {
    return request -> notFoundCheck.confirmed(request.actor(), () -> handler.handle(request));
  }

  /** The wait comes before the call's turn, which would otherwise run out ahead of the work. */
  private AsyncHandler afterBarrier(Route route, AsyncHandler handler) {
    return request ->
        route.awaitsBarrier
            ? timeline.barrier().thenComposeAsync(_ -> handler.handle(request))
            : handler.handle(request);
  }

  private AsyncHandler offLoop(Route route, Handler handler) {
    return request -> {
      CompletableFuture<Response> reply = new CompletableFuture<>();
      Runnable call = () -> answer(handler, request, reply);
      if (route.changes || route.isVital) {
        waiters.startAtOnce(request.ticket(), call);
      } else {
        waiters.startInTurn(request.ticket(), call);
      }
      return reply;
    };
  }

  private static void answer(Handler handler, Request request, CompletableFuture<Response> reply) {
    try {
      request.ticket().check();
      Object result = handler.handle(request);
      reply.complete(result instanceof Response whole ? whole : Response.json(result));
    } catch (Throwable failure) {
      reply.completeExceptionally(failure);
    }
  }
}
