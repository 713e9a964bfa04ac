# A table that was truncated and filled again counted twice

**Found by** a tester (a model), in a record of calls under faults.

**How it showed.** For about a second after each reload, a score was a plain 9,100 where the database had 9,000 and then 100. That instant replayed so for good.

**Cause.** The new rows are stored at once, and the old ones go only with the sweep. Meanwhile just the watermark stood still, which shows after 5 s.

**Fix.** A shard knows between which instants it had a reset that was not swept, and its values at those instants are `degraded`. A snapshot counts from its first row. Rows that are read from another partition before the `TRUNCATE` are still not marked; see [the proof](../change-feed-proof.md).

**Test.** `MirrorRowsTest.aReloadIsMarkedUntilTheOldRowsAreGone`.

**Cost.** A snapshot that changes nothing marks values too, from its start. A read of a mirror has one more look-up in memory.
