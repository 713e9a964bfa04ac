# Some deletions did nothing, unreported

**Showed:** a view kept a deleted value if its row was dated after the tombstone, had been imported, or if another field of the deletion was
refused. After a restart, a tombstone with a key such as `user:7` deleted an entity of that name.

**Cause:** the null row was dated with no look at the entity's rows. Fields were read in order, and Debezium's mark comes last. What the keys look
like was known only in memory.

**Fix:** the reader asks the shard for the entity's later rows, adds those still on their way, and writes a null row for each, moved past any load or
patch that has its time. A record that fails is read again for its marks alone, and a deletion then for its identity alone. The catalog remembers
that keys were not entities.

**Test:** `DeletionsTest`.

**Cost:** each deletion in a view waits for one call to its shard, so a mass deletion is read more slowly; not measured. A bad record is parsed twice.
