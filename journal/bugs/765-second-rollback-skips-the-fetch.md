# A second rollback did not wait for its archived history

**Found by** a tester (a model). With the archive hanging, `rollback --to 1` got 503, but two plain rollbacks went through, and every score was then refused.

**Cause.** `FetchFirst` took any rollback target to be on the nodes, though the first rollback had only just made it one.

**Fix.** It asks the nodes, for half a second at most, and waits if the target lacks more than the holder. A monitor's rollback does the same.

**A rollback by several steps** got 503 until its history was fetched, since nodes kept only that of the version one step back. They now keep that of every holder of the last eight weeks.

**What no fix can do.** An older version still waits, while the holder serves. If the archive frees any disk, some rows are only there, and a version with an aggregate that has no window needs them all. No node can score it until they have come, which takes for ever if the archive is silent.
So a rollback to it either waits, or moves the alias and leaves callers without scores. Only keeping every former holder's rows for good avoids both, and then the archive frees nothing. Any other bound than eight weeks has the same edge.

**Test.** `ArchiveTest.whileItIsSilentOnlyOldReadsAndFarRollbacksAreRefused`, and `aRollbackFurtherBackFindsItsWindowsOnTheNodesWhereTheyStayForWeeks`.

**Cost.** With an archive, a frozen node adds half a second to a rollback. A stopped view's windows take disk for up to eight weeks longer.
