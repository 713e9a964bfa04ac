# The tail on separate machines

## The questions

| Question | Why one machine can't say | Machines |
|---|---|---|
| Where do the slowest 1% of the main job's requests wait, at 40,000 a second? | One machine does not hold that rate, and has no network between callers and nodes. | 3 of 8 cores, four drivers of 8 and a broker of 4 |
| What does each cure take off that tail, by itself, beside an echo? | The stalls are those of the machines' hosts and tunnels. | The same |
| What is missed when a machine loses power and returns, and in the three failures? | The survivors' cores, links and disks must be their own. | The same |

## How we measured

Three virtual machines of 8 AMD EPYC cores ran `harrow` with 3,000 borrowers and a quick set-up. Four drivers sent 40,000 requests/s, 300,000 events/s and the usual backfill, after 60 s of warm-up, with 2,000 plain connections or 60 Java clients each.
Meanwhile each driver sent 256 bytes every 2 ms to a server on each node's machine that only echoes. [A trace](../experiments/tail/README.md) stamped every request, and its cost is in all of these figures.
All traffic of a machine passes through one tunnel process, which has a higher priority than the node. We used three such groups of machines, two at a time, for 210 core-hours.

A span is 5 s at one driver. Changes took turns of one span in a factorial design, and a fit gave each one's effect by itself, with the cores that the hosts withheld as a further term.
**The hosts' moods are larger than any change of ours:** the echo's own p99 went from 5 to 45 ms. So only turns within a run compare.

## Where the slowest 1% waited

Cells are the mean ms of each span's slowest 1% of answers, with each answer scaled to at most 50. The first column is of `b2442cb67`, which served as 0.6.0 does. The next two are of the turns in which every cure was off.
Linux counts a wait in a socket in ticks of 4 ms, so that row and the network's are rough.

| | Before: plain, a starved node (run 2) | Plain, crowded (5) | Java, quiet (4) | After: plain, quiet (25) | Java, mixed (20) |
|---|---|---|---|---|---|
| In the caller, until the answered copy is written | 3.7 | 0.1 | 4.7 | 0.2 | 7.2 |
| The network, both ways | 8.8 | 6.1 | 3.3 | 4.9 | 4.9 |
| In the node's socket | 4.0 | 6.5 | 1.4 | 2.0 | 1.7 |
| **At the door, behind other work on its loop** | **15.2** | **24.8** | 2.6 | 3.2 | 5.4 |
| On the disk, until collected | 3.1 | 3.6 | 1.6 | 2.4 | 1.9 |
| Computing, and other waits | 5.7 | 5.4 | 1.4 | 2.6 | 1.4 |
| The answer awaits its write | 0.8 | 0.9 | 0.5 | 0.8 | 0.6 |
| In the caller, afterwards | 0.6 | 0.1 | 0.5 | 0.1 | 0.2 |
| **All** | **42** | **48** | **16** | **16** | **23** |
| Of the node's part: its loop was preempted | About 10 | 14.3 | 1.0 | 1.9 | 3.1 |
| Its loop computed in a long round | About 4 | 6.4 | 0.7 | 0.9 | 2.0 |
| The host withheld its loop's core | About 2 | 4.3 | 0.1 | 1.2 | 1.3 |
| A pause of the JVM | About 0.4 | 1.6 | 0.2 | 1.1 | 0.4 |

For the Java client, the first row is mostly the wait before a second copy, which then won. The columns are from different machines, so don't read a gain from them.

**We had expected the collector and the disk. It was the loops' losing their cores to the machine's own threads, and the queue behind that.** So the three largest parts were the queue behind a stalled loop, the preemption itself, and the time outside the node.

## What each cure gained by itself

Cells are the change of the p99 in percent, with its standard error.

| Part | Cure | Quiet hosts, Java (run 4) | Crowded, plain (5) | Crowded, Java (19) | Kept |
|---|---|---|---|---|---|
| The queue | [Loops share their sockets](shared-sockets.md) | -19 ± 6 | -33 ± 7 | | Yes |
| | Short rounds, and earlier help | | -15 ± 7 | | Yes |
| | A free loop starts a stalled one's requests over | None seen (7, 10) | | | Yes, for frozen threads on one machine |
| Preemption | Short time slices for the loops | -2 ± 7 | -15 ± 7 | | Yes |
| | [The write path yields](bursts.md) | -17 ± 6 | +1 ± 7 | +12 ± 11 | Yes, but only the first run speaks for it |
| | Two applying threads | +4 ± 7 | -12 ± 7 | -19 ± 11 | Yes |
| | Each loop pinned to a core (13, 14) | +2 ± 5 | -18 ± 12, at 55,000/s | | No. It took 2 to 4% more CPU, and slowed the echo. |
| Outside the node | [A race after twice the median](racing.md) | -2 ± 6, in an earlier form | | | Yes, for its trials with stubs and `fraud` |
| | Paced links, and a small window towards the broker | +12 ± 6 | +1 ± 7 | | No |
| The disk | [Three changes to reading](score-waits.md) | +14 ± 6 | +8 ± 7 | | In part, with a threshold of 10 ms for 2, which was not run by itself |
| | Copies with roles (8) | | | A collapse, at 70,000 to 90,000 reads a second | No |
| | Every record cached, as a bound (7) | The median -17 ± 4, and CPU -11 ± 1 | | | It takes too much memory. |
| Pauses | [Two workers for the collector](pauses.md) (7, 8) | Pauses doubled | | | No |

