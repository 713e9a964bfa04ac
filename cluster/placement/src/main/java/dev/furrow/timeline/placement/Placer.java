package dev.furrow.timeline.placement;

import static java.util.Objects.requireNonNullElse;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.registry.Command;
import dev.furrow.registry.PlacementStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Proposes where shards and Kafka partitions should be. It reads no clock and does no I/O, and the
 * registry checks that each step is safe, so a wrong guess here costs only time.
 *
 * <p>Every call repairs what stops writes. Once a second it also improves what merely could be
 * better, a step per shard: add a learner, swap it in, let the old copy go, even out the primaries.
 * A shard that has lost its majority gets a {@link Reformation} instead. One whose members have
 * lost each other turns to the leader's node, which is the only one known to reach them all.
 */
public final class Placer {
  private static final Duration IMPROVE_EVERY = Duration.ofSeconds(1);

  /** How long a running primary gets to prove itself. Doubled each time that it doesn't. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(1);

  private static final Duration MAX_PATIENCE = Duration.ofSeconds(8);

  /** A node that has kept up for so long has room for a late primary's shard. */
  private static final Duration AT_EASE_AFTER = Duration.ofSeconds(2);

  /** A late primary that another copy has outdone for so long is no matter of chance. */
  private static final Duration OUTDONE_FOR = Duration.ofSeconds(10);

  /** The first nodes up should not get all the primaries, so this long must pass with no more. */
  private static final Duration FIRST_START_WAIT = Duration.ofSeconds(5);

  /** After a node has applied every entry again, it still has to compact and compile. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(15);

  /** A shard with no majority takes no writes, so it waits only about as long as a restart. */
  private static final Duration REFORM_AFTER = Duration.ofSeconds(10);

  /** Nothing tells when the links are mended, and balancing before then stops writes again. */
  private static final Duration BRIDGE_FOR = Duration.ofHours(1);

  /** How long a learner that failed is not tried again in another's place. */
  private static final Duration RETRY_LEARNER_AFTER = Duration.ofMinutes(1);

  /** What is remembered of a shard between calls. */
  private static final class Watch {
    final Stall stall = new Stall();
    final Map<String, Duration> learnerFailedAt = new HashMap<>();
    int epoch = -1;
    Duration epochSince = Duration.ZERO;
    Duration patience = FIRST_PATIENCE;
    Duration hadMajorityAt = Duration.ZERO;
    @Nullable Duration outdoneSince;

    /** Its position at the last improvement; a copy that holds this much is keeping up. */
    long caughtUpAt = Long.MAX_VALUE;

    /** How far it moved between the last two. */
    long perSecond;
  }

  private final String leader;
  private final Roster roster;
  private final Duration replaceAfter;
  private final PrimaryProbation probation;
  private final MajorityWatch majorities;
  private final Map<Integer, Watch> watches = new HashMap<>();
  private final Map<String, Duration> behindAt = new HashMap<>();
  private Duration improvedAt = Duration.ZERO;
  private long mostLive;
  private boolean hasWatched;
  private Duration grewAt = Duration.ZERO;
  private Duration bridgesUntil = Duration.ZERO;

  /**
   * A placer for one leader's term.
   *
   * @param replaceAfter how long a node may be silent before its copies are rebuilt elsewhere
   * @param linkTest starts a test that fails if a node sends too slowly to be a primary
   */
  public Placer(
      String leader,
      Roster roster,
      Duration replaceAfter,
      Function<String, CompletableFuture<?>> linkTest) {
    this.leader = leader;
    this.roster = roster;
    this.replaceAfter = replaceAfter;
    majorities = new MajorityWatch(roster);
    probation = new PrimaryProbation(roster, linkTest);
  }

