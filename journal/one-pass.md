# What a score costs outside the evaluator

## The problem

A local score passed about 18 classes and 10 futures, authenticated twice, found its alias and checked its lag three times, and allocated 10 KB.
The plan was to save 20 µs with one reused record for each request, 10 with less garbage and fewer timers, and 10 with a socket loop of our own.

**The profile did not bear that out.** The futures cost about 2 µs, and no step in Java cost over 5. The largest saving lay elsewhere: in how many loops share the work.

## How we measured

One node of four cores took one node's share of the main benchmark: `harrow` with 600 borrowers and two days, at 6,667 requests/s over 167 connections with TLS.
The virtual machine (a Xeon) and its disk were shared with builds and other benchmarks, so two runs differ by a fifth, and **no latency here means much.**
Rival settings therefore took turns every 1.5 or 2 s within one run. [The patch](../experiments/one-pass/README.md) left out the evaluator for three scores in four, so that one loop could carry the rate.

## One loop, not two

| The loops' µs a score; medians of 4 to 8 turns | One loop | Two | Four |
|---|---|---|---|
| First run | 106 | 143 | |
| Third run | 106 | 139 | 165 |
| Wake-ups for a score, in that run | 0.33 | 0.81 | 1.26 |

`Staffing` added a loop at 65% busy, and went back from two only under 60% in all. So a load that kept one loop 70% busy ran on two, for a third more CPU.
It now adds one at 85%. It can't know beforehand what doing without a loop will save, so it tries, and waits twice as long after each failure.

**The price is a longer queue.** A fourth run had the whole evaluator, at 5,800 requests/s on six cores, with six turns of each:

| | Busy | µs a score | p50, ms | The turns' p99, ms |
|---|---|---|---|---|
| One loop | 89% | 154 (148 to 158) | 2.9 | 6, 10, 10, 10, 15, 27 |
| Two | 59% each | 205 (201 to 217) | 1.2 | 3, 3, 5, 15, 15, 31 |

The main benchmark then ran on a machine of its own, at `d0f488d9` and 20,000 requests/s:

