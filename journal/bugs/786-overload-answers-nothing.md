# Overload can end in no answers

**Found by** an engineer (a model), [on separate machines](../separate-machines.md#fraud-on-96-cores). **Still open.** [Races between copies](786-lagging-copy-refuses-scores.md) no longer add to an overload.

| Case | Cause | Attempt |
|---|---|---|
| More events come than the nodes can read, so every score is stale | Those refusals are right. But other nodes evaluate their parts of a score before it is refused, with CPU that the stream needs. | A score whose own feed is stale now asks for no parts (`SeveralEntitiesTest`). The overload itself was not repeated. |
| Callers with a fixed pool queue until every answer is late | The node can't see [that queue](../overload.md#bursts). | Repeated once, below. Nothing was answered in time for 15 s, and all was normal 10 s after the burst. The driver and the broker had one core, so the driver may have been the limit. |

```sh
furrow bench --nodes 1 --node-cores 1 --node-memory 4 --borrowers 1000 --rate 800 --warmup 30s --duration 40s --trouble-at 5s --burst 15000
```

No test is marked as expected to fail, since the rate at which either happens depends on the machine.
