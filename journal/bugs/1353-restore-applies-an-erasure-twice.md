# A restore of a recovery's lost time applied each erasure twice

**Found by** a tester (a model). A returned key's read and decision went from 200 to 410 once the recovery was confirmed. Bug 1143's fix caused it.

**Cause.** `LastingChanges` compared whole records, and a repetition differs in when it starts to count.

**Fix.** An erasure is known by its key and time.

**Test.** `LostWithdrawalsTest.aRestoreThatHasTheErasureDoesNotTakeItsRepetitionForAnother`.
