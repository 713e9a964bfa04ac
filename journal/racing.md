# Racing a stalled copy

## The problem

On three machines at 40,000 requests/s, the Java client's p99 was 21 to 32 ms beside an echo's 10 to 12. An echo that asked a second machine after 3 ms had 8 to 10.
The client did hedge, after 8 ms. A driver there runs 60 clients of 170 requests/s, and counting what they did showed four faults.

| Fault | Seen, in two runs at full size |
|---|---|
| The budget of about 6% went to the first calls that passed 8 ms, most of which were about to be answered. A call that was denied was next looked at after 24 ms, and then 56. | 1 and 11 denials in 100 calls, with quiet and crowded hosts |
| To so quiet a client every late node is silent. It then probed that node, and fetched the topology four times a second. | 0.8 and 1.6 such calls for 100 scores |
| A score lingered if another had gone to its node in the last millisecond, though a third was 18 ms away. | 7 and 9% of the scores waited 1 ms or more |
| A node raced a forward or part after 4 ms only if its peer answered nothing at all, and only when its loop began another call. Else it waited 50 ms. | By reading |

We had asked why the client cost the nodes more than plain callers, 254 µs a request against 243. It sends them 5% more scores as hedges, and those other calls. That is the right size, but we did not time them apart.

## The options

`experiments/racing/rules.py` simulates one such client. Stalls last 5 to 50 ms. A column gives the median answer, and the share of the time for which each loop, each node and the caller's own link stall.
Cells are the p99 and p99.9 in ms, and the share of calls that are raced. From the fourth row on, each row changes one thing. Races add no load there.

| Rule | 1 ms; 1, 0.5, 0% | 3.5 ms; 1, 0.5, 0.3% | 3.5 ms; 3, 1.5, 0.3% | 4.5 ms; 8, 3, 0.3% | 3.5 ms; 3, 1.5, 3% | 30 ms; 1, 0.5, 0% |
|---|---|---|---|---|---|---|
| None | 8.2, 35, 0.0% | 16.3, 40, 0.0% | 26.5, 45, 0.0% | 37.3, 51, 0.0% | 33.8, 49, 0.0% | 96.2, 160, 0.0% |
| 8 ms, first come, as in 0.6.0 | 6.6, 10, 0.9% | 12.0, 25, 4.2% | 13.1, 30, 5.8% | 31.3, 48, 6.1% | 27.5, 47, 6.0% | 93.5, 158, 6.2% |
| 4 ms, first come | 5.2, 6, 1.3% | 14.3, 37, 6.2% | 22.4, 44, 6.2% | 34.9, 50, 6.2% | 32.1, 48, 6.2% | 94.3, 158, 6.2% |
| 1.5 times the median, first come | 5.2, 6, 1.3% | 12.5, 35, 6.1% | 19.6, 43, 6.1% | 33.2, 48, 6.1% | 30.6, 47, 6.1% | 88.4, 139, 6.1% |
| A short budget goes to the slowest | 5.2, 6, 1.3% | 11.8, 24, 5.4% | 14.4, 27, 5.5% | 24.8, 36, 5.7% | 25.1, 44, 5.6% | 88.5, 110, 5.3% |
| And prompt winners refunded | 5.2, 6, 1.3% | 11.3, 25, 6.7% | 12.9, 26, 7.7% | 20.6, 33, 8.7% | 24.7, 44, 7.4% | 88.5, 110, 5.3% |
| And all prompt ones refunded | 5.2, 6, 1.3% | 10.1, 24, 13.2% | 11.1, 25, 14.9% | 18.3, 30, 13.8% | 24.0, 44, 12.1% | 88.5, 110, 5.3% |
| **The same at twice the median: chosen** | 5.2, 6, 1.3% | 11.4, 24, 6.1% | 12.2, 24, 8.0% | 18.0, 28, 11.9% | 23.7, 44, 10.1% | 89.3, 110, 4.9% |
| The same at 2.5 times | 5.3, 6, 1.3% | 12.6, 24, 3.4% | 13.8, 25, 5.3% | 19.7, 31, 8.7% | 23.6, 44, 8.2% | 95.2, 119, 2.3% |
| Twice, and the third copy waits double | 5.2, 6, 1.3% | 11.3, 25, 6.0% | 12.3, 26, 7.8% | 17.9, 33, 11.6% | 23.9, 44, 10.0% | 89.3, 110, 4.9% |

- **A shorter or learned delay alone makes it worse.** We had expected the delay to be the cure. It only empties the budget sooner.
- **The gain is in who gets the budget.** With half of the reserve left, a call must have waited twice as long. So the delay settles where spending equals earning, and no quantile has to be estimated.
- **A refund must not be learned.** We first called an answer prompt if it was not overdue. Under overload that limit grows with the queues, so most answers would be prompt. It is now a fixed 8 ms, which a node with a queue can't meet. The last column shows that the share then falls below 0.6.0's.
- **1.5 times the median** is about 1.2 ms better for twice as many races. We kept the CPU.

