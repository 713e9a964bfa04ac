# Partitions that follow shards

## The problem

A partition's records may belong to any shard, so each reader writes to each shard on each beat, and each shard keeps an offset for each partition.
If a partition is a range of Furrow's hashes, its reader needs only that range's shards. But producers make mistakes, topics gain partitions and
definitions change. The other shards must then start from somewhere, with no record lost or stored twice.

## Options

| A record in the wrong partition | Verdict |
|---|---|
| Is a bad record | Simple, but a valid event would mark its entity until someone replays it. It also leaves open how to give the partitioner up. |
| Goes to its shard first, and only then do its partition's own shards pass it | Exactly once with no modes, but every topic's shards would wait for each other. |
| Ends the trust, and the catalog records where the other shards start | A frozen reader that wakes can pass a stray after that was recorded. Nothing fences it. |
| Ends the trust, and they start from their own old offsets | Right, but they read weeks again, and report what Kafka has dropped as lost. |
| **Ends the trust, and they skip to an offset that a lane vouches for** | Chosen. The proof is stored with the offset, so the same compare-and-set fences it. It names its count of partitions, so it outlasts growth and splits. |

The proof takes spare bits of the lane's lineage, so no format changed. `Recipients` has the rules, and the model `ranges` breaks each.
Without the skip, `KafkaStreamingTest` finds a false gap.

Lag was first judged as under `keyed_by_entity`: by the declared fact, until 2 s after a record refuted it. [The floor](#the-floor) has replaced that, and what the next section says of ranges.
[The counts](groups.md) show what it gains, together with groups.

## When trust begins

At first, any edit of the `kafka` block restored trust at once. A stalled partition could still hold misplaced records, and their entities passed as current.
The same held when the line was added to a topic with records, and for `keyed_by_entity`.

| Option | Verdict |
|---|---|
| Never trust a topic again | Safe, but one stray record or added partition would cost the gain for good. |
| Readers report to the registry when they have passed the declaration | A new command and a state for each partition, to say what shards already store. |
| **Store when it was declared. A shard counts all lanes until its least watermark has passed that** | Chosen. The watermarks' history gives each instant one verdict, and earlier declarations have no such mark. |

Only adding the line ends a distrust. A reader keeps writing to all shards until each has confirmed a watermark past the declaration, or the others would wait forever.
A table that is created with `keyed_by_entity` is still taken at its word: that describes Kafka's default, not a change that producers had to make.

## What went wrong

- A partition whose shards had all dropped out was paused. Kafka's consumer sets a paused partition's half-read fetch aside, and our one unpacker would have gone on to another.
  Resuming at that very offset could have skipped records. We found it by reading, and no test shows it. Such a partition is now unassigned.
- A partition that joined a fetch under way waited for the broker's 500 ms. A session now lets its feeds open together.
- Partitions follow primaries, and each move restarts two readers, for about 200 ms. After a restart of all nodes, a run of moves passed for a slow link.
- **One fault run with `--ranged` failed, and we did not find why.** The registry's leader, which also read the topic, was frozen while the topic was distrusted and then declared anew.
  Three scores were refused at a lag of 5.2 to 5.5 s, and none was wrong. The successor took 3 s to move the watermark. After the two changes above, and one tick less in a
  restart, the same seed passed once. Its faults struck other nodes, so that proves little.
- **A third run of that seed failed on freshness.** After a restart of all nodes, one score lacked the workload's misplaced record, which lay unread in a partition that had yet to catch up.
  That is the price of trusting the declaration, as with `keyed_by_entity`, and the manual now says so. The checker was left as it is. To close it, every shard would have to learn
  the least watermark of all partitions, as through the tick, and one lagging partition would again stop every score.

## The floor

That third run was a wrong answer, so a shard of a ranged topic now goes by the least watermark of all partitions.

| How a shard learns it | Verdict |
|---|---|
| Every reader marks every shard now and then | Packets grow with the cluster again. |
| In the tick, with its history in the catalog | A replay needs each step that lagged by over a second. A stream that is always 3 s behind would grow the catalog without end. |
| Its own reader marks each of the other lanes | Shards times partitions of marks, and a history for each. |
| **Readers report to the leader, and each stores the answer in its own shards, as one mark** | Chosen. It raises the least watermark that a store already keeps, so replays, splits and the manifest are as they were. |

A report says that records are stored, which stays true, so the leader needs neither a log nor a fence. The reports share the heartbeats' connection: on the writes', a leader that
large packets don't reach would have stalled every score. The 2 s of grace and the readers' wait for the declaration went away.

It costs a node at most one call a beat, and a write to each of its shards every third. Packets were not counted again. The median lag in a fault run was 789 ms, against 675 in another run without ranges.
One shard that takes no writes now makes the whole table lag. A reader could go on checking that shard's partitions without storing them; that was not built.

**The three refusals.** Their record is gone, so we froze nodes 20 times (seed 12). No score was refused, and the lag stayed under 2.9 s but once. That once, at 3.6 s, was the same coincidence: the leader froze as the
topic was distrusted. A reader of all shards first widens them, and that write went to the frozen primary. Its failure counted as the reader's, which rested half a second and connected again. It is now repeated at once.
The gain was not measured, and why the earlier run reached 5.5 s is not known.

**`keyed_by_entity` alone was still taken at its word.** It is off by default, and all that it does for lag is to let other partitions go on, which no rule can do without trusting it.
We wrote a middle way ([since adopted](bugs/728-misplaced-record-unread.md)), which answers for the other partitions but marks them. Feast's lookups refuse a marked value, so one lagging partition would again have
stopped every entity, for producers that had done nothing wrong. Only the first misplaced record of a topic can be missed, with those that wait unread beside it.

## One topic for several sources

Each source still fetches and parses for itself. [Three such readers](fraud-benchmark.md) take 4.4% of `fraud`'s CPU, so sharing could save 3%. But each source has its own offsets, owners, rejects
and definition, and a shared cursor would have to fall apart and merge again as any of them lags. Not built.
