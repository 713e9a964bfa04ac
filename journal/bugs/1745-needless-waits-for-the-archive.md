# Scores and rollbacks waited for an archive that they did not need

**Found by** a tester (a model), in a record of calls during an outage of the archive.

| What got 503 | Cause | Now |
|---|---|---|
| The scores of every new applicant and erased borrower, once a retention's purge had begun | A key with no row had its expiry worked out from all its old blocks. The carried rows stand in for neither a replaced load nor erased rows. | That is skipped where it can't change the answer: an erasure takes every note, or the key has no old block outside archived runs that were withdrawn before the cutoff and still are. |
| A rollback or promotion, after a patch of today's row | Any patch made the carried rows count as lacking, and only the archive could renew them. | A patch still has them renewed, but holds up no move. |

**Left.** A new applicant's score still needs the archive if a load of the table was reverted during the purge. So does that of an entity whose newest row was just retracted or reverted.

**Tests.** `ArchivedRunsTest.aPatchLeavesNothingLackingForAMove` and the next two.

**Cost.** While a purge is under way, the score of an unknown key looks through the table's loads.
