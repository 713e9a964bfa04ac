# The write path's bursts

## The problem

Every 64 ms each node of the main job parses 6,400 events on one thread, sends and receives about a megabyte, syncs its log, and applies 19,200 events on five threads or more.
That shares cores, a tunnel and a disk with the scores. In the first trace on separate machines, the largest cause of the slowest 1% was a loop that had lost its core to another thread, while two cores were idle.

The aims were to get that work out of the scores' way without making events staler, and to save 10 µs of CPU a request. **The first is met in part, and the second is missed:** we estimate 2.5 µs, less 1 for the yields.

## What each change gained

Three machines of 8 cores took 40,000 requests/s, and the changes went on and off every 5 s, in a factorial design with others. Cells are the effect in percent, with its standard error.
Each half of the table is one run.

| Change | Java client, quiet hosts: p50 | p99 | The echo's p99 | CPU | Plain callers, crowded hosts: p50 | p99 | CPU | Kept |
|---|---|---|---|---|---|---|---|---|
| The write path yields every 0.25 ms | -5 ± 3 | **-17 ± 6** | -15 ± 2 | +1 ± 3 | -1 ± 4 | +1 ± 7 | +4 ± 2 | Yes |
| Two threads apply, not five | +2 ± 3 | +4 ± 7 | +4 ± 3 | 0 ± 3 | -5 ± 4 | **-12 ± 7** | -1 ± 2 | Yes |
| Paced links, and a small window towards the broker | -1 ± 3 | +12 ± 6 | +3 ± 2 | +2 ± 3 | +3 ± 4 | +1 ± 7 | +1 ± 2 | No |

So each kept change gained in one run and showed nothing in the other, and the second's gain is under two errors. Yielding may cost a few percent of CPU on crowded hosts.
The echo gained nearly as much from it as Furrow did, so **their ratio hardly moved.**

## Giving way

We first meant to tell the scheduler. In [a small program](../experiments/bursts/README.md), a server shares one core with a burst of 12 ms in every 64. Each cell is one run of 3 s.

| The burst | The server's p99 at 20% of the core, ms | At 55% | The burst then takes, ms |
|---|---|---|---|
| None | 0.5 | 0.6 | |
| As it is | 3.3 | 6.3 | 23 |
| `SCHED_BATCH`, so that it preempts nobody | 3.0 | 6.4 | 22 |
| A slice of 20 ms, so that others preempt it | 5.2 | 6.4 | 22 |
| `SCHED_BATCH` with a slice of 0.1 ms, and a system call every 0.25 ms | 0.8 | 5.6 | 24 |
| Nice 10 | 4.3 | 4.8 | 28 |
| Sleeps 20 µs every 0.25 ms | 0.4 | 13.0 | 29 |
| `SCHED_IDLE` | 0.2 | 0.5 | 30 |
| **Yields every 0.25 ms** | **0.4** | **0.6** | 29 |

We take it that a server which has had its share is not eligible when it wakes, and so waits for the kernel's next tick, 4 ms away. `SCHED_IDLE` can't be taken back, and would starve a stream.
A yield can: `Bursts` gives away about 12 ms of a beat at most, and nothing while the governor sees a stream behind. The timed build had that limit for each burst, and none on links.
Our next build renewed the limit at each beat. Where one yield outlasts a beat, that left the thread a single step between yields, so it now keeps its core for five times as long as it gave.
In a profile of a node of 2 cores, the yields took 2 to 5% of these threads' CPU, or about 1 µs a request.

On one node of 2 cores, at 4,000 requests and 60,000 events a second, the median second's p99 went from 10.7 ms to 6.3, over eleven turns each.
The loops waited for a core 27 ms a second in place of 60, and reading and applying together 59 in place of 48.

Bulk threads had yielded only while their allowance was limited, since they are nice. The table shows that this is not enough, so they now yield whenever the node serves. That was not timed by itself.

## The network and the disk were wrong guesses

