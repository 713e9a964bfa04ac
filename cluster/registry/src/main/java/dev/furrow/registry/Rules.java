package dev.furrow.registry;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import java.util.List;

/** Hands each command to the rules that decide it. */
final class Rules {
  private Rules() {}

  /** The ledger and the results are only read. Whatever is decided is left in {@code decision}. */
  static Result decide(
      Decision decision, CutLedger ledger, RememberedResults remembered, Command command) {
    try {
      AccessRules.admit(decision, command);
      Result result = dispatch(decision, ledger, remembered, command);
      if (command instanceof Command.Tick || command instanceof Command.RestoreCluster) {
        reachLevel(decision);
      }
      return result;
    } catch (FurrowException e) {
      decision.withdraw();
      return Result.Refused.of(e);
    } catch (RuntimeException e) {
      return undecidable(decision, command, e);
    }
  }

  /** A cluster or backup that is older than the entry's rules follows them from this entry on. */
  private static void reachLevel(Decision decision) {
    if (decision.since(Level.V0_3) && decision.soFar().created()) {
      Migrations.raise(decision, decision.level());
    }
  }

  /** A malformed command must not stop the log. */
  static Result undecidable(Decision decision, Command command, RuntimeException cause) {
    decision.withdraw();
    // The exception's own message can differ between the members that replay a released log.
    String message =
        "the registry could not decide %s: %s"
            .formatted(command.getClass().getSimpleName(), cause.getClass().getName());
    return new Result.Refused(ErrorCode.INTERNAL, message, List.of());
  }

  /** Accepts what is newly durable. News from any epoch but the current one is ignored. */
  private static Result tick(Decision decision, List<ShardProgress> news) {
    List<ShardPlacement> placements = decision.catalog.allPlacements();
    for (ShardProgress progress : news) {
      int shard = progress.shard();
      if (shard >= 0
          && shard < placements.size()
          && progress.epoch() != 0
          && progress.epoch() == placements.get(shard).epochNumber()) {
        decision.step(
            new CutLedger.Accept(shard, progress.durablePosition(), progress.timesSyncedThrough()));
      }
    }
    return LoadRules.expire(decision);
  }

  /** Moving a load or a result again does no harm, but an audit page would take other entries. */
  private static Result moveToAnnex(Decision decision, Command.MoveToAnnex move) {
    if (move.auditPages() == decision.catalog.auditLog().pages().size()) {
      move.changes().forEach(decision::change);
    }
    return decision.done();
  }

