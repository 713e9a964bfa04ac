# A row lost a field that was added while it was on its way

**Found by** a tester (a model).

**How it showed.** A producer already sent `b` when an apply declared it. With a follower paused for 1.3 s, 15 of 60 rows read as a plain `missing`, and scored 0 for 7. With no fault and
a producer's clock 3 s ahead, 6 of 235 did.

**Cause.** A field counts as whole from a second after its apply, or after the newest stored event. That second bounds when a node reads a row by the old definition, but not when the row is accepted.
And the newest event is asked for before the apply, so rows that are dated ahead could pass it.

**Fix.**

- A streamed write says how many fields its reader knew, and no copy stores it once a further one is whole. HTTP then answers `outcome_unknown`, which clients retry. A topic is read again.
- So a streamed null is in doubt if it was accepted before then, whatever its event time.
- If the newest event is dated ahead, the field is whole only a second after it. At first that held only up to a minute ahead, which the tester broke with two.

**Test.** `AddedFieldTest` holds a write on its way. `HttpIngestTest.aNewFieldIsNotAvailableWhereAnEarlyEventLostIt` shows the second.

**Cost.** A new version of the shard log's entries, one byte longer.

**Still open, by reading.** A source's window can lack the field of an event that is accepted within that second, and dated further ahead than any before it. Closing that takes a second registry entry before each
such apply, to stop those rows while the shards are asked. No test can hit the moment reliably.
