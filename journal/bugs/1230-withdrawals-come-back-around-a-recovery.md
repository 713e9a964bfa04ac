# Erased keys and revoked tokens came back around a recovery

**Found by** a tester (a model). An engineer (a model) found the last three rows while fixing it.

| How it showed | Cause |
|---|---|
| The archive was restored in place of the recovery's confirmation | A restore looked only at recoveries after its instant |
| [1231](1231-waiver-repeats-nothing.md), [1232](1232-damaged-last-points-pass.md) | The time before a recovery had a reader of its own |
| A second recovery lost the first | Only the recoveries that the newest catalog knew were looked at |
| A `--served` cluster had recovered | Only the restored cluster's were |
| The confirmation came after the restore window | The records had been pruned |

**Fix.** A recovery leaves a dead end in the archive, whose withdrawals are owed until it is confirmed. `DeadEnds` reads them for restores and confirmations alike, with the code that reads any cluster's newest record, and goes on to the dead ends of those. Nothing is pruned while any is owed.
An erasure keeps its own time and counts from the restore, as in [1143](1143-repeated-erasure-takes-later-rows.md).

**Failed attempts.** Restores and confirmations each had a search, and [1142](1142-confirmation-passes-a-damaged-archive.md) patched one.

**Not chosen.** Leaving it to the restored cluster's confirmation: that cluster may have another archive.

**Test.** `LostWithdrawalsTest`.

**Cost.** Until a recovery is confirmed, the archive grows, and no erasure can leave it.