We expected small packets to queue behind a beat's megabytes. The trial spread each link's bytes over 10 ms with `SO_MAX_PACING_RATE`, and gave the broker a window of 320 KB. The two were not timed apart.
In the first trace, the slowest quarter of trips varied by under 1 ms with the phase of the beat, so there was little to gain. That run was overloaded, which may have smeared its beats.

The log holds up no read for long either. These are medians of 60 appends of 1.8 MB, by turns.

| The log is written | Its CPU, ms | The longest read meanwhile, ms |
|---|---|---|
| Through the page cache, as it is | 0.97 | 0.68 |
| Past it, 1 MiB at a time | 0.44 | 0.50 |
| Past it, 256 KiB at a time | 0.77 | 0.27 |

Direct writes would save about 0.7 µs a request. They were not built, since a copy that falls behind would then read its own log from the disk.

## A beat that was missed

At full size each disk had about 107 flushes a second, where one sync and one tick for each beat would make about 35. Events took 110 ms at the median, and 172 to 183 at p99.
By our reckoning, appends that leave 4 ms before the beat arrive just after the follower's sync has begun. The next was 20 ms later, and brought a tick of its own.

A log now syncs again after 4 ms, until 12 ms after the beat, while the leader still holds the cut. Three local nodes had 9,000 events a second, and links that take about 10 ms for a beat's bytes. Each row is one run.

| | Freshness p50, ms | p99 | The registry's CPU, ms a second | Peers' and logs' |
|---|---|---|---|---|
| Before | 93 | 156 | 178 | 220 |
| After | 77 | 128 | 153 | 239 |

**That gain is not shown at full size.** Two later runs with it and the yields had medians of 125 to 161 ms on their sound drivers, and still 110 to 133 flushes a second in the first. Each had a starved driver, and neither had turns for these changes.
By the first runs' turns, yielding added 0.1 to 2 ms a beat to a reader's wait for a core, and 1 to 6 ms to that of both applying threads. On one local node, by turns, neither it nor the second sync moved the median of 64 ms, and each raised the p99 by about 5.

An earlier dispatch would do the same where links are slow, but would make every event wait for that everywhere.

## CPU

`RowsBenchmark` changed its way at each write, with 150,000 borrowers and 3,200 events a beat. An append took 550 to 640 ns. Each figure is from two runs, and 45 ns make 1 µs a request.

| Change | Gain, ns | |
|---|---|---|
| Work out where the rows go in one loop, and load those places in another | 34 to 52 | Kept |
| Load a large dictionary's slots in a loop of their own | 4 to 19 | Kept |
| Judge an entity's origin by its hash, without comparing its key | 20 to 25 | Left out. It can miss a rival if two keys share a hash. |
| Pass the likely entity on from the prefetch | About 8 | Left out |
| Pack neighbouring columns into a word before storing them | About 7 | Left out |
| Load the free end of a slab ahead | None | Left out |

Background work slept after each slice of 0.5 ms in which it was over its allowance. It now yields, and sleeps once it owes 8 ms. Pacing fell from 10% of the flushes', merges' and comparisons' samples to 6%, in one profile each.

## What stands in the way

- **The CPU is spread thin.** The largest single steps are [the look-ups of late rows](events-and-upkeep.md#late-rows-again) at 2.6 µs a request, splitting JSON at 2.6, and checking origins at up to 4, most of which the append would pay otherwise.
  Periodic jobs' notes for the crash guard take about 1 µs, and checking and splitting a load's chunks row by row about 0.7. [The floor](events-and-upkeep.md#what-is-left-and-the-floor) of this design is unchanged.
- **Yielding can't give a loop an idle core.** It only shortens the wait behind Furrow's own writes. The tunnel runs at nice -10, and the compilers and the collector never yield.
- **Beside a loop that never sleeps, the 12 ms are gone after three or four yields.** That may be why it gained nothing on crowded hosts.
