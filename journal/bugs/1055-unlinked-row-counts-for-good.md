# A row whose entity is set to null counts for good

**Who found it.** A tester (a model).

**How it showed.** Under `skip_without_key` and `fixed_entity`, `UPDATE ... SET merchant = NULL` is skipped, and with `whole_deletions` so is the row's deletion. The sum was a plain 9,100 for 100.

**Cause.** A flattened update to null is the same record as an insertion with null. Only the key's earlier record tells them apart, and that is noted in the shard of an entity which the update does not name.

**Fix.** **Open.** The guide now says that `fixed_entity` rules such an update out, as it does a move to another entity. Without `skip_without_key` the record is a reject, and marks. A fix needs an index from a record's key to its entity, across shards, and would mend a false `fixed_entity` too.

**Failed attempts.** Two were ruled out by reasoning, and the index was not built. Rejecting every keyless change marks a whole table whose rows rightly have no key. Refusing the two lines together leaves such a table no definition.

**Tests.** `TopicMishapsTest.aRowWhoseEntityIsSetToNullStopsCounting`, which is expected to fail.
