# A replayed deletion takes away a row that came back after it

**Who found it.** An engineer (a model), while giving rejects [their keys](bug-025-deletion-not-applied.md). It is still open.

**How it showed.** A `__deleted` row was rejected. A row with its key and an earlier time followed, and was stored. After the replay the entity was `missing`, on three real nodes.
That is marked until the team closes the `deletion` gap, and plain afterwards.

**Cause.** Deletions go by the order of arrival, and a replay's arrives last.

**Left to try.** The replay could store the rows that followed the deletion again, along with it. It must tell those from the key's earlier rows by stamps alone, and a wrong guess would revive a deleted entity.

**Test.** `DeletionsTest.aReplayedDeletionSparesAReturnThatTheStreamHasStored` is expected to fail.
