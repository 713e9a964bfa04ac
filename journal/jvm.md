# The collector, the compiler and cold starts

## The problem

On the standard shape at 40,000 requests/s, a node allocated 550 MB/s, and the optimizing compiler was still at work after minutes.
A cold node could not take the full rate. Nodes ran on ZGC, which had [won on latency](baseline.md) at a quarter of that rate.

## The collector

Requests per CPU-second, and p99 in ms. The first trials were one run each, on a shared machine:

| | | |
|---|---|---|
| ZGC | 6,374 | 5.1 |
| Generational Shenandoah | 6,496 | 9.0 |
| G1 with a goal of 5 ms, and a fixed heap in huge pages | 7,703 | 5.3 |

ZGC's heap is shared memory, which got no huge pages there. We concluded that G1 saves a sixth. **That was too much:** on virtual
machines of 8 cores the two then cost the same (6,151, 5,601 and 6,283 against 6,155, 5,989 and 6,263), and ZGC's p99 was lower.

So we ran both collectors, with and without the compiler's limits below, in turn on an idle machine without AVX-512 (`c1428dd`, 60 s
each). The machine grew faster as the runs went on, so compare within a column.

| | First round | Second | Third | p99 ms | Freshness p99 ms |
|---|---|---|---|---|---|
| G1 | 5,707 | 6,740 | 6,750 | 7.9-11.1 | 78-101 |
| ZGC | 5,928 | 6,411 | 6,675 | 5.7-7.7 | 82-96 |
| **G1, less inlining** | 6,646 | 7,178 | 7,220 | 6.9-8.5 | 73-86 |
| ZGC, less inlining | 5,989 | 6,733 | 6,075 | 6.2-9.8 | 79-105 |

G1 with less inlining was the cheapest in every round, by 6 to 11%, and had the freshest stream. Plain ZGC's p99 was 0.6 to 1.7 ms
lower, since G1 pauses for 3-7 ms about once a second. It is a trade, and both are far inside the 15 ms that a lender asked for.
`FURROW_NODE_JAVA_OPTS=-XX:+UseZGC` chooses the other side.

## The compiler

On three nodes of 2 cores at 15,000 requests/s:

| | Compilers' CPU-seconds | Requests per CPU-second |
|---|---|---|
| The JVM's defaults | 60 | 6,142-6,723 |
| `FreqInlineSize=150`, `InlineSmallCode=1500` | 44 | 6,568-7,484 |
| Those, `MaxInlineLevel=8` and `LoopUnrollLimit=20`; one run | 38 | 7,891 |
| No uncommon traps, so that nothing is compiled twice | | 4,644-4,748 |

We kept the limits on inlining, and left loops alone because the kernels are loops. An [earlier trial](write-path.md) of tighter limits
had lost, in one pair of runs on a busy machine. Part of the gain is the compiler finishing sooner, which counts for less in a long run.

A tick of 40 ms in place of 20 gained 8%, but took freshness at p99 to 122-145 ms, so it stayed.

## The compiler again, on `harrow`

The compilers took 30 to 50 µs of a request 45 to 85 s after traffic began. In each run below the three nodes had different options (2 cores each, 1,000 borrowers,
10,000 requests/s), and we read each thread's CPU time every 5 s. A row is one node of one run.

| Run | Options | C2's CPU-seconds until 45 s | C2, µs a request at 45-85 s | Serving loops, µs a request at 65-85 s |
|---|---|---|---|---|
| 1 | **As above** | 21.8 | 29 | 143 |
| 1 | Sooner: C1 after 60 calls, and C2 after 500 | 32.0 | 41 | 146 |
| 1 | Sooner and tighter: `FreqInlineSize=70`, `InlineSmallCode=700`, `MaxInlineLevel=6` | 20.4 | 21 | 154 |
| 2 | **As above** | 22.7 | 29 | 141 |
| 2 | `InlineSmallCode=500` | 18.4 | 24 | 146 |
| 2 | Tighter | 15.4 | 19 | 170 on [two loops](cold-caches.md); earlier, on one, 6% over the control |

**We kept the options.** What tighter inlining saves the compiler for a few minutes, the loops lose for good.

We guessed that lower thresholds would get the work over with. They only brought rarer methods in: that node still compiled more than the control after two minutes.
Much of the late work follows a path's first use. In one second, 51 s into the traffic, about 50 optimized methods were thrown away, many of the read path, probably
as the first load was published. The first spill did the same to the write path. A rehearsal of scores reaches neither. By 100 s C2 takes 12 to 18 µs.

