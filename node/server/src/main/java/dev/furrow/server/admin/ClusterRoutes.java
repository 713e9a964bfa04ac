package dev.furrow.server.admin;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.NightlyRun;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.ShardMap;
import dev.furrow.net.LocalNode;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.registry.LoggingRules;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.registry.RollbackReadiness;
import dev.furrow.registry.UnseenField;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Shards;
import dev.furrow.server.admin.NodeReports.Report;
import dev.furrow.server.archive.ArchiveReport;
import dev.furrow.server.archive.ArchiveStatus;
import dev.furrow.server.archive.ContinuousBackup;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.node.Addresses;
import dev.furrow.server.rehearsal.Rehearsals;
import dev.furrow.server.scheduling.CrashGuard;
import dev.furrow.timeline.Timeline;
import dev.furrow.timeline.placement.Symptom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the shards are, how the nodes are doing, and taking nodes away. */
public final class ClusterRoutes implements RouteGroup {
  private record Member(String name, String url, String zone, boolean live, boolean slow) {}

  private record Topology(
      int shards, List<Member> nodes, List<List<String>> placement, int splits) {}

  private record NodeStatus(
      String name,
      String url,
      String zone,
      boolean live,
      @Nullable String slow,
      boolean leader,
      boolean seated,
      boolean draining,
      DiskRoom disk,
      int newestLevel,
      List<CopyStatus> copies) {}

  private record Status(
      String cluster,
      int level,
      @Micros long time,
      @Nullable String timeProblem,
      @Nullable String registryProblem,
      @Nullable String restoreProblem,
      ContinuousBackup.@Nullable Standing restorePoint,
      int shards,
      @Nullable Integer splittingTo,
      int copies,
      List<NodeStatus> nodes,
      List<ShardProblem> shardProblems,
      List<UnseenField> fieldProblems,
      List<MonitorProblem> monitorProblems,
      List<CrashGuard.Problem> jobProblems,
      int pendingLoads,
      @Nullable NightlyRun nightly,
      @Nullable ArchiveStatus archive,
      List<RollbackReadiness> rollbacks) {}

  private record MonitorProblem(String monitor, String problem) {}

  private record Drain(boolean cancel) {}

  private final LocalNode self;
  private final Timeline timeline;
  private final Submissions changes;
  private final Rehearsals rehearsals;
  private final NodeReports nodeReports;

  public ClusterRoutes(
      LocalNode self,
      Transport transport,
      Timeline timeline,
      Shards allShards,
      Submissions changes,
      Rehearsals rehearsals,
      ContinuousBackup backup,
      Supplier<ArchiveReport> archive) {
    this.self = self;
    this.timeline = timeline;
    this.changes = changes;
    this.rehearsals = rehearsals;
    nodeReports = new NodeReports(self, transport, timeline, allShards, backup, archive);
  }

  @Override
  public void addTo(Routes routes) {
    routes.get("/v1/topology", Access.ANY_TOKEN, _ -> topology()).skipsBarrier();
    // Each look asks every node on the control lane, where a flood would hold up heartbeats.
    SharedLook<Status> status = new SharedLook<>(this::status);
    routes.get("/v1/status", Access.ANY_TOKEN, _ -> status.get()).skipsBarrier();
    routes.post("/v1/nodes/{name}/drain", Access.role(Role.ADMINISTRATOR), this::drain);
    routes.post("/v1/nodes/{name}/remove", Access.role(Role.ADMINISTRATOR), this::remove);
    routes.post("/v1/time/confirm", Access.role(Role.ADMINISTRATOR), this::confirmTime);
  }

  /** A node that is forgotten while it has a seat would weaken the registry unseen. */
  private Object remove(Request request) throws InterruptedException {
    String name = request.parameter("name");
    Command remove = new Command.RemoveNode(name);
    Catalog catalog = timeline.currentCatalog();
    if (catalog.findNode(name) != null && timeline.members().contains(name)) {
      Registry.preview(catalog, timeline.now(), request.actor(), remove).result(Result.Done.class);
      Seats.vacate(timeline, request, name);
    }
    if (catalog.findNode(name) instanceof NodeRecord node && !timeline.liveNodes().contains(name)) {
      // Whatever decisions it had yet to store stay on its disk.
      Registry.preview(catalog, timeline.now(), request.actor(), remove).result(Result.Done.class);
      String key = "removed-%s-%d".formatted(name, node.loggingProcess());
      Futures.await(timeline.submit(Actor.CLUSTER, key, LoggingRules.uncleanStop(name)));
    }
    return changes.submit(request, remove, Result.Done.class);
  }

