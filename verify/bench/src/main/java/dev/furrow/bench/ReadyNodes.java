package dev.furrow.bench;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What a load balancer knows, which asks each node for {@code /ready} once a second. */
final class ReadyNodes {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final FurrowClient client;
  private final List<URI> nodes;
  private final Set<URI> failing = ConcurrentHashMap.newKeySet();

  ReadyNodes(FurrowClient client, List<URI> nodes) {
    this.client = client;
    this.nodes = nodes;
  }

  /** Runs until it is interrupted. */
  void watch(URI node) {
    try {
      while (true) {
        var _ =
            client
                .sendAsync(Request.get("/ready").onlyTo(node).withTimeout(PERIOD))
                .handle(
                    (answer, failure) ->
                        (failure == null && answer.succeeded())
                            ? failing.remove(node)
                            : failing.add(node));
        Thread.sleep(PERIOD);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  /** A caller's own node, unless that fails and another does not. */
  URI nodeOf(int caller) {
    URI home = nodes.get(caller % nodes.size());
    if (!failing.contains(home)) {
      return home;
    }
    List<URI> ready = nodes.stream().filter(node -> !failing.contains(node)).toList();
    return ready.isEmpty() ? home : ready.get(caller / nodes.size() % ready.size());
  }
}
