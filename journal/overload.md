# Overload and bad neighbours

## The problem

Given 40,000 requests/s from a cold start, a cluster answered nothing for as long as the traffic lasted. Scores waited in the event
loops' sockets until their callers had given up, and were then evaluated all the same. That starved the Kafka readers, the stream fell
over 5 s behind, and every score was stale. The limits that we had counted bytes and requests in progress. A score runs to its end on
its loop, so there was never more than one in progress.

## The first answer

[Fair shares](fair-shares.md) have since replaced this rule, and keep its idea.

| Option | Verdict |
|---|---|
| **Refuse once a loop's queue has stood for a second** | Chosen. A burst drains and is answered; a standing queue gets 429, which costs far less than a score. It needs no figure for the node's capacity. |
| A limit on the rate | Not built. A request costs from 10 to several hundred µs, by its borrower and model. |
| Shedding in the Java client when answers are slow | Rejected. A batch caller with many calls under way has slow answers too, and would be refused by its own client. |

## Result

One run each, on three nodes of four cores. A cold start at 40,000 requests/s recovered in about 6 s. At 130,000 requests/s and 450,000
events/s, the cluster answered 109,000 a second and the stream stayed fresh. `OverloadTest` holds this.

Requests became about twice as cheap on the same day, so the first result is not this change's alone.

## A collapse that we could not repeat

In one of the last three runs on a slower machine, 54% of the requests missed. The host kept that machine's cores waiting for 171 s over three runs,
where it was usually under 7. The nodes used 10.9 of their 12 cores, and the stream was 15 s behind at p99. We kept no profile. On a faster machine:

| Tried | Result |
|---|---|
| Three busy loops on each of the nodes' cores for 30 s | No miss; p99 9-14 ms |
| Twice the traffic on half the cores, which saturated them | 2% missed, as 429 or late. The stream stayed within 0.3 s at p99. |
| The broker frozen, at 30,000 requests/s | Each refused request cost the nodes 59 µs, some of it compiling. |

So plain overload is shed, but **being stale sheds no load**, and a saturated cluster that does go stale has nothing spare to catch up with. The
Java client asks a second node after every first `stale`. Of the HTTP threads' time, the message's durations (divided as `BigDecimal`) and stack traces are the
largest parts that could go. Telling the client that the stream lags, and not the copy, should halve the rest. [That has been done](retry-budget.md).

## Bursts

All that follows is one run each, on virtual machines of 8 AMD EPYC cores, with the broker and the driver on the cores that the nodes left. Their speed varied by a third within
minutes, so "capacity" is rough. Most runs had one node, and so no replication.

```sh
furrow bench --nodes 1 --node-cores 4 --node-memory 16 --tls --borrowers 30000 --rate 8000 --warmup 50s --duration 32s --trouble-at 5s --burst 45000
# harrow: --shape harrow --borrowers 1000 --java-client --rate 4000; plain callers: --node-cores 2 --rate 5000 --connections 3000, without TLS
```

The aims were 85% of capacity at 1.5 times it and 60% at 3 times, a p99 of 50 ms for the answers, a fresh stream at 10 times, and all normal within 3 s.

| Requests/s | Capacity | Burst | Answered | Their p99 ms | In a usual second | Normal after, s |
|---|---|---|---|---|---|---|
| `standard`, Java client, oldest first | 36,000 | 54,000 | 15,200 | 1,000 | 1,000 | 3 |
| The same, newest first | 36,000 | 45,000 | 33,300 | 747 | 34-52, after 4 s | 1 |
| `harrow`, newest first | 20,000 | 30,000 | 14,200 | 738 | 36-53 | 1 |
| | | 60,000, the driver saturated | 12,500 | 812 | 94-955 | 1 |
| `standard`, plain callers, a throw for each refusal | 14,000 | 21,000 | 10,000 | 248 | 25-38 | 0 |
| | | 28,000 | 7,200 | 510 | | 1 |
| | | 42,000 | 3,400 | 645 | | 1 |
| The same without the throw | 14,000 | 21,000 | 9,900 | 413 | | 1 |
| | | 28,000 | 13,300 | 533 | 27-40 | 0 |
| `standard`, three nodes of one core, oldest first | 8,500, estimated | 60,000 | 5,700 | 998 | | 2 |

- **The stream stays fresh without priorities.** In the last row no answer had over 0.6 s of lag. The loops got 55% of the core, and the stream's threads, which need little, got all they asked for.
- **The p99 is missed by design,** in the second for which a burst is waited out.
- **The Java client's own queue hid the overload.** It keeps a few hundred scores under way, too few for the node to shed, and the rest waited in the client until just
  before their time-out. It now sends the newest first once the oldest are running out. Refusing in the client would be quicker, but would also refuse batch callers.
