# The Java client sent writes that were bound to expire

**Found by** an engineer (a model), by tracing each attempt of `RollingUpgradeTest` on two cores.

**How it showed.** Writes took up to 12 s, in three rounds. The cluster replicated each round, and refused two as expired.

| Cause | Fix |
|---|---|
| A slow answer about the time was taken for fresh, so a deadline of 2 s had as little as 30 ms left. | The answer is dated by the one before, within the time that the question took. |
| A retry kept its deadline with 70 ms left, or none but for an election that had stopped the cluster's time. | It keeps one only with 250 ms left. |
| The second deadline was as short as the first. | It is twice as long. |
| A question for the time got 1 s, and a node holds it for up to 3 s in an election. | It gets 3 s. |
| A client that had been idle took its own silence for the node's, and abandoned a write after 0.5 s. | Silence counts from the attempt. |

**Tests.** `RowWriteTest.aSlowAnswerAboutTheTimeDoesNotShortenTheNextDeadline`. None covers the second row or the last: a test of the last passed without the fix too, and was dropped.

**Cost.** A write that is left in doubt under two deadlines in a row waits 4 s for the second, where it waited 2 s.