## What it gained

Each pair ran by turns of 5 s in one process, with a budget for each way. No checked answer was wrong in the runs on one machine.

| Where | Rule | p99, ms | p99.9 | Hedged | Of those, won |
|---|---|---|---|---|---|
| Real clients and stubs (`Stalls.java`), as in the fourth column | 0.6.0's | 30.7 | 45 | 6.2% | 39% |
| | Twice the median | 22.2 | 51 | 10.8% | 49% |
| | 1.5 times | 17.1 | 24 | 13.5% | 42% |
| The same with a median of 2 ms, and nodes that stall 4% of the time | 0.6.0's | 10.8 | 14 | 2.1% | 84% |
| | Twice the median | 8.1 | 12 | 4.1% | 58% |
| Full size, quiet hosts | 0.6.0's | 14.2 | 25 | 4.9% | 19% |
| | 1.5 times, with refunds for winners only | 13.1 | 21 | 6.0% | 19% |
| Full size, crowded drivers | 0.6.0's | 21.1 | 35 | 5.5% | 13% |
| | Twice the median | 20.1 | 31 | 5.0% | 17% |
| | 1.5 times | 19.6 | 27 | 8.7% | 13% |

The figures at full size are geometric means over drivers and turns, in which other changes were switched too. The second run leaves out the turns of its first 25 s, when the stream was stale.
**At full size the gain is small, and within the noise:** a fit over the first run's spans gave 2% ± 6 off the p99, with the nodes' CPU level. Probes and lingering fell to nothing, and calls for the topology by a quarter.

Four runs of three real nodes, frozen for 4 to 6% of the time, shared four cores of a crowded machine. **They show no steady gain.** The p99 was 93, 18, 11 and 26 ms with 0.6.0's rule, and 38 to 56, 18 to 24, 9 to 11 and 30 to 31 with the variants of the day.
The p99.9 was worse in three of them. Such nodes mostly stall together, so a race only adds work.

`fraud` ran once on six nodes and those four cores, at 500 requests/s, with each loop frozen for 3% of the time. The node's new rule took the p99 of the scores over four entities from 226 to 83 ms, and their p90 from 25 to 18.
The driver's own lateness was a quarter less in those turns too, so part of that is the machine's. **It has not run on twelve machines.**

## Lost: withdrawing the loser

HTTP/1.1 can cancel only by closing, and a handshake costs dozens of scores. But servers pass over a blank line between requests. So in [this patch](../experiments/racing/withdraw.patch) a request says that such a line withdraws it,
and a node that thaws reads both at once. It then answers 499, and logs no decision.

| Where | Lines sent, for 100 scores | Scores spared |
|---|---|---|
| Real nodes, frozen 4% of the time | 5.5 | 1.2 |
| Full size, for every overdue loser | About 1.1 | 0.14 |
| Full size, once a loser is overdue twice over | 0.8 | 0.05 |

Most losers have been answered, or wait for the disk, by the time that the line comes. By our estimate a line costs a node a fifth of a score, so it loses CPU at full size, and no p99 moved. Between nodes, losers are cancelled as before.

## Left as it was

| What | Why |
|---|---|
| The race against a node's own disk keeps its 5 ms and its budget of 1% | The shared rule would spend 5% in vain just when all disks are slow. The disk was under 2 ms of the slowest 1%, and a second copy takes about 4. |
| A node does not race a score that waits at its door | Forwarding costs that loop half as much as answering. |
| The driver's pacing and collector | At full size with quiet hosts, 0.3 ms of the slowest 1%'s 16.7 passed before the driver handed a request over, and 0.4 after its answer had come. |
| The driver's feeder of events | Twice its events were 4 and 13 s late. Its host was then withholding 3.5 to 4.5 of its 8 cores, and about one was idle. The feeder and the producer need under 0.8 of a core, with the pacing. |
| Scores that share a connection | One call in 10,000 found no idle connection. |
| Netty's timers, which round up to a millisecond | A hedge leaves about half a millisecond late. A finer timer needs a native transport or a second thread. |

## The limit, and what stands in the way

A raced call takes at least the delay and one more answer, so three times the median: 12 ms at full size, where the echo's p99 is 6 with quiet hosts. **Racing can't reach 1.25 times the echo's p99 there; only a lower median can.**

With crowded hosts, half of the slowest 1%'s time was in the caller's machine and the network: 12.5 of 25.8 ms. That holds up both copies alike, which is why only one hedge in six wins. The raced echo then had 11.6 ms against 13.6.
The 60 clients' threads use 130 to 190 µs a request on those machines, and crowd the driver's tunnel. We did not profile that. Each request wakes a cold thread twice.

A plain caller whose own node stalls whole can't be helped by that node.

To repeat the turns, apply `experiments/racing/trial.patch` to `63cb9dd59`, and add `Turns.java` from `experiments/tail/trace`.
