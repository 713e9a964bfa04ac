# A node's first process could lose decisions with its disk, and leave no audit entry

**Found by** an engineer (a model), as what [953](953-decisions-lost-with-a-disk.md) left. It was not shown on real processes.

**Cause.** A process tells the registry of itself beside its first scores. If its disk went before that was committed, the next process passed for the node's first.

**Fix.** The decision log takes nothing until the catalog has some process of its node, and what can't be logged is not answered.

**Test.** `RequestLogsTest`.

**Cost.** A new node refuses scores with 429 for the one commit that this takes, while it is still getting its first copies. A score reads one more flag.