  /**
   * The commands to put in the log. Call again once they have been applied, or have failed.
   *
   * @param positions each shard's last cut
   */
  public List<Command> propose(Catalog catalog, IntToLongFunction positions) {
    if (roster.doubtsItsOwnHearing()) {
      return List.of();
    }
    probation.review();
    // A dead node's copies show for themselves whether it has any catching up to do.
    roster.slowNodes().keySet().stream()
        .filter(roster::isLive)
        .forEach(node -> behindAt.put(node, roster.now()));
    boolean improve = roster.now().minus(improvedAt).compareTo(IMPROVE_EVERY) >= 0;
    if (improve) {
      improvedAt = roster.now();
    }
    long live = catalog.nodes().stream().filter(node -> roster.isLive(node.name())).count();
    if (live > mostLive) {
      mostLive = live;
      grewAt = roster.now();
    }
    Round round =
        new Round(
            catalog,
            improve,
            shard -> positions.applyAsLong(shard) - watch(catalog.placement(shard)).perSecond / 2);
    List<PlacementStep> steps = new ArrayList<>();
    for (ShardPlacement placement : catalog.placements()) {
      Watch watch = watch(placement);
      long cut = positions.applyAsLong(placement.shard());
      PlacementStep step = round.bridge(placement, watch.stall, cut);
      step = step != null ? step : round.repair(placement, watch);
      if (improve) {
        if (!Reformation.isNeeded(placement, roster)) {
          watch.hadMajorityAt = roster.now();
          step = step != null ? step : round.improve(placement, watch);
        } else if (step == null) {
          step = round.reform(placement, watch, cut);
        }
        round.noteStragglers(placement, watch);
        watch.perSecond = Math.max(0, cut - watch.caughtUpAt);
        watch.caughtUpAt = cut;
      }
      if (step != null) {
        steps.add(step);
      }
    }
    hasWatched = true;
    List<Command> commands = new ArrayList<>();
    Map<String, Integer> regrouped = improve ? round.copies().groups().unrecorded() : Map.of();
    if (!regrouped.isEmpty()) {
      commands.add(new Command.GroupNodes(regrouped));
    }
    if (!steps.isEmpty()) {
      commands.add(new Command.Place(steps));
    }
    majorities.propose(catalog).ifPresent(commands::add);
    Consumers consumers = new Consumers(catalog, roster, this::keepsUp);
    for (Partitions topic : catalog.partitions()) {
      Partitions next = consumers.assign(topic);
      if (!next.equals(topic)) {
        commands.add(
            new Command.AssignPartitions(
                topic.tableId(), next.owners(), next.trials(), next.proven()));
      }
    }
    return commands;
  }

  private boolean keepsUp(String node) {
    return hasKeptUpFor(RECOVERY_TIME, node);
  }

  private boolean hasKeptUpFor(Duration span, String node) {
    Duration since = behindAt.get(node);
    return since == null || roster.now().minus(since).compareTo(span) >= 0;
  }

  /** Whether shards may need this node to reach a majority, so that it keeps what it has. */
  private boolean isBridge(String node) {
    return node.equals(leader) && roster.now().compareTo(bridgesUntil) < 0;
  }

  private Watch watch(ShardPlacement placement) {
    Watch watch = watches.computeIfAbsent(placement.shard(), _ -> new Watch());
    if (watch.epoch != placement.epochNumber()) {
      // An epoch that was there before this placer has had its time.
      watch.epochSince = hasWatched ? roster.now() : roster.now().minus(FIRST_PATIENCE);
      watch.epoch = placement.epochNumber();
    } else if (age(watch).compareTo(MAX_PATIENCE.multipliedBy(2)) > 0) {
      watch.patience = FIRST_PATIENCE;
    }
    return watch;
  }

  private Duration age(Watch watch) {
    return roster.now().minus(watch.epochSince);
  }

  /** One pass over the shards, in which each choice takes account of those before it. */
  private final class Round {
    private final Catalog catalog;
    private final boolean improves;
    private final Primaries primaries;
    private final Set<String> handingOver = new HashSet<>();
    private @Nullable CopyPlacer copies;

    Round(Catalog catalog, boolean improves, IntToLongFunction recentCuts) {
      this.catalog = catalog;
      this.improves = improves;
      this.primaries = new Primaries(catalog, roster, recentCuts);
    }

    private CopyPlacer copies() {
      if (copies == null) {
        copies = new CopyPlacer(catalog, roster, replaceAfter, Placer.this::isBridge);
      }
      return copies;
    }

    /** Gives the leader a copy of a split shard by an ordinary move, or has its copy lead. */
    @Nullable PlacementStep bridge(ShardPlacement placement, Stall stall, long cut) {
      if (!stall.isSplitFor(REFORM_AFTER, placement, cut, roster) || stall.hasFailed(leader)) {
        return null;
      }
      PlacementStep step;
      if (placement.members().contains(leader)) {
        step = newEpoch(placement, leader, placement.members());
      } else if (copies().enlist(placement, leader)) {
        List<String> learners = new ArrayList<>(placement.learners());
        learners.add(leader);
        step = setLearners(placement, learners);
      } else {
        return null;
      }
      bridgesUntil = roster.now().plus(BRIDGE_FOR);
      return step;
    }