**The Remark.** The JVM marks the heap whenever compiled code has grown by 15% of its cache. Both controls did so, 138 and 168 s after they started; the first paused for 52 ms.
With `SweeperThreshold=50` none of the other four did, so heaps of 1 GiB or more now get that. Unlike `-ClassUnloadingWithConcurrentMark`, it still lets old code be freed.
A marking that the heap itself needs pauses as long as before.

**Allocation** is about 48 KB a request: Kafka's threads 29%, serving loops 18%, peer loops 18%, applying 11%, and scraping the metrics 12% of that 8 s profile. Most of it is a batch of events,
copied at each step from the broker to a tail. Collecting it takes under 1% of the CPU, so we left it.

## Why the compiler's second minute stays dear

A fifth look used the compiler's own log, of one node under `harrow`, `fraud` and `hot`. It explains why thresholds never helped.

| Of the optimizing compiler's time, 45 to 85 s into the traffic | |
|---|---|
| The writers of runs and spills, at the first save | 35 to 40% |
| Methods that it had optimized before | A quarter. Over the whole run, two thirds of what was thrown away had met a branch for the first time, in 174 compilations. |
| The page of metrics | 6% |
| The rest | About ten methods a second that had just reached their 5,000th call |

Methods' rates of calls are spread over many powers of ten, so any threshold has about as many crossing it in a given minute. A compilation takes about 45 µs for each byte that it reads, and four fifths of those are inlined.

| Option | Result |
|---|---|
| No loop predicates, unrolling, range-check elimination or speculation on types, and two traps for each method | 33 µs against 36, in one run each, which is noise |
| Only the first compiler for Kafka's client, Ratis and the registry | [Still not taken](serving-loop.md#the-compilers). By one pair of runs, optimizing them pays within minutes. |
| **Only the first compiler for the code that starts a node or writes its metrics** (`RareCode`) | Chosen, since that never pays. Those classes had 0.8 s of the 12 in that span, which is about 2 µs a request, and about 4 s of a start's 30. The totals of two runs can't show so little. |

## The first save

Our runs of `harrow` and `fraud` on a node of two cores stalled 58 s into its traffic, for one to five seconds. We had blamed a merchant that turns busy, and had a rehearsal for it.
But no code of live folds was compiled then, and `harrow` has no merchant.

It was the save that a late row asks for after a minute. All shards get such rows in their first second, so all saved at once, and would have every minute. For two seconds the flushing threads took half a core and the
compiler two thirds of one, and the loops queued. Each shard now has a turn of its own in the minute (`Rounds.saveOf`).
In a run of three nodes, one of the twelve shards then wrote a spill every 5 s. What that does to the slowest requests was not timed by itself.

That also brings a node's first save forward to between 10 and 15 s. **So the benchmark's figure for the compilers falls by work that is done sooner, and not by less work.**

## Cold starts

A node rehearses scores until its compilers are quiet, for at most 15 s, and only then says that it is ready. After a restart of all
nodes this did nothing: the stream was behind, so every rehearsal was refused before it evaluated anything. Half of the rehearsals are
now replays, which lag does not refuse.

| All nodes and the driver cold, 40,000 requests/s at once | Start, s | Misses in the first 5 s | Their median, ms |
|---|---|---|---|
| Before | 4.7-4.9 | 4,335, 41,756 and 51,865 | 31-510 |
| After | 6.5-7.3 | 0 and 41 | 1.5-2.5 |

Those first seconds still have a p99 of 430-620 ms, since HTTP and ingest are not rehearsed.

## The driver

Several collapses that we blamed on nodes were the benchmark's own JVM. Its heap began at a size that was touched, but grew past it
under load, and touching new pages stalled it for up to 12 s. It now collects at 3 GiB.

## Where a request's time goes

`standard` at 40,000 requests/s for four minutes, on the machine with AVX-512, before the limits on inlining: 11,549 requests per CPU-second. In µs a
request over three nodes, HTTP with the evaluator took 37.7, Kafka 7.5, peers 6.4, flushes 5.7, applying 5.6, the compiler 3.1, merges 3.0, the
write-ahead log 2.2, batch work 1.9 and the collector 2.1, of 84 in all. Evaluating is nearly three quarters of the first, and no method stands out. The machine without
AVX-512 misses the goal by a third, and was not profiled.
