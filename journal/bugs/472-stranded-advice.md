# `status` advised starting nodes that were all up

**Found by** a tester (a model), who moved a backup away before the restored cluster had read it.

**How it showed.** Every shard was `stranded`, with the advice "start the nodes that are down". Only the nodes' logs named the missing backup.

**Fix.** The advice also points to the logs, and [operations](../../docs/guides/operations.md) names this cause.

**Test.** `ShardProblemTest.aStrandedShardPointsToTheLogsWhenNoNodeIsLeftToStart`. The words were also read off such a cluster.

**Cost.** None.
