# The history checker

## Problem

The simulations and models test protocols with stand-ins, and were written by those who wrote the protocols. Something had to hold
the real processes to the promises as a user reads them, and be exact: "the value lies between two bounds" misses most bugs.

## How to know when a row was accepted

An acknowledgement says only that a row is accepted by some instant, and a write may have no known outcome. Only the last option
was built.

| Option | Why not, or why |
|---|---|
| Bounds on each value | Weak for sums once rows are corrected and retracted. |
| Search for acceptance times that fit | Exponential in the open writes, and a fault opens hundreds. |
| Take the times from the final `history`, as an untrusted witness | Linear. The witness is checked against what was sent, and every earlier answer must fit it. |

The alias is treated likewise: acceptance times claim an order, and the checker tests only that one. The price is that a cluster that
never recovers gives no witness. Its run fails, but its values go unchecked; that happened in one run, and with the planted missing sync.
The audit now records which entity it asked for in vain, and that entity's acknowledged rows count against P1. It stops at the first,
since each takes three minutes to give up on.

Staleness is judged by the recorder's monotonic clock and the broker's acknowledgements, never by `lag_ms`. That found the only wrong answers.

## Widening it

The first workload had whole numbers, `caught_up` watermarks and one protocol. Each addition had to reuse the oracle and stay exact.

| Promise | How it is judged | What was turned down |
|---|---|---|
| Watermarks | A watermark can't be past the least of what its lanes were sent, which bounds the lag from below. Event times rise in each partition, so the claimed lag also names events that must be there. | Predicting the lag: faults add to it at will, so only too little is an error. |
| Doubles and decimals | They are functions of the row's one amount, so corrections, loads and the witness work unchanged. Values are compared as bits. | Tables of their own, with a second oracle. |
| Imports | With one delay for all, a simulated row is a read at the label's time less the delay, as of the snapshot. | An `available_at` for each row. |
| Feast | It names no instant. A count that only grows gives the last instant that fits, which must be recent. | A model with windows, whose instant can't be recovered. |
| Rollback targets | At first the docs left open whether holders that `--to` jumped over still count as previous, so both readings passed. Now that they say no, only one does. | |
| Backups | The restored cluster's reads go into the same history, so the oracle and the earlier answers both judge them. | |
| Kafka offsets in a backup | The restored cluster reads the same topics to their end, and must then have each record as often as the original. | Comparing offsets, which would trust them. |
| `max_lag`, forced rollbacks | A load's end and the instants of scores and moves are all in the cluster's time, so the rule is exact. | |
| The audit log | An entry has its change's `accepted_at`, so the two are matched one to one. | Parsing `detail`, which is for people. |

It is a second workload, so that the short mix still sends what it did.

### Reaching remembered windows

Nodes remember the windows of busy borrowers, a cache that could give a wrong value. We counted its use from outside, with the JDK's
`method-timing` on one node.

| Workload | Windows kept | Used |
|---|---|---|
| The wide workload as it was, 25 s | 0 | 0 |
| With 80 more events a second for one borrower of the same table, and 40 scores a second, 100 s | 0 | 0 |
| A table of its own, with 1,500 flushed events at once and few changes, 60 s | 526 | 5,604 in 2,641 fresh scores |

So earlier runs probably never touched that code. Our guess at the second row is that the table's constant loads leave no block wholly
visible. In separate trials, 1,000 flushed events were enough and 300 were not. None reached the windows of events in memory, with up to
50,000 of them.

### Reaching summaries, settled runs and direct reads

The rebuilt store serves most scores in ways that the workload hardly met. Its windows were under a minute, so all their events lay in
a summary's edge and none in its pages. Its "new" aggregate had the same measure as an old one. Its files were always in the page cache.

| Need | Choice | Turned down |
|---|---|---|
| Summaries with pages | Twelve borrowers with three days of backdated events, a third of them about to leave a window. | Running the clocks fast, which `watch` can't do and the clock faults would fight. |
| One change must not hide another | A borrower gets no changes, retractions alone, corrections alone, or both. | Treating all alike. |
| Direct reads | Evict the files five times a second, and allow few mappings, since a mapped page stays. | A cgroup, which needs root. |
| Knowing that it worked | The nodes' own counters, in the verdict. A run that missed a path fails. | Counting once from outside, which says nothing after the next change to the store. |

