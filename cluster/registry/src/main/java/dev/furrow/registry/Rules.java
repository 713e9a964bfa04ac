package dev.furrow.registry;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import java.util.List;

/** Hands each command to the rules that decide it. */
final class Rules {
  private Rules() {}

  /**
   * The ledger and the results are only read. Whatever is decided is left in {@code deliberation}.
   */
  static Result decide(
      Deliberation deliberation, CutLedger ledger, RememberedResults remembered, Command command) {
    try {
      AccessRules.admit(deliberation, command);
      Result result = dispatch(deliberation, ledger, remembered, command);
      if (command instanceof Command.Tick || command instanceof Command.RestoreCluster) {
        reachLevel(deliberation);
      }
      return command instanceof Command.Internal
          ? result
          : HolderGuard.review(deliberation, result);
    } catch (FurrowException e) {
      deliberation.withdraw();
      return Result.Refused.of(e);
    } catch (RuntimeException e) {
      return undecidable(deliberation, command, e);
    }
  }

  /** A cluster or backup that is older than the entry's rules follows them from this entry on. */
  private static void reachLevel(Deliberation deliberation) {
    if (deliberation.since(Level.V0_3) && deliberation.soFar().created()) {
      Migrations.raise(deliberation, deliberation.level());
    }
  }

  /** A malformed command must not stop the log. */
  static Result undecidable(Deliberation deliberation, Command command, RuntimeException cause) {
    deliberation.withdraw();
    // The exception's own message can differ between the members that replay a released log.
    String message =
        "the registry could not decide %s: %s"
            .formatted(command.getClass().getSimpleName(), cause.getClass().getName());
    return new Result.Refused(ErrorCode.INTERNAL, message, List.of());
  }

  /** Accepts what is newly durable. News from any epoch but the current one is ignored. */
  private static Result tick(Deliberation deliberation, List<ShardProgress> news) {
    List<ShardPlacement> placements = deliberation.catalog.allPlacements();
    for (ShardProgress progress : news) {
      int shard = progress.shard();
      if (shard >= 0
          && shard < placements.size()
          && progress.epoch() != 0
          && progress.epoch() == placements.get(shard).epochNumber()) {
        deliberation.step(
            new CutLedger.Accept(shard, progress.durablePosition(), progress.timesSyncedThrough()));
      }
    }
    return LoadRules.expire(deliberation);
  }

  /** Moving a load or a result again does no harm, but an audit page would take other entries. */
  private static Result moveToAnnex(Deliberation deliberation, Command.MoveToAnnex move) {
    if (move.auditPages() == deliberation.catalog.auditLog().pages().size()) {
      move.changes().forEach(deliberation::change);
    }
    return deliberation.done();
  }

