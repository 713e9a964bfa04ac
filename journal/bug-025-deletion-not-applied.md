# Some deletions did nothing, unreported

**Showed:** a view kept a deleted value if its row was dated after the tombstone, had been imported, or if another field of the deletion was
refused. After a restart, a tombstone with a key such as `user:7` deleted an entity of that name.

**Cause:** the null row was dated with no look at the entity's rows. Fields were read in order, and Debezium's mark comes last. What the keys look
like was known only in memory.

**Fix:** the reader asks the shard for the entity's later rows, adds those still on their way, and writes a null row for each, moved past any load or
patch that has its time. A record that fails is read again for its marks alone, and a deletion then for its identity alone. The catalog remembers
that keys were not entities.

**Test:** `DeletionsTest`.

**Cost:** a round with deletions in a view waits for one call to their shards. A bad record is parsed twice.

**Attempt to break it.** A tester (a model) let a reader fall behind, and deleted in bulk. Both broke the first fix:

- A tombstone that was read late nulled whatever had come since: a load in which the entity was back, or a row sent over HTTP. A deletion now
  acts only on what can't have known of it, going by when its record was written. Where the order is unknown it is rejected, and so marked.
- 30,000 tombstones held their partition up for 10 s, against 1.3 s before the fix. A round's deletions now take one call to each shard
  (`PendingDeletions`). `DeletionsTest` shows their order, but not the time.
