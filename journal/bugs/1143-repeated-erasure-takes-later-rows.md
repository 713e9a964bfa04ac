# A repeated erasure takes the rows of a key that had come back

**Found by** a tester (a model).

**How it shows.** A borrower is erased and comes back while one node is down. The registry is recovered from that node. The operator sends the new row again, and the confirmation erases it.

**Cause.** An erasure had one time, which said both what it takes and from which instant. A repeated one had the confirmation's.

**Fix.** It keeps its own time, which says which rows go. `Erasure.since` is the confirmation's: reads before it get 410, purges before it don't finish it, and the decisions, disclosures and loads' examples up to it go, since they may hold erased values.
No topic is read before the confirmation, so no backlog gets past it.

| Not chosen | Why |
|---|---|
| Keeping only the erasure's own time | Instants that were answered since the recovery would change, and a purge since then has passed it by. |
| Repeating erasures before rows are sent again | The row is dated before that too. |

Without the archive, the operator's `furrow erase` is a new erasure, and takes all that is dated before it.

**Tests.** `LostWithdrawalsTest`; `ErasedViewsTest.anErasureThatIsRepeated…`.

**Cost.** One more field, stored only for a repeated erasure.