| | Runs | Per CPU-second | p99, ms | The loops, µs | The compilers; the registry |
|---|---|---|---|---|---|
| **As kept** | 3 | 3,262; 3,554; 3,228 | 6.5; 6.3; 7.6 | 157; 138; 163 | 32, 29, 24; 7 |
| Held to one loop | 1 | 3,506 | 16.1 | 136 | 30; 7.0 |
| With [lower thresholds](#the-compilers) | 1 | 3,351 | 8.8 | 157 | 23; 5.2 |
| Both | 1 | 3,584 | 17.2 | 136 | 26; 5.3 |

**One loop at 90% breaks the limit of 15 ms,** and saved only about a seventh there. The quarter above was on a crowded machine. We had just raised the load at which two loops try
becoming one, from 105% to 110% in all, and took that back. A node that needs more than 105% gains nothing from any of this, and in two of those three runs the nodes did.
[A spare loop](spare-loop.md) has since removed that price.

### Why two cost more

A sleep of over 200 µs empties the core's caches. We take it that the host polls a halted core for that long, which is KVM's default, and then gives it away.

| Before a walk through 400 KiB | The sleeps' CPU, µs | The walk's; two runs |
|---|---|---|
| No sleep | | 44; 45 |
| 150 µs | 7 | 54; 47 |
| 250 µs | 11 | 157; 155 |
| 600 µs | 14 | 211; 210 |
| Four sleeps of 140 µs | 25 | 122; 117 |

This also explains why a score costs twice as much at a low rate as in a loop of its own.

| Also tried | One loop | Two | Four | Verdict |
|---|---|---|---|---|
| Waking an idle loop every 110 µs | 99, against 106 | 125, against 139 | 152, against 165 | **Not kept, although it would improve the benchmark.** It only moves the cost to the host, which then polls all the time. A node that had a use for the time saved would not be sleeping. |
| A round at most every 0.4 ms; 0.8 ms | 104; 101, against 106 | 131 at 0.8 ms, against 143; and 206 at 0.5 ms, against 205 | | Not kept. It adds 0.5 to 1.5 ms to the median, and the p99 is not yet within its target. |
| Pinning each loop to a core, with or without the other threads | 94-105, against 91-102 | 115-154, against 120-143 | | No gain |

## The steps of a score

Shares of two profiles, in µs a score. The second had 1,500 scores a second on each node, and so colder caches, which hides some of the gain.

| Step | Before | After | Change |
|---|---|---|---|
| Netty's and `SslHandler`'s part of sending | 6.1 | 2.3 | `SocketWriter`. By turns it saved 1.6, so trust that more. |
| The answer's JSON | 3.9 | 1.9 | A thread keeps its generator, and the id is spelled without strings. |
| Three latency timers | 2.5 | Under 1.3 | `Latencies` has two cache lines in place of a dozen objects. |
| Tokens | 3.0 | Under 1.3 | A connection remembers its verdict for one edition of the catalog. |
| Collecting disk reads | 1.0 | Under 0.5 | They are taken from the kernel's ring. |
| A decision's columns, on the loop | 1.2 | Not measured | A loop only appends the bytes that the spool takes too. |
| Pinning a read's pages | 2.6 | Not measured | A loop's first sixteen fetches lie on huge pages. |
| An identity hash, and the wall clock's microseconds | 1.6 | | Both were calls into the JVM. |

| Not built | It would save | |
|---|---|---|
| One record in place of the futures | 2; [a later trial](six-steps.md#the-steps) gave 3 | Each layer's failures would need a second way up, beside the futures that forwards and parts use. |
| Finding the alias once | 0.4 | The second look-up is warm. |
| A stream's lag once for each tick and shard | 0.8 | A model is asked about twice a tick on a node, so keeping it for each model would gain nothing. |
| Reading without Netty's channel and `SslHandler` | 2 to 4 | It needs a second TLS handler. |
| Huge pages for class data and `malloc` | 3% of the loops | One run, in which one node's memory was collapsed from outside. It needs a thread that sweeps the process's mappings. |

## The compilers

They take 20 to 25 µs in the benchmark's second minute. Of 5.4 s of optimizing in such a window, a fifth was for methods that had been optimized before, a seventh for the first spill and merge,
a tenth for Kafka's client, and an eighth for the page of metrics and the JDK's making of classes. No method had over 5%.

Code that runs once a beat needs five minutes to reach 5,000 calls. We gave it lower thresholds with `CompileThresholdScaling`, for Kafka's client and reader, Ratis, the timeline, the registry and replication.
One run had three nodes with two optimizing compilers each, at 3,000 requests/s:

| The thresholds | The compilers' CPU-seconds in the first 40 s | Their ms a second from 40 to 80 s | Kafka's, the peers' and the log's |
|---|---|---|---|
| **As they are** | 13.1 | 102 | 79 |
| Times 0.15 | 19.1 | 124 | 69 |
| Times 0.05 | 20.8 | 95 | 70 |

**Not kept.** It costs a starting node 7 s, and hardly lowers what follows. On a node of two cores the compiler was still behind after 70 s.
On nodes of six cores the two runs above suggest 3 to 6 µs, which is within what runs differ by.

## What a routing client can save

With a client for each of 60 teams, each sends a node about 220 requests a second. So there is nothing to pipeline without a wait of several milliseconds, and a shorter head would save under 2 µs.

What routing does give a node is a third of the keys. But its cache is filled with the stored rows of all its copies, and keeps a sixteenth for summaries. A first [trial of roles](six-steps.md#copies-with-roles) filled in only the rows of the shards that
the node leads, and gave summaries more. In that same run, through the Java client, with 600 borrowers:

| For summaries | Read from the disk, MB/s | The loops, ms a second |
|---|---|---|
| A sixteenth, as it is | 36 (33 to 42) | 311 |
| 44% | 27 (25 to 28) | 295 |
| 68% | 20 (17 to 22) | 262 |

Each row is another node, and the busy keys fell on them unevenly, so this is rough. **It is not in the product.** A plain caller asks every node about every key, and would lose most of its cached rows.
So would a node that takes over a shard, just when it is busiest; we did not run either case. To keep it, a node must divide its cache by the traffic that it sees, and stay warm for one peer's shards.

## The decisions' spool

Loops took page faults in the spool, 0.9 µs a score on average, and the pages were missing and not just protected. Its 32 MiB of spare sheets were idle and dirty, so a node
that was short of memory wrote them out and dropped them. A loop then read them back, which holds up every safepoint too.

Sheets are now locked in memory. There are three spares in place of sixteen, which were there to outlast a stalled disk: making files now has a thread of its own, so
used sheets go round meanwhile. Faults after a write-back remain, at 0.6 µs.

That upset the benchmark's limit on the page cache, which takes a cgroup's dirty pages from its file pages. Locked pages count among the first but not the second, which would have widened the limit by 10 MB.
**Our first correction was wrong too:** it charged them whenever they were clean, so the limit evicted everything, and device reads rose from 1.33 to 1.69 a request. It now asks the kernel how many of them are dirty.

## Garbage

A page of metrics allocated 16 MB, which at the benchmark's one a second was a quarter of a quiet node's garbage. On a virtual thread the JDK's `BufferedWriter` starts with 512 characters,
and grows by only what each write needs. The page is now written on a platform thread.

The loops still allocate 10 KB a score, and Kafka's reader 2 KB an event. Collecting takes 1 to 4 µs a request, so we left both.

## What is left

One loop at 6,667 requests/s, by the profiles above:

| | About, µs | Floor |
|---|---|---|
| The kernel: sending, receiving and sleeping | 25 | The same, for a request in each packet |
| The kernel: one direct read | 10 to 14 | None, if the summary is in memory |
| BoringSSL | 7 | |
| Netty's reading, and the TLS engine's Java | 6 | 2 |
| HTTP, tokens and admission | 7 | 2 |
| Routing, lag, queues, the answer and the decision | 15 | 6 |

The p99 of 5 ms is **not met,** and we could not trace it on a shared disk. A shorter time slice for the loops (`sched_setattr`) on nodes of few cores is the next thing to try: on two cores they waited for one for 100 to 145 ms in each second.
