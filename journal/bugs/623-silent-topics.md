# Silent topics took five cores

Each reader sent each shard a replicated write only to move its watermark. Thirty topics and 96 shards took 4.8 cores of three nodes.

| Option | Verdict |
|---|---|
| Watermarks ride in the tick, with the shard positions that they depend on | Not built. Their history would need a second home beside the shards', for replays, repairs and backups, and offsets would still have to reach shards that get no rows. |
| Fewer marks | A watermark that lags by a second is stored as a row, for ever. |
| **All of a node's topics share one write to each shard** | Chosen. Each mark is checked and kept as before, so no replay changes. |

The shared write is stored whole or not at all, like any other. If it is turned down, each part is sent again alone, and gets its own receipt.
That spared a verdict for each part in the store and on the wire. The model is `riders`, and `MarkPoolTest` runs the real pool under a seed.
Writes still grow with readers' nodes times shards, but no longer with topics.

These are three nodes with 96 shards and 60 topics of one partition, 45 s after they were defined. Each is one run, and the first had busier cores.

| Cores | In all | Readers | Collector | Compilers | Stores' timer |
|---|---|---|---|---|---|
| Shared writes | 1.30 | 0.24 | 0.26 | 0.11 | 0.08 |
| And: readers sleep from one watermark to the next; a watermark's recent steps are numbers, not objects; a store lists its tables once | 0.75 | 0.13 | 0.05 | 0.12 | 0.03 |

We had not expected the collector: 86,000 new steps a second, each stored into an old object.

**The target of half a core is missed.** Of the rest, Kafka's admin clients and the questions to brokers about leaders take about 0.12, the tick 0.11, and
applying marks 0.04. Each topic still has three connections of its own, and makes about twelve requests a second. Topics with the same brokers and
account could share them, which should save 0.15.
