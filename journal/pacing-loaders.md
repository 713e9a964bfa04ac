# Pacing loaders

## The problem

During a backfill of 2 B rows, scoring's p99 was 100-500 ms. Parsing, comparison and compaction already ran at nice 10. But a load's
rows share the shards' logs with the streams, so the threads that receive, log, apply and flush them cannot yield: scoring waits
for the same threads. The only place where a load is alone is its entrance.

All runs below are the standard shape at full size, 40,000 requests/s and 300,000 events/s on three nodes of 4 cores, with
`furrow bench --shape load --url ...` in place of its backfill. Unpaced, on separate machines, that loader got 2.5 M rows/s.
The p99 was 1 s, and 1-6% of requests missed.

## What to watch

| Signal | Result |
|---|---|
| The process's CPU, under 70% | Built first, and useless on separate machines. They were full at 65%, since the network took 0.6-0.9 of the 4 cores outside the process. The p99 stayed at 0.1-1 s. |
| How late the pacer's own sleeps end | Logged, not used. It rose with the p99, but only from 0.6 to 1.7 ms, and 2-6% of sleeps were late even when all was well. |
| The machine's CPU, or the process's if higher | Chosen, at 75%. |

The limit came from one run at fixed paces. The slowest of the three machines decided the p99, in windows of 5 s:

| Its CPU | p99, ms |
|---|---|
| 73-79% | 10-38 |
| 83-91% | 17-83 |
| 93-97% | 78-139 |

The pace is reviewed four times a second: down by a fifth when over the limit, else up by the spare share. At first it rose whenever
a write had waited. One chunk's parts always wait for each other, so a node that got few chunks raised its pace to fifty times what it
used. Now the pace stays within twice what was admitted.

## Where to wait

At the node that receives the call, between one shard's part and the next. Waiting at each shard's primary would hear every busy
node directly, but a write that is held there runs into its sender's time-out. We rely instead on a loader's threads piling up at the
slowest node. They did: with one node at its floor of 160,000 rows/s, another that would have taken far more got about as many.
A loader that talks only to an idle node is not slowed.

## Results

Two runs of 45 s on one shared machine, with pinned nodes:

| Loaded rows/s | p99, ms | Worst 5 s, ms | Misses |
|---|---|---|---|
| 1.4 M | 13.3 | 115 | 0 |
| 2.4 M | 13.0 | 53 | 0 |

On the separate machines **the goal of 15 ms was missed.** That one run had the yielding flushes below, and a pace that could still run away. Two of the machines were 70-95% busy with the loader at its floor,
and the p99 of a window was 11-48 ms before the loader began and 12-109 ms with it. No request missed.

Flushes at nice 10, with time slices of 20 ms for all yielding threads, gave 10.2 ms at 2.0 M rows/s and a worst window of 12 ms.
That is one run. It was [not kept](../experiments/write-path), because a flush that starves on a saturated node stops the log from being
applied, and that case was not tried.
