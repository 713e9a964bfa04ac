# A retried gate run was recorded again, over a later failure

**Found by** a tester (a model). A node froze with a run in its socket. The client passed elsewhere, a later run failed, and the thawed node then recorded the old pass as the newest result.

**Cause.** A run was submitted without its caller's key, since its findings never repeat.

**Fix.** The key is bound to a digest of the request. A late attempt gets the first one's results, and stores no baseline if another run has been recorded since.

**Test.** `RetriedChangesTest.aGateRunIsRecordedOnce`.
