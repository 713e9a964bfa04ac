# A row whose entity is set to null counted for good

**Who found it.** A tester (a model).

**How it showed.** Under `skip_without_key` and `fixed_entity`, `UPDATE ... SET merchant = NULL` was skipped, and with `whole_deletions` so was the row's deletion. The sum was a plain 9,100 for 100.

**Cause.** A flattened update to null is the same record as an insertion with null. Only the row's earlier record tells them apart, and that is in the shard of an entity which the update does not name.

**Fix.** Every shard gets such a record, as an unlinking. In a table with both lines, `RowOwners` notes which entity has each id, or in a view each record key, and turns the unlinking into that row's deletion.
Where the id matches and the key does not, or a view lacks `keyed_by_row`, it may be another row, so the value is marked. Both children of a split keep all notes, and a purge takes an erased entity's.

**Not chosen.** Rejecting every keyless change marks a whole table whose rows rightly have no key. Storing the unlinkings would cost each read a look-up for every row, and each shard a copy of all of them.

**Left.** An unlinking finds only what its shard has noted. It misses a row that was stored before 0.5.0 or before the table had both lines, and [one of a view whose keys name no row](1333-unlinking-in-a-view-without-row-keys.md).
It misses one that is stored later, by a replay or from another partition. A view's loaded rows have no key, and a source's keep the last word, as against any deletion. A keyless record whose id is bad is only skipped.

**Cost.** Such a table stores a note for each row, which no retention frees. A keyless record is a look-up in every shard, and ends the trust in `partitioner: furrow`.

**Tests.** `TopicMishapsTest.aRowWhoseEntityIsSetToNullStopsCounting`, `UnlinkedEventsTest`, and `UnlinkedRowsTest`, whose last two cases are known bugs.
