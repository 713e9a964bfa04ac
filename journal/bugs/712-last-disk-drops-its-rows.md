# A recovery dropped rows that the last disk had, or stopped at them

**Found by** a tester (a model), among the known issues.

**How it showed.** Two disks of three were lost while the third's registry log was behind its shards. The recovery dropped the acknowledged rows in between. If a store had flushed them, the survivor stopped for good.

**Cause.** The recovery went by the registry's log alone. [Moving its positions up to the stores'](012-two-disks-of-three.md#copies-that-were-ahead) had been ruled out, since the rows may rest on tables, fields, epochs and splits that only lost entries defined.

**Fix.** The disk now has those too. From level 5 on, each node of a cluster of two or three keeps the newest catalog that it was fed, and no manifest changes before that is synced.
A recovery takes that catalog whole, and each shard's position from the survivor's stores and write-ahead log. Entries whose cut never arrived get one in the lost time, which keeps them within their deadlines.

A load that the log lacks, and of which one shard may lack rows, is reverted by the recovery, and must be sent again. It used to stop the survivor.

**Failed attempt.** The replacement had to be a ruling's first change. Once an outage's record came before it, the recovery was refused, and the survivor stopped. `LastDiskTest` showed that.

**Not chosen.** Keeping only the changes since the log's end. The chain breaks whenever a node is fed a whole catalog, and does not fit a log that ends in entries which were never committed.

**What is left.**

- If a shard lacks what was accepted by a later catalog, that is taken only when a store has flushed under it, and no change since the log rests on rows: a split, a model, a baseline, a gate's result, a page of the annex, or a load that a purge has passed. None of those can be taken back, so such a store still stops. `SalvageTest.soItDoesIfThatCatalogOrderedASplit` is expected to fail.
- The disk can't tell an entry that the others acknowledged from one that they refused in an epoch which it never heard of. Both are kept, under the recovery's gap.
- In a larger cluster other copies survive and may disagree, so it still goes by the log. It would have to fence and ask every node before its first entry, which was not built. `SalvageTest.aLargerCluster…` is expected to fail.
- A store that comes from a peer can be ahead of the feed for a moment. A definition in that moment, with both other disks lost in it, is not covered.

**Tests.** `SalvageTest`; `LastDiskTest`, which had expected the row to be gone.

**Cost.** In such a cluster, a flush that follows a change of the catalog first waits for it to be encoded and synced. Otherwise it writes [at most a megabyte a second](1141-kept-catalog-is-seconds-old.md). One new change, two new steps of the ledger, and a field of an epoch.
