# Scores that cross nodes

## The problem

`furrow bench --shape fraud --nodes 6` cost 1,620 µs a request at 8,000 requests/s, with 5.56 device reads and a p99 of 195 ms. The aim was half of that, at 15 ms.
By reading, the causes were in the gathering. Each score waited for the slowest of four copies to apply the newest tick. Each call carried about 3 KB of features' names.
A busy merchant was computed again for every score, and a frozen node held its callers for 50 ms.

**That guess was mostly wrong about CPU.** In the first profile, evaluating the parts took a third of the scoring threads, the subject another sixth, and `Gatherer` and `ShardCalls` themselves under a tenth.
Nearly half of the parts' time went to reading runs, which a score should never do, and nearly a fifth of all scoring had started over on other threads.

## Why 5.56 device reads

`experiments/gathering/Parts.java` reads each part on one thread, over a copy of a node's folder. It showed two cliffs in the summaries.

| Part, warm and in memory | Before, µs | After | Cause |
|---|---|---|---|
| Device | 60, 71, 76 | 38 | Its `mode` of 30 days has about 900 amounts. A record kept at most 512, so **every** device read its record and then its ten runs. |
| The 550 quietest merchants, a ninth of the requests | 49, 49, 53 | 17 | With under 512 events they had no record at all |
| Card | 36, 45 | 38 | Only some cards were over the limit |
| The ten busiest merchants | 49 to 71 | 68 | They have long edges, and are left to the sharing below |

From disk the gap is far wider, since the runs' blocks are not foreseen: they take up to four batches, and then a `read` thread.

| Option | Verdict |
|---|---|
| Keep any set in the record | Rejected. Every model of the table reads the whole record. |
| **Keep up to 4,096 values, and give sets of over 512 a ration of 16 KiB a record** | Chosen. The three tables' summaries grew by 31%, and no format changed. |
| **Give an entity a record from 128 events** | Chosen. The rule of two events for each measure still keeps wide tables such as `harrow`'s as they were. 128 is an estimate of where four writes a day pay for themselves, and was not searched for. |
| One scan for a source, where `mode` and `percentile` now have their own | Tried. 33 and 28 µs against 29 and 38 for a card, so it was lost in the noise. |

A checkpoint still drops a set at 512 values. The summariser must then fold that block's rows, or two copies with different runs would write different records.

## The instant

| Option | Verdict |
|---|---|
| The newest tick | Replaced. Every copy is applying it at once, so the scores of those milliseconds all wait, and then change threads. |
| The newest tick that is 16 ms old | Built first. A caller who polls a read until an event shows, and then scores, could miss that event even on an idle cluster. |
| **The same, or twice as old as the node's own copies took to apply it, if that is less** | Chosen. An idle cluster behaves as before. A node's own copies stand in for the others', since all apply the same beat. |
| A part says that a writer was told of a newer instant, and the score starts over | Not built. Under steady writes over HTTP, most scores would run twice. |

A writer must still see its own write, so it is held for 16 ms. Holding every writer would have slowed 59 teams for one team's model, so only those of that model's tables are.
One function decides both who is held and which versions take an older tick, so the two can't disagree. Alias moves, loads and erasures needed no rule each: the instant is never before the catalog's last change.

## Sharing a part's answer

A node keeps the answers of the last three ticks, both those that it computed and those that it asked for.
One map for both would deadlock, since a node whose copy is behind calls itself. A score waits for work that is under way only if that is its own team's, and takes no failure from it but a refusal.
The first version had those who waited try again after any failure, and let them wait for a caller with a long time-out. Either could break a heavy score's limit of a second.

## Calls

| Idea | Outcome |
|---|---|
| One message with all of a node's parts | Not built. A connection already sends the frames of one turn in one write, so it is enough that a request prefers the node that it has just called. On 24 nodes two parts seldom have a node in common anyway. |
| A digest in place of the names | Built, in the same message. A node that lacks the plan costs one more round trip, every ten minutes. |
| A timer of 4 ms for each call, or one that sweeps a loop's calls | Not built. Either wakes a loop or reprograms the kernel's timer hundreds of times a second. |
| **Look at the unanswered calls when the loop begins another** | Chosen. It costs no wake-up, and a quiet loop keeps its one alarm of 50 ms. Early races earn no refund, so they stay within a tenth. |
| Refuse a score on a lag that earlier replies reported, with no call at all | Not built. Lag is a shard's own, so one stalled shard would refuse the others' keys. The lagging part is asked first instead, and computes nothing. |

