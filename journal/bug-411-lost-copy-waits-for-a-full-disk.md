# A lost copy was not rebuilt while its learner's disk was full

**Found by** a model, by reading. An engineer (a model) showed it on five real nodes.

**How it showed.** One node's disk was full and another was lost. Two shards called the full node for their third copy, and had two for as long as it was full, though sound nodes were free.

**Cause.** Only a shard that was being re-formed [looked at a node's health](bug-342-waiting-for-a-full-disk.md). An ordinary move chose the emptiest node, and waited for its learner unless that was leaving.

**Fix.** A node is failing if none of its copies is healthy and one of them is a follower. It is given no copy, and its learners are dropped while the primary is current.
Ailing alone would not do: a new node looks so while it builds its first copies, and would never finish one.

**Test.** `ZonesTest.aLostCopyIsRebuiltPastANodeWithAFullDisk` failed before, in both cases.

**Cost.** An emptied node takes no further shard until one of its own is restored. A full node that follows no shard can't be told from one that is copying, and is waited for until it has room or is drained.