Reaching a path did not prove enough. We took the fix of `538da31` out again, the bug behind four wrong scores in 252,510:

| Workload | Runs | Wrong values found |
|---|---|---|
| Deep borrowers, with 77,000 reads from summaries | 1 | 0 |
| With borrowers that get only retractions, and more nightly jobs | 2 | 0 |
| With every fault struck during a nightly job; 18 kills of one or all nodes | 2 | 2 and 47 |

The bug needs an old summary over newly merged runs. That lasts for moments, unless the node dies between the two steps. The last row also
has more kills than the others, so it does not separate the two changes.

### Which clocks may be wrong

`WRONG_CLOCK` once put any node minutes off. When a wrong majority began to refuse scores, it was cut to a fixed minority, with 4 s
for the rest. That lost two cases. Most clocks wrong in opposite directions are back in `WRONG_CLOCK`, with no excuse for anything.
Clocks that are corrected during an outage, which had found stale scores in seed 7192, are `WRONG_MAJORITY_AND_OUTAGE`. One case is still
milder than it was: most clocks are at most 40 s ahead, not 600, since each second of lead costs two of refused scores.

## What it found

Runs of `furrow faults local`, mostly on 8-core virtual machines. "One node" means a fault in which one node died or froze.

| Build | Runs | Passed | Faults | One-node faults | Write pause: median, longest | Over 3 s | Scores refused meanwhile |
|---|---|---|---|---|---|---|---|
| `710a146`, two runs a machine, saturated | 24 | 2 | 602 | 261 | 1.7 s, 8.0 s | 8 | 5,859 of 232,698 |
| `7e97a59` | 10 | 1 | 319 | 140 | 1.6 s, 5.8 s | 3 | 11 of 66,447 |
| `b8582c2` | 8 | 3 | 360 | 155 | 1.5 s, 8.3 s | 2 | 17 of 56,638 |
| `601fb19` | 25 | 23 | 512 | 224 | 1.6 s, 3.3 s | 2 | 0 of 75,243 |
| `caa764e` | 2 | 2 | 34 | 9 | 1.8 s, 2.5 s | 0 | 0 of 2,330 |
| `b5e494a`, new seeds | 23 | 18 | 1,104 | 480 | 1.6 s, 4.2 s | 3 | 2 of 198,102 |
| `b5e494a`, earlier seeds, half of them saturated | 8 | 2 | 265 | 114 | 1.6 s, 16.3 s | 6 | 792 of 74,628 |
| `515c72d`, new seeds | 23 | 19 | 1,012 | 440 | 1.6 s, 21.6 s | 5 | 40 of 195,843 |
| `13dbd3b`, wide, a few kinds a run | 4 | 4 | 120 | 30 | 0.3 s, 1.9 s | 0 | 0 of 6,561 |
| `4a46169`, wide | 24 | 18 | 1,075 | 433 | 0.3 s, 2.0 s | 0 | 0 of 140,142 |
| `66d2904`, wide, backups and old disks | 2 | 2 | 55 | | | | |
| `d2696a4`, wide, with `FULL_DISK` | 24 | 24 | 1,152 | 443 | 0.3 s, 1.9 s | 0 | 0 of 347,306 |