  private static Result dispatch(
      Deliberation deliberation, CutLedger ledger, RememberedResults remembered, Command command) {
    return switch (command) {
      case Command.Tick tick -> tick(deliberation, tick.progress());
      case Command.CreateCluster create -> ClusterRules.create(deliberation, create);
      case Command.RecoverRegistry recover -> RestoreRules.recover(deliberation, ledger, recover);
      case Command.RestorePart part -> RestoreRules.addPart(deliberation, part);
      case Command.RestoreCluster restore -> RestoreRules.finish(deliberation, restore);
      case Command.ConfirmRestore confirm -> RestoreRules.confirm(deliberation, confirm);
      case Command.WithdrawAgain again -> RecoveryDoubt.withdrawLate(deliberation, again);
      case Command.ListAnswers list -> remembered.madeBy(list.time(), deliberation.catalog);
      case Command.SetArchive set -> ArchiveRules.set(deliberation, set.settings());
      case Command.JoinNode join -> ClusterRules.join(deliberation, join);
      case Command.ReportLevels report -> LevelRules.report(deliberation, report);
      case Command.RaiseLevel raise -> LevelRules.raise(deliberation, raise);
      case Command.GroupNodes groups -> ClusterRules.group(deliberation, groups);
      case Command.StartLogging start -> LoggingRules.start(deliberation, start);
      case Command.ReportDisk report -> ClusterRules.report(deliberation, report);
      case Command.DrainNode drain -> ClusterRules.drain(deliberation, drain);
      case Command.RemoveNode remove -> ClusterRules.remove(deliberation, remove);
      case Command.RecordNightlyRun run -> ClusterRules.recordNightlyRun(deliberation, run);
      case Command.MoveToAnnex move -> moveToAnnex(deliberation, move);
      case Command.RecordStalledShards stalled ->
          PlacementRules.recordStalled(deliberation, stalled);
      case Command.RecordTimeAhead ahead -> ClusterRules.recordTimeAhead(deliberation, ahead);
      case Command.ConfirmTime confirm -> ClusterRules.confirmTime(deliberation, confirm);
      case Command.Place place -> PlacementRules.place(deliberation, ledger, place);
      case Command.SplitShards split -> SplitRules.want(deliberation, split.to());
      case Command.BeginSplit begin -> SplitRules.begin(deliberation, begin.shard());
      case Command.CommitSplit commit -> SplitRules.commit(deliberation, ledger, commit.shard());
      case Command.RetireParent retire -> SplitRules.retire(deliberation, ledger, retire);
      case Command.ReportPartitions report -> PlacementRules.report(deliberation, report);
      case Command.ReportSwept report -> MirrorRules.report(deliberation, report);
      case Command.ReportFeedProof report -> FeedBreaks.report(deliberation, report);
      case Command.ReportFeedBreak report -> FeedBreaks.report(deliberation, report);
      case Command.ReportFeedKey report -> FeedBreaks.report(deliberation, report);
      case Command.ReportMisKeying report -> PlacementRules.report(deliberation, report);
      case Command.ReportNamedFields report -> FieldRules.report(deliberation, report);
      case Command.ReportLeftOut report -> FieldRules.report(deliberation, report);
      case Command.ReportSparseField report -> GapRules.report(deliberation, report);
      case Command.ReportUsualFields report -> PlacementRules.report(deliberation, report);
      case Command.ReportTrialPassed report -> PlacementRules.report(deliberation, report);
      case Command.ReportReaderLoad report -> PlacementRules.report(deliberation, report);
      case Command.ReportReach report -> PlacementRules.report(deliberation, report);
      case Command.AssignPartitions assign -> PlacementRules.assign(deliberation, assign);
      case Command.Apply apply -> ApplyRules.apply(deliberation, apply);
      case Command.MoveHorizons _ -> RetentionRules.step(deliberation);
      case Command.PublishBackfill publish -> ViewRules.publishBackfill(deliberation, publish);
      case Command.StopView stop -> ViewRules.stop(deliberation, stop);
      case Command.ResumeView resume -> ViewRules.resume(deliberation, resume);
      case Command.BeginLoad begin -> LoadRules.begin(deliberation, begin);
      case Command.OnLoad onLoad -> LoadRules.advance(deliberation, onLoad);
      case Command.OpenGap open -> GapRules.open(deliberation, open);
      case Command.EndGap end -> GapRules.end(deliberation, end);
      case Command.ReportHttpRows report -> PostRules.report(deliberation, report);
      case Command.ReportNoHttpRows report -> PostRules.report(deliberation, report);
      case Command.ReportZoneLaws report -> CalendarRules.report(deliberation, report.laws());
      case Command.ReportZoneRules report -> CalendarRules.report(deliberation, report);
      case Command.OnGap onGap -> GapRules.settle(deliberation, onGap);
      case Command.RegisterModel register -> ModelRules.register(deliberation, register.spec());
      case Command.BeginScoreSet begin -> ModelRules.begin(deliberation, begin.set());
      case Command.OverrideLag override -> ModelRules.override(deliberation, override);
      case Command.RecordResult record -> GateRules.record(deliberation, record);
      case Command.RecordGateRun run -> GateRules.record(deliberation, run);
      case Command.Promote promote -> AliasRules.promote(deliberation, promote);
      case Command.Rollback rollback -> AliasRules.rollback(deliberation, rollback);
      case Command.Withdraw withdraw -> AliasRules.withdraw(deliberation, withdraw);
      case Command.KeepBaseline keep -> MonitorRules.keep(deliberation, keep.baseline());
      case Command.RecordMonitorRun run -> MonitorRules.record(deliberation, run);
      case Command.CreateToken create -> AccessRules.create(deliberation, create);
      case Command.SetHolder set -> AccessRules.setHolder(deliberation, set);
      case Command.RevokeToken revoke -> AccessRules.revoke(deliberation, revoke);
      case Command.Recall recall ->
          throw recall.refusal() == null
              ? FurrowException.notFound("no change was made under this key")
              : recall.refusal().exception();
      case Command.Erase erase -> ErasureRules.erase(deliberation, erase);
      case Command.BoundErasure bound -> ErasureRules.bound(deliberation, bound);
      case Command.WidenErasure wider -> ErasureRules.widen(deliberation, wider);
      case Command.BeginPurge(var purge) -> PurgeRules.begin(deliberation, purge);
      case Command.NodesPurged(long instant) ->
          ErasureRules.movePurges(deliberation, all -> all.leaveNodes(instant, deliberation.time));
      case Command.FinishPurge(long instant) ->
          ErasureRules.movePurges(deliberation, all -> all.finish(instant));
      case Command.KeepAnswer(String json) -> new Result.Kept(deliberation.time, json);
      case Command.Note note -> AccessRules.note(deliberation, note);
    };
  }
}