  private Object drain(Request request) {
    boolean draining = !request.json(Drain.class).cancel();
    return changes.submit(
        request, new Command.DrainNode(request.parameter("name"), draining), Result.Done.class);
  }

  private Object confirmTime(Request request) {
    Command confirm = new Command.ConfirmTime(request.json(Reason.class).reason());
    return changes.submit(request, confirm, Result.Done.class);
  }

  private Topology topology() {
    Catalog catalog = timeline.catalog();
    Set<String> live = timeline.liveNodes();
    ShardMap map = catalog.created() ? catalog.shardMap() : timeline.shardMap();
    return new Topology(
        map.count(),
        catalog.nodes().stream()
            .map(
                member ->
                    new Member(
                        member.name(),
                        url(member),
                        member.zone(),
                        live.contains(member.name()),
                        timeline.isAskedLast(member.name())))
            .toList(),
        map.inHashOrder().stream()
            .filter(_ -> catalog.created())
            .map(shard -> primaryFirst(catalog.placement(shard)))
            .toList(),
        map.splits());
  }

  private static List<String> primaryFirst(ShardPlacement placement) {
    return Stream.concat(Stream.ofNullable(placement.primary()), placement.members().stream())
        .distinct()
        .toList();
  }

  private Status status() {
    Catalog catalog = timeline.catalog();
    long time = timeline.time();
    List<String> seated = timeline.members();
    CompletableFuture<Map<String, Report>> asked = nodeReports.ask(catalog);
    List<RollbackReadiness> rollbacks = rehearsals.complete(RollbackReadiness.ofAll(catalog, time));
    Map<String, Report> reports = asked.join();
    List<NodeStatus> nodes =
        catalog.nodes().stream()
            .map(each -> statusOf(each, reports.get(each.name()), seated.contains(each.name())))
            .toList();
    long ahead = catalog.cluster().clock().farAhead(time);
    return new Status(
        catalog.cluster().id(),
        catalog.cluster().level().number(),
        time,
        ahead == 0 ? null : ClockHistory.describe(ahead),
        Seats.problem(
            seated,
            reports::containsKey,
            name -> reports.get(name) instanceof Report report && report.fillsItsSeat()),
        catalog.restores().problemAt(time),
        reports.values().stream()
            .map(Report::restorePoint)
            .filter(Objects::nonNull)
            .findAny()
            .orElse(null),
        catalog.shardMap().count(),
        catalog.splits().underWay()
            ? catalog.shardMap().founded() + catalog.splits().wanted()
            : null,
        catalog.cluster().copies(),
        nodes,
        shardProblems(catalog, nodes),
        UnseenField.ofAll(catalog),
        monitorProblems(catalog),
        CrashGuard.OF_PROCESS.problems(),
        catalog.pendingLoads().size(),
        catalog.lastNightlyRun(),
        archiveStatus(catalog, reports, time),
        rollbacks);
  }

  private static List<MonitorProblem> monitorProblems(Catalog catalog) {
    return catalog.monitors().stream()
        .flatMap(
            one ->
                Stream.ofNullable(one.trouble())
                    .map(why -> new MonitorProblem(one.definition().name(), why)))
        .toList();
  }

  private static @Nullable ArchiveStatus archiveStatus(
      Catalog catalog, Map<String, Report> reports, long time) {
    Map<String, ArchiveReport> byNode = new HashMap<>();
    reports.forEach((node, report) -> byNode.put(node, report.archive()));
    return ArchiveStatus.of(catalog, byNode, time);
  }

  private static List<ShardProblem> shardProblems(Catalog catalog, List<NodeStatus> nodes) {
    if (nodes.stream().noneMatch(NodeStatus::leader)) {
      return ShardProblem.withoutRegistry(catalog);
    }
    Map<String, List<CopyStatus>> reports =
        nodes.stream()
            .filter(member -> !member.copies().isEmpty())
            .collect(Collectors.toMap(NodeStatus::name, NodeStatus::copies));
    return ShardProblem.find(catalog, reports.keySet(), reports);
  }

  private NodeStatus statusOf(NodeRecord member, @Nullable Report report, boolean seated) {
    return new NodeStatus(
        member.name(),
        url(member),
        member.zone(),
        report != null,
        report != null && timeline.slowNodes().get(member.name()) instanceof Symptom symptom
            ? symptom.description()
            : null,
        report != null && report.leader(),
        seated,
        member.draining(),
        member.disk(),
        member.newestLevel(),
        report == null ? List.of() : report.copies());
  }

  private String url(NodeRecord member) {
    return (self.credentials() == null ? "http://" : "https://") + Addresses.of(member);
  }
}
