# Rehearsing a rollback or a promotion

## Problem

Readiness was worked out from the catalog, which knows neither what callers send nor how far a stream lags. It said "ready" for a version that
needed a dropped input, and for one that tolerated 5 s while the stream was 20 s behind. After either rollback every request failed.

## Options

| Option | Verdict |
|---|---|
| More rules beside the catalog's | A second copy of scoring's rules, which the next reason to refuse would outdate. |
| Replay the newest decisions | The log has no index by model. Status would scan it on every shard for every alias, up to 3 s for an idle model, and a busy caller would hide a rare one. |
| **Each node keeps one request for each caller and set of inputs, and puts it to `Assessment`** | Chosen. It costs a request one map look-up, and status one more message to each node. It is lost in a restart, which readiness says. |

Only what the target refuses *and the holder answers* needs force. A rollback during an outage that stops both must stay one command.
A warning alone was the other choice, but it arrives after the alias has moved.

## Promotions

At first only rollbacks were rehearsed. A gate without `shadow` then passed a version that needed an input which no caller sent, and every request failed.
Promotions now get the same rehearsal.

| Question | Options | Chosen |
|---|---|---|
| The way through, for callers that change with the model | `force`, as for a rollback, reads as if it waived the gate. A gate setting would outlast the one deployment. | `accept_refusals` on the one promotion, with a reason. The audit log gets what was accepted. |
| A frozen node, which counts as live for a while | Waiting for it adds 1 s to a promotion. Stopping at a majority drops a node that is only busy, and it may alone have the rare caller's request. | Each node is also sent an empty message. One that answers it gets the whole second; one that doesn't within 150 ms of the first review is left out and named. |
| The alias moves during the rehearsal | Dropping the findings, as a rollback does, lets a bad version through whenever two promotions race. | They still count, since they are about the version and its callers. |

## How fast a rollback is

```
./furrow mvn -pl verify/acceptance -am test -Dtest=RollbackBenchmark
```

Fifteen teams roll back 50 ms apart, twenty times over, six of them onto stopped views, under 2,000 requests/s of two
aggregates each while events stream in. Every answer is checked against an oracle. Three runs, with three nodes and the
driver on 20 cores of an AMD EPYC machine, at commit `724f336`:

| | p50 | p99 | Worst | Target at p99 |
|---|---|---|---|---|
| From sending a rollback until every node has answered with the earlier model (300 a run) | 20-22 ms | 40-47 ms | 291 ms | 250 ms |
| Scoring meanwhile, from each request's scheduled time (45,000 a run) | 0.2-0.3 ms | 2.0 ms | 9 ms | 15 ms |

One more run, on 12 cores that were busy with builds and other clusters, missed the first target: its p99s were 268 ms and 7.1 ms.
