# The slowest requests

## The problem

The aim is a p99 of 15 ms in every ten seconds, with under 0.01% missed, whatever happens. `furrow bench --scenario` now has each trial. **Most are still missed.**

## How we measured

Before is the commit "Describe the benchmark's scenarios". After is `0fab51d5`, with the busy keys' rehearsal on in the second cluster. They ran by turns, three times each, on a virtual
machine of 32 AMD EPYC cores. Two clusters shared it and its disk, each with its driver on 16 cores. No checked answer was wrong.

```sh
bench="furrow bench --shape harrow --borrowers 1000 --node-cores 2 --node-memory 12 --rate 6000 --ramp 30s --trouble-at 5s --trouble-for 10s --overload 1.5,3"
$bench --warmup 30s --duration 128s --burst 18000 --sick-node frozen,slow-disk --kill-at 98s --restart-at 100s
$bench --warmup 50s --duration 90s --connections 4000 --busy-keys --neighbour slow-model,wide-reads   # then portfolio,training; then --merchant
```

The host kept the cores waiting for 45, 2 and 276 s in the runs before, and 3, 95 and **959** s after. So the third pair says little: its calm p99 was 14 to 54 ms, against 5 to 9.
Troubles 5 s apart also ran into each other.

| Trial | Worst 10 s p99 before, ms | After | Misses before | After | |
|---|---|---|---|---|---|
| Rising from nothing in 30 s | 10, 10, 19 | 9, 11, 105 | 0 | 0 | Met in two runs |
| Tripling | 56, 15, 212 | 22, 11, 162 | 0, 0, 799 | 0 | Met once. In the two sound runs its first second has 23 and 42 ms, and the rest 5 to 12. |
| A slow disk | 17, 14, spoilt | 14, 357, 78 | 168, 167 | 0, 0, 167 | Met once. The 357 is from the kill that followed. |
| A frozen node | 1,200 | 1,000 and more | 1,838, 1,674 | 1,668 and more | Missed, and spoilt by the driver's backlog from the overload |
| A kill and return; the worst second's p99 | 117, 54, 57 | 124, 377, 114 | 0 | 0, 509, 0 | Met in one run of each build |
| Busy keys | 756, 1,000, 331 | 93, 195, 1,001 | 313, 1,236, 276 | 0, 0, 7,692 | Missed |
| `slow-model`; `wide-reads` | 60; 90 | 112; 25 | 0 | 0 | Missed; one run each |
| `portfolio`; `training` | 24; 36 | 18; 1,000 | 0 | 0; 920 | Missed; one run each |
| The merchant: other borrowers | 197 | 217 | 99 | 1 | Missed, in the starved pair. The merchant missed 1,359 and 4,713 of 5,100. |

The 509 and the 920 are from the same run, late in both clusters, so we suspect the host. That is not shown.

These had one run each of the later build, at 6,000 requests/s on nine cores of a shared machine:

| Trial | Result |
|---|---|
| The three failures, with a lag of 30 s | Worst 10 s 15.1 ms, no miss, 15 rollbacks in at most 0.42 s each. The producers catch up at three times the rate, so five times is not tried. |
| All nodes restart | 90% answered after 23 s, against 15. About 9 s pass before all answer HTTP, and the stream is stale for the rest. Nothing was changed; [earlier attempts](restart.md). |

## Overload

A line was left to grow for a second, so that second's answers were all late. Less patience would turn each stall into misses. What tells the two apart?

| Option | Verdict |
|---|---|
| Arrivals above their recent mean | Not built. That also holds all through a ramp, and after a failover. |
| **The line grows while answers leave as fast as before** | Built as `Door`, and taken out again. After a pause the line shrinks, and in a slow spell the answers drop. |
| Refuse after 20 ms of waiting, as before | Kept. Each refusal holds a connection for that long. |
| Always refuse on arrival | Not built. A caller that asks again at once would leave a tenth of the loop for answers, by our sums. |

A fixed pool with a queue before it looks exactly like a batch job with that many threads. So the door tries refusing, and gives up after 10,000 spare refusals.
**That has a price:** a batch job that keeps every request waiting 10 to 20 ms for a second gets those refusals, unless it sends `Furrow-Timeout`.

A refusal costs about a fifth of an answer, so three times the capacity leaves room for half of it. 90% would need refusals of under 8 µs.