The cures that we kept did not slow the echo. Yielding took 15 ± 2% off its p99 on quiet hosts, and shared sockets 4 to 7%. No run had 0.6.0 itself on these machines; the turns without any cure stand for it.
The second sync for late appends shows no gain at this size: events were readable after 170 ms at the median with it, and 161 without (19). Yielding and two applying threads added 3 and 6 ms, which is within the noise.

## Every run

A p50, p99 and ratio are the median span's. "Held" counts the spans within 15 ms among those whose echo was under 10. The last column is the most cores that a host withheld from a node, and from any other machine, in the last 100 s.
A cut ended a node's processes without closing their connections, and it was started 30 s later. It kept its unsynced writes. From run 17 on, the second group's set-up was over 30 minutes old, so its short windows were thin.

| Run | Build | Callers, and trouble | p50; p99 | The echo's p99; ratio | Held | Missed | Withheld |
|---|---|---|---|---|---|---|---|
| 1, 3 | `b2442cb67` | **Void:** we started a driver too late. | | | | All | |
| 2 | The same | Plain | 6.5; 68 | 45; 1.24 | | 1.6% | 2.8; 3.7 |
| 4 | Trials | Java | 4.3; 12.5 | 6.4; 1.99 | 98 of 128 | 0 | 0.2; 0.9 |
| 5 | Trials | Plain | 7.0; 34 | 16; 2.15 | 0 of 6 | 0 | 1.1; 3.0 |
| 6 | Trials | Plain; a cut. We failed to set the node's clock, so it was never ready. | 4.2; 11.4 | | | 0 | 0.2; 0.6 |
| 7 | Trials | Plain. **Void:** a driver's events were 5 s late. | 3.5; 11.8 | 7.8; 1.31 | 71 of 75 | 1.8% | 0.3; 3.8 |
| 8 | Trials | Java, with roles | 4.8; 46 | 17; 2.33 | 25 of 34 | 4.9% | 1.3; 1.3 |
| 9 | Trials | Plain; a cut. **Void:** events 4 s late. | 4.5; 17 | | | 1.9% | 0.2; 1.9 |
| 10 | Trials | Java. **Void:** events 10 s late. | 5.8; 21 | 14; 1.40 | 24 of 30 | 9.4% | 0.5; 1.8 |
| 11 | `3bf90f0e4` | Java | 3.4; 13.1 | 8.3; 1.68 | 56 of 61 | 0.66% | 0.7; 1.5 |
| 12 | The same | Java; a cut | 4.4; 24 | | | 1.7% | 0.6; 0.6 |
| 13 | The same | Java, pinned by turns | 3.5; 12.0 | 10.3; 1.26 | 45 of 45 | 0 | 0.6; 3.8 |
| 14 | The same | Plain at 55,000/s, pinned by turns | 4.7; 18.7 | 11.6; 1.58 | 8 of 18 | 0 | 0.8; 0.9 |
| 15 | `af8a0bb58` | Plain | 6.2; 41 | 29; 1.58 | | 0 | 3.1; 3.9 |
| 16 | The same | **Void:** we rolled back a strict model during a lag, and the driver gave up. | | | | | |
| 17 | `35de19875` | Plain; a lag of 90 s, its correction of 26 M rows, and 15 rollbacks of up to 0.92 s | 3.9; 19 | 8.4; 2.02 | 81 of 149 | 0 | 0.6; 1.1 |
| 18 | The same | Java; a cut. The node lost 4.5 cores, and was not ready in time. We ended the drivers before their verdicts. | 8.7; 47 | | | 0 | 1.5; 3.8 |
| 19 | The same | Java, with the write path's cures by turns | 6.4; 28 | 19; 1.41 | 4 of 5 | 0 | 1.1; 3.3 |
| 20 | `84b24cdec` | Java | 4.2; 12.4 | 9.2; 1.47 | 67 of 67 | 0 | 1.0; 0.8 |
| 21 | The same | Plain; a backfill of 152 M rows in 147 s | 5.4; 34 | 14; 2.48 | 0 of 15 | 0.006% | 0.6; 0.7 |
| 22 | The same | Java; a cut | 7.0; 62 | | | 0.47% | 0.3; 1.6 |
| 23 | The same | Plain; a cut | 5.0; 35 | | | 1.2% | 0.2; 1.0 |
| 24 | The same | Java | 4.6; 24 | 9.9; 2.12 | 19 of 40 | 0 | 0.6; 0.9 |
| 25 | The same | Plain | 3.7; 11.5 | 6.5; 1.70 | 71 of 76 | 0 | 0.5; 0.5 |

