# An entity's untimed deletion takes a later row in a grown topic

**Who found it.** `DatabaseModelTest`, in seeds 192 and 803 of 1,000 of `CONNECTOR_KEYED_BY_ENTITY`.

**How it showed.** Records had their rows' times as timestamps. An entity was deleted, the topic grew, and the entity returned in another partition. It was a plain `missing`.

**Cause.** In 192, it seems, `ViewAppender.judgeReturns` doubts only rows dated before a deletion, though an entity's takes later ones too. In 803 a load ended the mark, which is not traced.

**Fix.** **Open**, with no attempt yet.

**Test.** `anEntitysUntimedDeletionTakesNoRowOfAnotherPartitionUnmarked`, which is expected to fail.
