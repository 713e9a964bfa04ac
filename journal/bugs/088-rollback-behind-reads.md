# One team's reads of the catalog held up everyone's rollbacks

**How it showed.** Eight to twelve connections pipelined `GET /v1/catalog`. A rollback took 10 s, or got no answer in 60.

**Cause.** Every call but a score or a read got a virtual thread at once. Those share one first-come queue, which a change joins again after
each wait.

**Fix.** `Waiters` lets calls that only read into that queue a few at a time. The rest wait in their team's line, which is shed like any
other. Changes, health checks and `/v1/time` start at once. A connection has at most eight such calls under way.

A limit on calls under way would have been simpler, but calls that wait for long would have blocked their team's others. So a call holds its turn
for at most 10 ms after it has started.

**Test.** `WaitersTest`. The reproduction script passes.

**Cost.** One more change of thread for those reads, which can now get 429. While all of them wait, a node starts about 75 a second for each core and team. Speed was not measured.

**Tried since.** A tester (a model) reran the reproduction, and had 60 Feast callers ask one node of two processors while another froze. All 5,137 lookups got 200.

**On a busy machine.** The reproduction's rollback took 5 to 13 s beside 2,000 callers. An engineer (a model) found that it times its probes in the Python process that runs those 2,000 threads. With the callers in four
other processes, at a load average of 55, seven rollbacks took at most 0.2 s each, while the node refused 29,000 of the callers' requests a second. So the wait was the script's own.

Since GETs [wait for a barrier](../stale-listings.md), the unchanged reproduction was run once, at a load average of 220. Its slowest rollback took 0.5 s.
