# An entity's untimed deletion takes a later row in a grown topic

**Who found it.** `DatabaseModelTest`, in seeds 192 and 803 of 1,000 of `CONNECTOR_KEYED_BY_ENTITY`.

**How it showed.** Records had their rows' times as timestamps. An entity was deleted, the topic grew, and the entity returned in another partition. It was a plain `missing`.

**Cause.** An entity's deletion takes rows of any time, but `ViewAppender.judgeReturns` doubts only those that are dated before it. A read tries two orders, and without timestamps both may be wrong.

**Fix.** `UntimedDeletions` marks a read where such a deletion and a row have no order. A record that is known to follow both ends the mark, as does a later post, or a later load of the row's time.

**Cost.** One more pass over the notes that a read of a deleted entity has fetched already.

**Test.** `anEntitysUntimedDeletionTakesNoRowOfAnotherPartitionUnmarked`, with both seeds.