| Finding | Seeds | Outcome |
|---|---|---|
| **Stale scores (P4).** With one of three clocks minutes behind, an 8 s outage of the registry went missing from cluster time. 50 scores passed as fresh, one with a `lag_ms` of 612, though they lacked records over 5 s old. | 330, 420 | Fixed in `539b5ad`. Seed 420 passes since, as do 16 faults aimed at it. |
| One flipped bit in `owner` kept a node from starting. | 17 runs | Fixed in `fa98f32` |
| A node that was shutting down answered forwarded calls with 500. | 121, 252, 346 | Fixed in `fa98f32` |
| Scores were refused when a node came back: it got Kafka partitions while still catching up. | 114 and most saturated runs | Fixed in `fa98f32` |
| No registry leader, with all three members up. | 252 | Not seen since `ae964d5`, on the same faults either. The cause is a guess. |
| A flipped bit in a snapshot's `.md5` left a node unready. | 117 | Fixed in `ae964d5`. The rerun recovered, but a seed does not fix which file is hit. |
| A learner still restoring, on a saturated machine. | 113 | The checker's mistake. It gave a rebalancing move 5 s, where the docs give recovery 2 minutes; now it waits for those. |
| **Stale scores (P4) again.** Two fast clocks of four had left cluster time 141 s ahead. With every clock right again, a 5 s outage of all nodes moved it by 1 s. | 7192 | Fixed in `515c72d`. Of runs with only `WRONG_CLOCK` and `KILL_ALL`, 3 of 11 failed before and 0 of 9 after, those three seeds included. Seed 7192 had no stale score in two reruns. |
| Write pauses over 3 s, and scores refused, when one node failed. | See below | Fixed; see [failover](failover.md) |
| `furrow backup` hung for minutes on a whole cluster. | 11023, 11024; on `4a46169`, 12023, 12043, 12044, 12049 and 12062 | Fixed in `f431a8a`. No hang in 48 such faults since, but only 8 of them came between moves of shards, which the hang needed. None in the 65 of `d2696a4`. |
| A member that had led, and came back on a copy of its disk from then, never caught up. Nothing was logged. | 12052 | Fixed in `d015f62`. A `watch` would have missed it, so the audit now asks every node for `/ready`. |
| A full disk gives a 500, which tells callers not to retry. | 21008, 21013, 21016, 21020 | The checker retries, and the calls then succeeded. The docs now promise a 503; no run has filled a disk since. |

Twelve runs of `watch` on separate machines, with 52 faults, passed on the early builds, and six more on `b5e494a`. So did a pair with 20 faults
each on `13dbd3b`, a pair with 19 on `66d2904`, nine of them power cuts of all machines, and the pair on `d2696a4`. In that last pair, the
clusters took about 30 s to be whole after a power cut of all machines, with two nodes starting on 4 cores.

`d2696a4` ran the replication's simulation with seeds 1,000,001 to 1,300,000. The first 200,000 all finished and kept every invariant, but
JUnit failed the test: our script had put the 90 s timeout of another module's tests on its class path. The other 100,000 went in two
batches, and passed.

### The failed runs of `b5e494a` and `515c72d`

Seeds 420 and 500 passed again. A run has 3 + seed % 3 nodes, and every kind of fault that so many nodes allow. To draw the same
faults today, pass `--narrow` and leave `JOIN_AND_LEAVE` and `BACKUP` out of `--kinds`.

| Build | Seed | Failure |
|---|---|---|
| `b5e494a` | 7192 | 23 stale scores; likewise 198, 82 and 42 in seeds 8090, 8093 and 8095, which aimed at it on three nodes |
| | 7184, 7201 | Writes paused for 3.1 and 4.2 s, on an empty disk |
| | 7193 | Writes paused for 4.2 s, on a kill |
| | 7190 | 2 scores refused, on an old disk |
| | 252 | Writes paused for 3.7 s and 18 scores refused, on a second kill |
| | 330 | Writes paused for 3.4 and 16.3 s and 6 scores refused, on empty disks. The long pause began 6 s after the node was back, while the registry worked; nothing was logged. |
| | 112, 113, 116, 117 | Two to a machine, as at first. 500, 181, 49 and 38 scores refused, and pauses up to 3.8 s. |
| | 113 | Stopped after 26 faults of 32: the cluster was whole, but then a new copy took over 5 s to build, which the checker counts as not recovering. |
| `515c72d` | 9195 | Writes paused for 21.6 s and 40 scores refused, on an empty disk |
| | 9190, 9196 | Writes paused for 3.8 and 3.4 s, on an empty disk |
| | 9199 | Writes paused for 5.5 s on an empty disk, and 3.5 s on an old one |
| | 7192 | Writes paused for just over 3 s, on an empty disk. A rerun of only its first 45 faults passed. |

