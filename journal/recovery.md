# Recovering as soon as the trouble ends

Ten minutes at the limit gave no crash or wrong answer. What was left, Furrow did to itself: it refused requests that could wait, starved its own compiler, and punished a node or a key for minutes after a pause of seconds.
Three rules guided the cures. Refuse only what can't be answered in its time. No penalty outlasts its cause, and nothing that can't be undone follows a passing signal. Judge a node or a key by what it does.

Each node had one core to itself, on a machine whose other cores were overloaded by builds and tests. The same core's capacity moved between 5,000 and 9,000 scores a second, so small differences mean nothing. Every answer was checked, and none was wrong.

## The door

One node took 3,500 scores and 15,000 events a second from 60 Java clients. For a slowdown, four busy programs shared its core, and the clients waited 5 s. In the overloads they waited 1 s. Each design had one run, with each trouble as often as the table shows.

| Design | Missed, in 0.5 s of slowdown | In 1.5 s | Frozen 0.5 s | 12,000/s for 6 s: answered/s, p99 ms | 22,000/s |
|---|---|---|---|---|---|
| 0.6.0: shed what has waited 6 ms, once the queue has grown for 150 ms | 1,573; 1,334; 1,579 | 3,723 | 990 | 5,063, 33; 5,108, 24 | 5,212, 40; 5,754, 31 |
| [Patient](../experiments/door/patient-door.patch): the same, but only once the oldest has waited a second, or three quarters of its time | 0; 0; 0 | 3,944 | 0 | 5,659, 777; 7,534, 816 | 4,554, 945; 6,719, 816 |
| [Newest first](../experiments/door/newest-first-door.patch), and shed each only at three quarters of its time | 0; 0; 0 | 0 | 0 | 4,543, 777; 5,639, 777 | 3,605, 992; 3,543, 992 |
| By the inflow, as first written | 1,724; 767; 0 | 2,738 | 2,642 | 4,825, 34 | 6,062, 18; 5,989, 27 |
| **By the inflow** | **0; 0; 0** | **0** | **0** | **5,860, 30; 6,683, 30** | **6,740, 23; 6,375, 46** |

The patient door pays for its patience in every overload's first second. Newest first is the simplest, and never recovers: the old requests hold the clients' connections, and are answered in each lull. Its driver was itself over a second late at 22,000.

Both ask only how long a request has waited, which is the same in both troubles. What differs is the cause: in an overload more requests come, and in a slowdown the loop does fewer. So `Inflow` keeps the loop's usual time for a request, and multiplies it by the present arrivals.
Under 1, the queue will clear once the loop has its core again.

- The first version learnt from the slowdown too, which raised the figure from 0.7 to 0.94 in a trace. It also ignored that queued requests are cheaper, and judged arrivals over 200 ms, in which a client's own backlog looks like an overload.
- The long slowdown was then still shed after 3 s, by the rule for a queue that stands, though it was shrinking. That time now counts from when it last lost a quarter. These changes were not measured apart.
- We tried the same patience for callers that state no time-out. After a burst of events, a plain caller's 1,000 connections were all held, its own queue grew out of sight, and the p99 stayed at 400 to 990 ms for six seconds, with 10,568 time-outs. Such callers are refused as before, and miss 500 to 1,400 in the short slowdown.
- After an overload the Java clients still miss 400 to 1,300 scores, as before, nearly all by their own throttle.

## A cold node

One node was killed and started under 5,500 scores and 30,000 events a second. The figure is the seconds' worth of scores that were missed after `/ready`.

| Build | Callers stay | Ready after, s | Callers wait for `/ready` |
|---|---|---|---|
| 0.6.0 | 99, and still cold after two minutes | Not noted | 27 |
| The governor leaves the compiler alone | 31; 16 | 33 in the second | 16; 15 |
| Also a rehearsal of up to a minute | 18 | 34 | 18 |
| Also a search that runs out of time counts as a full one | 2 | 56 | 9 |

The longer rehearsal alone did nothing, since the node never began it. The last step makes nothing faster. It makes `/ready` true: from the start, 90% are answered after 55 to 60 s with it or without.

**A node without callers is still not warm when it is ready.** It answered a quarter of the load in its first 5 s, since the rehearsal does not pass through HTTP. Under load it also rehearses no busy key, as its nice thread runs out of time.
The aim of 25 s for a restart of all nodes was not measured again. What [stands in its way](restart.md) is unchanged.

## After a burst of events

Four bursts of 3 s each, and the scores that were refused once the lag was normal.

| Build | Refused | |
|---|---|---|
| 0.6.0 | 1,536; 779; 3,480; 4,731 | |
| The whole share at once, and patience for all callers | 4,907; 5,707; 3,820; 0 | The node refused 4% in the calm before, too. |
| 60% more in each review | 0; 234; 792; 287 | It refused 361 in the 8 s of calm before. |

In all three the bursts took the lag to about 5 s, and some scores were stale.


## Large dealers

One team scored dealers with 190,000 loans under `latest_per`, 8 times a second, on a node with a heap of 1.5 GiB. Each build had one run. The host withheld about half of the CPU, so only the collections are worth comparing.

| In 20 s | Collections in all, ms; the longest | The other team's p99, ms | That beside one dealer |
|---|---|---|---|
| Twelve dealers, 0.6.0 | 5,106; 769 | 1,778 | 44 |
| The same in flat arrays | 61; 43 | 129 | 108 |
| Replays of one, 0.6.0 | 1,894; 657 | 1,061 | 44 |
| The same in flat arrays | 118; 55 | 78 | 108 |

The aim of 15 ms for the others is not shown. We did not build the second cure, which is to build no fold that would evict one in use. It would keep a busy dealer out while any small folds fill the cache.

## Not measured

- **Pacing a returning node's log.** Our two runs, of three nodes at 6,000 scores and 60,000 events a second, were overloaded before the fault with either build.
- **What the nice compiler had gained.** It once [saved a stream](governor.md#the-governor-that-never-governed) under 166,000 events a second on six nodes of one core. On the starved host, that trial went stale with both builds, after 6 s. The reader got 22% of its core without the nice compiler and 21% with it. It must be repeated on a quiet machine.
- **The door on that host.** A later run missed 2,200 to 4,100 scores in most slowdowns and pauses. The node then seemed to be at its capacity, with a median of 9 to 23 ms.
- A drain, a correction, overload on several nodes, and the faults of a sick node through the benchmark.
