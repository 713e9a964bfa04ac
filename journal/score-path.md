# From the socket to the evaluator

## The problem

On a small `harrow` (1,000 borrowers, 6,000 requests/s, three nodes of 2 cores, 500 plain callers with TLS), about 230 µs of a request lay outside
the evaluator. We aimed at 35, and **missed: about 90 are left, and the compilers' 47.** The machine was shared, and one build cost 330 or 440 µs in all from run to run,
the second with the profiler on. So each figure below is a single run, and shares of a profile say more than totals.

## What each change gained

| Change | Before | After |
|---|---|---|
| [Trees in Java](tree-models.md) | 49 µs | 7 |
| BoringSSL for the JDK's engine: clients' TLS | 2.1% of the nodes' CPU | 1.7% |
| The same: between nodes | 1.1% | 1.0% |
| Batch feeds' lag once an instant, for all models and shards | 5 µs | 2.5 |

We had expected BoringSSL to halve the cost of TLS. But a loop sleeps between most requests, and finds each connection's state out of the caches, whoever owns it.
The gain is within what runs differ by. We kept it for its [cheaper handshakes](large-cluster.md). Other platforms than Linux on x86-64 keep the JDK's engine.

Keeping the lag for each model would gain nothing at this rate: a model is asked less than once a tick on a node. It is kept for each table.

## Forwarding

A forwarded score went from a serving loop to a peer loop, to the other node's peer loop, to its serving loop, and the same way back. Its race with a second copy
woke a timer's thread, and Jackson wrote and read the question. Now a serving loop has its own connection to a serving loop of the other node (at most four for a pair and direction),
the timer is the loop's, and the body travels as it came. A loop that is over 45% busy spreads what arrives over the others.

Six nodes of one core, 300 borrowers with two days of history, 3,000 requests/s, half of them forwarded:

| µs a request | Before | After |
|---|---|---|
| Serving loops | 527 | 396 |
| Peer loops, replication included | 214 | 102 |
| Kafka, which did not change | 72 | 55 |
| Requests per CPU-second | 527 | 648 |

The third row shows that the machine was a quarter faster in the second run. Allowing for that, only the peer loops' gain is sure: about 60 µs a request, or 120 for a forwarded one.
Twelve nodes were not measured.

## What is left

Shares of the nodes' CPU at `4eec180c`, with µs at 330 in all:

| | Share | µs | Floor |
|---|---|---|---|
| The kernel: sending, which on loopback includes delivering and waking the caller | 5.8% | 19 | 15 with the next |
| The kernel: sleeping and receiving, at 0.9 wake-ups a request | 4.4% | 15 | |
| HTTP, admission and the outbox | 3.9% | 13 | 2 with the next |
| TLS | 2.8% | 9 | |
| Routing, lag, writing the answer, the decision log and metrics | 4.5% | 15 | 3 with the next |
| Trees | 1.8% | 6 | |
| The benchmark's probes of freshness, which are `/v1/read` calls on workers | 3.1% | 10 | |

We guessed that the chains of futures were a large part. They are not: outside the kernel, TLS and the trees, no method has over 0.6% of its own. The time seems to go to
cache misses all along the path, so we left Netty's decoder and the futures as they are. Only a path with far fewer layers, or several requests to a wake-up, would come near the floor.
The serving loops allocate 9 KB a request, a sixth of what a node does.

## The compilers

They took 47 µs a request in the measured time, 35 to 55 s after the load began. We suspected deoptimization. A log showed only about 15 of those in 10 s, and
nine in ten optimized compilations were a method's first. They are mostly of code that runs a hundred times a second: Kafka's client, Ratis, replication, metrics. Their number
fell from 398 in 10 s to 213, 172 and 123. So this is a cost of a node's first minutes, which a short run charges in full.
Thresholds for optimizing that were 3 to 10 times higher left 42 µs at 10,000 requests/s. That was one run with no control, and no cure, so the options stayed as they were.

The one Remark in that run's last 45 s (38 ms) was set off by the code cache's growth. `-XX:-ClassUnloadingWithConcurrentMark` shortens it, but that pause is also where old compiled code is freed, so we did not take it.
