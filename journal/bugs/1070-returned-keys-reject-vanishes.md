# A returned key's malformed record vanished

**Found by** a tester (a model).

**How it showed.** The producer's clock was a minute slow. Its good record counted, but a newer, malformed one left no reject and no mark.

**Cause.** The fix of 773 dropped a reject by its timestamp, while good rows went by their event time alone.

**Fix.** `ErasedBacklog` judges both. After each erasure a reader asks where its partitions end, and what lies beyond is later. A stored watermark says the same after a restart. Only otherwise does the timestamp decide, and the erasure's marks then widen over the dropped row. A reject that is kept stores that it is later, so no list or purge takes it.

**Not chosen.** Keeping every partition's end in the erasure takes kilobytes of catalog for each key, fails while a broker is down, and lacks the topics of later tables. A mark of the record's own would store the key again.

**Test.** `ErasureReachTest.aReturnedKeysRecordsCountThoughTheirProducersClockIsSlow`.

**Cost.** One request to each broker after an erasure, and a look into a table of hashes for each row. A returned key's good row is now dropped and marked if it is stamped before the erasure and lies in a backlog that spans it.
