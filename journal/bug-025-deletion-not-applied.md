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

**Second attempt.** A tester (a model) mixed Debezium's deletions with loads, and found two faults that pull against each other. Both came from giving
a deletion an event time, when what matters is the order of arrival.

- A loaded row that was deleted, and inserted again with its old time, stayed null and plain: the nulls past the load are the newer. So did a row that followed
  its tombstone. A reader's memory of such nulls, with a gap, only marked the first case, and not after a change of reader.
- A load that ended before a deletion, but was published after it, hid the nulls and brought the value back. A second row of nulls, at the time when the deletion
  was written, cured that, but then every row that was inserted again with its old time stayed null. So it was undone.

**Fix of both.** That second row is back, but nulls that are dated after their row now have a `Stamp`, so the store can tell them from data. One rule, in
`ValueFinder`, did the rest: a deletion hid what came before it, and gave way to a later row with the old time or a newer one. Rows of one instant need an order too, so a
tombstone and the records of a `keyed_by_entity` view are stamped with their partition and offset. No reader remembers anything, and the gap is gone.

We rejected two other ways. Taking the nulls back shows the load's value, which need not be the inserted one. Dating the new row anew defeats `ttl`, and hides its corrections.

**Test:** `DeletionsTest` has the three cases, which failed before, and `DeletedRowsTest` the orders of arrival.

**Cost:** a `__deleted` row is stored twice, and a keyed view's row has one more column. A read of a deleted entity searches up to three times; not measured. Nulls that an
earlier release stored have no stamp, and hide as they did.

**Third attempt.** A tester (a model) fed a view from a topic by day, and loaded each day's rows at night. The load of the deletion's day rightly lacked the entity, hid the stamped nulls, and so
brought back the row of the night before. Now no load hides a deletion. One that ran past it has the last word only on its own rows and range. `DeletedRowsTest.aLaterLoadOfOtherTimesDoesNotBringTheRowBack`
shows it. The cost: in a view with both loads and a stream, each read also probes the streamed runs that are newer than its row; not measured.

**Fourth attempt.** A tester (a model) replaced rows by a deletion and a newer insertion, in different partitions. The stamps had brought a race: a tenth of the entities stayed null, since the new row
was stored between the reader's question and its nulls. The deletion of one row now spares any later row, whenever that came: `DeletedRowsTest.theDeletionOfARowSparesALaterOneThatAnotherReaderStoredJustBefore`.

The tester also found that the stamps kept later batches from their work. A load could not correct a row that had come back, and a reload or patch nulled a row whose deletion a load had overruled. Now a load that is
published after a row's return decides as usual, and an overruled deletion stays so. `DeletedRowsTest` has both. The price: a snapshot that is taken before a deletion and a return with the old time, but published after them,
shows its own value, as it does over any streamed correction. It is the same bytes as a correcting load. A check of random histories that wants the topic's value there fails for 7 of 120 entities, all of that kind.

**Fifth attempt: one rule.** A tester (a model) found three more histories, so the cases gave way to a rule. A deleted entity has no values until a row, or a load past the deletion, brings it back. From then on the usual rules
apply, to what has come since. `Aftermath` finds that moment, and `ValueFinder` does an ordinary search from it. `DeletionModelTest` compares random histories with that rule, at every instant, and again after merges and a restart.

| What showed | Cause | Now |
|---|---|---|
| After a snapshot that lacked the entity, reloading its old day revived it. | Any load past the deletion overruled it. | Only one that has the entity does. |
| A stream that caught up with a deletion and an insertion undid a load. | The store knew only when the insertion was accepted. | The reader stamps a row that a load has overtaken (`LateRows`). |
| A deletion that was read late hid a later patch of a loaded row. Found by reading. | Its nulls were moved past the load. | They are not, if a newer patch has the row. |
| A recreated topic's tombstone gave way to a record of the old topic. | Only offsets were compared. | The record must also not have come earlier. |
| A keyed entity that came back with an earlier time stayed null. | The search stopped at the deleted row. | It lists what came since the deletion, which needs no older runs. |
| An older load undid a replayed deletion. | It had no second row of nulls. | It has, unless a batch has the entity. |

`DeletedRowsTest` and `DeletionsTest` have them. The cost: a read of a deleted entity, or of one that is back with an old time, lists its rows since the deletion; not measured.

That check of 7 in 120 asks too much. Its load is published after the insertion and owns its time, so the load wins, as it does over any streamed row, and did in 0.2.0.

**Still open without keys.** Unless the view is `keyed_by_entity`, a row that is inserted again dated before the deleted one stays null. Counting it was rejected: it is the same bytes as a correction of an older row, which must not
revive a deleted entity. `DeletedRowsTest.soDoesOneWithoutItsEntityForAKey` is expected to fail.

**Still open for a row on its way.** If a load is published after a reader has taken an entity's returning row, but before the shard accepts it, that row counts over the load's. The store can't tell it from one that was written just after.
`DeletedRowsTest.aReturningRowThatIsOnItsWayDoesNotUndoALoad` is expected to fail.

**Still open for a recreated topic.** A returning record with an old time stays null if its offset is lower than that of the old topic's tombstone. A stamp does not say which topic it is from.
`DeletedRowsTest.butOneOfALaterTopicDoes` is expected to fail. A fix of either case needs more in the stamp, and its test must then give that.

**Still open for old deletions.** A tester (a model) deleted entities under 0.2.0, and upgraded. A row that followed such a tombstone stayed null, and an older load revived such a `__deleted` row, both unmarked.
Those nulls have no stamp, and are the same bytes as a real row of nulls, for which both answers are right. So no rule can give the right value. Marking both cases would take a look-up for every row that a view's reader or a
load brings, and was not built. Sending a `__deleted` record again stamps it, and a row with the present time passes an old tombstone. `DeletedRowsTest.aTombstoneThatAnEarlierReleaseStoredGivesWayToo` is expected to fail.

**With a lagging stream.** A tester (a model) found two more, both also wrong in `7a663c9`.

- A row was deleted, inserted and deleted again, and all three records were read together. The second deletion took the first one's nulls, still on their way, for a later row, and so left none at its own record's time. An older load
  brought the value back. Such nulls no longer count as rows on their way, at no cost. `DeletionsTest.anOlderLoadDoesNotUndoASecondDeletionThatIsReadWithTheFirst` failed before.
- **Open:** a row follows its tombstone with its old time, and is patched while the stream is behind. The streamed value wins, since `LateRows` looks only at batches that own a range. No fix has been tried.
  `aRowThatFollowsItsTombstoneAndIsReadLateUndoesNoPatch` is expected to fail.
