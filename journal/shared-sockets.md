# Loops that share their sockets

## The problem

Each connection belonged to one event loop, which was kept up to 93% busy. A stall of that one thread reached every request of its connections, and the loop then needed many times the stall's length to make up for it.
[The spare loop](spare-loop.md) acted only when the overfull loop itself ran. On separate machines the loops ran 2.0 cores and stood ready without one for 1.8, while two of eight were idle, and hosts stopped single virtual cores for 5 to 50 ms.
Plain callers had a p99 of 49 ms beside an echo's 14. Pinning and more loops had gained little.

## The options

| Option | Verdict |
|---|---|
| Every loop sleeps on one epoll set, as leader and followers | Not built. The kernel wakes a follower for each request that comes while the leader works, so the load spreads over [cold loops](one-pass.md#why-two-cost-more). |
| A standby moves a stalled loop's channels | Not possible with Netty, where only the old loop can let a channel go. |
| A timer that the working loop keeps putting off | Not built. It would cost nothing in calm, but it rings on the core that set it, and that is the core which has stopped. |
| Each loop pinned to a core, now that another can stand in | Tried from outside, on separate machines. The loops waited 21 to 33% less, but the p99 changed by +2 ± 5% at 40,000 requests/s and -18 ± 12% at 55,000, for 2 to 4% more CPU. Besides, threads that a loop starts would inherit its core, and the JVM would tell code on a loop that there is one processor. |
| **One epoll set; a connection belongs to a loop only while that works on it; the others step in by waiting time** | Chosen. It replaced `Staffing`, `Relief` and `LoopBinding`. |
| **A free loop starts over what waits on a stalled one** | Chosen. It needs no lock on a loop's queue, ring of reads or buffers, none of which a stopped thread could be made to give up. |
| Starting over the request that is being computed, too | Not built. A score would be logged twice whenever a loop is slow, and one slow request would stall two loops. |

Netty is told that each connection has an event loop of its own, a `Strand`, which is one atomic word: the holder and a count. So TLS, the pipeline and the order of answers are as they were.

## On separate machines

Three nodes of 8 cores ran the main job at 40,000 requests/s. The changes took turns of 5 s with those of other parts, in a factorial design. These are each one's effects by itself, in percent, with their standard errors.

| Change | Callers, hosts | p50 | p99 | The nodes' CPU | The loops' CPU |
|---|---|---|---|---|---|
| Shared sockets, 8 a round, a patience of 1.5 ms | Java, quiet | +31 ± 3 | -19 ± 6 | -12 ± 3 | -18 ± 1 |
| | Plain, crowded | -2 ± 4 | -33 ± 7 | -2 ± 2 | -3 ± 2 |
| 4 a round and a patience of 0.4 ms, on top of that | Plain, crowded | -13 ± 4 | -15 ± 7 | -1 ± 2 | +2 ± 2 |
| Time slices of 0.4 ms | Java, quiet | +4 ± 3 | -2 ± 7 | +1 ± 3 | +2 ± 1 |
| | Plain, crowded | -3 ± 4 | -15 ± 7 | -2 ± 2 | -1 ± 2 |
| Starting over | Plain, quiet | +3 ± 4 | None seen | 0 ± 1 | 0 ± 1 |
| Sending a lone answer at once | Plain, quiet | 0 ± 4 | None seen | +1 ± 1 | +4 ± 1 |

In the last run a starved driver spoilt four spans. Without those, the median span's p99 was 7.7 ms with starting over and 7.2 without, and 7.5 with and without sending at once.
A run with the Java client was void, and its sound spans showed no gain either. **Starting over has not run on crowded hosts,** which is where it could gain. Sending at once is [left out](../experiments/shared-sockets/README.md).

The run on crowded hosts, in ms:

| | Before | Shared | With short rounds and slices |
|---|---|---|---|
| Spans | 75 | 54 | 18 |
| p50; p99 | 7.0; 42.9 | 7.3; 32.7 | 6.0; 22.9 |
| The p99 over the echo's | 2.6 | 1.9 | 1.6 |
| The slowest 1%: in the socket | 5.9 | 4.0 | 4.7 |
| At the door | 21.3 | 10.3 | 4.5 |
| On the disk, until collected | 3.7 | 7.1 | 4.4 |
| Computing, and other waits | 6.3 | 6.3 | 4.2 |
| Awaiting the write | 1.0 | 1.5 | 1.3 |

The middle column also has the spans with only one of the two. Half of the last column's 28.5 ms was spent in a loop's hands, which is why we built starting over.

## On one machine

One node with four loops shared four cores with its driver and broker, on a busy machine. It took `harrow` over 500 plain connections, and rival settings took turns of 5 s. A p99 is the median of 15 to 20 seconds' p99, in ms.
In a stall, each loop is frozen by itself with `experiments/tail/stall.c`.

| Requests/s | Trouble | Before: p99; the loops' µs a request | Shared, 8 a round | |
|---|---|---|---|---|
| 4,000 | None | 5.9; 153 | 5.4; 162 | The first version, which called for help at every full take, and watched twice as often |
| | Frozen for 5 to 50 ms, 5% of the time | 20.1; 151 | 7.0; 160 | The same |
| | Two busy processes | 8.5; 131 | 12.0; 143 | The same |
| 5,500 | Two busy processes | 12.0; 121 | 9.7; 123 | Watching as now. With short slices, 10.4 and 8.4. |
| | None | 9.7; 135 | 9.5; 138 | Calling by waiting time |
| | Frozen as above | 42.8; 125 | 12.4; 136 | The same |

Beside two busy processes the two runs disagree. We then ran the builds before and after once each, beside six, at 4,000 requests/s and 30,000 events/s, to see whether more loops starve the stream.
The p99 fell from 42 ms to 26, and the loops took 0.69 cores in place of 0.58. Freshness stayed at 76 ms in the median, and at 146 and 150 at p99.

| At 5,000 requests/s | Frozen for 5 to 30 ms, 15% of the time: median p99; mean | µs | Calm: median p99 | µs |
|---|---|---|---|---|
| Without starting over | 13.0; 19.2 | 156 | 7.0 | 152 |
| With it | 10.3; 11.0 | 158 | 9.4 | 156 |
| And sending at once | 10.0; 13.7 | 159 | 7.6 | 153 |
| Without, in a second run of 35 seconds each | 12.0; 12.7 | 152 | | |
| With it | 9.3; 10.7 | 148 | | |

Starting over is kept for those two runs. It also made the rule that moved busy connections needless.

| Calm, at 6,200 requests/s | The loops' µs | The first loop's share of it | p50 | p99 |
|---|---|---|---|---|
| 8 a round, 1.5 ms | 123 | 96% | 1.1 | 6.3 |
| 4 a round, and a patience that falls with the first loop's share | 130 | 90% | 1.2 | 6.2 |
| 4 a round, 0.4 ms | 137 | 82% | 1.1 | 7.1 |
| 2 a round, 0.1 ms, and a loop that is awake always looks | 156 | 57% | 1.0 | 5.2 |

Turns of one kind ranged over 11 to 23 µs. **Early help is dear where one loop would do, and free where two are needed,** so the patience is 1.5 ms until the other loops take a quarter of the sockets.
With that rule and starting over, the main job ran at 20,000 requests/s on one machine, by turns with 0.6.0. The loops took 139, 156 and 132 µs a request against 138, 136 and 126, and the p99 was 7.0, 17.1 and 3.7 ms against 116, 14.0 and 5.2.
The host withheld much in the second pair. Those builds differ in more than this, but **at one loop's load we take sharing to cost 1 to 5% of the loops' CPU, and more under stalls.**

## Wrong guesses

- We took the first version's extra CPU for the watching. Turning that off saved nothing that we could see. It was the cold loops, which took a fifth of the requests.
- We chose rounds of about a millisecond, since batches save CPU. A request waits for three or four rounds, so that added 1.2 ms to the median once the first loop was never idle.
- At first a loop that was behind took sockets whenever all were behind. By reasoning, callers that wait for their answers would then all end up in the slowest loop's queue. It now compares its queue with the average.
- At first a request kept its connection on its loop until it ended. That needed a rule of its own to move connections that are never idle, and left no way to answer from another loop.
- A strand lacked the timer that takes a `Callable`, which only a lingering close uses. `WriteOrderTest` found that.

## The limit

A stall need only reach the one request that is being computed. On quiet hosts a request now spends 0.7 ms in its node, against about 0.35 for its CPU and one read. What stands in the way:

- A stall is noticed after 1 to 4 ms, and later under light traffic, since watching is held to one wake-up in 12 requests or so. At 1,000 requests/s it takes up to 16 ms, and on an idle node up to a second.
- Answers wait for the end of their round, with their connection held, and so does whatever is pipelined behind a stalled request.
- A loop's own calls to other nodes use a link that stays on it, and the fifth and later loops share the first four's. `fraud` was not timed.
- A thread that stops while it holds a lock, or while a collection begins, stops the others too.
- The loops still wait for a core nearly as long as they run on crowded hosts. Those kernels are started with `sched_vcpu_pack`, which by its name prefers busy cores to idle ones. We did not try another setting.
