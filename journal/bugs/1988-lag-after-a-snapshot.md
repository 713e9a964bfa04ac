# A change feed lagged for seconds after a short snapshot

**Found by** the promise check, whose reads lagged by up to 7.6 s without a fault.

**Cause.** The report of a sweep changes the table's record, and that restarted its whole reader. The new one read the notifications and the proof again, and then waited for a fresh heartbeat. Release 0.6.0 restarted too, but had no proof to check.

**Fix.** The connector's watch outlives a sweep.

| Build | Greatest lag after each of 8 snapshots, in s | Median |
|---|---|---|
| 0.6.0 | 2.8 to 5.0 | 3.3 |
| Before | 2.9 to 4.4 | 3.6 |
| After | 2.3 to 3.2 | 2.5 |

That is one run each, on one node and three shared cores, with a made-up connector and two heartbeats a second. "Before" already had whole transactions. The snapshots of 0.6.0's run took 0.2 s longer, so this release had cost it about 0.5 s.
What is left is two heartbeats, each with a probe of the partitions' ends, and the sweep between them.

**Test.** None, since no test may hold the product to a time. The promise check's `changes` ran again with the same two seeds, and no read lagged in either.
Seed 79103 passed. Seed 79101 **failed** on two values of one read, which were `degraded` and had a `TRUNCATE`'s old rows beside a new one. The reference allows that and the checker does not, and I left the checker as it is.
