# The serving loop, a second time

**Problem.** At 10,000 requests/s a loop took [160 µs for a request](second-store.md), about 95 of them above the evaluator, and the compilers took 31 more. We aimed at 35 for both,
and **missed: we saved about 13.** [The first attempt](score-path.md) had left the HTTP decoder and the alias's look-up alone.

Unless they say otherwise, the figures are from `harrow` with 1,000 borrowers at 10,000 requests/s, on three nodes of two cores in a shared virtual machine.

## The floor

A program in C that only receives, encrypts twice and sends took 27 µs a request, at one node's rate and connections, beside other work. Its caller never sleeps. Ours does,
and on loopback the node pays about 10 µs to wake it. So 35 was out of reach for any code. A load that misses the second-level cache took 100 to 200 ns.

## What we changed

One node ran the old code and two the new, in the same run, and we read each thread's CPU time. Nodes with the same code usually agree within 3%.

| µs a request | Old | New |
|---|---|---|
| The loops, with 500 plain callers | 141 | 130; 133 |
| The loops, with the Java client | 130 | 119; 128 |
| The `read` workers, in separate runs | 4.6 | 0.6 |

The parts come from shares of separate profiles, so each is good to about a microsecond.

| Change | By itself, µs |
|---|---|
| One handler for a connection in place of five, a head that is parsed in place, and answers chained without queues | 2.5 |
| An alias is resolved once for each catalog, and a caller's usual way of asking is not looked up | 1 to 2 |
| A small read of the present stays on its loop | 4 |
| All of a model's trees go down together, not 128 at a time: 11.5 µs for 200 cold trees against 14.9, in a program of their own | About 1 |
| One timer for all of a link's calls; a read's feeds are kept with its plan | Not measured |

We had guessed 9 µs for the first, by counting a connection's objects as cache misses. The parser is ours now, which is a price: `RequestDecoderTest` damages
requests and compares it with Netty's. It refuses folded headers, repeated lengths and any transfer coding but `chunked`.

**Parts of other entities** now stay on the loops too, with direct reads, whether another node or a link asks for them. That showed no gain in CPU. In `fraud` on six nodes of one core at
1,000 requests/s, the loops and workers of three old nodes took 1,230 to 1,280 µs a request, and those of three new ones 1,150 to 1,280. Workers woke an eighth as often.
At 2,000/s those nodes were saturated, and one run of each missed 565 requests with the old code and 1,807 with the new; in the warm-up, 3 and 3,510. We don't know whether the code made that difference.
A remote key is still one message, which carries its part's whole list of features.

## What failed

`experiments/score-path` has the code.

| Trial | Loops, µs a request | |
|---|---|---|
| A round at most every 0.5, 1 or 2 ms, by turns of a second | 142, 133 and 124, against 144 | A request waits twice, for its socket and its disk, and the target for p99 is 5 ms. |
| The loop pinned to a core; and all other threads to the other | 125; 131, against 133 | Turns of one kind ranged over 20 µs. |
| Allocation fetches 512 bytes ahead, for writing | 143, against 142 | |
| Loops unrolled at most twice, without safepoints | 148, against 142 | |
| Trees' lower levels stored subtree by subtree | 13.6 µs a call against 14.9 | It lost to walking all trees at once, and slowed that to 12.2. |

The first row says most. With seven requests to a round, code is warm for six of them and there are hardly any wake-ups, yet that saved only a seventh. The Java client, which
pipelines over a few connections, saves less. So the cost seems to be each request's own data, of its connection, model, shard and entity, more than the length of the path.

## The compilers

In 40 s from 45 s after traffic began, the optimizing compiler worked for 5.8 to 7.8 s by the clock on each node, with its log on. Over a third was for the store. The first published load threw away much of the read path
within a second, and the first spill brought new code. On one node about 40% of the time went to methods that had been compiled before. A seventh was for Kafka's client,
whose methods reach 5,000 calls only then. Three minutes into the traffic the compiler takes 12 µs a request, against 30 to 38.

| One node's options | Compiler at 45-85 s | At three minutes | Cost |
|---|---|---|---|
| `PerMethodTrapLimit=1` | 34, against 39 | | Within what nodes differ by |
| Only the first compiler for Kafka's client, Ratis, the registry and the metrics' page | 23 against 39; 25 against 30 and 38 | 8, against 12 and 13 | About 2 µs for good, on a node that does not lead |

**We took neither.** The second would improve the benchmark, which measures a node's second minute, and slow every node that runs for an hour. [The ahead-of-time cache](restart.md)
needs a training run for each build and JDK, and we did not try it again. Nor did we rehearse a load or a spill.

The collector is not the p99 here: it paused for 6 to 9 ms every 6.5 s, a thousandth of the time.

## What is left

| | About, µs |
|---|---|
| The kernel: sending, sleeping and receiving | 30 |
| Netty's channel and TLS handler; BoringSSL | 10; 5 |
| HTTP, tokens and admission | 6 |
| Trees | 5 |
| The answer's JSON; lag; the decision's row; metrics; routing and futures | 3; 2; 2; 1; 4 |
| The benchmark's reads for freshness | 3 |

We did not pool a request's state or replace its futures, which have about 1 µs. Driving the TLS engine and the socket without Netty's channel might save 4 to 7, for a handshake and a second transport of our own.
Twelve nodes were not measured.
