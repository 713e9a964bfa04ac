# A second rollback did not wait for its archived history

**Found by** a tester (a model). With the archive hanging, `rollback --to 1` got 503, but two plain rollbacks went through, and every score was then refused.

**Cause.** `FetchFirst` took any rollback target to be on the nodes, though the first rollback had only just made it one.

**Fix.** It asks the nodes, for half a second at most, and waits if the target lacks more than the holder. A monitor's rollback does the same.

**Left.** A rollback by more than one step, to a version that reads archived history, still gets 503 until that is fetched. Keeping every former holder's history on the nodes would undo the archive.

**Test.** `ArchiveTest.whileItIsSilentOnlyOldReadsAndFarRollbacksAreRefused`.

**Cost.** With an archive, a frozen node adds half a second to a rollback.
