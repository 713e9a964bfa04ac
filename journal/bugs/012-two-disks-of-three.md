# Nothing brought a cluster back from its last disk

## How it showed

Three nodes lost two disks. The third had every row, but the registry never elected again, and `furrow backup` hung.

## Cause

Raft needs a majority to change its members. The backup retried its 503 for the ten minutes that planning may take.

## Fix

If every voter's node answers and most of the disks are gone, the survivor with the longest log takes `disk-is-intact` as the word to carry
on alone. It appends a membership of itself, and its first entry, `RecoverRegistry`, marks the time since its last one as lost. Tables that
take HTTP rows get a gap. The gap starts accepted, since usually nothing is lost, so values are `degraded` and scoring goes on. `furrow
backup` first makes a call that needs the registry, with the usual time limit.

A node that had been fed later entries stops, because its copies could disagree with the others. Nodes now save the last entry as soon as
the feed stalls, so that a restart does not hide this. The survivor of three is let back in after a restart, since it has the only copies.
In a larger cluster such a survivor can't go on, and a backup must be restored.

## Disks that come back

A tester (a model) brought the two lost disks back after a recovery. If they had been through more elections than the survivor, their logs
counted as later than its own. They led, and answered without what had been acknowledged since. Two that had only been cut off went on
leading after the link was mended.

The survivor now skips a million terms, so the gate holds such disks to its log. It also refuses the lost voters' processes, which sends them
to their gates. It forgets that refusal when it restarts. They then can't disturb it, since they address its earlier process, but nothing
stops them either. Nor can anything while they are cut off: that is what the operator's word rules out.

Losing two disks under six writers, with the leader or a follower surviving, lost no acknowledged row in one run of each, and the values were marked.

## Test

`LostDisksTest.membersThatWereCalledLostAndComeBackUndoNothing` fails without either half of that.

`LostDisksTest`: `theLastDiskOfThreeCarriesOnAtAnOperatorsWord` and the two after it; `RestoreTest`. The reproduction script passes. So did
a variant whose survivor had an older registry folder than its shards: all three nodes gave the same sums, before and after a new write. `LeaderlessBackupTest`
shows that `furrow backup` fails, now after 20 s.

## Cost

One new kind of registry entry.

## Attempt to break it

Besides the find above, five members lost three disks under writers and came back with every row. `furrow backup` failed after 61 s
meanwhile. [An old membership](122-disk-older-than-all-members.md) could pass for a lost majority. The script passes.

## A seat that moved meanwhile

A tester (a model) moved a seat while the survivor was down, and the recovery never began. The survivor first asked only the voters in its own log. Their answers named a later
one, which had not been asked and so counted as silent. A member without a working registry now asks every node, once a second.
`LostDisksTest.theLastDiskCarriesOnThoughASeatMovedWhileItWasDown` shows it.

## Copies that were ahead

Another tester (a model) stalled the survivor for half a second before the others died, and separately brought an old disk back whose saved
entry was a few seconds stale. Both nodes held rows with acceptance times that the recovered registry lacked. It gave the same positions to other
rows, so one `as_of` had two answers, and later writes were lost. The claim above that no copy can disagree was wrong.

At first such a node stopped, and if it was the survivor the cluster stayed down. Now `RecoverRegistry` starts an epoch on every shard, at the registry's
position, which names the lost time. A copy that adopts it drops that time's cuts, as it drops the entries past the start. It does so at each start, since
the write-ahead log keeps them. So the survivor goes back to where its registry is, and the gaps mark the rows.

Taking the survivor's positions instead would keep those rows, and was not built. They may belong to tables and fields that only the lost entries defined,
and the next `apply` gives those ids to others.

A store can't go back behind a flush. One that was flushed in the lost time, past the epoch's start, still stops its node, and if that is the survivor a
backup must be restored. Stores flush only when memory or the log fills, or for upkeep, so that takes a flush between the stall and the crash.

Both are [mended from level 5 on](712-last-disk-drops-its-rows.md). Four ways out had been worked through before, and none was built:

| Way | Why not |
|---|---|
| Rewrite the store without the lost time's rows | The manifest has only the newest Kafka offsets, so those of the registry's instant are gone. Identities, dictionaries, watermarks and summaries would all have to go back too, and a mistake there is a wrong answer in place of a stop. |
| Keep the rows, and only renumber the store's position | A copy that stopped at the registry's position would go on without them, so one instant would have two answers. They may also belong to lost tables and fields. |
| Move the registry's position up to the store's, where the survivor has the only copy | No other copy can disagree, but the next `apply` can. Table ids are dense, so a new table would get a lost one's id and show its rows, with no gap. The store would first have to say which tables and fields it holds. |
| Hold each flush until the node's own registry log has reached it | A member that lags would then fill memory and stall its node's shards, which is far commoner than losing two disks. A store that came from a peer would still be ahead. |

