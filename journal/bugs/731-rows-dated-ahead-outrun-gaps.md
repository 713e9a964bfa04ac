# A lost row that was dated ahead lay outside its gap

**Found by** a tester (a model), for rejects and Kafka's retention. Restores and erasures were known.

**How it showed.** A window that held such a row was a plain 0 for 9,000.

**Cause.** Each finder of a loss ended its gap at the present, so that a load could fill it, and each used `max_future` in its own way or not at all.

**Fix.** `LostTimes` has the one rule, and the registry applies it to every gap that can be open, whoever finds it. A gap keeps its range, and marks `max_future` past it. Gaps from before level 5 stay as they were.

| Tried or weighed | Why not |
|---|---|
| A longer range | No load can fill it, so scores would stop for an hour. |
| A second, accepted gap | Whoever sends all rows again and closes the gap would leave the other, and 30 days of marks. |
| Listing those times under `missing` | Programs load what that lists, and were refused for the future. They are `missing_ahead`. |
| Closing the whole gap to say that none was ahead | A revert of the load that filled it would then pass as whole. |

**Erasures** asked the shards for their newest event time before the entry, and missed a row that came meanwhile. Marking all of `max_future` was tried, and kept a borrower who came back at once degraded.
Now the entry marks all of it, the shards are asked afterwards, and a second entry lessens the mark from its own instant on. A crash between the two only leaves more marked.

**A Kafka table whose first HTTP rows came after the backup** got no gap. Now a restore takes that fact from the archive's later catalogs, as it does erasures. Without an archive, the table's next post opens the gap, as accepted.
A gap in every Kafka table was weighed, and would mark each restore of a cluster that never posted.

**What can't be known.** A folder is the same whether or not rows were posted after it. If there is no archive and nobody posts again, only the operator's confirmation covers them, as it does for later loads.

The reader's end of a lost range and the erased backlog still used today's `max_future` by themselves. They ask `LostTimes` now, which has the greatest that it ever was.

**Tests.** `LosslessTwinTest`, `PostsAfterBackupTest`, `RestoreGapTest` and `KafkaGapsTest`. The fault workload now closes a gap after its load, as the guide says.

**Cost.** After a load of just the gap's range, values stay `degraded` until the next hour is loaded too, or the gap is closed.
