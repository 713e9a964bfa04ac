# A reject's mark kept a purged key

**Found by** `ErasureReachTest.aReplayBringsBackNoRowThatIsDatedAhead`, which failed once on a busy machine.

**How it showed.** A malformed record was dated ahead, and its key was erased just after the reject was filed. A file of marks had the key after every purge.

**Cause.** The mark reached its shard after the erasure, and so passed for a new one. Shards dropped only rows that were under way.

**Fix.** They drop such marks too. A reader that knows of the erasure says in the mark that its record is later, as it does for a row.

**Test.** `ErasedMarksTest`.