Fifteen calls in all these runs got a 500, which the checker allows. The one that was looked at came from a full disk.

### The short mix on small machines

Its workload was once cut to a fifth, and the optimising compiler turned off, after it failed on two cores. Both are back wherever
they pass. Runs passed on idle virtual machines, at `bb58f76`:

| Cores | Full, with the compiler | Full | Half | A third | A fifth |
|---|---|---|---|---|---|
| 8 | 4 of 4 | 2 of 2 | | | |
| 4 | 1 of 3 | 2 of 2 | 1 of 1 | | |
| 2 | 0 of 5 | 0 of 5 | 1 of 8 | 0 of 7 | 0 of 5 |
| 2, with no fault | 2 of 2 | 2 of 2 | 2 of 2 | 2 of 2 | 2 of 2 |

Without a fault, two cores keep the limits but have nothing to spare: they are 100% busy at the full workload, where a write takes up
to 1.4 s, and over 90% at a fifth. With faults, writes pause for over 3 s, and readers take over 3 s to resume after the broker returns,
which runs into the next fault. No value was wrong, and one run did not recover in time. Turning the compiler off in the broker and the
checker too passed 2 runs of 8. The limits stayed, and the test failed there until [failover](failover.md) was mended.

## Gaps, clocks and lost nodes

| Promise | How it is judged | What was turned down |
|---|---|---|
| Retention opens a gap | An open transaction holds every reader back while records behind it are deleted. So the loss is certain, is part of the workload, and meets every fault. | Pausing all nodes meanwhile, which `watch` can't do and no other fault could overlap. |
| A read admits a gap | A read claims no freshness, but an entity's records are in one partition. One that shows a later record has passed the lost one. | Judging only scores, which leaves 5 s of slack. |
| The gap's range is right | The load that fills it has just that range. | Loading everything. |
| One bad record stops nothing | The ledger has one bad record in 13 at most, and one in 1.5 s. That is just under what opens a gap. | One in 64 commits, which would hardly test the limits. |
| Shards are re-formed | The dead nodes' disks are kept until writes resume, so a stranded shard does not end the run. | Failing on any stranded shard: the docs allow it if the last copy was late, and no client can tell. |
| Wrong majorities | A kind of their own, which excuses the cluster's time and the refusals that follow from it, and no value. | Leaving them out, though they had twice found stale scores. |

| Build | Runs of `local` | Passed | Faults | Calls answered | Values checked |
|---|---|---|---|---|---|
| From `54369b0` to `951188b`, many aimed at a few kinds | 38 | 29 | 786 | 8.6 million | 50.9 million |
| `29357c9`, seeds 32001 to 32006 and 32014 to 32016 | 9 | 7 | 230 | 3.1 million | 17.9 million |
| `19f00ae`, seed 32005 five times, 33003, 33004, 33006, 33014 to 33016, 33026 and 33028 to 33035 | 20 | 18 | 254 | 2.7 million | 16.3 million |

Four more runs ended without a verdict, on the first three findings below. Two of `watch`, 31101 and 32101, each failed on one finding.
Those that finished lost two nodes 64 times, and no such loss was seen to strand a shard. Writes resumed after 12 to 17 s in those that were timed.