| 4,000 connections; two runs | Capacity | Answered a second | Their p99, ms | Median of the seconds' p99 |
|---|---|---|---|---|
| 1.5 times, before | 30,300; 32,200 | 30,400; 30,000 | 246; 208 | 187; 114 |
| After | 30,300; 27,600 | 32,200; 31,900 | 267; 357 | 83; 116 |
| 3 times, before | | 10,900; 30,200 | 995; 865 | |
| After | | 26,900; 27,500 | 759; 697 | |

**The p99 of 50 ms is missed, and the door's gain shows only in `DoorTest`'s simulation.** Our mistake was the size. Six cores answer 30,000 to 45,000 a second, and the driver could not send
three times that: its own p99 of lateness was 0.6 to 1.3 s here, and 2 to 12 s with 500 connections, where most answers came too late in both builds.

One more run had nodes of one core, 2,500 requests/s and 500 connections. Their answers rose from 8,100 to 20,500 a second during the 5 s in which the capacity was measured, so the mean flattered, here and perhaps above.
It is now the best of ten seconds. At 22,800 a second all were answered, but a queue of 400 ms stood in the callers for seven seconds, and the door never shut: one quick job in a second keeps it open.
At 45,600 it refused only 4%, and 90% came too late, with the driver 0.8 s late itself. **So a fixed pool still collapses.** Shutting on the median wait is the next thing to try, but it would refuse more batch callers.

With that price and no measured gain, the door is not in the product. Its code is `experiments/slowest-requests/door.patch`.

Since parts ran on the loops, a score joined its line again after gathering them, and could be shed with all that work done. It now goes on at the front. That has not been measured.

## A slow disk

[Judging a node by its late answers](sick-nodes.md) had failed. The signal is now a lost race: a direct read is 5 ms overdue, and another copy answers first.
A fixed limit on latency would send requests around when all disks are busy. One timer for each loop watches all reads.

Before, the node's 167 connections each missed once. The rest of the load then took other connections, so the p99 hid it. That still happened in the starved run, we think because a loop itself waited for a page.
Reads through the page cache are not raced. The benchmark's disk does five reads a second in all, which is worse than 200 ms for each.

A frozen node can't refuse anything, so each of its plain connections misses once. That alone is over 0.01%.

## Stalls at 40,000 requests a second

One run on nodes of eight cores, traced with `experiments/slowest-requests/stalls.py` and the JVMs' safepoint logs. Three nodes and the broker on one disk were too much for it: from 17 s on the run collapsed, and missed a quarter.

| Second | Requests over 15 ms | Longest, ms | Longest safepoint | In the device's queue | MiB written meanwhile | Loops slept in |
|---|---|---|---|---|---|---|
| -28 | 1,987 | 206 | None | 178 | 299 | |
| 2 | 2,768 | 94 | None | 256 | 99, and 913 discarded | `blk_mq_get_tag`, `folio_wait_bit` |
| 4 | 3,141 | 98 | None | 256 | 156 | The same |
| 10 | 7,807 | 195 | None | 255 | 205 | The same |
| 14 | 1,926 | 65 | None | 255 | 62 | `blk_mq_get_tag` |

We had expected the collector or the run queue. **It is bursts of writes.** Reads slow to 6 to 18 ms, and fill the device's 256 places. A loop then blocks while it submits, or on a page, with all its connections.
This trace does not say whose writes they are. [A later one](disk-stalls.md) points to the broker's.

## Busy keys

With the rehearsal the first key's worst second had 50 and 115 ms, against 910 and 950. The second key's had 212 and 695, against 600 and 803, so that is not the compiler; building folds for 60 models is our guess.
The capacity was the same in one pair, and 14% lower in the other, where the cluster without the rehearsal lost 11%. It is now always on. What it adds to a restart under load has not been measured.

## Neighbours

One team's reads could compute on three and a half threads for each core. Fewer threads would [cost it its reads from disk](bugs/381-flood-holds-up-heartbeats.md).
`Cores` lets only as many compute as there are cores, and takes the place of one that Linux shows asleep. In one flood on a starved machine a rollback then took 3.0 s, where 9 had been seen, **but a write still took 12 s.**

Beside `wide-reads`, `experiments/slowest-requests/policies.py` switched running nodes between three policies, 11 seconds each by turns.

| Policy | The loops' wait for a core, s | Median of the seconds' p99, ms |
|---|---|---|
| Nice 10, as it is | 22.2 | 19 |
| Slices of 0.5 ms for the loops | 20.5 | 16 |
| `SCHED_IDLE` for the threads that yield | 13.8 | 15 |

Neither was kept. The p99s are within their noise, and an idle thread gets 0.3% of a busy core, while it may hold a lock or a user's slow request.
