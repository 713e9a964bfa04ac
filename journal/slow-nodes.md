# One verdict of slow

## Problem

One node of three with 6% of its core made every score in the cluster stale after 5 s, for as long as that lasted. It still sent heartbeats, so it kept its Kafka partitions,
and every shard's watermark is the least of all partitions'. It kept its primaries and the lead of the registry too. Slow was worse than dead.
Each guard that we had looked at one symptom, by itself, and most needed the slow node to report on itself within seconds that it did not have.

## Options

| Option | Verdict |
|---|---|
| The leader takes partitions from a node whose copies lag | Tried earlier. It cut the misses from 52,627 to 3,068, but the lag still touched 5 s, since the primaries stayed. |
| The leader probes each node | Not built. A slow leader sees every probe come late, and can't tell who is to blame. |
| Primaries report the copies that confirm late | Not built. It says nothing without writes, and a follower that misses a beat is 64 ms late by design. |
| **Heartbeats carry each node's waits, and the leader compares them** | Chosen. It needs no thread, and no message but among the registry's members. |

The lateness of a timer proved a sharp signal. A healthy node's median was 0.1 to 0.6 ms, with a high wait of up to 7 ms. At 25% of a core the median was 10 to 58 ms, and at 6% it was 42 to 190 ms.
We compare a node's median with its peers' high waits, because on a busy machine a thread wakes either at once or very late, and two medians can differ a hundredfold by chance.

## What each step gained

Three nodes had one core each, with 4,000 scores and 15,000 events a second through the Java client. Every answer was checked, and none was wrong. Each figure here is one run, with the fault for 10 s.

| Build | A reader at 6%: missed; most lag | The leader at 6% | The leader's syncs take 1 s |
|---|---|---|---|
| 0.5.0 | 18,919; over 5 s | 23,804; over 5 s | 0; 4.1 s |
| The verdict, and a slow leader hands over by itself | 0; 2.0 s | 4,494; over 5 s | 0; 1.5 s |
| The other members depose it, and its primaries are shared out | | 84; over 5 s | 0; 1.4 s |
| The next leader does not wait to hear from it | | See below: under 5 s | |

A leader at 6% took 2.1 s to judge itself, and 2 s more to hand over. The members found it slow after 1.2 s, and one of them led 0.3 s later.
That one then moved nothing for 2.4 s, since a node that it had not heard was neither live nor dead.
All four of a slow node's primaries at first went to one other node, whose heartbeat happened to be the newer. Copies within half a second of the cut now count as equal.
The gain of that, and of the Java client's quicker look at the topology, was not measured apart.

## Results

0.5.0 and the new build alternated, three times each, on the same load. Each fault lasted 9 s, and a row counts the 60,000 scores of those and of the next 6 s. No answer was wrong.
The rest of the machine was busy with tests. The plain callers began as the fault did, so their rows include opening 1,000 connections.

| Fault | Build | Missed | Worst p99 in 10 s, ms | Most lag, s |
|---|---|---|---|---|
| A reader at 6%, Java client | 0.5.0 | 20,612; 5,935; 8,308 | 105, 110, 95 | Stale in all |
| | New | 2,367; 430; 0 | 374, 308, 134 | 3.7, 2.2, 1.8 |
| The leader at 6%, plain callers of the others | 0.5.0 | 18,719; 5,266; 289 | 526, 816, 91 | Stale, stale, 4.6 |
| | New | 5,913; 227; 388 | 857, 553, 609 | 3.8, 3.0, 2.8 |
| A reader at 25%, Java client | 0.5.0 | 0; 0; 0 | 7, 15, 8 | 0.3, 0.6, 0.4 |
| | New | 0; 0; 0 | 95, 91, 27 | 0.9, 0.9, 0.9 |

The p99 is of the answered scores, which flatters a build that refuses many. We dropped an earlier series, whose cores other tests had shared: there the new build missed up to a quarter of the scores, none as stale.
The other faults had one run of the new build, with the Java client. 0.5.0's figures are from an earlier run, and did not alternate with it.

| Fault | New: missed; p99, ms; most lag, s | 0.5.0 |
|---|---|---|
| Eight pauses of 50 ms, of the leader | 0; 8; 0.3, and no verdict | Not run |
| The leader's syncs take 1 s | 37; 219; 1.4 | 0; 31; 4.1 |
| A reader is cut off | 0; 12; 3.0 | 0; 79; 5.0 |
| A node is frozen | The leader: 0; 28; 1.9 | A reader: 102; 171; 2.4 |
| A node is killed | A reader: 0; 14; 0.6 | The leader: 0; 79; 0.8 |

**The collapse is gone, but the target of 15 ms in every 10 s is missed.** What is missed now is refused as overload or times out, in the seconds of the hand-over.
**At 25% the verdict makes the p99 worse** for callers with the Java client. That client had left such a node by itself, and the node could then just keep up, so 0.5.0 moved nothing and paid nothing.

