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

The machines were as above, but **the hosts were more crowded:** they often withheld half of a machine, from drivers and brokers too, and a replacement was no better. Hardly a span of 5 s was free of it.
So these runs say much about costs and collapses, and little about 15 ms. The first build was `482d666e`. The second was `0730fcd9` with [the reader's cure](stream-readers.md#a-second-cursor-that-never-caught-up). The third, `c592b4cf`, also has the cures of the governor and the client that these runs led to. Every set-up was quick, and CPU is the nodes' as measured.

## The main job again

| Run | Drivers, connections | µs a request | p99 ms, by driver | Missed | What the hosts withheld |
|---|---|---|---|---|---|
| 1 | 3, 500 | 248 | 1,000 and more | 18% | 3.9 and 2.8 of two drivers' 8 cores |
| 2 | The same, two of them replaced | 236 | 1,000 and more | Many; we ended a driver too soon, so it is void | 3.3 of one's |
| 3 | 4, 500 | 238 | 149 to 1,025 | 2.5% | About 1 of each's 6 or 8 |
| [4](where-the-time-goes.md) | 4, 2,000 | 245 | 32 to 66 | None | Up to 2.4 |

Run 3 showed a fault of the benchmark. Four drivers with 500 connections in all have two for each team, so requests queue in the driver as soon as one is slow. Run 4 is easier for that reason, and is no gain of Furrow's.
Its 15 rollbacks took at most 0.91 s. Three more starts were void, because a driver took over 30 s to touch its heap.

### Pinning the loops

Event loops stood ready without a core for half as long as they ran, while other cores were idle. Our guess is that the kernel takes a halted virtual core for a busy one, and wakes a loop beside the tunnel's process.
We pinned each loop to a core with `taskset`, by turns of 20 s.

| In order | Pinned | Free | Pinned | Free | Pinned | Pinned |
|---|---|---|---|---|---|---|
| Mean ms in the node | 1.3 | 2.1 | 1.3 | 3.9 | 1.4 | 2.7 |
| Cores withheld from a node | 0.3 | 0.4 | 0.3 | 1.2 | 0.5 | 1.0 |

That is about 30% less where the hosts were alike. But on `fraud`'s twelve machines, the same turns gave 12.8, 16.1, 13.2 and 13.8 ms, and [on one machine](serving-loop.md) it had gained nothing. It is not built: a pinned loop can't leave a core that its host withholds.

## A power cut

One of the three machines lost its unsynced writes under the full load, and was started 30 to 55 s later. Its shards had new primaries within about a second. No checked answer was wrong.

| Build | Missed, of the measured time | What happened |
|---|---|---|
| First | 58 to 72% | The stream stayed over 5 s behind. One driver had started 15 s late. |
| First | 82% | The same, with events at most 2 s late at the broker. It fell to 40 s behind while the node returned. |
| Second | 86% | Void: a starved driver was 10 s late, and scores were stale before the cut. The readers caught up at 400,000 events/s. |
| Second | 47% | No score was stale after the cut. But for 25 s, nearly all were refused for overload. |
| Third | 1.2%, and 3.6% of the minute after the cut | 14% were refused or late in the first 15 s, and under 0.1% after that. The cut came later in this run. |

- **The first cause was [the reader](stream-readers.md#a-second-cursor-that-never-caught-up),** which no longer parses every record twice.
- **The second was the governor.** It shed scores while a stream is behind, though three cores of each survivor were idle, and its one reading thread gained nothing. Once the lag was gone, the two served all 40,000 a second, without a miss, at a p99 of 28 to 66 ms.
  It now sheds for a stream only if the reader waits for a core.
- In the first four runs, the returning node copied all twelve stores whole, since no log reached back. In the fourth, that brought another 20 s of refusals. In the fifth it copied none, but the traffic ended before it was ready.

Two more runs had other machines, and the code of `e4290461`: the earlier build `c506a9e8`, with `-Dfurrow.compilersFirst=false`. One driver lost 3.3 of its 6 cores throughout, and sent its events up to 2.8 s late.

| Nodes | Missed | What happened |
|---|---|---|
| New | 64% of 200 s | **Nearly every score was stale for 130 s,** until 25 s after the lost node had its primaries again. The lag stayed between 5 and 11 s. It copied no store, and none of 8,005 checked answers was wrong. |
| The same, warm | 13% of the minute after the cut | The lag stayed between 2 and 3.3 s. Its answers were not checked. |

**So there is a third cause.** Nothing was read twice, and each survivor had three idle cores, but together they read only about 300,000 events/s, the stream's own rate. In the second run, a reader's thread was in `Session.rest` for 46 to 51% of the time
while it was behind. We first took that for a rest that it had chosen. It was [a wait for the broker's next fetch](stream-readers.md#fetching-and-reading-by-turns).

## A lag of 20 minutes

The run had 40,000 requests/s for 35 minutes, but only 40,000 events/s and no backfill, for lack of disk. Only the strict models refused as stale. The correction of 46.9 M rows was published 190 s after the stream had caught up, and none of 41,994 checked answers was wrong.

One driver missed 1.1%. The other had only 4 cores, which was our mistake, and missed 14%. Nearly all were answers that came too late. The nodes took over 15 ms for 0.4% of their scores, and for at most 2.6% on the most starved.
In the 15 spans in which no node nor that driver lost half a core, its p99 was 8.5 ms at the median; in the other 405, it was 56.
From the moment that the lag began, a span's longest request was often 100, 200 or 400 ms. By reading, those are [held refusals](governor.md): a node that is short of CPU holds a connection's third stale refusal in a row.
A strict team's connections then fill, and its refusals become time-outs. Restarts rely on that hold, but there nearly every read is refused.
So `27c0c20c2` holds a 503 only while its loop refuses more reads than it answers. One model in ten is strict here. **No lag has been run since,** so its gain is not measured.
Catching up at 120,000 events/s took 3.8 more cores, or 32 µs an event, where a live one takes about 11.

A second run had the third build, 70,000 events/s, three drivers and 1,500 connections. The hosts withheld 0.2 to 2.1 cores of a node, and events were at most 0.2 s late. None of 83,990 checked answers was wrong.

| Phase | Missed | A span's median p99, ms | The nodes' cores |
|---|---|---|---|
| The lag | 0.45% | 106 | 5.6 |
| Catching up | 1.06% | 360 | 6.9 |
| Loading the correction | 0.06% | 66 | 8.1 |

In all 0.57% missed, nearly all by timing out, which fits the held refusals. Catching up took 6 µs an event, from 32. The correction of 82 M rows took 328 s, and was published 38 s after the traffic had ended.

## `fraud` on twelve machines

They had 12,000 borrowers, `--ranged`, and six drivers with a Java client for each of 60 teams. Every run had a machine that lost 4 of its 8 cores.

| Requests/s asked | Cores that the nodes used | p50 ms | Missed | |
|---|---|---|---|---|
| 25,000 | 22 to 26 | 10 to 14 | 1.0% | The best span's p99 was 24 ms. |
| 40,000 | 29 to 37 | 29 to 69 | 34% | Stale whenever a driver or the broker was starved. A machine lost power during such a spell, and 10 s later nothing missed. |
| 50,000 | 35 | Over 25 | 36% | Stale while the broker lost 4 cores |
| 20,000, beside two loads of 1 B rows | 29 | 20 to 50 | 25% | Both were staged and published in 327 s, and 4,000 sampled rows were right. A driver that also loaded sent its events up to 26 s late. |

**No rate held 15 ms, and 100,000 was not tried,** since it would take about 75 of the 96 cores before the tunnels. Two more starts were void, by a late driver and by our script.

- **One slow machine sets every node's latency.** At 25,000, its scores took 77 ms on average and the others' 24 to 37, and it was called slow for only 5 s. Most requests need several machines.
- **The Java clients made it worse.** The nodes answered 22 to 44% more scores than were asked, by hedges.
- The check called 5 of 7,604 answers wrong at 40,000, each with one more payment of a device than expected. The oracle had listed a device's payments driver by driver, and stopped at the first that was too new.
  A test now shows that fault, and the next run had none in 4,020. That cluster's data was gone, so we could not judge those five again.
- The first check did not end in three minutes, since it sorted a merchant's payments once for each that was in flight. It now compares counts first.

Twelve other machines ran the code of `e4290461`, and lost 0.1 to 2.6 cores each.

- At 25,000 requests/s, four drivers missed 0.05 to 0.13%, at a p50 of 10 to 25 ms and a p99 of 91 to 167. Two had started 15 s late, and missed 8.5%, as the others' events ended before their requests. Hedges added 8%, and a request took 864 µs.
- One of 2,916 answers was called wrong, with two payments too many for a busy merchant. Its replay is right by the oracle if its receipt is put at most 45 ms before its `as_of`, and the first verdict implies a receipt 50 to 55 ms before.
  So that driver's clock was behind the others'. The oracle bounds another driver's payments by this one's clock, and allowed for no skew. Each driver now times its clock against the cluster's, and the oracle allows for what that leaves possible.
- A run at 40,000 through a power cut was void: a starved driver sent its events up to 32 s late, so every score was stale. [Two later runs](#fraud-through-the-loss-of-a-machine) went through one.

## 3 against 24 machines again

Each had 3 cores, 1,000 borrowers and 2,000 requests/s, with an ordinary partitioner and the second build. Two clusters of three ran at the same times. There was one team, with the Java client.

| µs a request | 3 machines | 3 others | 24 | Missed on 24 |
|---|---|---|---|---|
| After 100 s of traffic | 358 | 516 | 588 | 4.2% |
| The next run, on warm nodes | 344 | 452 | 447 | 0.15% |

Warm, 24 cost 12% more than the mean of the small clusters, and 30% more than the one whose hosts were quiet. The 24 lost 0.4 cores each, and those two 0.2 and 0.9.
Against that one, a node's loops took 0.41 cores for 0.31, applying 0.10 for 0.06, and peers 0.08 for 0.03. It had three times the data messages, and twice the log records. Part of the rest is the drivers' scrapes of `/metrics`.

**With 60 teams, the first build never became fresh on 24.** Its 360 clients sent 30,000 calls to `/ready` a second, beside 48,000 scores, and that starved the drivers and the nodes.
One node also ran out of heap at its start: the benchmark's limiter had lowered its cgroup's limit for a moment, and it sized itself by that.

## A backfill, and the highest rate

Both ran on the three machines of 8 cores, with the second build and 300,000 events/s.

**A load of 400 M rows of one value** took 221 s beside 40,000 requests/s, of which 29 were for publishing, after the traffic had ended. Three machines' disks can't hold 2 B. A span's p99 was 25 ms at the median.
0.9% were refused for overload, all in 15 s that began while a node was losing 2.4 cores. One driver started 15 s late, and missed its last requests too. None of 7,869 checked answers was wrong, nor any of 2,000 sampled rows.

**The requests then rose from nothing to 100,000 a second** in 200 s, over 4,000 connections, beside the usual backfill.

| Asked, a second | Missed | p50 ms | Busy cores of the first machine |
|---|---|---|---|
| Up to 55,000 | Up to 4% in single spans, mostly while a host withheld over 2 cores | 4 to 11 | Up to 5.6 |
| 57,000 to 82,000 | Up to 8% in nearly every span | 9 to 15 | 5.8 to 6.0 |
| 85,000 to 100,000 | 12 to 54% | 10 and more | Up to 6.6 |

At 100,000 they answered about 87,000, and refused the rest for overload. They did not collapse, and a request then took under 190 µs.

## 300 nodes again

Fifteen machines of 8 cores ran 20 nodes each, with 1,200 shards, TLS and the second build. All but the five members were sized for 384 MiB.
The checker ran its wide workload with `--storm` for seven minutes. A node was killed; a machine with a member lost power for 20 s; a zone was cut off for 20 s; and all nodes were cut from the broker for 15 s.

**It found no wrong value in 2,843,510, but its verdict is a failure:** no live fold served a read, so that path went unchecked. [A later run](#300-nodes-pass) passed. While the one node was down, writes paused for 2.1 s, and none of 2,703 scores was refused.
Nodes on the most starved machines were taken for dead every few seconds throughout, and 10,052 calls were refused as stale. **Five nodes ran out of their 96 MiB of heap,** at least three of them after the clients had stopped. We did not trace that.

| A new topic | First under 5 s of lag | Under 2.5 s, for 5 s |
|---|---|---|
| 48 partitions, on new nodes | 17 s | 52 s |
| Another such | 16 s | 33 s |
| 1,200 with `partitioner: furrow`, beside the checker's tables | 73 s | Not in 120 s |

Our call for the table's lag asks every shard, and itself took 1 to 3 s, which is counted in. **So the target of 30 s is met only at the lag that scores allow, and only without ranges.** The ranged topic was not profiled; [a later one was](#a-ranged-topic-on-300-nodes).

The second round held 516 core-hours. About ten starts or runs were void, most because a driver started late or was starved.

## The third round's questions

| Question | Why one machine can't say | Machines |
|---|---|---|
| Does [fetching ahead](stream-readers.md#fetching-and-reading-by-turns) cure the staleness after a power cut? | It gains 70% through a link that we slowed by hand. Only real machines show whether the link was the cause there, and what else is. | 3 of 8 cores, four drivers and a broker |
| Does `fraud` go through the loss of one of twelve machines, at a rate that they hold? | It takes three times the cores that one has, and no earlier run was clean. | 12 of 8 cores, four drivers and a broker |
| Do 300 nodes pass the history checker, with enough heap and a live fold? Where does a ranged topic's start go? | 96 nodes were bound by the machine. | 15 of 8 cores, the checker and a broker |

These machines had no AVX-512. A calm request took 269 µs in one window of 16 s, against 245 on the earlier ones. The old build is `7a3835e0a`, and the new one adds `27c0c20c2` and `adc9452dc`.

## Nine more power cuts

```sh
furrow bench --url URLS --brokers BROKER --shape harrow --borrowers 3000 --quick-set-up --drivers 4 --driver I --start-at T \
  --rate 40000 --warmup 60s --ramp 40s --duration 150s --connections 2000 --check-every 1000
```

Each run began from the same stored set-up. One machine lost power about 20 s into the measured time, and was started 50 s later. The broker had 4 cores, and each driver 8. None of 6,005 checked answers was wrong in any run.
The third build is the new one with [a change to the governor](../experiments/governor/curable-growth.patch). From run 3 on, each build also logged the governor's state.

| Build | Run | Missed in the minute after | Of all 150 s | Spans with stale refusals | What the hosts withheld |
|---|---|---|---|---|---|
| Old | 1 | 16% | 21% | 30 s, as the node returned | Up to 5 cores of a driver, whose events were 2 s late then |
| | 3 | **88%** | 64% | **115 s,** with a lag of up to 14 s | About half of the broker for 30 s, and up to 1.7 cores of a survivor |
| | 7 | 26% | 25% | None | Up to 1.4 of a survivor |
| New | 2 | 42% | 25% | 30 s | 2.3 to 3.7 of a survivor, for the first 25 s |
| | 4 | 12% | 12% | None | Up to 1.6 of the broker, for 10 s |
| | 9 | 7.5% | 7.3% | None | Up to 0.9 of a survivor |
| Third | 5 | 37% | 19% | 5 s | 1 to 3.4 of a survivor, for a minute |
| | 6 | 11% | 8.2% | None | Up to 1.4 of a survivor |
| | 8 | 17% | 25% | 20 s, as the node returned | Up to 3.3 of a survivor then |

Two more starts were void, because a driver took 26 and 36 s to start.

- **Run 3 repeated the failure,** with three or four idle cores on each survivor. The runs that fetched ahead were stale only while a survivor lost 2 cores or more. But none had a broker so starved for so long, so the proof of that cure is [the slowed link](stream-readers.md#fetching-and-reading-by-turns).
- **Two of these machines are too few for 40,000 requests/s.** With quiet hosts the new build refused about 3 to 10% for overload throughout, with 1.3 to 1.7 cores idle, while the loops waited for a core longer than they ran.
- **A takeover costs the first 5 to 10 s.** The gained partitions make a reader's backlog leap, which the governor takes for growth. It cut the loops' share to 15 or 22%, and gives back only 4.5% every 0.1 s.
  It also cut it by half for backlogs of 0.2 s, which swing with every fetch.
- **The third build bounds a growth by what a free core would give the reader,** and weighs it by the backlog's length. The small cuts left its trace. But its misses are within the hosts' noise, and it answers a flood later, which we did not measure. So we left it out.
- **The node's return costs as much as its loss.** For about 20 s a survivor sends it some 100 MB/s of its log, which nothing paces, and 15 to 50% were refused. Reading the log was 7% of a survivor's profile. Pacing it was not tried.

The new build then ran at lower rates, once each, with 7.5 events a request.

| Requests/s | Missed | p99 by driver, ms | Worst 5 s p99, ms | Wrong |
|---|---|---|---|---|
| 20,000 | 27 of 3 M | 23 to 45 | 159, at the cut | 0 of 3,003 |
| 30,000 | 274 of 4.5 M | 36 to 42 | 117, at the cut | 0 of 4,504 |

Both missed under 0.01% of the minute after the cut. Most of their misses came as the node returned.

## `fraud` through the loss of a machine

Twelve machines had 12,000 borrowers, `--ranged`, and four drivers at 20,000 requests/s for 130 s. One lost power 30 or 40 s in, and was started 50 s later. Its shards had new primaries within about a second, and no score was stale.
They ran the third build above. A request took about 1,200 µs. None of 2,601 checked answers was wrong in either run, with the drivers' clocks at most 33 to 54 ms apart by their own measure.

| Run | Missed | p50 ms | p99 ms | |
|---|---|---|---|---|
| 1 | 0.9% | 13 to 14 | About 980 | Another node lost 3.5 to 5.4 cores from before the cut to the end. |
| 2 | 13 of 1.95 M, at three drivers | 13 to 14 | 66 to 77 | The fourth driver lost up to 4.4 cores, and missed 2.6%. |

In the second, the span of the cut had a p99 of 174 to 270 ms. No span held 15 ms, and the median one had 36.

**The first run's misses were the starved node's.** It was called slow for only 9 s, and in the one span that lay within those the p99 fell from 1,035 ms to 27. By reading, a host withholds cores in bursts, so the median wake-up that the verdict goes by stays short.
We built [a verdict from Linux's steal time](../experiments/stolen-time/host-symptom.patch). By the first run's samples its sign held for that node in 82 of 128 seconds, for one other in 16, and never for the rest.
The second run had it, but no host then withheld half of a node, so it never spoke. It is left out until a run has shown its gain.

## 300 nodes pass

Fifteen machines ran 20 nodes each, with the new build, 1,200 shards and TLS. All but the five members had heaps of 256 MiB, and only the first compiler. The checker had `--storm`, seed 5902 and seven minutes.
A node was killed for 25 s; a machine with a member lost power for 20 s; five machines were cut off for 20 s; and all nodes were cut from the broker for 15 s.

**It passed, with 4,414,074 values checked and 9,703 reads of live folds.** No heap ran out. 8,020 calls were refused as stale.
The checker counts live folds only on the nodes that it is given, which is probably why it had seen none. This time it was given 90. It asks each of them again at the end, which with its judging took over ten minutes.

## A ranged topic on 300 nodes

Each topic had 1,200 partitions, and a heartbeat for each every 0.4 s. Our call for the lag took 1 to 5 s, which is counted in.

| Topic | The broker's index files | What the lag did |
|---|---|---|
| Beside the checker's tables | As by default, 10 MB | It was 2.7 s after 17 s. The watermark then stood still for 45 s. |
| Another, while four nodes froze for 1.5 s each | The same | It stood still from the same moment, for 25 s. |
| On new nodes, whose primaries were still moving | 64 KiB | It was first under 5 s after 30 s, and then between 2 and 7. |
| Another, on those nodes | 64 KiB | It was never over 4.2 s. |

**The long stall was our broker's.** We first suspected a stuck reader, since a new one is given 38 s. But the readers were polling, and our producer's own flush had taken 22 s, while the broker's threads were in the kernel.
After 14 s each partition has 4 KiB, and so its first index entry. Our guess is that the first touch of 2,400 mapped files is slow on those disks. With `segment.index.bytes=65536` there was no stall. The earlier 73 s probably had that cause too.

What is left of a start is 15 to 25 s in which 20 nodes on each machine load Kafka's classes and connect. The profile is flat: the reader's thread has 14%, and asking the brokers 9%.
A topic of 48 partitions without ranges came under 5 s after 18 s.

This round held 241 core-hours. The three machines and their drivers idled for ten minutes of it, behind a command that waited for `fraud`'s set-up.
