# One busy loop, and a spare

[Shared sockets](shared-sockets.md) have since replaced this design.

## The problem

The same requests cost [up to a third more on two event loops than on one](one-pass.md#one-loop-not-two). At the main benchmark's 6,667 requests/s a node, one loop is about 90% busy.
Held to one, the p99 was 16 ms, since a loop that busy needs ten times a stall's length to make up for it. Left free, a node went to two in most runs, and its loops took anything from 136 to 182 µs a request.

## The options

| Option | Verdict |
|---|---|
| Move connections sooner | Not built. A review comes every 100 ms, and most stalls last 10. |
| One loop for sockets and another for evaluating | Not built. Each would be under half busy, and so cold, and a request would wake both. |
| **A loop that is behind passes new requests to one that is not at work** | Chosen. The connection stays, so nothing has to be idle, and it acts within one round. |
| Begin a round at most every so often, to get larger batches | No gain; see below. |

A request is passed on only after its door has given it a turn, and at most 32 are away. So an overload still queues where it can be shed, and once every loop works there is no spare and nothing changes.
A loop is now added at 93% busy in place of 85%. Other nodes' forwards and parts are passed on too, since on a large cluster they are most of a loop's work. That came after the runs below, and was not timed.

We chose the limit in a simulation of one loop's rounds, without stalls:

| Work that the loop keeps | At 90% busy: passed on; p99, ms | At 97% |
|---|---|---|
| 1 ms | 2.3%; 2.3 | 5.4%; 2.7 |
| 1.6 ms | 0.4%; 3.1 | 2.5%; 3.9 |
| All | 0; 3.6 | 0; 7.6 |

The product keeps 1.2 ms.

## What it gained

`harrow` ran at 20,000 requests/s on three nodes of 6 cores, with a quick set-up, alone on a virtual machine. The builds differed only in this, and took turns.

| | Before | After |
|---|---|---|
| The loops, µs a request | 137; 147; 155 | 139; 132; 130 |
| Requests per CPU-second | 3,299; 3,154; 3,072 | 3,100; 3,357; 3,404 |
| p50, ms | 0.9 | 1.0 to 1.2 |
| p99 | 7.1; 7.1; 8.9 | 9.3; 6.8; 5.9 |
| p99.9 | 38; 25; 30 | 30; 23; 16 |
| p99 of the worst 5 s | 31; 15; 18 | 21; 18; 10 |

In the first run after, the host made the machine wait.

## What gained too little

One node of two cores took 5,500 or 6,000 requests/s of `harrow`, on a shared machine. Rival settings took turns within one run, 150 ms at a time, which tells them apart to about 1 µs.
[The patch](../experiments/one-pass/README.md) has that harness.

| Trial | The loops' µs a request | Without it | |
|---|---|---|---|
| A round at most every 0.4, 0.8 and 1.5 ms | 138.5, 134.3, 133.8 | 136.1 | A request's time in the node rose from 1.0 ms to 1.5, 2.0 and 2.9. |
| Reading and decrypting without Netty's channel, pipeline and `SslHandler` | 106.6 | 107.9 | It would be a second way to read, with its own handling of split records and of closing. |
| Huge pages for `malloc` and class data, by turns of 2 s | 2% less | | Kafka's and the registry's threads gained nothing. |

The first row settles a question. With eight requests to a round, seven find the code warm and share the system calls, and that saves under 2%.
**On one busy loop, what is left is each request's own instructions and data.** No better batching will take it out.

## The remaining budget

These are the shares of one profile of such a node, scaled to the 131 µs that the loops took above. The floor is what a prototype took at the same rate, with epoll, TLS, a direct read and none of the product's rules.

| µs a request | Now | Floor | What stands between |
|---|---|---|---|
| The kernel: receiving, sending and sleeping | 19 | 35 with the next two | On loopback, half of a send is the caller's receiving. |
| TLS, and Netty's channel | 13 | | BoringSSL takes 7, mostly waiting for a connection's state. |
| HTTP, tokens and admission | 8 | | |
| The kernel: a direct read for four requests in five | 8 | 21 with the next | The record [does not fit in memory](flat-score.md#summaries-in-memory). |
| Listing the read, and collecting it | 6 | | |
| Evaluating | 46 | 22 with the next | A tail that must be sorted and judged, nulls, loads and marks. [Two flat paths](flat-score.md#a-second-path) lost. |
| The model | 9 | | Trees that no cache keeps |
| The answer and its decision | 5 | None there | |
| Routing, lag, fair queues, futures and the clock | 14 | None there | |
| The benchmark's reads for freshness | 3 | None there | |
| **All** | **131** | **78** | |

The two columns are from different days' machines, and the prototype's kernel times are the higher, so compare the sums. No line of ours has over 3 µs in that profile.

10,000 requests per CPU-second means 100 µs for everything. The floor leaves 22 of those for 7.5 events on three copies, the upkeep and the registry, so **that aim needs another interface, and not only better code:**
the prototype took 38 with four requests in a packet.
