# A topic without its snapshot passed for an empty table

**Found by** a tester (a model), with the real connector.

**How it showed.** The topic was made again after the snapshot, and a new table had a plain 0 for 9,100. A recreated topic of notifications hid a snapshot likewise.

**Cause.** The notifications were trusted, and never compared with the topic. A consumer that was at its end never noticed a new topic.

**Fix.** The snapshot's rows are counted against `total_rows_scanned`, and a row without a notification is a break. Each look at a topic's end checks its id. See [the proof](../change-feed-proof.md).

**Tests.** `ProverTest.aTopicThatLacksRowsOfItsSnapshotBreaksItBeyondThatSnapshot`, and two cases of `DebeziumProofTest`.

**Cost.** One node reads each snapshot twice. A snapshot's first row waits up to half a second for its notification.
