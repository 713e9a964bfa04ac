# A score on a cold core

## The problem

On `harrow` a request cost 600 to 700 µs, of which the HTTP loops took 320. The profile was flat, and the same code ran three to five times as fast in a loop of
its own. Single field reads showed as 2 to 3 µs each. Every request woke a core twice, once for its socket and once for its disk, and found its caches cold.

Unless they say otherwise, these figures are from three nodes on ten cores of a shared machine, with a load of 40 to 70, and 2,400 borrowers. They are rough, so
options took turns every 4 s within one run.

| µs a request, at 6,000 a second | |
|---|---|
| HTTP loops: the evaluator 120, of which folds 45; sockets, TLS and HTTP 65; `io_submit` 43; `mincore` 15; the rest | 321 |
| The optimizing compiler, still at work after a minute | 71 |
| Kafka, and applying its rows | 88 |
| Peers, the registry and the logs, which cost by the second more than by the request | 131 |
| Flushes, merges and the collector | 60 |

## Fewer loops, not slower ones

| The loops' µs a request | Three turns |
|---|---|
| Two loops a node, at 6,000 requests/s | 269, 278, 285 |
| Those, beginning a round at most every 1 ms | 280, 278, 277 |
| Every 2 ms, which halved the wake-ups and added 2 ms to the median | 237, 285, 271 |
| One loop | 244, 250, 228 |
| Six loops a node, at 8,000 requests/s | 365, 344, 378 |
| Two | 298, 301, 305 |
| **One** | 248, 237, 251 |

We had expected the wake-ups themselves to be the cost, and lingering to be the cure. It gained nothing that we could measure. What pays is a core that keeps
running the same code.

A fixed small number of loops would cap a node, so `Crew` keeps them between 45% and 65% busy, and idle connections move. Busy means time by the clock, so a loop that
is kept from its core counts as busy too. On this machine that kept two or three at work, and gave up much of the gain. A first rule added a loop after any one bad
tenth of a second, and never got below four.

That band held a trap. A load that kept one loop half busy took a second loop in a burst, cost more there, and so never fell under the 45% that would let it go.
Two loops now become one under 60%. Larger crews keep the old mark, since their shares are uneven. In one run of `harrow` at 10,000 requests/s, two nodes differed only in this,
and both took a second loop in the same burst. One gave it back within 10 s, and its loops then took 152 to 161 µs a request. The other kept it to the end, and took 173 to 191.
Before the burst they were within 3%. We did not measure latency for each node.

## Smaller steps

| Step | Why |
|---|---|
| A score lists its reads once, before it starts, and a round's go out in one call | It listed them twice, and left the first time through an exception. |
| No `mincore` for an entity whose place the node's cache knows | The page cache lacked it then, and direct reads do not put it there. 15 µs became about 2. |
| All runs of a load that is not merged yet are fetched | On separate machines at 40,000 requests/s, workers took 8% of a node. They then took 0.6%, with the next step. |
| A block that nobody foresaw is another batch | A range that is wanted twice still goes to the page cache, or a hot borrower would never warm it. |
| While reads go to the disk, a loop asks about an index page afresh | Pages that had been evicted since the last yes stalled the loop in a fault. |

A request now makes 2.0 reads: 0.72 of a summary, 0.73 of open runs, 0.30 of stored rows and 0.09 of indexes, as the loops counted them, and the rest for others.

## What failed

- **Touching a plan's arrays first,** so that their misses overlap: 320, 352, 318 and 279 µs with it, and 324, 305, 344 and 284 without. The touches cost what the folds saved.
- **Not asking about a file whose pages were nearly always missing.** An entity that the page cache had served once then went to the disk.
- **Huge pages for the node's cache** were not tried. The misses that they might save are about 5 µs, and finding a page can stall a loop.

## One node in three had no vectors

Its rehearsal never ended. We first guessed that a busy compiler dropped the kernels from its queue, and made the rehearsal persist, to no effect. Beside a running `javac`,
2 JVMs of 10 did the same. With a long queue, they had compiled `addSums` straight from the tier that gathers no profile. A call on the loop's accumulator then stayed
virtual, and each vector was allocated. `-XX:Tier3DelayOn=1000000` cured it in 40 of 40, but slows every cold start. The kernels now call methods only on vectors whose class
is evident, and a test compiles them with profiles turned off.

## The hot borrower

With `--hot` at 4,000 requests/s, its requests took about 4.4 ms of CPU each. One run each, on the shared machine:

- A dense set of distinct values is now a bitmap, in memory and in checkpoints. That was in place before the first run, so its gain is not measured.
- Nothing of it stayed remembered, since the table had shrunk with the slice to 64 slots. Such borrowers now have a table of their own, which does not shrink, as
  they do not. That brought it to 3.5 ms, and the work of the `slow` threads to a quarter. A full-size node's shared table was never that small, so it gains less.
- Its p99 was 67 and 177 ms, where that of all requests was 40 and 94. The machine decided those.
- A third of what is left is finding its blocks, and loading those among whose times an unsettled row falls.

## The collector set the p99

G1 never met its goal of 5 ms, and so kept the young generation at its least, a twentieth of the heap. On separate machines at 40,000 requests/s it paused every 0.65 s for
8.6 ms, of which copying took 1. That is 1.4% of the time, so it was the p99. The young generation now has at least 30% of a heap of 1 GiB or more.
`standard` with 50,000 borrowers at 9,000 requests/s, on nodes of 2 cores, one run each:

| | Pauses in 30 s | Their mean, ms | Share of the time | p99 ms | p99.9 ms | Per CPU-second |
|---|---|---|---|---|---|---|
| `11d870b` | 46-68 | 16 | 2.5-3.6% | 14.7 | 28 | 2,723 |
| Before | 46-55 | 11-13 | 2.0-2.3% | 23.1 | 50 | 2,439 |
| **After** | 10-11 | 20-22 | 0.7% | 10.9 | 16 | 2,628 |

## What is left

The kernel takes a third of the loops' time, mostly for two reads and one send, and folds a fifth. Neither has a step left that is worth over a few percent.
