# Before the finish, a node wrote spills that 0.5.0 could not read

**Found by** a tester (a model). After a write of 1,000 rows and a backup, a node that went back to 0.5.0 never got ready, an old node could not be rebuilt, and 0.5.0 could not restore that backup.

**Cause.** A run of rows becomes one batch of a spill. 0.6.0 doubled a run to 256 rows for speed, and nobody saw that this was a format. 0.5.0 reads a batch into arrays of 128.

**Fix.** `SpilledBatch.mostRows` gives the limit of each level, and runs keep to it. A store that opens below level 6 and finds a longer batch flushes its tails, which deletes the spills. Every later save,
and so every backup and loan, follows that flush. Cutting a run in two as it is spilled was weighed: a batch's texts must come just before it, and they are listed by column.

**Cost.** None from level 6 on. Below it, runs are half as long, and a node that comes from 0.6.0 may flush once.

**Tests.** `SpillLevelsTest`. `GoingBackTest` has the real 0.5.0 and 0.6.0 read what this build wrote from writes of 1 to 3,000 rows and 1 to 70 fields: in their own folders, from upgraded peers and in a backup.
It has no topic, archive or change feed.
