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
a variant whose survivor had an older registry folder than its shards: all three nodes gave the same sums, before and after a new write. The
change to `furrow backup` has no test.

## Cost

One new kind of registry entry.

## Attempt to break it

Besides the find above, five members lost three disks under writers and came back with every row. `furrow backup` failed after 61 s
meanwhile. [An old membership](bug-122-disk-older-than-all-members.md) could pass for a lost majority. The script passes.

## Copies that were ahead

Another tester (a model) stalled the survivor for half a second before the others died, and separately brought an old disk back whose saved
entry was a few seconds stale. Both nodes held rows with acceptance times that the recovered registry lacked. It gave the same positions to other
rows, so one `as_of` had two answers, and later writes were lost. The claim above that no copy can disagree was wrong.

A node now stops before it serves anything if its write-ahead log has a cut in a lost time. `LastDiskTest` shows that, and fails without it.

**Still open.** If that node is the survivor, the cluster does not come back, as before the fix. Dropping those cuts was designed and not built: a store may have
flushed past them, and the recovered registry reuses epoch numbers, so entries of a lost epoch would pass for the new one's. It would need both
a jump in epochs and the survivor's positions in `RecoverRegistry`. `LastDiskTest` has the expected failure.

Until it had stopped, such a survivor also handed those cuts to the empty nodes, which then stopped too. They now ignore them. The tester's script shows that; no test does.

## Ids that were given out twice

A third tester (a model) began a patch while the survivor was cut off. After the recovery another table's patch got the same id, and the first loader published it.
Load ids now go on from the next million after a recovery or a restore: `RestoreTest.noLoadTakesTheIdOfOneThatARecoveryLost`. Model versions and gaps are still
numbered without holes.

**Still open, and not yet attempted.** A fourth tester (a model) had a lost version's reviewer pass the model that took its number. It also showed that a Kafka table
whose first HTTP row came in the lost time is not marked. `RestoreTest` has an expected failure for each.
