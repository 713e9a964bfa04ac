# Refusing work before it queues

## The problem

Given 40,000 requests/s from a cold start, a cluster answered nothing for as long as the traffic lasted. Scores waited in the event
loops' sockets until their callers had given up, and were then evaluated all the same. That starved the Kafka readers, the stream fell
over 5 s behind, and every score was stale. The limits that we had counted bytes and requests in progress. A score runs to its end on
its loop, so there was never more than one in progress.

## Options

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
largest parts that could go. Telling the client that the stream lags, and not the copy, should halve the rest. None of this is done.
