# A repeated erasure takes the rows of a key that had come back

**Found by** a tester (a model). **Not fixed.**

**How it shows.** A borrower is erased and comes back while one node is down. The registry is recovered from that node. The operator sends the new row again, and the confirmation erases it.

**Cause.** An erasure has one time, which says both what it takes and from which instant. A repeated one has the confirmation's. Sending the row once more does not help, since it is dated before that.

**Ways that were weighed, and not built.**

| | Why not |
|---|---|
| Keeping the erasure's own time | Instants that were answered since the recovery would change, and a purge since then has passed it by. |
| Repeating erasures before rows are sent again | The row is dated before that too. |
| A second time, before which reads get 410 | This should work. But caches, summaries and purges all take an erasure's time to be later than what they have seen. |

**Test.** `LostWithdrawalsTest`, expected to fail.
