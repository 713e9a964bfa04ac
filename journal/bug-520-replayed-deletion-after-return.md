# A replay can misplace a deletion and the return that followed it

**Who found it.** An engineer (a model), while giving rejects [their keys](bug-025-deletion-not-applied.md). It is still open.

**How it showed.** A `__deleted` row was rejected. A row with its key and an earlier time followed, and was stored. After the replay the entity was `missing`, on three real nodes.
That is marked until the team closes the `deletion` gap, and plain afterwards.

The other way round, a rejected return with an earlier time only corrects history if it was read together with its deletion and its timestamp is the earlier too. Nothing marks that.

**Cause.** Deletions go by the order of arrival, and a replay's record arrives last. Stored rows have no offsets, so the replay has only timestamps and instants to place it by.

**Left to try.** The replay could store the rows that followed the deletion again, along with it. It must tell those from the key's earlier rows by stamps alone, and a wrong guess would revive a deleted entity.
For the second case, the reader could note in a reject that its key had just been deleted.

**Test.** `DeletionsTest.aReplayedDeletionSparesAReturnThatTheStreamHasStored` and the one after it are expected to fail.
