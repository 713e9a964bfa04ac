package dev.furrow.faults.nemesis;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What an operator would look at before calling a cluster whole. */
record Health(LocalCluster cluster, FurrowClient client) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Only a minority of the clocks are further off than this in one direction. */
  private static final long MOST_TIME_ERROR = 10 * Times.SECOND;

  /** The first thing that is amiss, if any. */
  Optional<String> problem() {
    try {
      for (LocalNode node : cluster.nodes()) {
        var answer = askIfReady(node);
        if (!answer.succeeded()) {
          return Optional.of(node.name() + " is not ready: " + answer.text());
        }
      }
      long error = timeError();
      if (Math.abs(error) > MOST_TIME_ERROR) {
        return Optional.of("the cluster's time is off by " + error / Times.SECOND + " s");
      }
      for (JsonNode node : nodes()) {
        String name = node.required("name").asString();
        if (!node.required("live").asBoolean()) {
          return Optional.of(name + " is not live");
        }
        for (JsonNode copy : node.path("copies")) {
          if (!copy.required("state").asString().equals("current")) {
            return Optional.of(name + " has the copy " + copy);
          }
        }
      }
      return Optional.empty();
    } catch (FurrowException e) {
      return Optional.of(e.getMessage());
    }
  }

  boolean isReady(LocalNode node) {
    return isKnown(() -> askIfReady(node).succeeded());
  }

  private Response askIfReady(LocalNode node) {
    return client.send(Request.get("/ready").onlyTo(URI.create(node.url())).withTimeout(TIMEOUT));
  }

  boolean isOnTime() {
    return isKnown(() -> Math.abs(timeError()) < 2 * Times.SECOND);
  }

  boolean hasSoundArchive() {
    return isKnown(
        () -> {
          JsonNode found = client.post("/v1/archive/scrub", Map.of());
          return found.required("files").asLong() > 0 && found.required("lost").isEmpty();
        });
  }

  /** The newest instant that the archive is said to have, or 0. */
  long restorePoint() {
    return status().at("/restore_point/as_of").stringValueOpt().map(Times::parse).orElse(0L);
  }

  private long timeError() {
    return Times.parse(status().required("time").asString()) - Times.wallClock();
  }

  static boolean isKnown(BooleanSupplier question) {
    try {
      return question.getAsBoolean();
    } catch (FurrowException noAnswer) {
      return false;
    }
  }

  /** Whether the node is known to have copies, or else known to have none. */
  boolean isKnownToHoldCopies(String name, boolean any) {
    return isKnown(
        () ->
            nodes()
                .valueStream()
                .filter(node -> node.required("name").asString().equals(name))
                .anyMatch(node -> node.path("copies").isEmpty() != any));
  }

  /** The shards in trouble, unless no node can say. */
  Optional<Fact.LostNodes> troubledShards() {
    try {
      JsonNode status = status();
      List<Integer> unwritable =
          shards(status.required("shard_problems").valueStream(), "kind", "unwritable");
      Stream<JsonNode> copies =
          status.required("nodes").valueStream().flatMap(node -> node.path("copies").valueStream());
      return Optional.of(new Fact.LostNodes(unwritable, shards(copies, "state", "stranded")));
    } catch (FurrowException e) {
      return Optional.empty();
    }
  }

  private static List<Integer> shards(Stream<JsonNode> entries, String field, String value) {
    return entries
        .filter(entry -> entry.required(field).asString().equals(value))
        .map(entry -> entry.required("shard").asInt())
        .distinct()
        .toList();
  }

  /** Whether the registry's newest change of members is known to have left a node out. */
  boolean isKnownToHaveNoSeat(String name) {
    return isKnown(
        () -> {
          Request changes = Request.get("/v1/audit?subject=registry&limit=1").withTimeout(TIMEOUT);
          String change =
              client.send(changes).orThrow().json().at("/entries/0/detail").asString(name + ".");
          return !change.substring(change.lastIndexOf('[') + 1).contains(name + ".");
        });
  }

  /** The registry's leader. */
  Optional<String> leader() {
    try {
      return nodes()
          .valueStream()
          .filter(node -> node.path("leader").asBoolean(false))
          .map(node -> node.required("name").asString())
          .findFirst();
    } catch (FurrowException e) {
      return Optional.empty();
    }
  }

  private JsonNode nodes() {
    return status().required("nodes");
  }

  private JsonNode status() {
    return client.send(Request.get("/v1/status").withTimeout(TIMEOUT)).orThrow().json();
  }
}
