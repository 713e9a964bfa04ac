package dev.furrow.registry;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.furrow.catalog.AnnexPage;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.gates.Chart;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ScoreSet;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.monitors.MonitorAttempt;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.FeedKey;
import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Salvage;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Erasure;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.core.ZoneLaws;
import dev.furrow.core.backup.ArchiveSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request to the registry. Each yields a {@link Result.Done} unless it names another result. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Command {

  /**
   * What an idempotency key is bound to: the command without the facts that a server gathers anew
   * for each attempt. Null if repeating the command is harmless, so that no key need be kept.
   */
  default @Nullable Object request() {
    return this;
  }

  /** Whether a retry gets a refusal too, rather than being judged anew. */
  default boolean keepsRefusal() {
    return true;
  }

  /** A command that only {@link Actor#CLUSTER} may give. */
  sealed interface Internal extends Command {
    @Override
    default @Nullable Object request() {
      return null;
    }
  }

  /** Advances time, and accepts what the primaries have made durable. */
  record Tick(List<ShardProgress> progress) implements Internal {}

  /**
   * Creates the cluster, with no shard placed. Repeating it with the same id changes nothing.
   *
   * @param administratorHash the hash of the first administrator's token
   */
  record CreateCluster(
      String id,
      int shards,
      int copies,
      List<NodeRecord> founders,
      String administratorHash,
      @Nullable ArchiveSettings archive)
      implements Internal {
    public CreateCluster(
        String id, int shards, int copies, List<NodeRecord> founders, String administratorHash) {
      this(id, shards, copies, founders, administratorHash, null);
    }
  }

  /** Gives the cluster an archive, or changes its restore window. */
  record SetArchive(ArchiveSettings settings) implements Command {}

  /**
   * Adds encoded changes of a backup's catalog, before the cluster is created.
   *
   * @param after how many changes the catalog must consist of so far
   */
  record RestorePart(int after, byte[] changes) implements Internal {}

  /**
   * Creates the cluster around a restored catalog, with each shard where it was at {@code time}.
   *
   * @param thorough false in the entries of releases before 0.3.0, which gave up no numbers
   * @param answers the backup's {@link Result.Answers}, unless it is too old to have them
   * @param nothingLost the reason, if the operator has confirmed this restore in advance
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record RestoreCluster(
      CreateCluster create,
      ClusterRecord origin,
      @Micros long time,
      List<Long> positions,
      boolean thorough,
      byte @Nullable [] answers,
      @Nullable String nothingLost)
      implements Internal {}

  /**
   * Says that what followed each restored backup has been repeated or given up.
   *
   * @param withdrawn the {@link LastingChanges} that a recovery lost and the archive has
   */
  record ConfirmRestore(
      String reason, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Change> withdrawn)
      implements Command {
    /** Starts the reason of an operator who can't wait for the archive. */
    public static final String WITHOUT_ARCHIVE = "without the archive:";

    public ConfirmRestore(String reason) {
      this(reason, null);
    }

    @Override
    public Object request() {
      return new ConfirmRestore(reason);
    }
  }

  /**
   * Makes up for a confirmation without the archive. It does nothing unless the readers and the
   * sign-on are still those that the changes were worked out from.
   */
  record WithdrawAgain(List<Change> withdrawn, Readers readers, @Nullable SignOn signOn)
      implements Internal {}

  /**
   * Records that the registry carries on from one member's disk, whose log ended at {@code after}.
   * The lost members may have acknowledged more.
   *
   * @param thorough false in the entries of releases before 0.3.0, which minded only rows sent over
   *     HTTP
   */
  record RecoverRegistry(
      @Micros long after,
      String reason,
      boolean thorough,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Salvage salvage)
      implements Internal {
    public RecoverRegistry(long after, String reason) {
      this(after, reason, true, null);
    }
  }

  /** Yields the {@link Result.Answers} that a backup as of {@code time} needs. */
  record ListAnswers(@Micros long time) implements Internal {}

  /** Adds a node, or updates its address and zone. A draining node goes on draining. */
  record JoinNode(String name, String host, int port, String zone) implements Internal {}

  /** Says which is the newest level that each of these nodes knows. */
  record ReportLevels(Map<String, Integer> newest) implements Internal {}

  /** Finishes an upgrade, if every node knows the level. One that has begun changes nothing. */
  record RaiseLevel(int level) implements Command {}

  /** Gives each of these nodes its {@link NodeRecord#group}. */
  record GroupNodes(Map<String, Integer> groups) implements Internal {}

  record Place(List<PlacementStep> steps) implements Internal {}

  /** Names all the shards that take no writes for want of a majority. */
  record RecordStalledShards(List<Integer> shards) implements Internal {}

  /**
   * Has shards split until there are this many. A lower number calls off splits that have not
   * begun.
   */
  record SplitShards(int to) implements Command {}

  record BeginSplit(int shard) implements Internal {}

  record CommitSplit(int shard) implements Internal {}

  /**
   * Lets go of the copies of a shard that has split.
   *
   * @param children what the members of each hold
   */
  record RetireParent(int shard, List<PlacementStep.ReleaseRetiring> children)
      implements Internal {}

  /**
   * Says how many partitions a table's topic has. A lower count than before is ignored, unless the
   * topic has a new id.
   */
  record ReportPartitions(int tableId, int count, @Nullable String topicId) implements Internal {
    public ReportPartitions(int tableId, int count) {
      this(tableId, count, null);
    }
  }

  /** Says that a record was not in the partition that {@code keyed_by_entity} promises. */
  record ReportMisKeying(int tableId) implements Internal {}

  /** From level 7 on, says that a load's rows leave out these fields, before they are stored. */
  record ReportLeftOut(long loadId, List<Integer> fields) implements Internal {}

  /**
   * Says that rows have these fields, before they are stored.
   *
   * @param loadId {@link LoadState#STREAMED} unless they are a load's
   * @param withUndeclared from level 5 on, whether streamed rows have had other names too
   */
  record ReportNamedFields(
      int tableId,
      long loadId,
      List<Integer> fields,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withUndeclared)
      implements Internal {
    public ReportNamedFields(int tableId, long loadId, List<Integer> fields) {
      this(tableId, loadId, fields, false);
    }
  }

  /**
   * Says that every shard of a mirror has swept a snapshot or truncation from this time or later.
   */
  record ReportSwept(int tableId, @Micros long resetAt) implements Internal {}

  /** Says how far a mirror's heartbeats are checked. From level 7 on. */
  record ReportFeedProof(int tableId, FeedProof proof) implements Internal {}

  /**
   * Opens a gap for a break in that proof, unless a reset has made up for it. From level 7 on.
   *
   * @param lostAfter the table's rows were the database's until then
   */
  record ReportFeedBreak(int tableId, FeedBreak found, @Micros long lostAfter)
      implements Internal {}

  /** Says which columns a record of a mirror had in its key. From level 7 on. */
  record ReportFeedKey(int tableId, FeedKey key) implements Internal {}

  /** Says what the records of a table's topic look like. */
  record ReportUsualFields(int tableId, UsualFields usual) implements Internal {}

  /** Only in the logs of release 0.3.0: says that a field only seemed usual. */
  record ReportSparseField(int tableId, String field) implements Internal {}

  /** Says that a node on trial keeps up with its partitions of a table's topic. */
  record ReportTrialPassed(int tableId, String node, long processId) implements Internal {}

  /** Says how much of a core, in percent, a node spends on reading a table's topic. */
  record ReportReaderLoad(int tableId, String node, int load) implements Internal {}

  /** Says whether a reader reaches the brokers of a table's topic. */
  record ReportReach(int tableId, String node, boolean reaches) implements Internal {}

  /** Replaces the readers of a table's partitions. */
  record AssignPartitions(
      int tableId,
      Map<Integer, String> owners,
      Map<Integer, String> trials,
      Map<String, Long> proven)
      implements Internal {}

  /** Makes a view's first {@code featureCount} features available: those that were backfilled. */
  record PublishBackfill(ViewId view, int featureCount) implements Internal {}

  record BeginPurge(Purge purge) implements Internal {}

  /** Says that no node has the rows of the purge with this instant any more. */
  record NodesPurged(@Micros long instant) implements Internal {}

  /** Says that the archive has none of them either. */
  record FinishPurge(@Micros long instant) implements Internal {}

  /** Records a run that has just finished. */
  record RecordNightlyRun(@Micros long startedAt, int views, long checked, long mismatches)
      implements Internal {}

  /** Says how many microseconds the cluster's time is ahead of most nodes' clocks. */
  record RecordTimeAhead(long micros) implements Internal {}

  /** Says that clocks which have leapt are right, so that the cluster's time may follow them. */
  record ConfirmTime(@Nullable String reason) implements Command {}

  /**
   * Stands in for a command that a node has refused. It yields what an earlier attempt under the
   * same idempotency key did, and else the refusal, which then stops any attempt that comes late.
   *
   * @param refusal absent from older entries, which kept none
   */
  record Recall(String fingerprint, Result.@Nullable Refused refusal) implements Command {
    private static final int MOST_REASONS = 20;

    /** A refusal can be as large as its request, so only its start goes into the log. */
    public static Recall of(Command refused, FurrowException why) {
      return new Recall(
          RememberedResults.Request.hash(Objects.requireNonNull(refused.request())),
          new Result.Refused(
              why.code(),
              start(why.getMessage()),
              why.reasons().stream().limit(MOST_REASONS).map(Recall::start).toList()));
    }

    private static String start(String text) {
      return "%.1000s".formatted(text);
    }

    @Override
    public boolean keepsRefusal() {
      return refusal != null;
    }
  }

  /** Starts, or calls off, moving everything away from a node. */
  record DrainNode(String name, boolean draining) implements Command {}

  /** Forgets a node that has been drained. */
  record RemoveNode(String name) implements Command {}

  /**
   * Takes records out of the catalog that every copy of their shards has.
   *
   * @param auditPages how many the audit log had in the catalog that the changes were made for
   */
  record MoveToAnnex(int auditPages, List<Change> changes) implements Internal {
    public static MoveToAnnex of(Catalog catalog, List<AnnexPage.Move> moves) {
      return new MoveToAnnex(
          catalog.auditLog().pages().size(), moves.stream().map(AnnexPage.Move::change).toList());
    }
  }

  record ReportDisk(String node, DiskRoom room) implements Internal {}

  /**
   * Audits an unclean stop if the node's disk shows one, or lacks its last process's clean stop.
   *
   * @param stoppedCleanly the ids of the processes whose unstored decisions the disk has
   */
  record StartLogging(String node, long processId, boolean hasCrashed, List<Long> stoppedCleanly)
      implements Internal {}

  /**
   * Erases an entity for good. Its key never gets here; see {@link Erasure}.
   *
   * @param newestEvent below level 5, no row of the entity has a later event time
   */
  record Erase(String entityType, int place, long digest, String reason, long newestEvent)
      implements Command {
    @Override
    public Object request() {
      return new Erase(entityType, place, digest, reason, 0);
    }

    public static Erase of(
        ClusterRecord cluster, String entityType, EntityKey key, String reason, long newestEvent) {
      return new Erase(
          entityType,
          Erasure.placeOf(key.hash()),
          Erasure.digestOf(cluster.createdAt(), key),
          ErasureRules.withoutKey(reason, key),
          newestEvent);
    }
  }

  /**
   * From level 7 on, keeps the answer to an act outside the registry under its idempotency key.
   * Yields {@link Result.Kept}, with the first attempt's.
   */
  record KeepAnswer(String json) implements Command {
    @Override
    public Object request() {
      return new KeepAnswer("");
    }
  }

  /** Audits an act outside the registry, which the caller has authorized. */
  record Note(String action, String subject, String detail, @Nullable String reason)
      implements Command {}

  /**
   * Applies all of the definitions or none. Yields {@link Result.Applied}.
   *
   * @param newestEvents by table id, the greatest event time in each table that gains a field
   */
  record Apply(Definitions definitions, @Nullable String reason, Map<Integer, Long> newestEvents)
      implements Command {
    public Apply {
      newestEvents = newestEvents == null ? Map.of() : newestEvents;
    }

    public Apply(Definitions definitions, @Nullable String reason) {
      this(definitions, reason, Map.of());
    }

    @Override
    public Object request() {
      return new Apply(definitions, reason);
    }
  }

  record StopView(ViewId view, boolean force, @Nullable String reason) implements Command {}

  record ResumeView(ViewId view, @Nullable String reason) implements Command {}

  /**
   * Yields {@link Result.LoadChanged}, as do the other commands on loads.
   *
   * @param range ignored for a patch
   */
  record BeginLoad(
      String target,
      LoadState.Kind kind,
      TimeRange range,
      @Nullable Duration availableAfter,
      List<Load.File> files,
      @Nullable String reason,
      @Nullable String options)
      implements Command {
    public BeginLoad(
        String target,
        LoadState.Kind kind,
        TimeRange range,
        @Nullable Duration availableAfter,
        List<Load.File> files,
        @Nullable String reason) {
      this(target, kind, range, availableAfter, files, reason, null);
    }
  }

  /** A command on a load that has begun. Repeating one yields the time of the first. */
  sealed interface OnLoad extends Command {
    long id();

    @Override
    default @Nullable Object request() {
      return null;
    }
  }

  /** Puts off the expiry of a load that is taking long. */
  record RenewLoad(long id) implements OnLoad {}

  /** Records what the loader has sent, which every later attempt to publish is checked against. */
  record CountLoad(long id, Load.Count count) implements OnLoad {}

  /** Closes a load to further rows. */
  record SealLoad(long id) implements OnLoad {}

  /**
   * Makes a sealed load visible.
   *
   * @param comparedAt the acceptance time at which every shard made the report
   * @param maxRemoved the share of the range's rows that the load may remove
   */
  record PublishLoad(
      long id, @Micros long comparedAt, LoadReport report, double maxRemoved, boolean hidePatches)
      implements OnLoad {
    public static final double DEFAULT_MAX_REMOVED = 0.01;

    /** The only reason of a refusal that a new comparison gets past. */
    public static final String COMPARE_AGAIN =
        "another load or patch changed the range after the comparison; publish again";
  }

  record AbandonLoad(long id) implements OnLoad {}

  record RevertLoad(long id, @Nullable String reason) implements OnLoad {}

  /**
   * The step that answers a call, and so is bound to its key. A bare step is not, since a call
   * gives its key to several.
   */
  record Answering(OnLoad step) implements OnLoad {
    @Override
    public long id() {
      return step.id();
    }

    @Override
    public Object request() {
      return step instanceof PublishLoad publish
          ? new Answering(
              new PublishLoad(
                  id(), 0, LoadReport.EMPTY, publish.maxRemoved(), publish.hidePatches()))
          : this;
    }

    /** A publish compares again after some refusals. */
    @Override
    public boolean keepsRefusal() {
      return !(step instanceof PublishLoad);
    }
  }

  /**
   * Records that a table's stream lacks rows. Under a key that the table has already, it can only
   * widen that gap, and never takes its end away; a closed gap stays as it is.
   *
   * @param key the same whenever any node finds this loss, and new for each new one
   * @param range the event times that the rows may have; without an end while the cause lasts
   * @param lostAfter a time by which none of them would have been accepted
   */
  record OpenGap(
      int tableId,
      String key,
      Gap.Cause cause,
      TimeRange range,
      @Micros long lostAfter,
      String detail)
      implements Internal {}

  /** Gives a gap its end, now that the cause is over. An end that it has only moves later. */
  record EndGap(int tableId, String key, @Micros long to, String detail) implements Internal {}

  /** Says that a table takes rows over HTTP, before the first is stored. */
  record ReportHttpRows(int tableId) implements Internal {}

  /** Says that no shard has a posted row of a source that an earlier release created. */
  record ReportNoHttpRows(int tableId) implements Internal {}

  /** Gives a zone's rules as a node's Java has them, in a release of the time zone database. */
  record ReportZoneRules(String release, LocalDays days) implements Internal {}

  /** From a node whose Java is newer than a table's, if its times may name any zone. */
  record ReportZoneLaws(ZoneLaws laws) implements Internal {}

  /** Says that the shards had no row past an event time when an erasure was accepted. */
  record BoundErasure(@Micros long at, long newestEvent) implements Internal {}

  /** Says that an erasure has also taken a row with this event time, which no shard had. */
  record WidenErasure(@Micros long at, long digest, long eventTime) implements Internal {}

  /** Takes each step of a retention that is due. */
  record MoveHorizons() implements Internal {}

  /** A command by which a table's team settles a gap. Repeating one changes nothing. */
  sealed interface OnGap extends Command {
    long id();

    String reason();
  }

  /**
   * Says that the missing rows have been streamed after all.
   *
   * @param range the gap as it was when the sending began; refused if it has grown since
   */
  record CloseGap(long id, TimeRange range, String reason) implements OnGap {}

  /** Lets answers be given across a gap, marked as degraded. */
  record AcceptGap(long id, String reason) implements OnGap {}

  /** Takes an acceptance back. */
  record ReopenGap(long id, String reason) implements OnGap {}

  /** Yields {@link Result.Registered}. The caller has stored the artifact, if there is one. */
  record RegisterModel(ModelSpec spec) implements Command {}

  /** Audits a score set, whose defaults are those of this entry's time. */
  record BeginScoreSet(ScoreSet set) implements Command {}

  /** Records a result by hand. Yields {@link Result.Recorded}. */
  record RecordResult(String model, int version, String check, boolean passed, String evidence)
      implements Command {}

  /**
   * Records what the cluster measured. A server builds it from its own run, never from a request.
   * Yields {@link Result.Recorded}.
   *
   * @param gateVersion the gate that was run
   * @param champion the version that it compared with, or {@link Alias#NONE}
   * @param order a digest of what the caller sent, by which a retry is known
   */
  record RecordGateRun(
      String model,
      int version,
      int gateVersion,
      int champion,
      List<Finding> findings,
      List<OfPolicy> policies,
      @Nullable String order)
      implements Command {
    public RecordGateRun {
      policies = policies == null ? List.of() : policies;
    }

    public RecordGateRun(
        String model, int version, int gateVersion, int champion, List<Finding> findings) {
      this(model, version, gateVersion, champion, findings, List.of());
    }

    public RecordGateRun(
        String model,
        int version,
        int gateVersion,
        int champion,
        List<Finding> findings,
        List<OfPolicy> policies) {
      this(model, version, gateVersion, champion, findings, policies, null);
    }

    @Override
    public Object request() {
      return order == null
          ? this
          : new RecordGateRun(model, version, 0, Alias.NONE, List.of(), List.of(), order);
    }

    /** What the same run found for one version of a policy. */
    public record OfPolicy(String name, int version, List<Finding> findings) {}

    /** The verdict on one {@link Check.Measured} check, with the parts of a {@code GateResult}. */
    public record Finding(
        String check,
        boolean passed,
        String evidence,
        Map<String, Double> metrics,
        List<Chart> charts,
        @Nullable String holdout,
        Map<String, Integer> callers) {}
  }

  /**
   * The state of an alias from which alone a move may start.
   *
   * @param unmovedSince the caller's condition: the alias has no later move
   * @param checkedMoves how many moves it had when the node gathered the move's evidence
   */
  record From(@Micros @Nullable Long unmovedSince, @Nullable Integer checkedMoves) {
    public From {
      unmovedSince = Objects.equals(unmovedSince, Times.NEVER) ? null : unmovedSince;
    }

    /**
     * Null without a condition, so that the requests of earlier releases keep their fingerprints.
     */
    static @Nullable From callersPart(@Nullable From from) {
      return from == null || from.unmovedSince == null ? null : new From(from.unmovedSince, null);
    }
  }

  /**
   * Moves an alias through the gate. Yields {@link Result.Moved}.
   *
   * @param expect the version that must hold the alias now; {@link Alias#NONE} for none
   * @param acceptRefusals lets the rehearsal's refusals pass. It is written only if set, so that
   *     the requests of earlier releases keep their fingerprints.
   * @param share of the keys, for a canary; absent for all
   * @param watermarks by table id, the least stream watermark among all shards, for each streamed
   *     table of {@link Catalog#tablesBehind}; a table that is left out has none
   * @param artifact required if the version has an artifact
   * @param rehearsal absent if no other version held the alias
   */
  record Promote(
      String model,
      int version,
      String alias,
      @Nullable Integer expect,
      @Nullable String reason,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acceptRefusals,
      @Nullable Double share,
      Map<Integer, Long> watermarks,
      @Nullable ArtifactCheck artifact,
      @Nullable Rehearsal rehearsal,
      @Nullable From from)
      implements Command {
    public Promote(
        String model,
        int version,
        String alias,
        @Nullable Integer expect,
        @Nullable String reason,
        boolean acceptRefusals,
        Map<Integer, Long> watermarks,
        @Nullable ArtifactCheck artifact,
        @Nullable Rehearsal rehearsal) {
      this(
          model,
          version,
          alias,
          expect,
          reason,
          acceptRefusals,
          null,
          watermarks,
          artifact,
          rehearsal,
          null);
    }

    @Override
    public Object request() {
      return new Promote(
          model,
          version,
          alias,
          expect,
          reason,
          acceptRefusals,
          share,
          Map.of(),
          null,
          null,
          From.callersPart(from));
    }
  }

  /**
   * Moves an alias back. Yields {@link Result.Moved}.
   *
   * @param to absent for the nearest of {@link Alias#rollbackTargets}
   * @param artifact for the target's artifact, if it has one; a preview names the target
   * @param rehearsal of that same target
   */
  record Rollback(
      String model,
      String alias,
      @Nullable Integer to,
      @Nullable Integer expect,
      @Nullable String reason,
      boolean force,
      @Nullable ArtifactCheck artifact,
      @Nullable Rehearsal rehearsal,
      @Nullable From from)
      implements Command {
    public Rollback(
        String model,
        String alias,
        @Nullable Integer to,
        @Nullable Integer expect,
        @Nullable String reason,
        boolean force,
        @Nullable ArtifactCheck artifact,
        @Nullable Rehearsal rehearsal) {
      this(model, alias, to, expect, reason, force, artifact, rehearsal, null);
    }

    @Override
    public Object request() {
      return new Rollback(
          model, alias, to, expect, reason, force, null, null, From.callersPart(from));
    }
  }

  /** Says where the distributions of a passing gate run's holdout are stored. */
  record KeepBaseline(Baseline baseline) implements Internal {}

  /**
   * Records a monitor's run, and makes the rollback that it calls for.
   *
   * @param touchedAt the monitor's, when the run began
   * @param moves how many its alias had then
   * @param artifact like the rehearsal, as for a {@link Rollback}
   * @param attempt in place of all that follows {@code touchedAt}, for a run that has no results
   */
  record RecordMonitorRun(
      String name,
      @Micros long touchedAt,
      int moves,
      List<MonitorResult> results,
      ArtifactCheck artifact,
      @Nullable Rehearsal rehearsal,
      @Nullable MonitorAttempt attempt)
      implements Internal {
    public static RecordMonitorRun of(Monitor monitor, MonitorAttempt attempt) {
      return new RecordMonitorRun(
          monitor.definition().name(),
          monitor.touchedAt(),
          0,
          List.of(),
          ArtifactCheck.NOT_ASKED,
          null,
          attempt);
    }
  }

  /** Leaves an alias without a holder. Yields {@link Result.Moved}. */
  record Withdraw(
      String model,
      String alias,
      @Nullable Integer expect,
      @Nullable String reason,
      @Nullable From from)
      implements Command {
    @Override
    public Object request() {
      return new Withdraw(model, alias, expect, reason, From.callersPart(from));
    }
  }

  /** Replaces any earlier override; a length of zero ends it. Yields {@link Result.Overridden}. */
  record OverrideLag(String model, Duration tolerateLag, Duration length, String reason)
      implements Command {}

  /** The caller makes the secret, and only its {@link Token#hashOf hash} gets here. */
  record CreateToken(
      String name,
      String team,
      List<Role> roles,
      String hash,
      @Nullable Duration expires,
      @Nullable String holder)
      implements Command {
    public CreateToken(String name, String team, List<Role> roles, String hash) {
      this(name, team, roles, hash, null, null);
    }
  }

  record SetHolder(String token, String holder) implements Command {}

  record RevokeToken(String name, @Nullable String reason) implements Command {}
}
