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

**Second attempt.** A tester (a model) mixed Debezium's deletions with loads, and found two faults that pull against each other. Both come from giving
a deletion an event time, when what matters is the order of arrival.

- A loaded row that was deleted, and inserted again with its old time, stayed null and plain: the nulls past the load are the newer. A reader now remembers its last
  50,000 such entities (`LaterNulls`), and opens a `deletion` gap when one has a hidden row. It does not take the nulls back, since the load's value
  would show, and that need not be the inserted one. **Still open** if the reader changes in between, or the row comes over HTTP or as a patch
  (`DeletionsTest.soIsOneWhoseDeletionAnotherReaderApplied`). The store can't tell these nulls from a real row of nulls.
- **Still open:** a load that ends before a deletion, but is published after it, hides the nulls and brings the value back, unmarked
  (`aLoadThatEndsBeforeADeletionDoesNotUndoItUnmarked`). We tried a second row of nulls at the time when the deletion was written. That test then passed, but two others
  failed: every row that was inserted again with its old time stayed null, with no load at all. So it was undone. A gap at publication was not tried. It would mark
  the whole view after most nightly loads, and after a load that repairs rows of nulls.

**Also open.** A tester (a model) found that a row which follows its tombstone with its old time stays null, unmarked, since `PendingDeletions` does not remember a tombstone's own nulls.
No fix has been tried. `aRowThatFollowsItsTombstoneWithItsOldTimeCountsOrIsMarked` is expected to fail.
