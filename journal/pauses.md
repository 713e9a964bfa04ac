# Pauses of the whole JVM

## The problem

On three machines of 8 cores at 40,000 requests/s, G1 stopped a node every 2.8 s. That took 6 to 8 ms on a calm host, and 15 to 35 on a crowded one. A node's first collections took 25 to 111 ms.
A trace gave pauses 1.9 ms of the slowest requests' 40, not counting the queues that they leave. The compilers also took about 16 µs of a request in a node's second minute. [An earlier entry](jvm.md) has the options that we began with.

**Pauses are now half as frequent, and a little longer.** The aim of saving 7 µs a request is missed: the changes below add up to about 3, by calculation.

Local figures are from a shared machine, so rivals ran at the same time on the same four cores. Either each node of three had its own options, or two clusters of one node each took 1,600 requests/s of `harrow` and 12,000 events/s.
We read each thread's CPU time over spans of 40 s. Equal threads then agree within about 3%, but the optimizing compiler's spans differ by 10 ms a second or more.

## What a pause is

One node with a heap of 4 GiB, 4,000 requests/s and 60,000 events/s, and two workers. The figures are the CPU of both, in a pause of 5.8 ms.

| Part | ms |
|---|---|
| Copying 5.7 MB. A profile of what stays alive has batches under way, and the tails' indexes as they grow. | 2.7 |
| Work for each of 1,229 regions, and other fixed steps | About 2.5 |
| Old objects' cards | 1.5 |
| Threads' stacks and other roots | 1.2 |
| Weak tables, mostly of strings | 0.9 |
| Compiled code, and the workers' termination | 0 |

At full size a pause is 20 to 35 ms of CPU, and 5 to 10 of that is for cards. With 30% young it copies 13 to 25 MB, and with 60% 22 to 29.
Most of that lives long, since the heap grew by 4 MB a second, to 1 GiB. We did not profile it there. Reaching the safepoint took under 0.2 ms on calm hosts, and up to 26 on crowded ones, where it was still the smaller part. A calm node has no other safepoints.

The long first pauses copy the 57 MB that a start builds, and then copy them again. About ten minutes into the traffic, compiled code sets off one marking, whose Remark takes 32 to 47 ms.
Nearly all of that is spent on unloading code, and it remains.

## Other collectors

Three nodes, each with its own collector and a heap of 2 GiB, in two spans of one run. The first span began in an overload.

| | Loops, ms a second | The collector's threads | All but the compilers, against G1 | Stopped at a safepoint, ms |
|---|---|---|---|---|
| **G1** | 213; 237 | 1.5; 1.3 | | 13, once |
| ZGC | 236; 262 | 9; 7 | 9 to 12% more | Under 0.1, three times a cycle |
| Generational Shenandoah | 214; 245 | 33; 38 | 7 to 10% more, counting only those two columns, since this node led the registry | 0.1 to 1.9, four times a cycle |

Both end the long pauses, for 18 to 30 µs a request. ZGC has no compressed pointers, and no huge pages where the kernel gives none to shared memory, as is usual.
Each of their safepoints still waits for any thread that has lost its core, which took up to 19 ms here. We kept G1, and did not run them at full size.

## What each change gained

| Change | By itself | Verdict |
|---|---|---|
| **60% of the heap is young, in place of 30,** on a node that takes its whole heap anyway | At full size, the median pause was 9.5 ms every 6.2 s, against 7.3 every 3.2 s on another machine in the same run. With 30% the first machine had taken 7.7 and 9.8 in earlier runs. So a node stands still for a third less, but the longest waits are no shorter. | Kept |
| Regions of 4 MiB in place of 1, from a heap of 2 GiB | A quarter as many regions to visit, but arrays of 0.5 to 2 MiB are then copied. At full size that was 33 MB a pause against 23, and 11.6 ms against 9.5. | Undone |
| Two workers in place of eight | **A wrong guess.** Each step of a pause waits for every worker, so we expected one withheld core to matter more than the work. At full size the median was 11 to 16 ms on calm hosts, against 6 to 8. On crowded ones it was 28 with one worker, 23 with two and 11 with eight, each on another machine. | Undone |
| **One full collection before a node is ready,** after a whole rehearsal | It takes 91 to 254 ms at full size. Without it, one node made its second copy as traffic began, in 80 ms. Others had made both before, which a larger young generation makes rarer. No pair of runs timed its gain. | Kept |
| **Fewer copies of a batch.** A decoded column stays in its log entry, encoding reuses its memory, and a bundle is sent from where it was written. | 5% less garbage on one node, and 8% at full size beside other changes. That is under 0.5 µs a request, which no run could show. | Kept |
| `AllocatePrefetchInstr=3`, since AMD's default keeps new objects out of the outer caches | The loops took 330 ms a second against 328, and Kafka's thread 71 against 72. | No gain |

