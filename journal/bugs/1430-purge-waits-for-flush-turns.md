# A purge waited for copies to flush by turns

**Found by** an engineer (a model), in thread dumps taken for [1201](1201-nightly-starves-and-piles-up.md).

**How it showed.** On one node with 12 shards and steady writes, `nightly` took 11.8 s and answered with the erasure still unpurged, in one of two tries.

**Cause.** The node saved its stores and only then closed the log's file, which got more records meanwhile. So the copies had to flush again, which the log asks of a sixteenth of them every 2 s.
After 10 s the node called itself held up, and `nightly` went on without the purge.

**Fix.** While a purge waits for a file of the log, all copies that need it flush together. The earlier saves are gone. The same two tries took 3.5 and 2.7 s, and both purged.

**Tests.** `FlushTurnsTest` and `WriteAheadLogTest` have the two halves. Neither compiles without the fix, so only the tries above were seen to fail.

**Cost.** A copy that can't apply its entries is asked to save every 2 s while a purge waits for it.
