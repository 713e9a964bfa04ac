# A dead Spark attempt's rows hid among a frame's repeats

**Who found it.** A tester (a model).

**How it showed.** A job drew its ids afresh in each attempt, and its frame had each event twice. An executor was killed while it staged. The load was published with 857 events a borrower for 600, unmarked.

**Cause.** The commit's count may include repeats, so it only bounded the different rows from above. Each repeat left room for one row of the dead attempt.

**Fix.** If a task was retried, the driver asks a dry run how many rows were sent in all. If that is more than its tasks wrote, the count must be exact.
Making it exact after every retry would have been simpler, but would have failed sound jobs whose first attempts staged nothing, which is the usual case.

**Test.** `SparkWriterTest.aFramesRepeatedRowsLeaveNoRoomForADeadAttempts` has both cases.

**Cost.** A job with a retry compares its load twice. A sound frame with repeats is refused if an executor died while staging, or a call was sent twice beside a retry, since the counts can't tell it from this one.