**A full heap.** A real node's old generation can reach half of its heap, which the benchmark's never does. G1 would then start one marking after another, to make room for the young generation.
So marking starts at a fixed 60%, and the young generation gives way. [A small program](../experiments/pauses/README.md) made 20 GiB of garbage in a heap of 1 GiB. Cells are young pauses, markings and full collections.

| Lives long; is in flight | 30% young | 60% | **60%, with that rule and a larger reserve** |
|---|---|---|---|
| 5%; none | 43, 0, 0 | 33, 0, 0 | 33, 0, 0 |
| 35%; none | 67, 0, 0 | 37, 0, 0 | 41, 0, 0 |
| 50%; none | 67, 14, 0 | 51, 12, 0 | 59, 1, 0 |
| 35%; 15% | 134, 23, 23 | 119, 19, 21 | 127, 10, 25 |
| 70%; 5% | 291, 16, 36 | 295, 15, 38 | 261, 24, 45 |

## The compiler

[Tighter inlining everywhere](jvm.md#the-compiler-again-on-harrow) had cost the loops more than it saved. So we went through the compiler's log for the methods that it copies most often, weighted by each compilation's time.
They are the libraries' plumbing: maps, futures, queues, locks and streams. Most of their callers run once a beat.

| Not inlined | The optimizing compiler, ms a second, in spans from 60 s into the traffic | The other threads |
|---|---|---|
| 23 large methods | 61 against 57 | Level |
| **42 methods or patterns** (`SharedCode`) | 59, 35, 33, 20 and 16, against 77, 62, 36, 28 and 26 | Level in all five spans |
| Also all of the streams, and most of Kafka's client | 48, 35, 30, 26 and 12, against 100, 49, 27, 13 and 37 | 5 ms a second more, still after six minutes. That uses up the saving within a quarter of an hour. |
| Calls that under a tenth of a method's runs reach, on top of a first list | 57 against 54 | 1% more on the loops |

The chosen list saves 13 ms a second in those spans, or 29%, and the same compilers had done as much work as their rival's before them. So none of it was moved earlier.
That would be 2 µs a request on three nodes at 20,000 requests/s. It is one pair of runs.

## The limit, and what stands in the way

A pause that copied nothing and scanned no cards would take about 5 ms of CPU, or 2 ms on eight cores. What stands in the way is the data that lives long, and not the garbage.
It is copied twice. `MaxTenuringThreshold=0` would copy it once, but would also promote the batches under way, and was not tried. Neither was keeping the tails' sealed blocks outside the heap.

A request still makes about 30 KB of garbage at full size, over the three nodes. These are the largest parts in a profile of three nodes, scaled to 7.5 events a request.

| Garbage | KB a request | Why it stays |
|---|---|---|
| The serving loops' own | 6.5 | It is spread over dozens of places. The largest is the trees' arrays, [whose reuse gains 0.2 µs](six-steps.md#a-last-look-for-local-gains). |
| Frames between nodes, and each entry's copy out of its frame | 3.3 | An entry that stayed in its frame would hold all of that, uncounted. |
| Kafka's objects for each record | 2.7 | Its client makes them. |
| Unpacked batches of records | 2.3 | A cursor keeps some records' keys beyond a poll, so reusing their memory risks a wrong answer, for 0.3 µs. |
| Three `Provenance`s for a record | 1.5 | About 0.3 µs |

The page of metrics takes 10 to 17 ms of CPU, and the benchmark asks for one every second. That is 1.5 to 2.5 µs a request at 20,000 requests/s, which a usual scrape every 15 s would not cost.
Rewriting `fed-catalog` after each load takes about 0.7.
