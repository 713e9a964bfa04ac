# On separate machines

## The questions

Runs on one machine of 32 cores left these. Each is asked on the fewest machines that can answer it.

| Question | Why one machine can't say | Machines |
|---|---|---|
| Do three nodes hold `harrow` at 40,000 requests/s for ten minutes, and through the loss of one? | [It failed there](second-round.md) with a late driver, and [the broker's writes stalled the shared disk](disk-stalls.md). | 3 of 8 cores, two drivers and a broker |
| Does a request on 12 and 24 nodes cost what it does on 3? | [Packets, connections and memory are level up to 24](groups.md), but those nodes lacked cores at a fortieth of a useful load. | 24 of 3 cores, split up again for the smaller sizes, and a driver for every three |
| What rate of `fraud` do 96 cores hold, and through the loss of a machine and a zone? | [It ran on 6 cores](fraud-benchmark.md), with every key local. | 12 of 8 cores, drivers and a broker |
| Does scoring hold while 3 nodes grow to 12 and shrink again, and beside a backfill of 2 B rows? | [Growing to 6](splits.md#measurements) missed requests on shared cores and one disk. | The same 12 |
| Does the history checker pass on 300 nodes? | [They took 45 cores](large-cluster.md#memory-and-cpu) under its load. | 9 of 8 cores, and one for the checker |

**The backfill, the history checker and `fraud` through a loss were not run,** for lack of time.

## The machines

Each node, driver and broker had an AMD EPYC virtual machine with 4 GiB a core and a disk of its own. The build was `0814e17f` with the benchmark's change of `0d6af083`, so it lacks the running of purges and retention.
No cluster had an archive. Traffic went through tunnels that use the machines' cores, with a round trip of up to 2 ms. **The hosts withheld up to 4.5 of a machine's 8 cores,** at times for minutes.
A latency is the worst driver's. No checked answer was wrong in any run.

**Of the 378 core-hours that we held, about 170 were idle.** The 24 small machines and `fraud`'s twelve each waited about 27 minutes, with their drivers; the first three 42, and the nine that joined them 21.
Each group should have been released by a timer at the end of its last run.

## 40,000 requests a second on three machines

```sh
furrow bench --url URLS --brokers BROKER --shape harrow --borrowers 3000 --drivers 2 --driver I --start-at T \
  --rate 40000 --warmup 50s --ramp 40s --check-every 1000 --duration 600s --nightly-at 1m
```

| Run, in order | Seconds | Per CPU-second | p50 ms | p99 ms | Worst 10 s p99 | Misses | Freshness p99 ms | Checked |
|---|---|---|---|---|---|---|---|---|
| Calm, and profiled for 20 s | 90 | 3,699 | 2.7 | 13.6 | 17.6 | 0 | 251 | 3,600 |
| Calm, with the nightly job | 600 | 3,454 | 3.9 | 22.6 | 96 | 0 | 285 | 24,006 |
| The same | 600 | 3,527 | 4.5 | 694 | 1,000 | 96,185 (0.4%) | 2,144 | 24,006 |
| A node is killed, and started 40 s later | 90 | 3,384 | 4.2 | 43 | 95 | 0 | 1,154 | 3,600 |
| It is cut off, killed, and back after 35 s | 90 | 3,227 | 9.1 | 1,277 | 1,706 | 167,852 (4.7%) | 2,394 | 3,600 |

- The long runs had a caveat: 8,196 and 8,692 bytes of memory a borrower, of 8,000 allowed. Three of their twelve shards lay on a second volume, for room.
- In the first run we gave the cache's limiter too small a heap, and its collector wasted a core on each machine. One more run was void, since a driver started late.
- **The tail follows what the host withholds.** In the long runs, spans of 5 s in which a node lost over half a core had a median p99 of 20 and 27 ms. The others had about 13 and 14, but were only 40 of 240.
  Time is mixed up in that: device reads a request were 1.4 there, against 0.85 in the short run. Collections paused for 8 ms at the median and 23 at most.
- The third run's misses came in its last 35 s. One machine was losing 3 to 4 cores, its copies fell behind, and scores were refused as stale. We did not find why the other two nodes did not answer those.
- In the last run one driver was losing 3 cores, and missed requests before the fault. The other's p99 was 39 ms. So it says little about a silent loss.
- In the profile the HTTP loops have 64%, applying writes 10%, reading Kafka 7%, and flushes and merges 4%. No method of Furrow's has over 2% by itself.

## 3, 12 and 24 machines

Every three nodes of 3 cores had 1,000 borrowers, 6,000 requests/s, a driver and, if plain, 500 connections. Runs took 45 s after 60 of warm-up. The smaller clusters ran on parts of the same 24 machines, and those of three shared a machine between driver and broker.
CPU is the nodes' as measured, without the charges for upkeep: we shortened the set-up with `--day-borrowers 100`, which inflates them. Each figure is one run.

| Topic | Callers | Nodes | µs an answer | p99 ms | Misses |
|---|---|---|---|---|---|
| `--ranged` | Java | 3 | 325; 344; 329; 421 | 9; 11; 61; 12 | 0 |
| | | 12 | 354 | 31 | 0 |
| | | 24 | 385; 387 | 57; 33 | 299; 489 |
| | Plain | 3 | 381; 425; 388; 580 | 10; 37; 15; 31 | 0 |
| | | 12 | 465 | 66 | 0 |
| | | 24 | 506 | 493 | 1,458 |
| Any other | Java | 3 | 340; 388; 447; 333 | 10; 15; 17; 19 | 0 |
| | | 12 | 341 | 11 | 0 |
| | | 24 | 516 | 395 | 6,928 |
| | Plain | 3 | 347; 477; 455; 418 | 12; 22; 19; 21 | 0 |
| | | 12 | 433 | 39 | 0 |
| | | 24 | 669 | 1,188 | 244,344 (11%) |

**With aligned partitions, both targets for cost are met by the means:** 9% more on 24 than on 3 through the Java client, and 9% more than on 12 with plain callers. Equal clusters of three differ by more than that.
**Without them both are missed,** at 37% and 55%, and the 24 missed about 1.5 M requests in each warm-up. Every run of 24 missed some. In one look at the first, its busiest machines had under half a core idle, and one was losing a whole core to its host.
A second plain run of 24 was void, since a driver started late. A profile of the second aligned run has the HTTP loops at 50%, the compilers at 8%, and peers and the timeline at 12%. The unaligned runs were not profiled.

## `fraud` on 96 cores

Twelve nodes had 4,000 borrowers, `--ranged`, and five drivers with the Java client. Each rate ran once, for 40 s after 60 of warm-up.

| Requests/s asked | Outcome |
|---|---|
| 100,000 | **Nothing was answered.** The nodes read about 500,000 of the 750,000 events a second, so every score was stale. |
| 50,000 | **86% missed,** so 6,846 a second were answered, and 1,762 were checked. The profiler crashed one node midway, but it was as bad before. |
| 12,000 | Void: we gave an option twice, so no traffic began. So the rate that they do hold is not known. |

One machine lost over half of its cores throughout both, and a request over four entities needs several machines. The others were about 6 cores busy.
At 100,000, reading features still took 28% of the CPU, half of it in live folds: other nodes evaluate their parts of a score that is then refused. Refusing first is the next thing to try.

## From 3 nodes to 12, and back

One run of 420 s had the first command's traffic and 12 shards. Its plain callers knew only the first three nodes.

| Step | Took | Scores |
|---|---|---|
| Nine nodes join at once | About 70 s, until each had three copies | No miss. Spans' p99 was mostly 10 to 21 ms. |
| All nine are drained at once | About 160 s | **4.3 M missed,** or 60% of the requests from then on |

The misses began within seconds of the drain, as refusals that "the shard's copies within reach lack acknowledged writes", and went on as time-outs. In the last half minute the stream fell behind, by up to 45 s, when two disks had under 3 GB free.
The hosts withheld little from the first three machines, which were 5 to 5.6 cores busy.
None of 15,687 checked answers was wrong. **We have not found the cause.** Draining one node at a time was not tried.

## Counts on one machine

`count.py --ranged` ran on 32 idle cores, with 5 requests/s for each node. Cells are a node's mean, and the most.

| Nodes | Packets sent a second | Connections | Private MiB |
|---|---|---|---|
| 3 | 191, 212 | 46, 48 | 240, 244 |
| 24 | 151, 712 | 35, 75 | 220, 247 |

**96 and 300 nodes were not counted.** We allowed 96 only 220 s, which ended both runs during the count. Late in the warm-up their p99 was 11 ms, and 40 to 100 at ten times the load.
300 started in 160 s, and had not applied the definitions 230 s later.

## The second round's questions

| Question | Why one machine can't say | Machines |
|---|---|---|
| Where does the main job's time go at its full rate, and at what rate does it break? | One machine [does not hold 40,000 requests/s](disk-stalls.md), and has no network between nodes. | 3 of 8 cores, three drivers and a broker |
| Does it hold 15 ms through a large backfill, a lag of 20 minutes and its correction, 15 rollbacks and a power cut? | The same, and a killed process keeps its page cache. | The same, and a second such group for the lag |
| What rate of `fraud` do 96 cores hold, and through the loss of a machine? | It takes three times the cores that one has. | 12 of 8 cores, drivers and a broker |
| Does a request on 24 machines cost at most a fifth more than on 3, with an ordinary partitioner? | 24 nodes [lack cores](stream-scale.md) at a useful load. | 24 and 3 of 3 cores, with drivers |
| Do 300 nodes pass the history checker, and start a topic in 30 s? | [96 were bound by the machine](stream-scale.md#starting-a-topic). | 15 of 8 cores, and one for the checker |
