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
