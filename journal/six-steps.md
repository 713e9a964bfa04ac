# Six steps toward half the CPU

**Problem.** The main job was to cost half of what the baseline `e9776c7f` takes, or 235 µs a request at 20,000 requests/s. The plan had six steps, each with an estimate of its gain.
**The aim is missed:** `e4290461` takes 273 µs, and so answers [1.73 times as many](fourth-round.md) for its CPU. [The final build](figures-of-0.6.0.md#the-main-job) has 1.78. This entry closes the account. It adds the trials that were lacking, and puts what is left beside its floor.

Unless they say otherwise, the new figures are of `461acd18`, on three cores of a shared Xeon with a load of 90 to 150. So rivals took turns within one process where they could, and **no latency here means much.**

## The steps

| Step | Estimate, µs | In the product, and its gain | Tried apart and left out |
|---|---|---|---|
| 1. Undo two fixes' costs | 59 | [Filters spare the look-up](logged-rows.md#sparing-the-look-up), which took applying from 125 to about 27. [Copies compare by SHA-256](upkeep-once.md#what-each-change-gained), which gained about 38. | |
| 2. Final rows in the log | 25 | [Each text once, and UUIDs as numbers](logged-rows.md#what-each-step-gained): 9 | Codes and packed rows in the log would gain under 10. Only the copies' half was timed. |
| 3. One pass on the loop | 20 | [Small changes](one-pass.md#the-steps-of-a-score), of up to 2 each where timed. [One busy loop and a spare](spare-loop.md#what-it-gained): 13 | One reused record gains 3, and lag for each tick, shard and model under 1. |
| 4. Upkeep once | 16 | [Checkpoints are built once](upkeep-once.md#checkpoints): about 4, by a calculation from timed parts | Merging once loses. Taking a merge costs five times as much as making it. |
| 5. A flat score | 24 | [One table of steps, and flatter trees](flat-score.md#what-each-change-gained): 11 | [A second path](flat-score.md#a-second-path) gains 1 to 5. One entry for each entity was not built. |
| 6. Copies with roles | 10 to 25 | | [They spare a third of the disk's bytes, and no CPU that shows.](#copies-with-roles) |

The gains are from different machines and days, and do not add up to the whole.

**Final rows.** A restart already appends packed rows with their codes, from a spill, so `RowsBenchmark` times what a copy would do with them. In its second round that took 248 and 271 ns a row, where applying a write took 660 and 711.
The difference is 10 µs a request. From that would come the reader's own packing, the look for rivals, and [a check of its codes](logged-rows.md#what-goes-in-the-log).

**One record.** [The patch](../experiments/one-pass/README.md) takes a score from its alias to its answer in one reused object, with the one future that its connection waits for.
One node took 3,000 requests/s of `harrow`, and changed its way every 100 ms. These are the loops' µs a score, over 150 turns of each without the highest and lowest tenth. Each is good to about 1 µs.

| As it is | One record | Lag once | Both |
|---|---|---|---|
| 139.0 | 135.7 | 138.7 | 135.7 |

That is an upper bound, since the record does not race a slow disk or log a refusal. Adding those would make it a second way to answer, for 1% of a request.

**Merging once.** In [`MergeOnce`](../experiments/upkeep-once/README.md) one copy merges two days of events. Another takes that file in place of its eight runs, by the code that repairs copies, with no network between them.
In six trials after the first, merging took 179 to 238 ns a row, and taking 1,010 to 1,182. That code compares the rows one at a time. By [our earlier estimate](upkeep-once.md#why-flushes-and-merges-are-still-made-three-times), the best check would still lose.

## Copies with roles

[The patch](../experiments/one-pass/README.md) gives each shard a hot, a warm and a cold copy, apart from its primary. The Java client asks them in that order, and nodes forward plain callers' scores in it.
A node caches no stored rows for its cold copies, and gives that third of its cache to summaries. **It stays out of the product.**

Each run had three nodes, the driver and the broker on five cores, with 1,200 requests/s. One node was frozen for 10 s, and later killed for 10 s. No checked answer was wrong, of 124 in each run.

```sh
furrow bench --shape harrow --borrowers 900 --shards 3 --bystanders 5000 --tree-models 4 --node-memory 3 --quick-set-up --dir H \
  --rate 1200 --event-rate 800 --backfill-rate 0 --warmup 30s --ramp 20s \
  --sick-node frozen,killed --trouble-at 15s --trouble-for 10s --duration 52s   # and with --java-client
```

The nodes had the vector module through `FURROW_NODE_JAVA_OPTS`. Cells with three figures are for the calm time, the freeze and the kill.

| Callers | Design | KB read for a request | The serving and peers' threads, µs | p99, ms | Misses | Bytes cached for a borrower |
|---|---|---|---|---|---|---|
| Java client | As it is, with a starved driver | 12.7; 12.4; 10.7 | 504; 387; 399 | 405; 195; 23 | 0 | 6,500 |
| | As it is, again | 10.1; 10.1; 10.4 | 416; 396; 391 | 4.7; 5.7; 3.1 | 0 | 5,600 |
| | Roles | 6.8; 7.8; 10.2 | 423; 389; 399 | 16; 18; 299 | 147, in the kill | 5,900 |
| Plain | As it is | 11.2; 10.7; 10.7 | 459; 400; 388 | 21; 64; 13 | 164, all sent to the frozen node | 5,100 |
| | Roles | 6.8; 7.6; 7.6 | 477; 432; 431 | 7.4; 18; 8.2 | 167, likewise | 6,200 |

- **Roles spare a third to two fifths of the disk's bytes.** Over a whole run, 54 to 60% of scores waited for the disk, against 75 to 88%. At 22 µs for such a wait, that is 3 to 6 µs, where we had estimated 10 to 25.
- **No saving of CPU shows.** With the Java client the two are level. Plain callers paid 18 to 43 µs more, since three scores in five were forwarded.
- **A failure was not much colder.** The warm copy read no more than every copy does today. The one run with roles and the Java client shed 147 scores in the eighth and ninth seconds of its kill, and we did not trace why.

This is a small trial, with one run for each row. The first and third shared their cores with tests, and the second ran last, on a quieter machine. So compare the bytes, and not the latencies. The nodes were still compiling.
Both designs held more cache than the 4,400 bytes allowed, roles up to a quarter more than its rival. An earlier pair at 400 requests/s with the Java client had no miss, and 81% of its scores waited for the disk, against 67% with roles.
A first set-up with 8 days of history was void, since its scores made five device reads each.

## A last look for local gains

We profiled a day's upkeep, a node under `harrow` and one under `fraud` again. No method of ours had over 1.5% of a node by itself. Code that was not yet optimized had 6.5% of the `fraud` node.
[The harness](../experiments/flat-score/README.md) had the builds take turns.

| Change | Before | After | Verdict |
|---|---|---|---|
| **A computed value is evaluated over 64 rows at a time.** A shard's summaries of `fraud`, ms | 376, 398, 386, 347 | 365, 383, 368, 335 | Kept. It gains 3 to 5% of that work, and nothing in `harrow`, which computes no value. |
| The same, for a cold read of a device, µs | 55.1, 54.2, 57.5 | 55.2, 53.5, 56.8 | The profile had promised 1.5% of a node, and no gain shows. |
| Masked additions and maximums in the kernels. A cold score of `harrow`, µs | 65.7, 68.1, 70.5 | 68.4, 67.1, 68.8 | No gain. Upkeep was not timed with it. |
| The trees reuse their arrays. The model's cold µs | 6.8, 6.6, 6.9 | 6.3, 6.6, 6.7 | It spares 1.5 KB of garbage and 0.2 µs, which does not pay for the state. |
| Summaries get an eighth of the cache, or three sixteenths, in place of one sixteenth. Scores that wait for the disk; one run each | 79% | 74%; 71% | About 1 µs each. It fits only because `harrow`'s stored rows leave a sixth of their part free, so it would tune to that shape. |

| Weighed from the profiles | Gain, µs | Why not |
|---|---|---|
| A beat of 80 ms in place of 64 | 5 | Events would be readable 16 ms later, and at 40,000 requests/s the limit of 150 ms has no room. |
| Higher thresholds for the compiler | Up to 10 | It only puts the work off until after the measured time. |
| One copy less in unpacking Kafka's batches, and one `Provenance` for a record in place of three | Under 1 together | Too little to measure |
| Fewer passes in a merge's sorting and cutting | Under 1 each | The same |

## The remaining budget

"Now" is the middle of [three runs](fourth-round.md) of `e4290461`, alone on a machine of 32 AMD EPYC cores. The design's floor is [a prototype](spare-loop.md#the-remaining-budget) for the loops, and [estimates](events-and-upkeep.md#what-is-left-and-the-floor) for the rest.
The hardware's is from [small programs](where-the-time-goes.md#the-table) that do only the unavoidable work. Both are from other machines than the first column.

| µs a request | Now | The design's floor | The hardware's | What stands in the way | What shows it |
|---|---|---|---|---|---|
| The loops: sockets and reads 43, scoring 91 | 134 | 78 | 60 | Each request has its own packet, its own device read, and cold data and code. | [A score takes 22 µs when repeated, and 65 in a node.](flat-score.md#where-the-time-goes) [Batches of eight save under 2%.](spare-loop.md#what-gained-too-little) |
| Upkeep | 52 | 30 | 10 | Three copies each pack and hash an event three times, and so check each other. | Taking a merge costs five times as much as making it. Packing, its largest step, is about a sixth. |
| Applying | 21 | 15 | 3 | 31 rows each wait for three to five cache misses. | [A loop that only fetches takes 70 ns a row.](events-and-upkeep.md#what-is-left-and-the-floor) |
| The compilers | 19 | 0 | 0 | The run is in a node's second minute. | [The baseline's took 7 once warm,](truthful-benchmark.md#the-baseline) at 40,000 requests/s. |
| Kafka | 17 | 13 | 3 | Each event is unpacked, parsed from JSON and encoded. | Kafka's client has a third of that thread, and parsing another. |
| Peers and logs | 16 | 9 | 0 | An event crosses TLS and is synced three times. | [Fewer frames gained nothing.](fewer-frames.md) |
| The registry | 7 | 5 | 0 | A tick for each beat | [A tick takes 7 to 9 ms over three nodes.](stream-beat.md#what-is-left) |
| The rest | 7 | 0 | 0 | | |
| **All** | **273** | **150** | **76** | | |

So a request costs 1.8 times the design's floor, and 3.6 times the hardware's. [The benchmark charges upkeep about 10 µs too little,](events-and-upkeep.md#a-sample-of-1-read-everything) as it does the baseline.
Twice the baseline needs 38 µs less. The trials that were left out would give about 25 at the very most, each for a second path, a new format or staler events. We know of no single change that gives the rest.

**The median request is slower,** at 1.0 ms against 0.85. That is the price of one busy loop in place of two: [it alone](spare-loop.md#what-it-gained) took the median from 0.9 ms to between 1.0 and 1.2, and saved 13 µs.

## Beside Redis

[The scripts](../experiments/redis-tiles/README.md) serve 200 window features of 500 borrowers with 10 M events, from memory and with no writes or TLS. Redis 7.0.15 holds packed tiles, which a generated C program merges.
Furrow was `9018a8a4`, on one node with fresh summaries. They ran by turns on two shared cores, three times from a fresh start, and each run measured three spans of 5 s. None of 600 checked values was wrong in any run.

| Requests per CPU-second | First run | Second | Third | With 0.3.0, on another day |
|---|---|---|---|---|
| Redis, with the program that merges | 20,500-21,500 | 18,900-25,000 | 19,700-20,900 | 23,300-24,000 |
| Redis alone | 28,500-29,800 | 26,700-35,900 | 27,900-29,400 | |
| Furrow, a linear model's score | 19,500-21,000 | 17,600-18,400 | 21,200-22,200 | 21,200-22,200 |
| Furrow, with the 200 values in JSON | 17,900-19,100 | 14,800-15,400 | 13,900-14,400 | 17,500-19,000 |

**A score is about level with Redis, and an answer with all values a quarter behind.** The medians are 20,900, 20,500 and 15,100. With 0.3.0 the two were about a tenth and a quarter behind, so this case has gained little.
They do different work. Redis's windows hop, it keeps no history, and it takes 46 KB of memory for each borrower and model. Furrow's windows are exact, and it logs each decision.
