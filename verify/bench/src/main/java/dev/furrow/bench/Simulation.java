package dev.furrow.bench;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.Topology.Member;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.local.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Drives the nodes' simulated clocks, and keeps this driver's {@link Clock} with them. */
final class Simulation {
  private static final Duration UPKEEP_LIMIT = Duration.ofHours(2);
  private static final Duration RETURN_LIMIT = Duration.ofMinutes(3);

  private record Status(long behindMicros, long miniature) {}

  /** The size of a node's files, and how much of it is in the page cache. */
  record Cache(long storedBytes, long cachedBytes) {}

  private final FurrowClient client;
  private final List<Member> nodes;

  Simulation(FurrowClient client) {
    this.client = client;
    this.nodes = client.topology().nodes();
  }

  /** What a node must be started with. */
  static List<String> jvmOptions(int days, long miniature) {
    return List.of("-Dfurrow.simulateFrom=" + (days + 2) + "d", "-Dfurrow.miniature=" + miniature);
  }

  /**
   * Refuses a cluster that cannot run so many days fast, or would not lay them out as real ones.
   */
  void require(int days, long miniature) {
    boolean fits;
    try {
      fits =
          statuses().stream()
              .allMatch(
                  status ->
                      status.miniature() == miniature
                          && status.behindMicros() >= (days + 2) * Times.DAY - Times.HOUR);
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      fits = false;
    }
    if (!fits) {
      throw FurrowException.refused(
          "this shape needs a new cluster whose nodes all have FURROW_NODE_JAVA_OPTS='%s'"
              .formatted(String.join(" ", jvmOptions(days, miniature))));
    }
  }

  /**
   * Joins the nodes' time. Nodes that have restarted disagree, and are first set to one time.
   *
   * @param notBefore a time that the cluster has reached
   * @param alone false if other drivers may be doing the same
   */
  void join(long notBefore, boolean alone) {
    List<Long> behind = statuses().stream().map(Status::behindMicros).distinct().sorted().toList();
    Clock.runBehindBy(behind.getFirst());
    // A lone node's clock resumes where it was set, while the cluster's time has run on.
    if (behind.size() > 1 || (alone && notBefore > Clock.now() + Times.SECOND)) {
      if (!alone) {
        throw FurrowException.refused("a node has restarted; run once with --set-up-only first");
      }
      stepTo(Math.max(Clock.now(), notBefore) + Times.SECOND);
    }
  }

  /** The same beside other drivers, on a cluster that may as well keep real time. */
  void joinIfSimulated() {
    try {
      join(0, false);
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }

  void stepTo(long time) {
    Clock.runBehindBy(Math.max(0, Times.wallClock() - time));
    setClocks();
  }

  /** Gives a node that was started again the time of the others. */
  void awaitRestarted() {
    boolean set =
        Waiting.until(
            () -> {
              try {
                setClocks();
                return true;
              } catch (FurrowException e) {
                return false;
              }
            },
            RETURN_LIMIT);
    if (!set) {
      throw FurrowException.unavailable("the restarted node did not come back");
    }
  }

  /** Returns once the live nodes have saved their stores, and done all the upkeep that is due. */
  void finishUpkeep() {
    Request request = upkeepCall("/v1/simulation/upkeep");
    // The leader's daily job may leave work to a node that had already answered.
    ask(liveNodes(), request, Status.class);
    ask(liveNodes(), request, Status.class);
  }

  /** The same, without the save. */
  void awaitDueUpkeep() {
    ask(liveNodes(), upkeepCall("/v1/simulation/wait"), Status.class);
  }

  private static Request upkeepCall(String path) {
    return Request.post(path, Body.json(Map.of())).withTimeout(UPKEEP_LIMIT);
  }

  List<Cache> caches(List<Member> members) {
    return ask(members, Request.get("/v1/simulation/cache"), Cache.class);
  }

  long storedBytes() {
    return caches(nodes).stream().mapToLong(Cache::storedBytes).sum();
  }

  List<Member> liveNodes() {
    return client.topology().nodes().stream().filter(Member::live).toList();
  }

  private void setClocks() {
    Body setting = Body.json(Map.of("behind_micros", Clock.behind()));
    ask(nodes, Request.post("/v1/simulation/clock", setting), Status.class);
  }

  private List<Status> statuses() {
    return ask(nodes, Request.get("/v1/simulation"), Status.class);
  }

  private <T> List<T> ask(List<Member> members, Request request, Class<T> answer) {
    List<CompletableFuture<Response>> replies =
        members.stream().map(node -> client.sendAsync(request.onlyTo(node.url()))).toList();
    return Futures.awaitAll(replies).stream().map(reply -> reply.orThrow().as(answer)).toList();
  }
}
