# Lists and replays of rejects had no bound together

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** Twelve lists of 10,000 rejects cost another team 78 of 135 scores and 131 of 135 writes, and twelve replays half of its writes. On a heap of 192 MiB the lists ended the node.

**Cause.** Any number ran at once, on virtual threads. A list also fetched its limit from every shard, and kept that of every table.

**Fix.** They run on threads that yield, a team's one after another: two lists on a node, and three replays or discards. A list goes through the shards a page at a time, and keeps only its limit.

**Test.** `HarmlessRecordsTest.manyLongListsOfRejectsFitTheHeap`.

**Cost.** A team's second replay on a node waits for its first. A list asks the shards in turn. Both are slower on a busy node.

**Left.** A replay or discard that has begun runs to its end, as other changes do. Each still holds the first whole reject of every shard.