None of 130,574 checked answers was wrong. Runs 11 and 12 showed that [verdicts of slow followed the load](idle-misses.md) from node to node, and that [all clients left a node together](racing.md). Both were mended before run 17.
The disks hold no lag of 20 minutes at this rate. The correction and the large backfill were both published just after their runs' traffic had ended, so **no large publication was timed under load.**

## The table, afterwards

This is run 25. The load is paced, so all machines finish together. [The earlier table](where-the-time-goes.md#the-table) says how the limits were counted.

| | Measured | The limit | Over it |
|---|---|---|---|
| A request's CPU in the nodes, with the trace and without a day's upkeep | 250 µs | 76 | 3.3 times |
| In the whole machines | 393 µs | 76 | 5.2 times |
| The typical request | 3.7 ms | 2.6: the echo, its CPU and one read | 1.4 times |
| The slowest 1% | 11.5 ms | 6.9, counted likewise | 1.7 times |

| A node's machine | Cores of 8 |
|---|---|
| Computing and sending in the node: its loops; the rest | 2.05; 1.28 |
| The tunnel, interrupts and other programs | 1.91 |
| Waiting for the disk | 0.10 |
| Waiting for the host | 0.32 |
| Waiting for requests | 2.34 |

The last requests were last because their loop was off its core, or their packets were late. The two nodes whose hosts withheld most had twice the third's wait for a core.
A node that lost power listened 22 to 26 s after its start, and was ready after 57 to 103 s, in four runs. It replays its log, takes what it missed at a bounded pace, and warms up.

## Other traffic

`681ab73cb` ran three times by turns with 0.6.0, alone on one machine of 32 cores, with 1,000 borrowers and a quick set-up. No run had a miss or a wrong answer.

```sh
furrow bench --shape harrow --hot --borrowers 1000 --node-memory 8 --quick-set-up --dir H --rate 12000 --node-cores 6 \
  --warmup 30s --ramp 25s --duration 30s --burst 36000 --trouble-at 12s --trouble-for 10s
furrow bench --shape fraud --nodes 6 --borrowers 1000 --node-memory 6 --quick-set-up --dir F --rate 8000 --node-cores 4 \
  --warmup 35s --ramp 30s --duration 20s
```

| | 0.6.0 | With the cures |
|---|---|---|
| A hot borrower and a burst: p50, ms | 1.00; 0.98; 0.93 | **1.24; 1.12; 1.10** |
| p99 during the burst | 14.9; 14.0; 14.9 | 11.7; 11.5; 11.3 |
| The hot borrower's p99 | 24; 12.8; 18.3 | 7.1; 6.6; 6.4 |
| The nodes' CPU-seconds | 167; 160; 168 | 177; 167; 163 |
| Requests per CPU-second, with the charges for upkeep | 2,785; 2,886; 2,785 | **2,456; 2,568; 2,603** |
| `fraud`: p99, ms | 6.1; 6.3; 6.7 | 5.1; 5.5; 7.1 |
| Requests per CPU-second | 1,027; 1,061; 1,033 | **987; 1,017; 933** |

So the tail is shorter, but the median of the first is 14% longer, and `fraud` costs 4% more CPU. The first's 8% fewer requests per CPU-second do not show in the nodes' own CPU.
That leaves the charges for upkeep, which a set-up measures once for each build. We did not check that.

## What stands in the way

- **The loops still wait for a core beside idle ones:** 1.5 cores' worth in run 25, with 2.3 idle. These kernels are started with `sched_vcpu_pack`, which by its name prefers busy cores. Pinning took off a fifth to a third of that wait, and little of the p99.
- **That also bounds the loss of a machine.** A survivor's loops ran at most 3 cores, waited for 4, and left 1.2 idle, and 20,000 requests/s need 2.6 to 2.9. In runs 22 and 23 the cut itself missed nothing. The misses came later, mostly while the survivors also fed the returning node.
- **A race can't reach 1.25 times the echo.** It costs the wait of two medians and a third, which is 11 to 13 ms here. Only a lower median would help, and the network has over half of that.
- **Events are not readable within 150 ms.** Their p99 was 190 to 690 ms in runs 20, 24 and 25.
- **CPU did not move.** [By turns with 0.6.0](checks-of-0.7.0.md#what-the-fixes-cost), applying, upkeep and the compilers took about 7 µs less, and the loops 2 to 6 more. The aim was 13% more requests, or 30 µs. [The budget](six-steps.md#the-remaining-budget) has no single step of that size.
