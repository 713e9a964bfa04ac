# A record dated ahead undid a later post

**Found by.** `DatabaseModelTest` with posts, seed 472.

**How it showed.** A record had its row's time as its timestamp, and that was yet to come. It beat a correction that was posted while it waited.

**Cause.** Such a timestamp was cut down to the time of reading, and then passed for the earliest time of writing.

**Fix.** Such a record may have been written from `max_future` before its row's time.

**Test.** That seed always runs.

**Remainder.** Read only after that time, its timestamp still passed for the earliest. Now no timestamp that is its row's time, or yet to come, bounds anything.
The record may be as old as `max_future` and its partition's watermark allow. A reject keeps that watermark, so a replay judges as the reader would have.
`UndoneCorrectionsTest.aRecordDatedAheadAndReadAfterItsTimeUndoesNoPost` shows it.

**Cost.** In a backlog, such a record is marked where a differing post or another partition's version came within `max_future` before its time.
