# A view's replayed reject undid a later correction across a broker's truncation

**Found by** a tester (a model), from the limit of [980](980-changes-dropped-after-broker-restore.md). Both ways round, the replay left a plain 9,000 for 90.

**Cause.** A replayed record was placed by its epoch and offset, which a broker that is put back gives out again.

**Fix.** Once a table has had a `truncation` or `unchecked` gap, a replayed record counts as one of another log, as after a recreated topic. Only rejects that were filed between the same two such gaps are compared by offset.
Beside any other record it wins if that was stored before it was written. Otherwise it stays `conflicting` and keeps its mark, as in a plain source.

**Not chosen.** Counting put-backs in every provenance costs each record a field. Deciding by timestamps would let a producer's wrong clock reorder one partition.

**Test.** `TopicMishapsTest.aReplayKeepsTheLaterRecordOfAView…`.

**Cost.** In such a table, a reject that a later record has replaced must be discarded, where a replay used to drop it.
