# Splitting shards

## The problem

The number of shards was fixed by `init`, so a cluster could grow only as far as its founder had guessed. The target was to double the shards
and then the nodes under full load, with no missed or changed answer, and with writes paused for under a second.

A full shard has about 3 GB of spills, which take 20 CPU-seconds to open. So no child can be made at the instant of the split.

## The options

Only the chosen ones were built. The others were judged by reading the code, and have no figures.

| How a child gets its data | Verdict |
|---|---|
| Save the parent at the split, link its files and open the children | The pause is a save and two openings, and the save can queue behind another shard's flush. |
| Children share the parent's frozen memory tables | No pause, but memory tables, dictionaries and allowances would each need two owners. A copy that restarts needs a second way anyhow. |
| The parent keeps its id and lower half | Half the stores to open. But a node with an old map then gets a plausible wrong answer, unless every call and every row is checked against the range. |
| **The child's log is its parent's up to the split** | Chosen. A child is an ordinary replica that starts early, on links to the parent's files. Catching up, repair, trimming the log and retiring needed almost no new cases. A closed parent never takes a write or passes its last instant, so an old map costs only a retry. |

| The map | Verdict |
|---|---|
| A list of ranges, any of which may split | It could split a hot shard. But a recovery that loses a split could give its ids to other ranges, while disks still have their folders. |
| **Two numbers: the first count, and how many have split, in the order of their ids** | Chosen. An id means one range in every history, a backup needs no new field, and after a doubling the ranges are those that the client of 0.3.0 computes. |

Rejects are filed under keys that were searched for to fall in their shard, and one reject has up to three, which could land in different children.
Recording those keys was the plan. Both children now keep all rejects, since listing and removal already coped with a reject in two shards.

## Wrong guesses

- **A child can drop its sibling's rows as it applies the shared log.** It can't: a replay of rejects is turned down whole if any of its rows has news, so a sibling's row decides
  the verdict. A child keeps everything until it has saved the last shared entry. The model's rule `trim` and `ChildStoreTest` hold that.
- **Everything in a store is keyed by entity.** Watermark history is not, and reads ask since when a shard has had any note of a change feed. Such a run is kept even if it has no row of the child's.
- **The placer can be left alone.** Half-way through a doubling the counts are uneven. The first benchmark handed over five primaries that were about to split, and by the same counts
  a larger cluster would move copies. Balancing now waits.
- **A lost split leaves nothing behind.** A child saves right after the split. If the registry then carried on from a disk without that entry, the child held
  rows that were never accepted, though its parent was sound. A store that is found for a child whose parent is open is now set aside.
- Splitting several shards at once, on nodes that they don't share, was built and removed. Neighbouring ids share a group, so it would seldom apply.

## Measurements

`furrow bench --shape harrow --borrowers 1000 --grow`, from 12 shards on 3 nodes to 24 on 6, on nine cores. One run each. The machine's load was 50 to 140,
and its disk was shared, so the times are not the design's alone. No wrong answer in either.

| | One core a node, 2,000 requests/s | Unpinned, 6,000 requests/s |
|---|---|---|
| Balancing held, and deleted copies linger | No | Yes |
| Doubling the shards | 23 s, no miss | 60 s, no miss |
| p99 of each second meanwhile | 14 to 430 ms | 6 to 199 ms |
| Longest write meanwhile | Not taken apart | 880 ms |
| Spreading over the new nodes | 82 s, 872 misses | 71 s; no miss, but the load ended after 20 s |
| Longest write in all | 1,391 ms | 880 ms |
| p99 before, and during | 16, 316 ms | 8, 48 ms |

Of the 872, all but one came in three seconds, when the first four copies left two old nodes. Later moves had no such stall. The cause was not proved: those nodes
forwarded scores for the first time, unlinked files and lent stores, all on one core. The other miss was a score whose store was closed under it, so a copy
is now hidden a second before it is deleted.

One cause was found later, by reading. A node that joined spent its warm-up while it had no copy, and never had another. It leads a shard as soon as its copy replaces the
primary's, so its first scores ran in the interpreter. It now warms up on its first copy. Placement does not wait for that, and the gain was not measured.

## The distance to the target

Splitting met it in misses and in the pause, narrowly, but not in a steady p99 of 15 ms. Doubling the nodes missed it once, and was not fully measured again.
Nothing was measured at a real shard's size. Not tried:

- filling a child's caches before the split;
- pacing the rewrite by the disk's latency, and dropping whole files of a large run without reading them;
- moving a child only once it has been rewritten, which would halve the bytes.
