# A shard dropped a record that was sent just after an erasure

**Found by** reading, and shown on one store.

**How it showed.** A returned key's record was stamped with its event time, and its reader had yet to hear of the erasure. The shard dropped the row and passed its offset.

**Cause.** [Bug 1072's fix](1072-erased-row-dated-ahead-comes-back.md) had the shard guess from the earliest time at which the record could have been written. Nor could a shard widen the erasure's marks.

**Fix.** The shard turns the whole write down. Its reader reads the records again, and judges them by the one rule in `ErasedBacklog`. Rejects' marks go the same way.

**Tests.** `ErasedViewsTest.aRecordWhoseReaderHadNotHeardOfTheErasureIsReadAgain`; `ErasureReachTest` races records with erasures.

**Cost.** That feed starts again, and waits until its node has heard of the erasure.