    @Nullable PlacementStep repair(ShardPlacement placement, Watch watch) {
      Epoch epoch = placement.currentEpoch();
      if (epoch == null) {
        return firstEpoch(placement);
      }
      List<String> members = placement.members();
      if (primaries.isGone(epoch)) {
        probation.noteFailed(epoch);
        return primaries.areStillStarting(placement)
            ? null
            : newEpoch(placement, primaries.best(placement.shard(), members), members);
      }
      String abler = successor(placement, epoch, watch);
      if (abler == null) {
        return null;
      }
      probation.noteFailed(epoch);
      if (watch.patience.compareTo(MAX_PATIENCE) < 0) {
        watch.patience = watch.patience.multipliedBy(2);
      }
      return newEpoch(placement, abler, members);
    }

    /**
     * When all nodes are busy, each lags on some shard by turns, and a handover only adds to that.
     * So a primary that is merely late gives way to a node that is late nowhere, or else only once
     * it has been outdone for a long time on end. Requests follow the primaries and may make that
     * node the late one, so beyond its share it takes only one a second.
     */
    private @Nullable String successor(ShardPlacement placement, Epoch epoch, Watch watch) {
      String abler =
          age(watch).compareTo(watch.patience) >= 0
              ? primaries.abler(placement, epoch, _ -> true)
              : null;
      if (abler == null || !primaries.isOnlyLate(placement.shard(), epoch)) {
        watch.outdoneSince = null;
        return abler;
      }
      watch.outdoneSince = requireNonNullElse(watch.outdoneSince, roster.now());
      boolean isOutdone = roster.now().minus(watch.outdoneSince).compareTo(OUTDONE_FOR) >= 0;
      String withRoom =
          primaries.abler(
              placement, epoch, node -> primaries.hasRoom(node) && (isOutdone || isAtEase(node)));
      if (withRoom != null) {
        return withRoom;
      }
      return isOutdone && improves && handingOver.add(abler) ? abler : null;
    }

    private boolean isAtEase(String node) {
      return hasKeptUpFor(AT_EASE_AFTER, node) && !primaries.isLateAnywhere(node);
    }

    @Nullable PlacementStep reform(ShardPlacement placement, Watch watch, long cut) {
      var reformation = new Reformation(placement, cut, roster, copies(), primaries);
      PlacementStep step = reformation.reform();
      boolean waited = roster.now().minus(watch.hadMajorityAt).compareTo(REFORM_AFTER) >= 0;
      // Their silence may have begun under an earlier leader.
      Duration longAgo = REFORM_AFTER.plus(Roster.DEAD_AFTER);
      waited |=
          placement.members().stream().filter(n -> roster.silence(n).compareTo(longAgo) < 0).count()
              < placement.majority();
      return step == null && waited ? reformation.recruit() : step;
    }

    void noteStragglers(ShardPlacement placement, Watch watch) {
      for (String member : placement.members()) {
        if (watch.caughtUpAt > 0
            && watch.caughtUpAt != Long.MAX_VALUE
            && !primaries.isCurrent(member, placement.shard(), watch.caughtUpAt)) {
          behindAt.put(member, roster.now());
        }
      }
    }

    private @Nullable PlacementStep firstEpoch(ShardPlacement placement) {
      boolean waited = roster.now().minus(grewAt).compareTo(FIRST_START_WAIT) >= 0;
      if (!waited && mostLive < catalog.nodes().size()) {
        return null;
      }
      String anyLive = primaries.leastBusy(catalog.nodes().stream().map(NodeRecord::name).toList());
      if (anyLive == null) {
        return null;
      }
      List<String> members = copies().firstMembers(placement, anyLive);
      return newEpoch(placement, primaries.leastBusy(members), members);
    }

    @Nullable PlacementStep improve(ShardPlacement placement, Watch watch) {
      Epoch epoch = placement.currentEpoch();
      if (epoch == null || !roster.isLive(epoch.primary())) {
        return null;
      }
      if (!placement.learners().isEmpty()) {
        return finishMove(placement, epoch, watch);
      }
      PlacementStep step = placement.retiring().isEmpty() ? null : release(placement, epoch);
      if (step == null && (placement.retiring().isEmpty() || copies().needsRescue(placement))) {
        step = startMove(placement);
      }
      return step != null ? step : balancePrimary(placement, epoch, watch);
    }

