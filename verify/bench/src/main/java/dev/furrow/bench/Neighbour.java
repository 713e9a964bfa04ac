package dev.furrow.bench;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.Topology.Member;
import dev.furrow.core.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocketFactory;
import tools.jackson.databind.JsonNode;

/** Another team, with a token of its own, whose callers never back off. */
final class Neighbour implements Trouble {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final long RECONNECT_PAUSE = 100 * Times.MILLISECOND;

  @FunctionalInterface
  private interface Habit {
    void indulge(PlainConnection connection) throws IOException;
  }

  private final Nuisance nuisance;
  private final Progress progress;
  private final List<URI> nodes;
  private final SSLSocketFactory tls;
  private final String token;
  private final LongAdder answers = new LongAdder();
  private final LongAdder refusals = new LongAdder();
  private final Map<Integer, String> refusalExamples = new ConcurrentHashMap<>();
  private final List<Runnable> callers;

  Neighbour(Nuisance nuisance, Testbed testbed, Progress progress) {
    FurrowClient client = testbed.client();
    new NeighbourSetUp(client).ensure(progress);
    this.nuisance = nuisance;
    this.progress = progress;
    nodes = client.topology().nodes().stream().map(Member::url).toList();
    tls = PlainConnection.tlsOf(testbed.config());
    Map<String, ?> wanted =
        Map.of(
            "name",
            NeighbourSetUp.TEAM + "_" + Times.wallClock(),
            "team",
            NeighbourSetUp.TEAM,
            "roles",
            List.of("reader", "scorer", "writer", "model_owner"));
    token = client.post("/v1/tokens", wanted).path("token").asString();
    callers = nuisance.callers(this);
  }

  @Override
  public void cause(long end) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      callers.forEach(threads::execute);
      try {
        Clock.sleepUntil(end);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  JsonNode ask(Request request) {
    try (PlainConnection connection = new PlainConnection(nodes.getFirst(), tls, PATIENCE)) {
      connection.write(connection.encode(request, token));
      return connection.read().orThrow().json();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * So many callers in all, each of which repeats the request as soon as it has an answer. They
   * connect now, since their handshakes would stall this driver's other callers.
   */
  List<Runnable> calling(int count, Request request) {
    Habit habit =
        connection -> {
          byte[] bytes = connection.encode(request, token);
          while (true) {
            connection.write(bytes);
            count(connection.read());
          }
        };
    return IntStream.range(0, count).mapToObj(i -> connected(habit, nodeOf(i))).toList();
  }

  private Runnable connected(Habit habit, URI node) {
    try {
      PlainConnection first = new PlainConnection(node, tls, PATIENCE);
      return () -> {
        try (first) {
          habit.indulge(first);
        } catch (IOException _) {
          keep(habit, node);
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private URI nodeOf(int caller) {
    return nodes.get(caller % nodes.size());
  }

  /** The same, with a new connection for each request. */
  List<Runnable> reconnecting(int count, Request request) {
    return callers(
        count,
        connection -> {
          connection.write(connection.encode(request, token));
          count(connection.read());
        });
  }

  /** Callers that send all but the last byte, and begin again when the node gives up on them. */
  List<Runnable> stalling(int countPerNode, Request request) {
    return callers(
        countPerNode * nodes.size(),
        connection -> {
          byte[] bytes = connection.encode(request, token);
          connection.write(Arrays.copyOf(bytes, bytes.length - 1));
          count(connection.read());
          Clock.sleep(RECONNECT_PAUSE);
        });
  }

  /** One caller for each node, which sends the request so many times and reads nothing. */
  List<Runnable> neverReading(int times, Request request) {
    return callers(
        nodes.size(),
        connection -> {
          for (int i = 0; i < times; i++) {
            connection.write(connection.encode(request, token));
          }
          Clock.sleep(Times.of(PATIENCE));
        });
  }

  private List<Runnable> callers(int count, Habit habit) {
    return IntStream.range(0, count).<Runnable>mapToObj(i -> () -> keep(habit, nodeOf(i))).toList();
  }

  private void keep(Habit habit, URI node) {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        try (PlainConnection connection = new PlainConnection(node, tls, PATIENCE)) {
          habit.indulge(connection);
        } catch (IOException _) {
          Clock.sleep(RECONNECT_PAUSE);
        }
      }
    } catch (CancellationException _) {
      // The trouble is over.
    }
  }

  private void count(Response response) {
    (response.succeeded() ? answers : refusals).increment();
    if (!response.succeeded()) {
      refusalExamples.computeIfAbsent(response.status(), _ -> response.text());
    }
  }

  @Override
  public void report(Report report) {
    refusalExamples.values().forEach(text -> progress.say(nuisance + " was told " + text));
    report.put("neighbour_answers", answers.sum()).put("neighbour_refusals", refusals.sum());
  }
}
