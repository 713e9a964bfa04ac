package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.Levels;
import dev.furrow.catalog.NightlyRun;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The cluster's creation, and its nodes' coming and going. */
final class ClusterRules {
  private ClusterRules() {}

  static Result create(Decision decision, Command.CreateCluster command) {
    if (decision.catalog.created()) {
      ClusterRecord existing = decision.catalog.cluster();
      if (!existing.id().equals(command.id())) {
        throw FurrowException.refused("this registry belongs to cluster " + existing.id());
      }
      return new Result.Done(existing.createdAt());
    }
    found(
        decision,
        command,
        new ClusterRecord(
            command.id(),
            command.shards(),
            command.copies(),
            decision.time,
            List.of(),
            ClockHistory.NONE,
            decision.since(Level.V0_3) ? Levels.from(decision.level()) : Levels.FIRST,
            Times.NEVER,
            null),
        Token.FIRST_ADMINISTRATOR);
    return decision.done();
  }

  static void found(
      Decision decision,
      Command.CreateCluster command,
      ClusterRecord cluster,
      String administrator) {
    if (command.shards() < 1 || command.copies() < 1) {
      throw FurrowException.badInput("a cluster needs at least one shard and one copy");
    }
    decision.change(new Change.PutCluster(cluster));
    command.founders().forEach(node -> decision.change(new Change.PutNode(node)));
    ShardMap map = new ShardMap(cluster.shards(), decision.catalog.splits().done());
    for (int shard = 0; shard < map.idLimit(); shard++) {
      decision.change(new Change.PutPlacement(ShardPlacement.unplaced(shard)));
    }
    decision.audit(
        "create_cluster",
        command.id(),
        "%d shards, %d copies".formatted(command.shards(), command.copies()),
        null);
    Actor first = new Actor(administrator, Token.FIRST_ADMINISTRATOR, Set.of(Role.ADMINISTRATOR));
    AccessRules.issue(decision, first, command.administratorHash());
    if (command.archive() != null) {
      ArchiveRules.record(decision, command.archive());
    }
  }

  static Result join(Decision decision, Command.JoinNode command) {
    NodeRecord before = decision.catalog.findNode(command.name());
    NodeRecord node =
        new NodeRecord(
            command.name(),
            command.host(),
            command.port(),
            command.zone(),
            before != null && before.draining(),
            before == null ? 0 : before.newestLevel(),
            before == null ? DiskRoom.AMPLE : before.disk(),
            before == null ? 0 : before.group());
    if (!node.equals(before)) {
      decision.change(new Change.PutNode(node));
      decision.audit(
          "join_node",
          node.name(),
          "at %s:%d, zone '%s'".formatted(node.host(), node.port(), node.zone()),
          null);
    }
    return decision.done();
  }

  static Result report(Decision decision, Command.ReportDisk report) {
    NodeRecord node = decision.catalog.node(report.node());
    if (node.disk() != report.room()) {
      decision.change(new Change.PutNode(node.withDisk(report.room())));
      decision.audit(
          "report_disk", node.name(), report.room().name().toLowerCase(Locale.ROOT), null);
    }
    return decision.done();
  }

  static Result group(Decision decision, Command.GroupNodes command) {
    for (NodeRecord node : decision.catalog.nodes()) {
      int group = command.groups().getOrDefault(node.name(), node.group());
      if (group != node.group()) {
        decision.change(new Change.PutNode(node.withGroup(group)));
      }
    }
    return decision.done();
  }

  static Result drain(Decision decision, Command.DrainNode command) {
    decision.actor.require(Role.ADMINISTRATOR);
    Catalog catalog = decision.catalog;
    NodeRecord node = catalog.node(command.name());
    if (node.draining() == command.draining()) {
      return decision.done();
    }
    long remaining = catalog.nodes().stream().filter(other -> !other.draining()).count() - 1;
    if (command.draining() && remaining < catalog.cluster().copies()) {
      throw FurrowException.refused(
          "draining %s would leave %d nodes for %d copies of each shard; add a node first"
              .formatted(node.name(), remaining, catalog.cluster().copies()));
    }
    decision.change(new Change.PutNode(node.withDraining(command.draining())));
    decision.audit(command.draining() ? "drain_node" : "undrain_node", node.name(), "", null);
    return decision.done();
  }

  static Result remove(Decision decision, Command.RemoveNode command) {
    decision.actor.require(Role.ADMINISTRATOR);
    String name = decision.catalog.node(command.name()).name();
    long hosted =
        decision.catalog.allPlacements().stream().filter(shard -> shard.hosts(name)).count();
    if (hosted > 0) {
      throw FurrowException.refused(
          "%s still keeps %d shards; drain it, and wait until they have moved"
              .formatted(name, hosted));
    }
    for (Partitions partitions : decision.catalog.partitions()) {
      Partitions rest = partitions.keeping(node -> !node.equals(name));
      if (!rest.equals(partitions)) {
        decision.change(new Change.PutPartitions(rest));
      }
    }
    decision.change(new Change.RemoveNode(name));
    decision.audit("remove_node", name, "", null);
    return decision.done();
  }

  static Result recordTimeAhead(Decision decision, Command.RecordTimeAhead ahead) {
    ClusterRecord cluster = decision.catalog.cluster();
    ClockHistory clock =
        cluster.clock().plus(new ClockHistory.Spell(decision.time, ahead.micros(), false));
    decision.change(new Change.PutCluster(cluster.withClock(clock)));
    int side = Long.signum(clock.farAhead(decision.time));
    if (side != Long.signum(cluster.clock().farAhead(decision.time))) {
      decision.audit(
          side == 0 ? "time_in_step" : side > 0 ? "time_ahead" : "time_behind",
          cluster.id(),
          ClockHistory.describe(ahead.micros()),
          null);
    }
    return decision.done();
  }

  static Result confirmTime(Decision decision, Command.ConfirmTime command) {
    decision.actor.require(Role.ADMINISTRATOR);
    ClusterRecord cluster = decision.catalog.cluster();
    long ahead = cluster.clock().ahead(decision.time);
    if (ahead > ClockHistory.FAR) {
      throw FurrowException.refused(ClockHistory.describe(ahead) + ", and it never goes back");
    } else if (ahead >= 0) {
      return decision.done();
    }
    ClockHistory clock = cluster.clock().plus(new ClockHistory.Spell(decision.time, ahead, true));
    decision.change(new Change.PutCluster(cluster.withClock(clock)));
    decision.audit(
        "confirm_time",
        cluster.id(),
        "a leap of " + Durations.formatMicros(-ahead),
        command.reason());
    return decision.done();
  }

  static Result recordNightlyRun(Decision decision, Command.RecordNightlyRun run) {
    decision.change(
        new Change.PutNightlyRun(
            new NightlyRun(
                run.startedAt(), decision.time, run.views(), run.checked(), run.mismatches())));
    decision.audit(
        "nightly",
        "checkpoints",
        "%d views, %d checked, %d mismatches"
            .formatted(run.views(), run.checked(), run.mismatches()),
        null);
    return decision.done();
  }
}
