# `nightly` waited for every later purge

**Found by** a tester (a model).

**How it showed.** With an erasure and a call twice a second, the first call had no answer for 42 s, and none of 81 erasures was purged.

**Cause.** Each call began a purge, which took the place of the one at work. Each new purge also cleared the node's mark of its log, so the last look at an earlier one failed.

**Fix.** None begins while a node is at work, the weekly one included. The next covers all callers that have waited, and each returns once a purge through its instant has left the nodes. The mark is cleared only for a copy that is behind it.

**Test.** `PurgedRequestsTest.nightlyAnswersThoughLaterErasuresAndRunsKeepComing`.

**Cost.** A call may wait for two purges.