| Finding | Seeds | Outcome |
|---|---|---|
| A dead node could be removed while it had a seat in the registry, and nothing showed it. The next loss of two stopped the registry for good. | 31002, and every run that lost nodes | Fixed in `19b5b30`; 31002 passes |
| No node could join once every founder was gone. | 31014, 31015 | Fixed in `7fe3e01`; 31014 passes |
| A Java client that never scored never learned of new nodes. | 31002 | Fixed in `f8e069f` |
| A node that could not reach its peers, but could reach clients, held a write for 4.1 s. | 31101 | Fixed in `f8e069f`; 2.0 s in 32101 |
| After time had run slow, an election made it leap 4.5 s, and nine scores were refused. | 31035, and probably 31203 | Fixed in `8e82685`. The first 17 faults of 31035 pass. |
| A write waited 3.2 s for its deadline while time ran slow. | 31031, 31073 | Fixed in `d22630d`; both pass, 31031 with its first 12 faults |
| A node that returned on a disk whose seat had been retired never became ready. | 31085 | Fixed in `8e82685`; it passes |
| **Wrong values (P2, P4).** Four of 252,510 scores of busy borrowers counted a retracted event, for a moment. | 32003, 32005 | The evidence fits what `538da31` fixed. None in 220,630 since, which alone proves little at that rate. |
| A replay of rejects on a lagging node used an older definition. | 32101 | The replay now waits for the newest catalog. No test strikes that race, and the run was not repeated. |
| Four scores were refused when the leader restarted while time still ran slow. | 31203, on `8e82685` | Fixed; it passes on `c6f9b0c` |
| Four of 40 old and empty disks paused writes for 3.8 to 7.2 s, and 11 scores were refused. Elections took up to 6 s, on a saturated machine. | 31301; 3.5 s for a restart in 33031 | 33031 passes on `c6f9b0c`. 31301 failed once more, below. |
| Three backups failed, probably because shards were moving. One said only "the lease has no byte 8388608". | 33032 | Fixed: [leases](backup-leases.md) outlive their copies |

The checker was wrong too. It knew neither that promotions are refused while time is far ahead, nor that a batch view's lag then counts real
time. Both are in the docs, so it learned them and judged the same histories again. Its 10 s bound on the cluster's time missed the
leap of 4.5 s; only the refused scores showed it.

## The runs with deep borrowers

| Build | Runs of `local` | Passed | Seeds |
|---|---|---|---|
| From `c6f9b0c` to `5177280` | 16 | 15 | 31203, 31301 twice, 33031, 33032, 40000, 40002 to 40005, 40007, 40008, 40011 to 40014 |
| `326f5ff` | 14 | 13 | 41001 to 41014 |

Both runs of `watch` passed: 40101 for 7 minutes, and 41101 on `326f5ff`. The old seeds ran under the new workload, and their options were
reconstructed, so they are not exact repeats.

| Finding | Seeds | Outcome |
|---|---|---|
| A member that had returned on an empty disk was ready before it had applied its log. It was restarted just as another node was killed, so writes paused for 4.0 s and 34 scores were refused. | 31301 | Fixed in `3f10189`; the seed passes on `e22f993` |
| Training rows passed as whole where serving had refused. A gap that had no end yet turned out to have ended before their window. | 31203, 33031, 40002 | The new check's mistake. It now asks whether the window lacks a lost record, and the same histories pass. |
| Three rollbacks were refused for a lag of 7.3 to 9.1 s, where the cluster's time showed under 6 s. Two clocks a day ahead and one 4 s ahead had made a majority. Once one was corrected, time ran slow. | 41011 | Open in the checker, which was left as it is. The load had begun 7.3 s before the first refusal by the recorder's clock, which would be a better judge than the kind of fault. |

`WideWorkloadTest`'s run and forgeries were repeated on 2-core machines. Six of the first 78 failed, none on a wrong value:

| Cause | Runs | Change |
|---|---|---|
| A training call timed out, so nothing was left to forge | 2 | Training calls are retried. |
| Loads and training were starved for most of the run, likewise | 2 | A short run goes on until its clients have had eight turns. |
| The workload asked for a row after its snapshot | 1 | Fixed. |
| The paused broker never wrote an abort's marker, and the readers rightly waited | 1 | The workload ends a transaction that hangs. |

Since those changes, 45 of 45 passed on two cores, eight of them beside a busy loop. One more beside a busy loop had not ended after three minutes, and was not examined.

## The runs on separate machines

Commit **`326f5ff`**, with the wide workload. No value was wrong and no acknowledged write was lost, but **one run of 15 failed.**

