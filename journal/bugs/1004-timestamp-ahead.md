# A record dated ahead undid a later post

**Found by.** `DatabaseModelTest` with posts, seed 472.

**How it showed.** A record had its row's time as its timestamp, and that was yet to come. It beat a correction that was posted while it waited.

**Cause.** Such a timestamp was cut down to the time of reading, and then passed for the earliest time of writing.

**Fix.** Such a record may have been written from `max_future` before its row's time.

**Test.** That seed always runs.

**Open.** If it is read only after that time, its timestamp still passes for the earliest. It then beats, unmarked, a version from another partition or a post that was accepted before the row's time. To doubt every such timestamp was not tried.
`UndoneCorrectionsTest.aRecordDatedAheadAndReadAfterItsTimeUndoesNoPost` is expected to fail.
