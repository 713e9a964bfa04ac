# What a stream costs a node in a large cluster

## The problem

A topic was not fresh on 96 nodes after 77 s. Every new reader asked every shard twice for the offsets of all partitions, so by reading, a start was cubic.
A topic also began on all nodes, and went back to all whenever a reader fell behind. Each reader sent each shard a call of its own every beat, and each call became a log entry.
The log keeps 262,144 records, so that also decided how soon stores had to save.

## What we changed

| Change | Why this way |
|---|---|
| A new topic with `partitioner: furrow` starts at its own shards. | A shard that has read nothing starts where any other would, so nothing before is owed. The model `ranges` holds with that rule. |
| A reader asks only for its own lanes, in one call to each primary's node. | A shard that this call can't answer for is asked by itself, which covers splits, broken links and 0.5.0. |
| A topic starts on eight readers, which double for each surge. | Clusters of up to eight nodes behave as before. The time spent on writing no longer counts as load, since it grows with the shards and would call for ever more readers. |
| One bundle for each node and turn | We had [rejected this](stream-readers.md#fewer-readers), since one reply lets a stalled shard hold up the others. So receipts that have waited 100 ms go ahead in a message of their own. The reply repeats them, so that message may be lost. |
| One log entry for each shard and beat | It is made outside the replication protocol, which still sees one payload and one receipt. A store saves only between two instants, so no save can fall within an entry. Splits and restores replay through the same method. |
| A write marks only the partitions that gave it rows. | See below. The others are marked every 0.2 to 0.4 s. |
| A feed keeps only its own partitions. | With 1,200 shards and as many partitions, its arrays took 52 MB of a reader's heap, by calculation. |
| The leader does less for each partition. | It compared every partition's owner with every node ten times a second, and looked at all partitions for each report of a floor. |

## Counts

Each node had four shards, four partitions and 384 MiB, without TLS or requests. All nodes shared 10 or 12 cores, or for three nodes a part of a busy machine.
Each figure is one run, and a node's mean for a second. A message is one that a node receives on its data lane, without replies. Records are entries and cuts, and twelve copies need at least 375.

| Nodes | Events a node | Topic | Readers | Messages, before and after | Log records, before and after |
|---|---|---|---|---|---|
| 3 | 5,000 | Any | 3 | 178, 79 | 761, 497 |
| 24 | 1,500 | Any | 4 | 282, 114 | 957, 547 |
| 24 | 1,500 | Ranged | 24 | After: 32 | After: 383 |
| 96 | 137 read, of 400 asked | Any | 2 | After: 24 | After: 161 |
| 96 | 95 read, of 400 asked | Ranged | 96 | After: 24 | After: 205 |

"Before" has the first three changes already, so it has as few readers. The 96 nodes were short of CPU and missed many beats, so their counts are low. "Before" was not run there: by calculation, two readers would send a node 125 calls a second, and log 375 entries in it. Messages now follow the readers and not the shards, and records follow neither.
**These runs show no saving of CPU from bundles and packing.** A node took 267 and 286 thousandths of a core on three nodes, and 149 and 176 on 24, while the machine's speed varied by more than that.
It is the [fourth time](fewer-frames.md) that fewer frames were no cheaper at these sizes.

## Starting a topic

The CPU is a node's mean from the apply until the table's lag is under 2.5 s. It includes 0.04 cores that an idle node takes.

| Nodes | Topic | Build | Fresh after, s | CPU-s a node |
|---|---|---|---|---|
| 24 | Ranged | The baseline | 15.1 | 5.0 |
| 24 | Ranged | The first five changes | 12.8 | 4.1 |
| 24 | Any | The same | 10.8 | 3.4 |
| 96 | Any | The same | 55.7 | 6.3 |
| 96 | Ranged | The same | **Not in 104,** though it was by the end of the run | 11.3 |
| 96 | Ranged | A later one | 78 | 8.6 |

**The target was twice the CPU of 24 nodes. A topic without ranges met it, at 1.9 times, and a ranged one missed it, at 2.1 times.** It had been 2.8 times or more in an earlier run. In the later one a node had 27 messages and 233 log records a second.
The runs on 96 nodes were bound by the machine. A reading node took 0.11 cores even when the topic had settled, which is 10.4 of the 12 cores. The earlier ones showed two more causes.

- **Marks were the square that remained.** Every write carried a mark for each of its reader's partitions, so a beat had partitions times shards of them, however few readers there were.
  Two readers of 192 partitions each fell 3.7 s behind, and their marks alone filled their queues. Hence the lazier marks, and a reader for every 40,000 pairs of a partition and a shard.
- **Readers that start together took each other's partitions.** Of 96, 32 had not got going within their 8 s, and said that they were cut off. A reader's first wait now grows with their number.

## Three nodes: no gain

We meant to cut the fixed cost of peers, logs and ticks too. A profile of the leader at 12,500 events a second a node is flat. Of 942 samples, the registry and Ratis have about 190, the peers' loops 112, the log 18, and the feed and heartbeats 31.
The largest leaves are `send`, `epoll` and `fdatasync`. The placer's round is 1%, and Ratis lists its folder of snapshots in 0.6%, until it has a first one.
A beat passes about twenty threads with cold caches, so only fewer hops or fewer beats would help. Shards had about 22 cuts a second where 15.6 would do, as writes missed their beat on a busy machine. We changed nothing for it.

## What is left

- **A topic without ranges still costs a node more in a larger cluster,** by its partitions. Each shard keeps a lane for every partition, marks it at least once a second, and stores a row for each step of its watermark that lagged by a second.
  On 96 lagging nodes, those rows were half of applying. Only tables with `keyed_by_entity` read them. Offsets for a reader's whole set of partitions, and one watermark, would end that.
- A reader's first start takes about 3 CPU-seconds, presumably to load Kafka's classes. Many nodes on one machine all spend that at once. We did not stagger them, which would only slow separate machines down.
- Floors are reported in JSON, on the thread that takes the heartbeats. They were over a quarter of its time on 96 nodes, and are now sent more rarely there.
- No run had 300 nodes, TLS, or more than one topic.
