# A third round on cost

**Problem.** After [the second round](second-round.md) a request took about 390 µs, against a target of 150. That round went part by part, so this one looked at the whole node:
its threads, memory and collector. **No trial gained, and the product is unchanged.** The round did measure twelve nodes and an archive for the first time.

Unless they say otherwise, runs used [the three nodes' command](figures-of-0.6.0.md#what-left-the-page) on a virtual machine of 32 cores that ran nothing else. [The scripts](../experiments/third-round/README.md) are kept.

## What each trial gained

Each changed one node of three, in two runs, and we read every thread's CPU time. The unchanged node is the control.

| One node has | Its loops, µs a request | The control's | |
|---|---|---|---|
| Huge pages for all that the C library allocates | 165; 173 | 165; 179 | Its compiler took 4 to 5 less, but like nodes differ by as much. |
| A core for its busiest loop alone | 165; 178 | 165; 179 | |
| That, and all other threads on one more core | 175; 177 | 174; 176 | |
| The parallel collector | 170; 171 | 174; 176 | About 1% of a request, which does not pay for full collections that stop the node. |
| Full-size object headers | 169; 166 | 170; 168 | |
| Netty's pooled allocator | 169; 167 | 170; 168 | |

**One loop or two.** In one run on nodes of two cores in a shared machine, a node held to one loop took 144 µs there, one held to two 172, and one that [chose for itself](cold-caches.md) 149.
So a stricter rule could save 5 µs at this rate. We left it, since we had not measured what it does to p99. It may be worth more at higher rates, where several loops are each about half busy.

## Twelve nodes

With `--nodes 12 --node-cores 2 --node-memory 6`, three requests in four are forwarded. **This is one run of each,** with no miss, caveat or wrong answer. The baseline's [earlier three](stricter-benchmark.md#the-baseline) gave 776 to 881.

| | The baseline, `5220c06c` | `33ac357c` |
|---|---|---|
| **Requests per CPU-second** | 836 | **1,285** |
| p50; p99, ms | 1.6; 11.9 | 1.0; 7.1 |
| Events readable at p99, ms | 88 | 119 |
| A node's wake-ups a second | 8,400 | 2,900 |
| µs a request: the serving loops | 408 | 349 |
| Peers' threads, for data and control | 277 | 46 |
| The compilers | 99 | 133 |
| Kafka; applying | 25; 39 | 18; 30 |
| Upkeep charged | 206 | 125 |

Twelve nodes each compile the same code, and have 48 small shards to keep up, for the same requests.

## With an archive

By turns at `6e26d81d`, with the benchmark's new `--archive`, a folder on the same disk. These are the runs of the trials above; each pair had the same two. None had a miss, a caveat or a wrong answer.

| | Without | With |
|---|---|---|
| Requests per CPU-second | 2,711; 2,597; 2,740 | 2,592; 2,572; 2,734 |
| Server µs an answer | 306; 321; 298 | 332; 334; 309 |
| Upkeep charged, µs | 82; 81; 81 | 75; 74; 73 |
| p99, ms | 7.0; 19.8; 4.8 | 4.9; 5.7; 5.5 |
| Bytes cached for each borrower and copy | 3,260 | 4,180 |

That is 0.2 to 4.4% fewer, within the aim of 5%. But the lower charge is probably the set-ups' noise, since its part for events fell too, and that is measured without an archive.
With equal charges a request costs 6.5%, 2.7% and 2.4% more. An object store, and an archive that is cut off, were not timed.

## Where the time is

The threads are from the last run without an archive, in which a request took 365 µs.

| | µs a request |
|---|---|
| The serving loops | 169 |
| [Upkeep](upkeep.md#the-distance-to-the-floor), as charged | 81 |
| The compilers, which take about 12 in a node's fourth minute | 25 |
| Kafka | 19 |
| Applying | 19 |
| Peers | 17 |
| The registry, the logs and the rest | 35 |

A profile with the kernel, on nodes of two cores in a shared machine, splits loops of 156 µs:

| | µs | Floor |
|---|---|---|
| Finding and folding | 47 | [13](read-misses.md#the-distance-to-the-floor) |
| Sending; receiving and parsing; sleeping | 27; 15; 13 | [37 together](serving-loop.md#the-floor) |
| Submitting and reaping reads | 19 | 7, in batches |
| Trees | 6 | |
| Routing, lag, the answer, the decision and the rest | 29 | |

In a like profile with 1,000 borrowers, no method of ours had over 1.3% of a node by itself, all futex calls together had 2.1%, and page faults 0.7%. So few hand-offs are left to remove.
The floor of about 70 µs is five times away. We see no way to 150 that keeps a socket call and a device read for each request.

## The targets

| | Target | Reached | |
|---|---|---|---|
| Three nodes | 4 times the baseline | [1.56](second-round.md) | Missed |
| The Java client | 5 times | 1.94 | Missed |
| Twelve nodes | 3 times | 1.54 | Missed |
| Bytes written for an event and copy | 120 | [160](upkeep.md#turned-down) | Missed |
| Bytes stored for each | 42 | 41.2; 42.15 on twelve nodes | Met on three |
| Three idle nodes with 60 silent topics | 0.5 cores | 0.62 after 45 s, and 0.53 after 60, on a busy machine | Missed |
| `stored` | No slower | [1.39 times as fast](read-misses.md#other-shapes), in one run | Met in that run |
| Loads | No slower | [A new process's first is an eighth slower](upkeep.md#loads) | Missed for that one |
| Training on stored values | Twice DuckDB | 0.45 times, and 0.75 with sorted labels | Missed |
| A cold start | No slower | Not compared | |

When idle, the compilers have 20%, the topics' readers 15%, applying their watermarks 7%, and the stores' timer 6%. That timer could skip the tables of watermarks until the manifest changes. We did not measure that.

## Wrong guesses

- We blamed nodes of six cores for moving the loop from core to core. Pinning it changed nothing.
- We expected huge pages outside the heap to spare page walks. Perhaps the host backs them with small ones; we could not check.
- We looked for a hand-off in forwarding. A profile of `standard` on six nodes shows none: a forwarded request stays on the loops, and pays for two more sends, receives and wake-ups.
