# One budget for retries, and cheap refusals

## Problem

The Java client rationed hedges and some refusals, but not `unavailable`: 14,000 requests/s once became 228,000 attempts. The Python client
rationed nothing. Neither could tell a stale stream, which every node refuses, from a stale copy.

## Design

A refusal's `Furrow-Retry` header says which it is. It is `later` only if the feed alone is past the limit and the copy is current, since a copy
that is behind may have missed the recovery. A header serves the inference protocol's errors too, whose body is not ours.

| Tried or weighed | Verdict |
|---|---|
| A share of the calls, plus a small reserve, as in Finagle | Chosen. |
| Charging for every move | A dead node of three needs a third of the calls moved at once. So leaving a node that is down for one that is not is free. |
| Making it free to leave an ejected node too | Tried. When all nodes refuse, the first is ejected for want of anything to compare it with: 500 calls made 702 attempts, where the budget allows 591. |
| Hedges and retries on equal terms | Hedges would empty the budget whenever the cluster is a little slow. They now leave the last 40. |
| No refunds | A caller with many writes under way would wait seconds for its turn after a failover. A retry that ends in success is given back. |

**Free hedges.** A hedge was free if its node had answered nothing since the call left. On twelve machines, 360 clients each sent a node about six calls a second, so every late node was silent too.
Hedges added 22 to 44% to the nodes' scores, and most when the cluster was slowest. A hedge is now free only after 100 ms of silence: in a test with three late nodes, 150 calls had made 420 attempts. The calls that a freeze catches are paid for from the reserve, and later ones avoid the node.

**Probes.** A client probed each node that it avoided four times a second. On 24 nodes whose stream was stale, all were soon avoided, and 360 clients sent 30,000 probes a second, which kept the stream from catching up.
A client now sends four a second in all, besides those of a node that holds one of its changes. We have repeated neither run.

## Result

On the machines of [the sick nodes' runs](sick-nodes.md#results), with the broker frozen and a Java client that asks for one model. One run each.
CPU is the five nodes', less what they use when idle.

| | Requests/s | Attempts/s | CPU for a request |
|---|---|---|---|
| Refused, before | 4,000 | 21,900 | 1,100 µs |
| Refused, after | 4,000 | 4,030 | 240 µs |
| | 16,000 | 16,130 | 82 µs |
| Answered on `harrow`, with its share of ingest and of idle work | 2,000 | 2,060 | 1,080 µs |

The aim was a tenth of an answer. **That is missed at a like rate**, and met only at rates where fixed costs are spread thin. Before, stack traces were 8% of a
node's profile and formatting durations 6%; both are gone. Of what is left at 4,000 a second, the HTTP threads are half, mostly sockets and TLS.
Most of the rest is replication and the registry, because every refusal is still stored in the decision log.
