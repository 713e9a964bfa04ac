# A restore's gap left out rows that had arrived late

**How it showed.** A payment dated an hour before a backup was acknowledged after it. After a restore, with the gap filled as
documented, the sum was 10 for 110, and `present`.

**Cause.** The gap began at the backup, or at the stream's watermark then. But a row that is sent over HTTP may have any event time.

**Fix.** The gap begins at the table's `complete_from`, as a Kafka gap without `max_lateness` does. The registry opens it so in the
entry that restores, so the job that widened it a second later is gone. Entries of earlier releases apply as they did.

**Test.** `RestoreGapTest.aLateRowIsWithinTheGapWhichSparesTrainingRowsFromBeforeTheBackup`, and `RestoreTest` in `registry`.

**Cost.** Filling the gap takes a load of all the streamed history that no load owns yet. Sending the rows again and closing the gap,
or accepting it, is no more work than before.

**Still open then,** and since [fixed by a confirmation](605-restore-is-a-recovery.md). A load, patch or revert that came after the backup is lost unmarked, if its rows are in a batch view, in a range that a load
owns, or in a table that only Kafka feeds. `RestoreGapTest.aPatchAfterTheBackupIsNotLostUnsaid` shows it, and is expected to fail. A recovery from one
disk [does mark them](012-two-disks-of-three.md#tables-that-got-no-gap).

A backup is the same bytes whether or not a patch followed it, so a restore can only mark both cases or neither. Marking both was built: a restore opened an
accepted gap on every such table, which only later loads or the team's `gaps close` ended. That test then passed. But every value of every loaded or Kafka table was
`degraded` after every restore, also one that lost nothing, and even once its documented gap was filled. A check of random histories, which requires whole values to
be plain after a restore, failed on 15 of 16 seeds. So it was taken out again, and the manual says to repeat those batches before callers move.

**Attempt to break it.** A tester (a model) found one more loss, which is open too: a row that is dated up to `max_future` ahead can lie past the gap's end, if the restore
comes within that time. Ending the gap that much later would keep it from being filled for an hour after every restore, since no load may reach into the future.
`RestoreGapTest.aLostRowThatWasDatedAfterTheRestoreIsNotLostUnsaid` shows it, and is expected to fail.

That is mended where it matters most. A table that raises `max_future` expects such rows, and with 30 days nearly any restore comes too soon. It gets a second gap, from the restore to `max_future` later,
which starts accepted since no load can fill it yet. Its team must close one more gap. `RestoreGapTest.aTableThatExpectsRowsAheadIsDegradedUntilItsTeamHasSentThemAgain` shows it.
With the default, the loss takes a restore within an hour of the last write. The same gap there would leave every HTTP table `degraded` after its gap was filled as the manual says.

The random histories also found that a gap which now starts at the source's `origin` refused a total read before that origin, which has no rows to lose. It is
whole from the upgrade on (`WholeOrMarkedTest.aGapFromTheOriginTakesNothingFromATotalBeforeIt`).

## Why a restore can't mark lost batches

Take two histories that are the same up to a backup. In A, nothing follows. In B, a patch changes a loaded value from 1 to 2. In both, every machine is then lost, and the operator
runs the same `init --restore` at the same time.

1. The restored cluster's inputs are the backup's files, the command and the clocks. The files were finished before the histories parted, and no node can write to them
   later: the command line downloads them to a machine that the cluster doesn't know. So the inputs are the same, and so is the answer to a read of that value.
2. In A the value is whole, and the released manual has it plain with no further step: only tables that take HTTP rows get a gap, and Kafka tables resume exactly.
3. In B a plain 1 is wrong.

So no rule is right in B and keeps the promise in A. That covers the rules that were proposed:

| Rule | Why it fails |
|---|---|
| Mark only tables that have taken loads or patches | A's table has, so it is marked. And any table can take its first patch after the backup. |
| Mark or refuse until an operator confirms | In A nobody confirms, since no manual asked for it. Every Kafka and batch value would be marked or refused until someone did. |
| Ask the original | It is gone in both. |
| Refuse batches until a new backup covers them, or copy each to the backup | Corrections would depend on a second store's being up. That is continuous archiving, a feature that Furrow lacks. |
| An option that marks everything | It is right only if the operator knows to give it, who could as well repeat the patch. |

The same holds with "its first HTTP row" for a Kafka table in place of the patch. It holds for a row that is dated past the restore too, where A's promise is that a load of the gap's range
makes values whole at once: no load may reach into the future, so the operator's load is the same in both. A new kind of load, which adds rows past the range that it owns, would not escape that.
An operator who follows the released manual would still load only the range, and one who knows of the row can send it over HTTP today.

Two narrower marks were then built, and taken out again. Each fails in A, as the argument says that it must:

| Mark | Result |
|---|---|
| An accepted gap only on tables that take no HTTP rows | The random histories, which lose no batch, found whole values of batch views `degraded` on 10 of 16 seeds. |
| The gap for rows ahead on every table that takes HTTP rows | They found whole values marked on at least 13 of 16 seeds. A script that fills the table's one gap, as the released manual says, broke on finding two. |

Marking only after a long lost time would pass those checks, since they restore within seconds. But a patch takes less than a second, so it would be wrong in both A and B, only at other times.

A recovery from one disk is new in 0.3.0, so nothing was promised for its A, and it marks both.

This is a trade-off, and [the guarantees](../../docs/reference/guarantees.md#their-limits) state it: a restore goes back to the backup's instant, and whoever published a later batch repeats it.
