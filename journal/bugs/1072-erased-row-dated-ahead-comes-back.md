# An erased row that was dated ahead came back

**Found by** a tester (a model).

**How it showed.** By a replay of rejects, a patch that was published after the erasure, or a new table on its topic. It then stayed under `purged`. So did a row that was between its reader and its shard.

**Cause.** A store knew only the row's event time and its new acceptance time.

**Fix.** A replay skips the rejects that went with their entity, also if that can be read only now. A load's row counts from its staging. A reader applies the rule of 1070, and a shard drops what a reader had sent before it knew of the erasure.

**Not chosen.** Going by when the load began would lose the rows that were staged after the erasure.

**What stays.** A backlog's record whose timestamp and event time both lie after the erasure counts, though a fast clock may have stamped it before. If no reader saw the partition in between, both histories leave the same bytes in Kafka.

**Tests.** Four in `ErasureReachTest`, one for each way.

**Cost.** A flag in each erasure, and an entry in the registry when its marks must widen, which is by an eighth at least.
