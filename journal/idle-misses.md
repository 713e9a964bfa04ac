# Misses while cores are idle

Three machines that [lost one](separate-machines.md#nine-more-power-cuts) at 40,000 requests a second missed 7.5 to 42%, with over a core of each survivor idle. In calm, plain callers got 429 for 0.1 to 0.3% of their scores.
Nearly all of those could have been answered within their second. There were two causes.

- **The door** shed for callers that state no time as soon as a loop that is usually 85% busy had 64 requests waiting. It then shed whatever had waited 6 ms, and each refusal renewed that state for two seconds. A host that stops a core for 5 to 50 ms every second kept it there.
- **The governor** cut the loops' time for any backlog that grew, however short, and took gained partitions for growth. It went on cutting for half a second after the reader had its core.

## The door

[The last design](recovery.md#the-door) was patient only with callers that state a time. Others may have run out of connections, and then the door sees a queue of constant length while theirs grows.
So a wait of 50 ms may hide one of a second. What the door can know is for how long that may have been going on.

We gave `SimulatedCluster` callers with a limit on their connections, and stalls of 5 to 50 ms about once a second on each node. In the first two columns the load rises by half, with a pause of 100 ms.
The overloads last 8 s, and their cells are the answers in time and their p99 in ms, in the last of those seconds. The capacity is 10,000, and the callers have 500 connections.

| Design | Missed at 80% load | At 88% | 1.5 times | 3 times | The worst second of 3 times |
|---|---|---|---|---|---|
| [Prompt](../experiments/door/prompt-door.patch): shed after 150 ms of growth, or at once if the loop is busy | 0.94% | 5.2% | 9,122; 45 | 8,145; 49 | 7,878; 77 |
| Shed once the queue has not cleared for 2 s, and stop once it is empty for longer than the shed jobs would have taken | 0 | 0 | **28; 1,419** | **0** | 0 |
| Count strain, and hold it while waits are short | 0 | 1.2% | 9,125; 47 | 8,158; 52 | 3,273; 1,265 |
| **Count strain, and pay it off while waits are short** | **0** | **0** | **9,141; 45** | **8,155; 53** | **2,446; 1,284** |

The second design passed every test that we had, but for those that asked for prompt refusals, and **collapsed** once callers had a limit. While one node stalls, the connections gather there, and the others' queues clear. So no queue ever stood for 2 s.
Strain is time in which most jobs are late and the loop is idle for under a tenth. A moment's clearing takes only that moment off it.

A door whose window is narrowed is idle while its requests queue elsewhere. It first took that for room, left the overload, and gave a p99 of 300 to 900 ms in every second. It now stays.

**The price is an overload's onset.** A hidden overload can't be told from a burst that will clear, so it is borne for 2 s, and then the callers' own queues are refused too. A visible one is shed after half a second, with the newest going first meanwhile.
We looked for an earlier sign, and built none of these.

| Sign | Why not |
|---|---|
| The loop does more than usual | It does so after a machine's loss too. |
| A connection asks again at once | So does every pool that reuses its newest connection. |
| Callers hang up | Those that drop a request before sending it give no sign. |

One real node of one core had 600 plain connections, on a crowded machine. Each build had one run, and every answer was checked.

| 10,000 requests a second for 8 s | Answered, and the p99 in ms, in the first three seconds | In the last five | Refused afterwards |
|---|---|---|---|
| Prompt | 6,345, 40; 5,678, 14; 6,898, 12 | 6,566 to 8,748, at 11 to 12 | 169 |
| Strain | 9,774, 740; 2,606, 945; 1,960, 433 | 6,114 to 6,637, at 10 to 15 | 112 |

Through 60 Java clients the two answered 6,287 and 5,575 a second, at a p99 of 110 and 100 ms. The core's speed varied by more than that.

With [shared sockets](shared-sockets.md), a node of two cores took 42,000 requests a second, which was just over its capacity. With 600 and 1,500 connections it shed after 2 s, and then had a p99 of 12 to 31 ms.
It then answered as few as half, since those scores cost little more than a refusal. With 200 connections no request waited long enough to be shed, and half timed out in the caller. The prompt door also needed a wait of 20 ms.

A flood of pipelined reads was once not shed for a minute, on a node of 32 loops in a crowded test run. We could not repeat that on five cores. A trace with two loops showed rounds of up to a second, in which one or two requests joined a queue.
Such a queue did not grow, and gained strain slowly. With 32 loops, none would have had the 1,000 arrivals that an overload takes. So a queue whose oldest runs out of time now needs only half a second of strain, and arrivals count over all loops.

## The governor

Each rule has a test with a reader's figures, which gives the least share that the loops were left.

| Rule | Case | Before | After |
|---|---|---|---|
| A backlog counts only if it shows twice in a row. | It leaps from 30,000 to 450,000 records, and then shrinks. | 30% | All |
| A cut begins only at a second behind, since scores allow five. | It swings between 5,000 and 60,000. | 33% | All |
| Loops that leave a reader two cores are not cut, unless it queues for longer than it runs. | It grows, while the loops use five cores of eight. | Not run | All |

A cut also goes only as far as a free core would speed the reader up, which replaced a threshold and a memory of the last cut. Background work now gives way as soon as a stream is behind on a busy node, before any request does.
Our first try counted only the growth twice, and the leap's length alone still cut the loops to 84%.

`Overload`, `Governor` and `Backlog` had 38 constants, and have 33.

## On three machines

With both changes and shared sockets, plain callers at 40,000 requests a second missed none of 10 M in calm, on crowded hosts, and none of 6 M through a power cut. In another run the node's return cost no miss, though a late driver made that run void.

The Java client then missed 0.69% in a calm run, and 1.7% in one with a power cut, all at the return. Each time a [verdict of slowness](slow-nodes.md) went from node to node, and the registry's lead with it. We found these causes by reading, and each has a test that fails without its cure.

| Cause | Cure |
|---|---|
| A disk was slow for as long as it had been shunned, which after a few brief stalls is 0.8 or 3.2 s. It does no reads meanwhile, so nothing could clear it. | Only the time from its first lost race to its last counts. |
| A node counted as crowded out while it used under 60% of its cores. A busy one there uses about 54%, since the tunnel and the kernel take the rest. One starved tenth of a second was remembered for five, which moved the median. | It must use under 40%, as in its trials, and is remembered for two. |
| The node that got a slow or cold one's requests was compared with that idle one, and convicted in turn. | While the others can't take more, and for 2 s after, waits that requests add to convict nobody else. A node that is over 5 s behind counts as cold. |

We did not compare the nodes' rates of answers. A starved node whose callers are spread evenly answers as many as the others, only late. The cures were not measured apart.

## A reader on several threads

We did not build it. One thread read 200,000 of `harrow`'s events a second with 37% of a core, which is 1.85 µs each, or 540,000 a second at most. A survivor's 150,000 take 28%, so it makes up a second's backlog in 0.4 s.
Earlier runs had it at [a quarter of a core](stream-readers.md#fetching-and-reading-by-turns) while it was behind. Two readers of a topic on one node would double its writes to every shard, in calm too, or start a consumer at the worst moment.
A node's share of a topic is still bound by that one thread.

## On one machine

Three nodes of `harrow` had plain callers. Five cores held them, the driver and the broker, beside other work. Each row is one run, and no checked answer was wrong.

| Trouble | Requests/s | Missed | The longest, ms |
|---|---|---|---|
| The leader is killed, and started 25 s later; with an early form of the door | 3,500 | 0 of 350,000 | 838, at the kill |
| It is killed | 5,000 | 0 of 100,000 | 423 |
| The same on nodes of one core each, and started 20 s later | 3,000 | 110 of 450,000, all by time-outs at the kill | 1,099 |
| A lag of a minute, its correction, and 15 rollbacks | 3,500 | 0 of 595,000 | 109 |

The script in which a correction's publication missed up to 9% of single seconds had its caller on two cores in place of three. It missed none in two runs. In a third, at 22,000 requests a second and with the whole test suite on the same cores, 15 of the load's 82 seconds were bad, with up to all answers late.
The script of refusals that outlast a burst of events ran only beside the suite, and failed there. Its node was stale for up to 5 s, and in three bursts of four it missed 400 to 4,300 scores after catching up.

**What stands in the way is the takeover's first two seconds.** A survivor's compiled code has never seen a closed connection, a failed write or a step back, and it was thrown away 150 to 190 times in four seconds. That included the sockets' reading, the door and the reader's loop.
On one core the compilers then took a third, and the loop got 16% where it needed 30. The lost node's callers also shake hands again, and a team with few connections waits for that.
