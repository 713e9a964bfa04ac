# A client's own retry undid another client's correction

**Who found it.** A model, while fixing [a node's own repeats](950-failover-repeats-accepted-write.md).

**How it showed.** A write was stored, and its answer was lost or was `outcome_unknown`. Another client corrected the row. The first client then tried again by itself, and the old value was back, unmarked.

**Cause.** A deadline keeps an attempt from landing late, but nothing said that two attempts were one call.

**Fix.** From level 5 on, each HTTP write has an id: its caller's `Furrow-Write-Id` with its path and body, or else one that the node makes. A store saves the ids of its last writes with its rows, so they pass through restarts, copies, backups and splits.
An entry with a known id stores nothing, and gets the first one's acceptance time. A retry says when the call began. If the store has forgotten ids as old, it stores nothing and the answer is `outcome_unknown`.

| Rejected | Why |
|---|---|
| Use `Idempotency-Key` | Rows ignored it in 0.4.0. A program that sends one `Request` again after a correction would lose that write. |
| Store a retry only where its rows have no newer version | It needs a look-up for each row, perhaps in the archive, and a client knows the time only to some seconds. |
| Keep ids for a fixed time | Memory would grow with the rate of writes. |

**Tests.** `AwkwardCallersTest.aClientsOwnRetryLeavesAnotherClientsCorrection`, `test_writes.py`, `WriteIdsTest`, and `ShardHostTest` for failovers and splits.

**Cost.** A checksum of each body, and on each copy a scan of up to 9,216 ids for each HTTP write. They take up to 216 KiB of a busy shard's heap and manifest, and its retries as much again.