| Runs | Seeds | Faults | Calls answered | Values checked |
|---|---|---|---|---|
| 14 of `local`, with 3 to 5 nodes, each for about 13 minutes on an 8-core virtual machine of its own | 41001 to 41014 | 352, of every kind: `FULL_DISK` 4 times, `LOST_NODES` 7, and the others at least 11 | 5.9 million | 43.4 million |
| 1 of `watch`, for 10 minutes: five 2-core machines, with TLS | 41101 | 9 | 0.4 million | 2.8 million |

In the local runs, summaries served 3.7 million reads and direct reads served 180,000 scores. Kafka records were lost 474 times, and 13 backups were restored.

The machines under `watch` met five full, partial and one-way partitions, a power cut of one, and two of all. Then two were destroyed, and
writes resumed after 15 s with no operator. The split of two nodes from three also paused writes for 15 s.

| While one node was dead, frozen or cut off | Faults | Write pause: median | Longest | Scores refused |
|---|---|---|---|---|
| `local` | 144 | 0.6 s | 2.4 s | 0 of 359,068 |
| `watch` | 5 | 1.9 s | 2.1 s | 0 of 21,555 |

| Seed | Failure |
|---|---|
| 41011 | Three rollbacks were refused for a batch view's lag that the cluster's time did not show. Most clocks had been ahead, so that time [ran slow](../docs/internals/timeline.md#wrong-clocks), and the lag was real by the checker's own clock. The checker allows this only around a `WRONG_MAJORITY` fault, so the mistake appears to be its own. |

## Wrong guesses

- Two runs on 8 cores looked cheap. Ten restarting JVMs spent their time in the optimising compiler, and a fault took 30 s, not 9.
  The runs from `b8582c2` to `caa764e` had it off, which flatters those rows. It is on again with eight cores or more, and was in 11 of
  the 23 new seeds of `b5e494a` and 16 of `515c72d`'s. All four of those that failed on `515c72d` had it on.
- The planted missing sync was expected to show as lost rows. The registry remembers what was accepted, so the shards refuse for good.
  To be sure that the plant was the cause, three-node clusters without it then took 13 power cuts of all machines, and lost nothing.
- We expected the new checks to find wrong answers, in code that had never met a fault. Both new findings were waits without an end.

## The runs of 0.3.0

On builds of 0.3.0, with every node a process on one shared 32-core machine. In these runs no value was wrong, and no acknowledged write was lost.

| Seed | Commit | Nodes | Faults | Values checked | Verdict |
|---|---|---|---|---|---|
| 41011 | `a62173a` | 5 | 30, of every usual kind | 5.6 million | Passed |
| 6107 | `c6fe001` | 5 | 8 | 950,000 | **Failed:** a change of the registry's members was audited late |
| 6107 | `9b1545c` | 5 | The same, with that fixed | 1.1 million | Passed |
| 6001 | `cd2c517`, narrow | 3 | Two each of `CUT_LINK`, `DEPOSED_BROKER` and `SLOW_DISK` | 130,000 | Passed. The nodes of `7a663c9` fail the first two kinds. |
| 7103 | `70d9035` | 3 | The same kinds, under the wide workload | 650,000 | Passed |
| 7112 | `9ffb6dd` | 5 | Those three, `LOST_NODES`, `JOIN_AND_LEAVE` and `WRONG_CLOCKS_AND_PAUSE` | 1.1 million | Passed |
| 7218 | `dfd2d06` | 3 | 8: kills, pauses, old and damaged disks, a join, and the broker | 640,000 | Passed |
| 8111 | `78d2065` | 4 | 5: wrong clocks, empty and full disks, and a kill during a move | 720,000 | Passed |
| 10212 | `deba8ec` | 4 | 8: kills, an empty disk, a join, wrong clocks, and the broker | 1.7 million | Passed |

In the first run, one dead or frozen node paused writes for 2.1 s at most, in 10 faults, and none of 35,362 scores was refused meanwhile.

Separate machines were last tried with `326f5ff`: `watch` for 10 minutes on five of 2 cores, with TLS. They met five full, partial and one-way partitions,
a power cut of one, and two of all. Then two were destroyed, and writes resumed after 15 s with no operator. None of 2.8 million values was wrong.