The hand-over is dear because it is the first one that those JVMs have seen. With `-Xlog:deoptimization`, each healthy node threw away dozens of compiled methods within a second: in replication, applying, Kafka's client and the JDK's collections.
Their compilers then took 23 to 39% of the only core, the reader 12% to catch up, and the loops waited up to four times as long as they ran.
A killed node costs 0.5.0 the same kind of second: its p99 was 208 ms. [Compiling without such guesses](jvm.md) costs a third of the capacity. Left to try: rehearsing a hand-over during the warm-up, and compilers that yield.

## Wrong guesses

- We judged silence from 0.7 s on. That moved primaries for a pause that the rule for dead nodes rightly sits out, so silence now counts only as the node is declared dead.
- We counted copies that were a second behind as a symptom. It never fired for a starved node or a slow disk, and on two shared cores it twice convicted a node that had just restarted. We removed it.
- We meant to time the registry's syncs by asking Ratis for its last entry. That takes the log's lock, which a slow disk may hold, on the thread that sends the heartbeats.

## What it does not see

Twelve busy loops beside a node raised its median to 2.4 ms at most, so there was no verdict, and the lag stayed under 0.4 s. A link that carries heartbeats but little data was still left to `Reach` and `PrimaryProbation`, each with a rest of its own.
A node at 25% looks well once it has lost its work, so it was cleared after about 5 s and tried again. The next section mends both.
A node that restarted on one core was once found slow for 4 s, soon after its first 10 s.

## A cheaper hand-over

We ran `furrow bench --shape harrow --sick-node cpu-25,cpu-6` on three nodes of two cores, with 300 borrowers and 2,500 requests a second through the Java client. Each fault lasted 15 s, and the victim led the registry at first.
The machine was shared, and its host withheld up to a core in the first two runs and almost nothing in the third. **So the runs are not a fair comparison of times.** What moved, and when, does not depend on that.

| Build | Calm: p99 of each second, ms | At 25% | At 6% | Missed |
|---|---|---|---|---|
| Everything moves at once, with faults of 12 s and a shorter warm-up | 10 to 450 | Up to 1,000 ms | Up to 1,000 ms | Thousands |
| The same | 6 to 23 | Up to 278 ms, and a lag of 2.3 s. It was cleared after 5 s, and found slow again. | Up to 1,000 ms, and a lag of 3.7 s | 64 |
| With the first four changes below | 4 to 13 | At most 14 ms, and a lag of 0.6 s. Only the lead moved. | Up to 43 ms, and a lag of 2.2 s. The worst 10 s had a p99 of 21.8 ms. | 0 |

No answer was wrong, and none of the last two runs' was refused as stale. **The target of 15 ms in every 10 s is met at 25% and missed at 6%,** in one run.

| Change | What we saw |
|---|---|
| Requests leave at once, and partitions and primaries only when the streams need it. | At 25% a node without requests keeps up with its streams, so nothing is compiled again on the others. The price is that events may show later, for 30 s at most. |
| A slow node must show that it has its cores again. | It spins on them for 150 ms a second, and compares the CPU that it got with the time. We first thought of spinning and leaving the judgment to the timer, but under a quota of 25% in 20 ms the timer's median is just the floor of 5 ms. |
| The Java client shares a slow primary's shards out. | They would all have gone to the next copy in the list. This was not measured apart. |
| Primaries turn a former reader's writes down. | They decode only the writes of a node that has lost partitions in the last 10 s, so no message changed. This was not measured apart. |
| A reader gains partitions without starting again. | A trace of a restart on a busy machine had 0.15 s for closing the clients, 0.2 s for a new admin client, 0.1 s for the offsets, and 0.4 to 0.7 s until the new consumer gave records. All its partitions stood still for that. Now they read on, but for the check in item 3 below. **The lag did not fall:** after a kill it peaked at 1.9 s, against 1.8 s with a restart, in one run each. Feeds to the dead primary's shards take 0.25 s to break, which a restart skipped. |
| A bad link is a symptom like the others. | `Reach` and `PrimaryProbation` have no rests of their own now. We kept both tests of a link, since only the reader's sends its real load. Rests that grow fourfold kept a mended link out for too long, so a failed test is repeated every 15 s, and the node stays slow meanwhile. |

**Lost: compilers that yield.** In the last run one node's compiler threads had nice 10, and another's had slices of 20 ms, which lets a waking thread preempt them. In the seconds when the compiler was busy,
the loops waited for a core for 32% and 38% of the time that they ran, and for 35% on the third node. In other seconds they waited for 10 to 11% on all three.

**Not built: rehearsing a hand-over.** It would have to pass through the real Ratis, log and Kafka client, after their methods are profiled and before they are compiled. The warm-up has no traffic of that kind.

## Primaries that went round

A primary that was 1.5 s behind gave way to any current copy. On saturated cores every node is behind on some shard by turns, and each hand-over fails the writes under way. A fault run saw 15 rounds of new epochs in 80 s with no node down or slow,
and was not healthy 120 s after a kill. A restart of all nodes did the same, since a store that was still opening counted as unhealthy.

| Option | Verdict |
|---|---|
| Leave lag to the verdict alone | It compares whole nodes, and would never move a shard whose one copy is stuck. |
| The successor must have kept up for 15 s, as for balancing | One hiccup on the others would leave a stuck primary in place for that long. |
| **The successor must be late nowhere, or else be the better copy for 10 s on end** | Chosen. In `PlacerTest`'s minute of lag by turns, nothing moves. |

