# A change feed showed a transaction in part

**Found by** testers (models), with the real connector.

**How it showed.** A row of 9,000 that was redated or booked again gave a plain 100 or 18,100 for 9,100, and that instant replayed so. A reload could count beside the rows that its `TRUNCATE` ended.

**Cause.** Each partition was read by itself, often by another node, and rows were written as they came.

**Fix.** One reader gives each shard [whole transactions](../whole-transactions.md), a heartbeat at a time. Any other write marks the shard. A row that moves between shards can still count for both entities at one instant.

**Tests.** Four cases of `MirrorRowsTest`, of which one had been a known bug, `DatabaseModelTest`, `ConsumersTest` and `DebeziumDrawTest`.

**Cost.** Changes show about 0.3 s after the next heartbeat, one node reads the topic, and level 7 has one more kind of stamp.