Tests: `LastDiskTest`, and in `ShardHostTest` `aCopyDropsTheEpochsAndCutsThatTheRegistryLost` and `aCopyThatHasFlushedRowsWhichTheRegistryLostStops`.

While such a survivor still stopped, it also handed those cuts to the empty nodes, which then stopped too. They now ignore them. The tester's script shows that; no test does.

## Ids that were given out twice

A third tester (a model) began a patch while the survivor was cut off. After the recovery another table's patch got the same id, and the first loader published it.
A fourth tester (a model) had a lost version's reviewer pass the model that took its number.

Gaps had the same flaw: `furrow gaps close` for a lost gap closed another. So had epochs, which an engineer (a model) found by reading. An entry of a lost epoch that the
survivor had logged, but not seen cut, passed for the new epoch's entry at that position. That copy stored the old rows in place of an acknowledged write
(`ShardHostTest.aCopyDropsALostEpochsEntryThatWasNeverCut`).

All four now go on from one number, which a recovery or restore raises by a million and by the seconds that were lost. The seconds keep two restores of one backup
apart, unless the first gave out more numbers than there were seconds between them. Table ids and gate versions don't skip: no caller holds one, and rows that name a lost table are dropped.

A fifth tester (a model) changed a gate after a restore, and its model then started at 1 again, because the gate's last change was taken for its age. The restore now notes
which models have gates (`RestoreTest.aGateThatIsChangedAfterARestoreStillKeepsItsModelOffLostNumbers`).

**Cost.** Versions such as 1000124. After a recovery, even a new model starts there. A program must take numbers from the answers, as `BackupTest` now does.

**Still open.** After a restore, a model of which the backup has neither a version nor a gate starts at 1, and the original may have had such a model. Skipping there would break every
program that registers a new model and promotes version 1, on every restored cluster for good. The backup is the same whether or not there was one; see
[the argument for batches](011-restore-loses-late-rows.md#why-a-restore-cant-mark-lost-batches). `RestoreTest` has the expected failure.

**Failed attempt.** Every model was made to skip after a restore, as after a recovery. The expected failure then passed, but an independent check of random histories
got 404 on a restored cluster: like the README's first model, it registers a new model and reviews version 1. That breaks plain use for good, to stop a review that must outlive a restore and meet a different model of the same name, so it was undone.
Asking reviewers for the version's digest would refuse the same programs.

## Tables that got no gap

The fourth tester also showed that a Kafka table whose first HTTP row came in the lost time was not marked. Nor were lost loads, patches and reverts, or rows that were dated ahead.
A recovery now gives every table a gap of its own cause, `recovery`. It runs from the start of the table's history to `max_future` ahead, and loads from before it don't fill it.
The cost is that every team must close one gap for each table. Scoring goes on meanwhile. `RestoreTest` has the tests, and one that entries of earlier builds apply as they did.

## Decisions of the lost time

A tester (a model) then had a survivor score at instants that its registry log lacked. The decisions were stored after the recovery, and `explain` replayed them without the dropped rows:
it showed 5, unmarked, where the model had got 105. It now refuses such an instant, as a replay does. `ExplainerTest` shows the check; only the tester's script covers the whole path.

## Answers just before a recovery

A tester (a model) cut the survivor off 4 s before the other disks were lost, and its checker raised four points. None was a wrong answer.

| Seen | Why |
|---|---|
| The survivor answered replays at an instant that the recovery then called lost. | The feed had brought it one entry more than its log held. The other two had committed that entry, so the answers were right. Until the operator's word, a node can't tell lost disks from a cut link, and must go on answering. Afterwards the instant was refused. |
| It stopped. | It had seen that entry, as above. |
| Acknowledged rows were gone. | They were written during the cut, so only the two lost disks had them. Their table had its gap. |
| A second lost time, over its restart. | It forgets the operator's word only once it is fed, and it stopped before that. It was still alone at its next start, so it recovered again. That time holds no entry. It costs a second gap, and was left. |

Looking for a way in which such an instant could get another answer found [bug 400](400-training-at-a-lost-snapshot.md) and [bug 401](401-recovery-never-recorded.md).