A later fault run on four saturated cores still moved 16 shards to one node, then to the next and to the third, within a minute. The Java client's requests follow the primaries, so we think that whichever node led all became the late one.
A node now takes late primaries' shards at once only up to what it would lead without the late node. Beyond that it takes one a second, and only after the 10 s.
In `PlacerTest`, where leading over 6 of 12 shards makes a node late, one hiccup had cost 16 hand-overs and now costs 7, and no node leads over 6. **That fault run was not repeated with the rule.**

On such cores the registry's leader also changed 14 times in six minutes, by Raft's own time-outs of 400 to 750 ms. That stands. Longer ones would slow every failover.

## The whole scenario

These are of `harrow` with 300 borrowers on three nodes of two cores, through the Java client, with each fault for 10 s and then the node's return. The figures are the worst p99 in 10 s, in ms. No score was stale, and none was wrong.

| Fault | `482d666e4`, own machine, 3,000/s | `e1a180606`, the same, two runs | A crowded machine, 1,000/s, calm p99 21 |
|---|---|---|---|
| 25% of its CPU | | | 39 |
| 6% | 5.3 | 4.9, 4.4 | 21 |
| A slow disk | | | 29 |
| Frozen | 7.4 | 37.7, 7.9 | 26 |
| Cut off | 208 | 172, 155 | 151 |
| Killed | 6.7 | 7.5, 6.5 | 162, as its start shared the others' cores |

The host starved three more runs on the machine of its own, and they are left out. One cut missed 0.048%, and nothing else was missed. The faults of a run hit one node in turn, so after the first it may have had no primaries.
**A kill and 6% of the CPU hold 15 ms, a freeze did in two runs of three, and a cut does not.**

In both crowded runs the cut itself cost nothing, and the stalls came with the return. We blamed the clients' new TLS connections, and a verdict that ended before the copies had caught up. Both guesses were wrong.

## A node's return

```sh
furrow bench --shape harrow --borrowers 300 --days 2 --bystanders 150000 --node-memory 6 --quick-set-up --node-cores 2 \
  --rate 3000 --warmup 30s --ramp 20s --java-client --sick-node cut-off,frozen --trouble-at 12s --trouble-for 8s --duration 48s
```

The runs had eight cores, and a disk that other work shared. We sampled each thread's CPU, the disk's traffic, the machine's dirty pages and where the loops slept.

**The returning node deposed a sound leader,** in both runs of `461acd181`. Its links come back one by one, as TCP's back-offs end. It heard Raft's messages from the leader, and the third member's waits, before the leader's waits.
So the leader looked like the one silent node. Once it won the election, and was deposed in turn. A member that misses half of the members now forgets them, and judges each only after hearing it again. Neither of the two later runs whose logs we read had an election.

**The stall is the disk's.** At each of four returns that we traced, the kernel wrote back all of the machine's dirty pages, 160 to 220 MB. The healthy nodes' loops were found asleep in `io_submit`.
The benchmark holds a node's page cache to a few MB, and the returning node writes 13 MB of log at once. Reclaim that meets only dirty pages wakes the flushers for every file.
The peers also read 100 MB in a quarter of a second, for about 30 MB of log, since that disk reads 8 MiB ahead.

| One run each | The worst p99 in 10 s after a cut, ms | After a freeze |
|---|---|---|
| `461acd181` | 115, and in another run a stall of 0.35 s | 118 |
| The leader is left alone | A stall of 0.3 s | 123 |
| Also [a log that syncs each MiB, and is read past the page cache](../experiments/shared-disk/gentle-log.patch) | 220. The peers' burst of reads was smaller, but the flushers still woke. | 221 |
| As a control: the leader is left alone, and the benchmark stops trimming the page cache as the measured time begins | 15.0, against 14.7 in the calm before | 16.3 |

The control is no gain of the product's. It shows that **the stall needs a page cache of a few MB and one disk for all three nodes,** which is the case of [a shared disk](disk-stalls.md#another-program-writes).
We did not build the two cures that we had meant to. Each stall began before the verdict ended, and the control had the same reconnections without a stall.

## What is left

1. At 6% the hand-over can still show on a crowded machine, in seconds with a p99 of 20 to 40 ms. The other nodes' compilers take a third of a core for some seconds, beside half as many requests again.
2. Plain callers that ask `/ready` once a second can't hold 15 ms in 10 s. That allows 0.3 s of one node's requests to be late, and the verdict alone takes 1.2 s.
3. A reader of ranges or of a mirror still starts afresh when it gains partitions, and any reader does when it loses some. A gained partition's first record waits for a check against the broker, on the reader's own thread.
4. A frozen or cut-off node is judged at 1.5 s. A cut-off node keeps `/ready` for 5 s, as it can't hear the verdict.
5. A cluster of two nodes has no verdicts, so a reader with a bad link is tried there without a rest.
6. `Scout` needs one copy of the stalled shard up, and is untimed.
