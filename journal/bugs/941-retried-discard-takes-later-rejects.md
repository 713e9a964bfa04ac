# A late attempt at a discard destroyed later rejects

**Found by** a tester (a model). A stalled link held the first attempt of `rejects discard`, and the second succeeded. The first then arrived, and discarded a purchase that had been rejected since. `replay --overwrite` ran twice in the same way.

**Cause.** Clients retry on the strength of their idempotency key, and both calls ignored it.

**Fix.** Each begins with an audit entry under that key, and deals only with the rejects and gaps that there were at the entry's time.

**Test.** `RejectMarksTest.aLateAttemptLeavesLaterRejectsAlone`.

**Cost.** A replay is audited. A retry counts only what was left for it to do.