    private @Nullable PlacementStep startMove(ShardPlacement placement) {
      String learner = copies().recruit(placement, _ -> true);
      return learner == null ? null : setLearners(placement, List.of(learner));
    }

    private @Nullable PlacementStep finishMove(ShardPlacement placement, Epoch epoch, Watch watch) {
      int shard = placement.shard();
      String learner = placement.learners().getLast();
      // A member may have begun to leave since this move began, and its place comes first.
      boolean givesWay =
          !isBridge(learner) && primaries.isCurrent(epoch.primary(), shard, watch.caughtUpAt);
      if ((givesWay && copies().isDetour(placement, learner)) || copies().isLeaving(learner)) {
        return setLearners(placement, List.of());
      }
      if (givesWay && roster.isFailing(learner, shard)) {
        return replaceLearner(placement, learner, watch);
      }
      List<String> members = copies().membersAfterMove(placement);
      // A swap must not leave the shard without a majority that can take writes. A primary whose
      // other members fail calls itself unhealthy, and this swap is its cure.
      long ready =
          members.stream()
              .filter(m -> primaries.held(m, shard) >= watch.caughtUpAt)
              .filter(m -> primaries.isHealthy(m, shard) || m.equals(epoch.primary()))
              .count();
      if (!primaries.isCurrent(learner, shard, watch.caughtUpAt)
          || (ready <= members.size() / 2 && !isRescue(placement, members))) {
        return null;
      }
      boolean stays = members.contains(epoch.primary());
      return newEpoch(placement, stays ? epoch.primary() : primaries.best(shard, members), members);
    }

    /** The shard has no such majority to lose, and a member that fails makes way. */
    private boolean isRescue(ShardPlacement placement, List<String> next) {
      return copies().needsRescue(placement)
          && placement.members().stream()
              .anyMatch(old -> !next.contains(old) && roster.isFailing(old, placement.shard()));
    }

    /** The one that fails keeps trying until another node can take its place. */
    private @Nullable PlacementStep replaceLearner(
        ShardPlacement placement, String failing, Watch watch) {
      Map<String, Duration> failedAt = watch.learnerFailedAt;
      failedAt.put(failing, roster.now());
      failedAt.values().removeIf(at -> roster.now().minus(at).compareTo(RETRY_LEARNER_AFTER) > 0);
      String other = copies().recruit(placement, node -> !failedAt.containsKey(node));
      return other == null ? null : setLearners(placement, List.of(other));
    }

    private @Nullable PlacementStep release(ShardPlacement placement, Epoch epoch) {
      Map<String, Long> held = new HashMap<>();
      for (String member : placement.members()) {
        ShardReport report = roster.report(member, placement.shard());
        if (report != null
            && report.epoch() == epoch.epoch()
            && primaries.holds(member, placement.shard(), epoch.start())) {
          held.put(member, report.heldThrough());
        }
      }
      return held.size() < placement.majority()
          ? null
          : new PlacementStep.ReleaseRetiring(placement.shard(), epoch.epoch(), held);
    }

    /** A handover pauses the shard's writes for a moment, so a node takes on one at a time. */
    private @Nullable PlacementStep balancePrimary(
        ShardPlacement placement, Epoch epoch, Watch watch) {
      if (age(watch).compareTo(watch.patience.multipliedBy(4)) < 0
          || (isBridge(epoch.primary()) && !copies().isLeaving(epoch.primary()))) {
        return null;
      }
      String lighter =
          primaries.lighter(
              placement,
              epoch.primary(),
              watch.caughtUpAt,
              node ->
                  !catalog.splits().underWay()
                      && keepsUp(node)
                      && isAtEase(node)
                      && probation.isOver(node));
      if (lighter == null || !handingOver.add(lighter)) {
        return null;
      }
      probation.noteTried(lighter);
      return newEpoch(placement, lighter, placement.members());
    }

    private @Nullable PlacementStep newEpoch(
        ShardPlacement placement, @Nullable String primary, List<String> members) {
      if (primary == null) {
        return null;
      }
      primaries.handOver(placement.primary(), primary);
      return new PlacementStep.NewEpoch(
          placement.shard(), placement.epochNumber(), primary, roster.processId(primary), members);
    }

    private static PlacementStep setLearners(ShardPlacement placement, List<String> learners) {
      return new PlacementStep.SetLearners(placement.shard(), placement.epochNumber(), learners);
    }
  }
}