  private static Result dispatch(
      Decision decision, CutLedger ledger, RememberedResults remembered, Command command) {
    return switch (command) {
      case Command.Tick tick -> tick(decision, tick.progress());
      case Command.CreateCluster create -> ClusterRules.create(decision, create);
      case Command.RecoverRegistry recover -> RestoreRules.recover(decision, ledger, recover);
      case Command.RestorePart part -> RestoreRules.addPart(decision, part);
      case Command.RestoreCluster restore -> RestoreRules.finish(decision, restore);
      case Command.ConfirmRestore confirm -> RestoreRules.confirm(decision, confirm);
      case Command.ListAnswers list -> remembered.madeBy(list.time(), decision.catalog);
      case Command.SetArchive set -> ArchiveRules.set(decision, set.settings());
      case Command.JoinNode join -> ClusterRules.join(decision, join);
      case Command.ReportLevels report -> LevelRules.report(decision, report);
      case Command.RaiseLevel raise -> LevelRules.raise(decision, raise);
      case Command.GroupNodes groups -> ClusterRules.group(decision, groups);
      case Command.ReportDisk report -> ClusterRules.report(decision, report);
      case Command.DrainNode drain -> ClusterRules.drain(decision, drain);
      case Command.RemoveNode remove -> ClusterRules.remove(decision, remove);
      case Command.RecordNightlyRun run -> ClusterRules.recordNightlyRun(decision, run);
      case Command.MoveToAnnex move -> moveToAnnex(decision, move);
      case Command.RecordTimeAhead ahead -> ClusterRules.recordTimeAhead(decision, ahead);
      case Command.ConfirmTime confirm -> ClusterRules.confirmTime(decision, confirm);
      case Command.Place place -> PlacementRules.place(decision, ledger, place);
      case Command.SplitShards split -> SplitRules.want(decision, split.to());
      case Command.BeginSplit begin -> SplitRules.begin(decision, begin.shard());
      case Command.CommitSplit commit -> SplitRules.commit(decision, ledger, commit.shard());
      case Command.RetireParent retire -> SplitRules.retire(decision, ledger, retire);
      case Command.ReportPartitions report -> PlacementRules.report(decision, report);
      case Command.ReportMisKeying report -> PlacementRules.report(decision, report);
      case Command.ReportNamedFields report -> FieldRules.report(decision, report);
      case Command.ReportSparseField report -> GapRules.report(decision, report);
      case Command.ReportUsualFields report -> PlacementRules.report(decision, report);
      case Command.ReportTrialPassed report -> PlacementRules.report(decision, report);
      case Command.ReportReaderLoad report -> PlacementRules.report(decision, report);
      case Command.ReportReach report -> PlacementRules.report(decision, report);
      case Command.AssignPartitions assign -> PlacementRules.assign(decision, assign);
      case Command.Apply apply -> ApplyRules.apply(decision, apply);
      case Command.MoveHorizons _ -> RetentionRules.step(decision);
      case Command.PublishBackfill publish -> ViewRules.publishBackfill(decision, publish);
      case Command.StopView stop -> ViewRules.stop(decision, stop);
      case Command.ResumeView resume -> ViewRules.resume(decision, resume);
      case Command.BeginLoad begin -> LoadRules.begin(decision, begin);
      case Command.OnLoad onLoad -> LoadRules.advance(decision, onLoad);
      case Command.OpenGap open -> GapRules.open(decision, open);
      case Command.EndGap end -> GapRules.end(decision, end);
      case Command.ReportHttpRows report -> PostRules.report(decision, report);
      case Command.ReportNoHttpRows report -> PostRules.report(decision, report);
      case Command.OnGap onGap -> GapRules.settle(decision, onGap);
      case Command.RegisterModel register -> ModelRules.register(decision, register.spec());
      case Command.BeginScoreSet begin -> ModelRules.begin(decision, begin.set());
      case Command.OverrideLag override -> ModelRules.override(decision, override);
      case Command.RecordResult record -> GateRules.record(decision, record);
      case Command.RecordGateRun run -> GateRules.record(decision, run);
      case Command.Promote promote -> AliasRules.promote(decision, promote);
      case Command.Rollback rollback -> AliasRules.rollback(decision, rollback);
      case Command.Withdraw withdraw -> AliasRules.withdraw(decision, withdraw);
      case Command.KeepBaseline keep -> MonitorRules.keep(decision, keep.baseline());
      case Command.RecordMonitorRun run -> MonitorRules.record(decision, run);
      case Command.CreateToken create -> AccessRules.create(decision, create);
      case Command.RevokeToken revoke -> AccessRules.revoke(decision, revoke);
      case Command.Recall recall ->
          throw recall.refusal() == null
              ? FurrowException.notFound("no change was made under this key")
              : recall.refusal().exception();
      case Command.Erase erase -> ErasureRules.erase(decision, erase);
      case Command.BeginPurge(var purge) ->
          ErasureRules.movePurges(decision, all -> all.begin(purge));
      case Command.NodesPurged(long instant) ->
          ErasureRules.movePurges(decision, all -> all.leaveNodes(instant, decision.time));
      case Command.FinishPurge(long instant) ->
          ErasureRules.movePurges(decision, all -> all.finish(instant));
      case Command.Note note -> AccessRules.note(decision, note);
    };
  }
}