## The hop

`experiments/gathering/forward.py` scores a trivial model with one input through a node that has the key, and through one that has not, at 3,000 requests/s with TLS.
It reports the event loops' CPU.

| µs a request, in three turns | Local | Forwarded | The hop | A call of the Python client | The loops' time for that call |
|---|---|---|---|---|---|
| Before (`9eca426e`) | 116, 117, 112 | 188, 184, 181 | 72, 67, 69 | 1,428 | 364 |
| With the governor, and the routing client | 113, 115, 116 | 181, 180, 176 | 68, 66, 60 | 1,368 | 318 |
| And frames straight to the socket, with no timer for a call | 103, 113, 106 | 176, 181, 171 | 73, 68, 65 | 1,306 | 292 |

The client's figures are of one run each, of 10,000 scores one after another, of which half had needed a hop.

Most of a hop is two more sends, two more TLS records and two more wake-ups of a loop whose caches are cold. Writing frames straight to the socket and halving the futures showed no gain by itself.
The largest part that was ours was a surprise: the quick reader of a score's body declined a numeric `entity`, any `entities` and any `inputs`, so both nodes ran Jackson.
In the profiles that was a sixth of the loops' time for this request, and 17 µs a request in `fraud`. Logging `entities` took another 10, since Jackson set up a serialiser for each decision.
`PlainScores` and `Entities.toJson` replace both. They came after the table above, and were not timed by themselves.

## The Python client

It routes a score as the Java client does, with four differences.

- It uses a node that it was not given only once a background call has reached it. It has no hedging, so a route into a firewall would cost a score its whole time-out.
- It routes only at one score a second for each node, or more. Below that its connections expire, and a handshake costs far more than a hop.
- Routing takes every client to every node, so one frozen node would hold them all for 2 s. The first copy therefore gets an eighth of the wait.
- Each node has a pool of its own, since `httpx` polls every idle connection of a pool for each call.

## Figures

These are single runs of a small slice: 900 borrowers, a quick set-up, and 3,000 requests/s on six nodes that shared 10 to 12 cores with the driver and broker.
Other work had the machine's other cores and its disk, so trust only large differences. At 500 requests/s a node, every request finds cold caches, and fixed costs weigh more than at 8,000.
All runs used one set-up, with the payments' summaries written again for the later builds. No checked answer was wrong.

| µs a request | Before (`9eca426e`) | All of the above but the readers of JSON, under a profiler | `85bc88b2`, which has other changes too |
|---|---|---|---|
| Scoring | 843 | 545 | 495 |
| Sockets and reads | 262 | 150 | 125 |
| Of both, on `read` and `excess` threads | 176 | about 15 | about 16 |
| Peers and logs | 183 | 120 | 141 |
| Compilers | 174 | 97 | 180 |
| All but upkeep, which a quick set-up overstates | 1,865 | 1,215 | 1,237 |
| p50 and p99, ms | 5.6 and 792 | 1.5 and 14.2 | 6.7 and 54 |

The middle run also has the governor and the packed writes. The last began with a p50 of 1.5 ms and a p99 of 6 to 12, until other work took the machine just before the measured time.
Device reads were 5.22 a request with the old summaries and 2.44 with the new. One record for each entity would be 2.8, less those that are shared. The benchmark's count reads low when others use the disk, and gave 1.96 and 0.96 in the first and last runs above.
A run at 8,000 requests/s on those 12 cores, beside that other work, fell behind its streams and refused most scores. The shared answers, the older instant and the digests were never timed apart.

With every node starved of CPU, further attempts were 9.8% of 91,000 calls, beyond the reserve.

A kept set-up ages: the registry counts the time for which it was stopped. The later runs began up to 70 minutes after the history's end, and so had thin short windows and more upkeep.

## What is left

- Two runs stalled for about 2 s after 55 s of traffic. We blamed the first busy merchant, and wrote `experiments/gathering/warm-parts.patch` to rehearse it. It was [the first save](jvm.md#the-first-save).
- The profile is flat now. Folding a summary is a quarter of the loops' time, and costs about three times what it does warm. Sends, TLS, waits and device reads are a third.
- The subject's record is read only after the parts have come. Reading it with the local parts would save one submission and one wake-up, an estimated 2%.
- Exact `mode` put every saved value into a hash table. They now stay in their saved order, and the few newer rows search for theirs. With one stream less, that took a node's profile from 26.6 µs a request to 17.2 for those steps, of 430.
- A hop can't get much cheaper than its system calls. Callers that route are the cure.
