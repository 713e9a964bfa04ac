# Copies in groups of three

## The problem

Copies were dealt by lot, so a node with 12 of them replicated to most of a cluster of 24. Every Kafka reader wrote to every shard, and every node opened a link to
every other as it started, to ask for recent calls. [`count.py`](../experiments/node-counts/README.md) gives each node the same light load, through the Java client.

Each row is one run on a shared machine. Cells are a node's mean, and the most.

| | Nodes | Packets sent a second | Connections | Private MiB | Millicores |
|---|---|---|---|---|---|
| Before | 3 | 360, 392 | 47, 48 | 252, 255 | 341, 365 |
| | 12 | 523, 703 | 91, 97 | 236, 255 | 305, 437 |
| | 24 | 611, 1,072 | 189, 226 | 237, 263 | 333, 531 |
| After, with [aligned partitions](aligned-partitions.md) | 3 | 242, 298 | 51, 53 | 251, 254 | 305, 362 |
| | 12 | 239, 573 | 41, 55 | 235, 252 | 308, 422 |
| | 24 | 231, 807 | 62, 184 | 233, 263 | 272, 439 |
| After, with any other topic | 3 | 340, 354 | 52, 53 | 253, 258 | 319, 332 |
| | 24 | 377, 1,089 | 71, 152 | 241, 269 | 309, 533 |

**With aligned partitions the mean of packets is level.** The other topic was probably light enough to need few readers; a busier one would have more, each writing to every shard. No run had groups without the smaller changes below.
We take the node with the most packets for the registry's leader, and the one with the most connections for the one that the benchmark asks for status; we did not check.

The CPU says little: these nodes are young, small and mostly idle. All runs of 24 lacked cores. Events took 180 to 330 ms to be readable, which gathers them into fewer packets, and
the aligned one, on far busier cores, missed 18 requests. No answer was wrong. 48 nodes and more, and plain callers, were not counted.

## Options

| Option | Verdict |
|---|---|
| Groups of three to six, each complete | A group of three that loses a node must merge, and split again when the successor comes. By arithmetic that moves four times the node's copies, twice. With three zones, a fourth node adds nothing to its group either. Not built. |
| No recorded groups; prefer moves that lessen a node's peers | Single moves that keep the balance can't untangle an even cluster. Not built. |
| **A node for each copy; a vacancy's copies go anywhere** | Chosen. A loss is rebuilt on many nodes at once, as before, and only its own copies move. |

The price is that a dead node's load falls on two others, where a group of six would spread it over four. A cluster that can lose a zone has that room already.

A group is only a preference, below zones, drains and full disks, so no rule of safety changed. A shard's group is not recorded: a move towards it only strengthens its claim.

| In the placer's simulation | Copies moved | The least possible |
|---|---|---|
| From 9 nodes to 12 at once | 36 | 36 |
| One at a time | At most 45 | 36 |
| From 12 to 9, by draining a group | 36 | 36 |
| One of 24 is lost, and later replaced | 12 | 12 |
| 24 nodes with scattered copies | Under 180 of 288; at most 4 at once | |

## A wrong guess

We first limited the moves that begin a drift. But each leaves room on another node, which was filled at once, and 13 ran together. The limit now counts the copies too many.

## Smaller things

- A node asks only the other copies of its shards for recent calls.
- A node with over 16 links closes those that were idle for 30 to 60 s. A smaller cluster keeps them, and so needs no handshake as a node fails.
- HTTP writes that were accepted in one tick share one question to each node, on whether they are visible. That gain was not measured. Riding on replication's replies
  would not do, since a copy replies before the cut.
- Heartbeats and proofs already went only to the leader.

## Not built

- **Watermarks in the tick.** A reader of any other topic still writes to every shard, for [the same reasons](bugs/623-silent-topics.md) as before. Its writes to one peer are several frames in one flush.
  Gathering silent topics on a few readers would help, but topics that are silent only at night would then move twice a day.
- Loaders that send sorted files.

## The question for separate machines

With `harrow --ranged --java-client` at equal load for each, does a request on 24 machines cost at most a fifth more than on 3? Here cold code and shared cores hide that.
And with a round trip of 2 ms, do [held appends](fewer-frames.md) still make their beat, and events their 150 ms? Twelve machines would show the first trend.