- **A refusal on a connection of its own costs about 30 µs,** nearly all in the socket, against about 95 for an answer. So at three times capacity a node has little time for answers.
- **Callers with a fixed pool and a queue before it collapse by themselves.** With 500 connections at three times capacity, every answer came too late. The node can't see that queue.

## Bad neighbours

A light team scored 5,000 a second through the Java client, on one node of four cores with TLS, at a p99 of 6-12 ms. The neighbour ran for 10 s (`--neighbour KIND`). The aim was no miss and a
p99 of 15 ms. The table gives the p99 of the light team's answers in ms, and its misses of 50,000. The last column is `2ff7493`, which also keeps 30% of the heap young.

| Neighbour | With fair shares alone | Cause, and what changed | Then | Last |
|---|---|---|---|---|
| `slow-model` | 965, 454 | The node took its slow answers for a sick copy's. | 39 | 68 |
| `count-distinct` | 185 | Pauses of 90 ms to copy a million strings; they are now packed into arrays. | 53, 183 | 83 |
| `history` | 151 | A large answer was encrypted in one go. | 42 | 51 |
| `unread-replies` | 646, 150 | The same | 317 | 52 |
| `stalled-uploads` | 362, 43 | Handshakes ran on the loops. | 25 | 77, **1,534** |
| `flood` | 125; later 258, 747 | A turn was not charged for its socket, and a 429 was retried at once. | 179, 51 | 70 |
| `wide-reads` | 991, 4,837 | As for `slow-model` | 62 | 31 |
| `feast` | 987, 3,805 | 12,000 lookups at once, on twelve threads at full priority | 79 | 428 |
| `large-writes` | 170 | Erasure checks ran on the read threads. | 48 | 81 |
| `dry-runs` | 61; 33 of 200 writes failed | Parsing took every carrier of the virtual threads. | 48 | 886, **2,469** |
| `scrapes` | 53; writes took 2.7 s | The same, without a token; now one at a time | 28 | 45 |
| `reconnects` | | | 54 | 60 |
| `training` | | **Open:** its calls hold every `batch` thread, so the light team's loads wait for minutes, even after the callers have gone. | 23 | 96 |

No write of the light team failed in the last runs. What is left:

- **The collector is shared.** A neighbour's live objects lengthen every pause. With the larger young generation the longest went from 63 to 269 ms beside `feast`, from 39 to 103 beside
  `dry-runs` and from 40 to 102 beside `count-distinct`. We did not try ZGC.
- **The first second is often the worst,** we think from compiling paths that are new. After it, `slow-model` left a p99 of 5-19 ms.
- **A handshake has no team,** so a new connection waits for seconds behind a neighbour's thousands.
- The misses beside `stalled-uploads` ended 2.5 s after they were due, although the client's time-out is 1 s. So we suspect the driver, whose JVM the neighbour shares.
- A neighbour's Kafka topic and its model's process are charged to nobody. We did not try a flood through Kafka.

## Catching up

`harrow` on one node of four cores, at 6,000 requests/s and 45,000 events/s, with `--lag-for 6m`. The producers caught up at three times the rate, and the node kept pace: its last
refusal came after 178 s. Of the 36 spans of 5 s, 29 had a p99 under 15 ms. In two, about when a flush began, the node shed 1,356 requests in all, though it had a core to spare; we
don't know why. The p99 was about 5 ms during the lag, and 10 to 72 ms while the correction was loaded.

## Against the targets, before 0.3.0

One run each, on virtual machines of 8 AMD EPYC cores whose speed varied by a third, with one node of four cores unless said otherwise. The commands and every run are under
[bursts](#bursts) and [restarts](restart.md).

| What | Target | Measured | |
|---|---|---|---|
| 1.5 times capacity | 85% of capacity answered | `harrow` about 70%. `standard` about 70% for plain callers, and 92% for the Java client at 1.25 times. | **missed** |
| 3 times | 60% | `harrow` about 60%, with the driver saturated. `standard` about 25% for plain callers. | **missed** |
| The p99 of those answers | 50 ms | 250-810 ms, mostly from a burst's first seconds; then 25-53 ms at up to twice capacity | **missed** |
| The stream at 10 times, on three nodes of one core | Fresh | At most 0.6 s behind, at about 7 times | met as far as tried |
| Normal after a burst | 3 s | 0-2 s | met |
| All nodes restart at 70-80% load | 90% answered in 15 s | 17-28 s; on three nodes of one core, 52 s to over 66 | **missed** |
| The same on one core, with a quarter withheld | Recovers | The stream does, in about 90 s; 35% are answered | **missed** |
| A light model beside each of 13 bad neighbours | No miss, p99 15 ms, and its team's writes go on | No miss beside 11; p99 31-96 ms beside 11, and 428 and 886 ms; no write failed | **missed** |
| `harrow` catches up on 6 minutes of lag | Three times the live rate, and p99 15 ms | It kept that pace; the p99 held in 29 of 36 spans of 5 s, and 1,356 requests were refused | rate met; p99 **missed** |
