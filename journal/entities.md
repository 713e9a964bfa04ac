# Several entity types in a model

## The problem

A manifest had one entity type, so that a request was one local read. A fraud model had to pass the merchant's values as inputs, and in a trial 35 of 3,000 of those then differed from
training. Every promise had to hold across entities: one instant, replay, `explain`, gates, rollback, and training rows that equal serving.

## Where the other values join

| Option | Verdict |
|---|---|
| A plan for each role and a last one for expressions, with a path of its own for scores | Not built. Scores, reads, training, shadow runs, rehearsals and explanations would each need a second version. |
| Push each expression down to the role that has its operands | Not built. It saves bytes, but inputs would travel too, and expressions across roles need the last step anyway. |
| **Other keys' values are given to the subject's evaluator, as inputs are** | Chosen. `PlanCompiler` gives each such feature a place and a `PlanPart`. `Gatherer` fills the places, and all that follows is the old code. |

A plan without parts pays a few branches; that was not timed against the build before. An evaluator that is given a plan with parts and no values throws, so a new caller can't forget them.

`via` and `ago` are parts of `FeatureRef`, not of a manifest's entry. Every rule that follows `Catalog.pinned` then sees links without a change: stopping a view, `forbidden`, `readers`, coverage.
Stored manifests keep their digests, and reads and training sets get both for nothing, as text. `ago` on the subject is a part like any other, with the same key.

Training gathers on the node that takes the call: one call for each part and shard. Gathering in the subjects' shards would have made that the square of the shards.

## The instant

The first design took one about two ticks old, so that other copies would seldom wait. But a write waits only for its own shards, so a writer's next score could then miss the merchant's row that
it had just been told of. The subject's copy now waits up to 50 ms for the newest instant that its node has heard of. Scores [later took the older instant](gathering.md#the-instant), and writers wait for it.

## Choices of meaning

- With `via` and `ago` together, the link is read at T: the present owner's earlier conduct. The other meaning is an `ago` on a derived feature that has the `via`.
- A null key makes a count `missing`. A linear model of counts still needs no `missing`: its 0 is what an unknown key gives.
- `entity` always names the subject. Taking it for whichever type `entities` leaves out would have read card 7 as merchant 7 when a caller forgot a key.
- A search of decisions goes by subject. By another key it would scan every shard.
- `skip_without_key` is off by default, since a renamed column would then silently empty the table. It skips a deletion only if its id and time are sound: Debezium's placeholder has a null key too.
  A skipped record moves the watermark, or a source that few records feed would lag.

## Numbers

Three nodes and six Python callers on nine cores, 5,000 keys of each type with 20 events each, no ingest, a linear model of 100 aggregates over four sources. Callers go to any node.
"Four" is a card, a merchant, a device and a linked borrower. Three alternating rounds of 36,000 requests; CPU is all the nodes', idle work included.

| Copies | Entities | Requests/s | CPU a request, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 3: every key is local | One | 6,000 | 206, 237, 209 | 0.26 to 0.35 | 0.72 to 1.23 |
| | Four | 6,000 | 245, 290, 222 | 0.31 to 0.41 | 1.16 to 1.79 |
| 1: two thirds are remote | One | 6,000 | 330, 356, 353 | 0.48 to 0.54 | 0.99 to 1.15 |
| | Four | 4,400 to 5,500, since each caller waits for its answer | 736, 716, 861 | 0.92 to 1.09 | 1.73 to 3.57 |

`furrow training-set` took 2.8 to 3.5 s for 100,000 labels of one entity and 3.2 to 3.7 s of four; for 100 labels, 1.5 to 1.8 s of either.

[Scores that cross nodes](gathering.md) tells how remote keys were then made cheaper.

## What went wrong

- Dropping the rule of one entity type changed the replay of released logs, which hold commands that were refused for it. The rule stays below level 4.
- The naive model disagreed at a random acceptance time. It was the model: an acknowledgement only bounds when each shard accepted its rows.
